# A stopping gateway ended streams that only waited for their link

An independent tester, a model, read this from the code in the part `clients`. It had no script. I reproduced it on the gateway's core.

**How it showed.** A link was reset while the gateway stopped, and 100 long streams had to be replayed over it. Those that were
still in line after 5 s ended in `gateway_stopping`, though their ring worked.

**Cause.** Every request with no session counted as having no working ring.

**Fix.** One that a ring would take, but for the room on its link, does not count. If that ring breaks, it counts again.

**Test.** `test_a_stopping_gateway_keeps_replays_that_wait_only_for_their_link`.

**Cost.** Over a slow link a gateway takes longer to stop, within `--grace-s`.
