# `check --hosts` skipped memory for weights that the hosts had yet to fetch

Found by an independent tester, a model: `check-skips-memory-of-unfetched-weights.py`.

**How it showed.** A plan that needed 173 GiB on hosts with 123 GiB passed, if its weights were in a bucket. On separate machines that is every new checkpoint.

**Cause.** A host without the files reports no sizes, and those empty reports replaced the command's own.

**Fix.** The command falls back on its own view of the folder, or on the URL's `config.json`, and compares that with the hosts' free memory.
If it has neither, it says that memory was not checked. Plain `check` of a URL gets the table too.

**Test.** `test_check_sizes_weights_that_the_hosts_have_yet_to_fetch_or_says_that_it_cannot`.
