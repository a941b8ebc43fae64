# A revoked key worked while any process had the keys file open for writing

Found by an independent tester, a model: part `gateway`, script `revoked-key-works-while-file-is-open.py`.

**How it showed.** A tool wrote and renamed the file, but left its descriptor open. The old key still got 200 after
20 s.

**Cause.** The wait for a writer, which had just been added against half-saved files, had no limit.

**Fix.** A file that has had the same contents for 5 s counts, open or not. An empty one is waited for until it is
closed.

**Test.** `test_a_writer_that_never_closes_the_file_delays_only_an_empty_one_for_good`.

**Cost.** Such a change takes 5 s, not one. A writer that pauses for 5 s in mid-file is taken as finished.
