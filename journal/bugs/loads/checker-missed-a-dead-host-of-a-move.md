# The checker missed a dead host that a stage had moved to

The simulator found it, at seed 344423920802. That seed also fails on `668cb575`.

**How it showed.** "Stage left by unload", on a host that the unload had not named as unconfirmed.

**Cause.** `replace` had moved the stages to h2, which then died. Every copy of the log was lost, and a loader with an empty disk took the unload. It said that it had no copy, and named no host.
h2 came back and started its stages, which it stopped 1.7 s later. The guarantees say that such a loader cannot name the hosts that are out of contact, and nothing on its disk could.
But the checker knew only the plan's hosts, and those with a stage at that instant.

**Fix.** It takes every host on which the generation has had a stage. As before, it excuses them only if the loader's disk was blank, or a lost journal did not know them.

**Test.** `test_a_blank_loader_cannot_name_the_dead_host_that_a_stage_had_moved_to`, which is that seed.

**Cost.** The excuse covers more hosts.
