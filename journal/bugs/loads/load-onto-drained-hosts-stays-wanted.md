# A load onto drained hosts failed, and took traffic later

**Found by** the exhaustive check of the reconciler, which had accepted it as an exception.

**How it showed.** The command exited 1, but the load stayed wanted, even over a rollback that could have answered, and served
after `undrain`.

**Cause.** Only the command's outlook had the error. The reconciler had no open question, so no deadline ran.

**Fix.** Such a plan is refused. If its rings are drained later, it fails at its deadline, or at once when they are switched off.
While a change can fail, only the reconciler reports that it has. The exception is gone from the check. One related wait stays:
under `swap`, a ring waits for an old drain to leave its standby. The device has room for one generation, so the only other way is
to cut answers that progress.

**Tests.** `test_a_load_that_fails_since_its_hosts_were_drained_takes_no_traffic_later` in `tests/loader/test_outages.py`.

**Cost.** The operator loads again after `undrain`.
