# A disk that turned read-only killed a serving stage

Found by an independent tester, a model: part `fixes-hosts`, script `read-only-disk-kills-a-serving-stage.py`.

**Cause.** The fix for frozen disks flags a record that is behind, and expected only a timeout from that write.

**Fix.** Any error of the disk is treated as the timeout is.

**Test.** `test_a_stage_goes_on_though_its_disk_refuses_the_flag`. Only the script runs on real processes.

**Cost.** With no flag, rows that are also lost from shared memory leave no gap.
