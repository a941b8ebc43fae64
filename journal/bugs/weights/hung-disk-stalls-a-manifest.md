# The loader's hung disk stalled `load --manifest`

**Found by** a model, as a known issue of 0.9.0 with no test.

**How it showed.** With a FIFO in place of the weights, the loader's comparison never ended.

**Cause.** The loader waited for its own look with no limit.

**Fix.** A look that reads nothing for `place_s`, and at least 10 s, is given up. For a URL the hosts are then asked. For a folder the command
fails with the cause, since the loader's copy may be the only new one.

**Tests.** `test_the_loader_s_hung_disk_ends_a_manifest_s_load_with_its_cause`, on real processes.

**Cost.** A disk that stalls for that long fails the command. The look's threads stay until the disk answers.
