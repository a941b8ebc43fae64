# A host whose stages crashed in a swap left nothing serving

Found by an independent tester, a model: part `t-record`, script `crashing-host-ends-swap.py`.

**How it showed.** After the old ring had stopped, every stage on one host died as it started. The load failed, and so did the restoration, beside an idle standby.
With `--rollback`, the rollback failed on a host that the old ring had just left.

**Cause.** Stages of a ring that does not serve yet were no evidence against a host, and three crashes failed any load.

**Fix.** While nothing serves, the one host on which a rollback or restoration cannot start is suspected. The load does not fail while a standby is taking those stages.
A new load still fails at once, since its weights may be at fault.

**Test.** `test_a_restoration_takes_the_standby_for_a_host_whose_stages_crash`. Another shows that it still ends if the standby crashes too.

**Not built.** Moving every waiting ring off a host that is given up. So a rollback first crashes there three times.

**Cost.** A rollback that can start nowhere fails later, by one try of each standby.

**A ring that was dead counted as serving.** Another independent tester, a model, found that the rollback then still failed (`v-mixed`, `rollback-crash.py`).
Only a healthy ring counts now. `test_a_rollback_takes_the_standby_while_the_serving_ring_is_dead` shows it.
