# A folder that was put back was never offered

**Found by** an independent tester, a model (`loader`: `restored-folder-is-never-offered.py`).

**How it showed.** `rollback` and `load` went on saying that no host had the model.

**Cause.** A node looked once for each generation.

**Fix.** It looks every second until it has the folder. A folder that its reader refused is also judged again once it changes.

**Tests.** `test_a_load_waits_for_the_host_with_the_folder_which_may_also_come_late` in `tests/weights/test_mending.py`.

**Cost.** None.
