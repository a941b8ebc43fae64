# A load failed in 3 s while the host with the folder restarted

**Found by** an independent tester, a model (`loader`: `load-fails-while-source-host-restarts.py`).

**How it showed.** The error said that no host had the model.

**Cause.** Only hosts in contact were asked, and their refusals were final.

**Fix.** "Nobody has it" is final only once the loader has said that no host is out of contact. Until then the error names those
hosts.

**Tests.** `test_a_load_waits_for_the_host_with_the_folder_which_may_also_come_late` in `tests/weights/test_mending.py`.

**Cost.** While any known host is down, a folder that is missing or wrong everywhere fails its load after `place_s`, not 3 s.
