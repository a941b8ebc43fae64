# `load --keep-hosts` gave up with no loader

Found by independent testers, which are models: `operator`, `keep-hosts-gives-up-without-loader.py`; `record`,
`keep-hosts-does-not-wait.py`.

**How it showed.** It exited 1 after 6 s, whatever its `--timeout`.

**Cause.** It asked for the running hosts with a client that does not wait.

**Fix.** `load` asks patiently.

**Tests.** `tests/cli/test_keep_hosts.py`.

**Cost.** Not measured.
