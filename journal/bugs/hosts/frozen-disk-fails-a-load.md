# A frozen disk fails a load beside an idle standby

Open. Found by an independent tester, a model: part `fixes-hosts`, script `frozen-disk-fails-a-reload-beside-a-standby.py`.

**Cause, by reading.** Since a stage serves on with a frozen disk, its host is not replaced. A new stage's record still waits for that disk.

**No fix was tried.** The change that caused it stays: the old generation serves on, where a ring with no standby used to stop.

**Test.** `test_a_load_goes_round_a_frozen_disk_if_there_is_a_standby` is expected to fail.
