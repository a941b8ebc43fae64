# `backup` exited with 0 and a corrupt file if the loader's disk was tight

Found by an independent tester, a model, in the operator's tools.

**How it showed.** With 2 to 12 MiB free on the loader's disk, `backup` succeeded, and its `log.sqlite` was malformed.

**Cause.** The loader relied on SQLite's close to move the write-ahead log into the file, and sent only the file. A close
hides a failed checkpoint, and the scratch copy's own reserve had taken the free room.

**Fix.** Once that reserve is gone, the loader runs the checkpoint itself. A failure is the command's error.

**Tests.** `tests/loader/test_tight_backups.py`. The tester's script passes.

**Cost.** None.
