# `check` deleted a running load's download

**Found by** an independent tester, a model (`loader`: `check-deletes-a-loads-download.py`).

**How it showed.** The load failed with "No such file or directory".

**Cause.** Each command removed every other cached model, and held its lock only while it downloaded.

**Fix.** A command holds a shared lock on its model's folder until it ends. Only folders that nobody holds are removed.

**Tests.** `test_another_command_leaves_a_running_ones_download_alone` in `tests/weights/test_pinning.py`.

**Cost.** The cache holds one model for each running command.
