# Before Linux 6.15, a ring stayed down long after a cut

**Found by** [the sixth check](../../reviews/independent-checks.md#the-sixth-check). [The first fix](../../decisions/network-cuts.md) needs Linux 6.15.

**How it showed.** A ring came back about as long after a cut as the cut had lasted.

**Cause.** TCP doubles its pause after each lost try, and older kernels let no program cap that.

**Fix.** A dialler already tried a fresh connection beside a stalled link, to find a new address. If that connects, and
the link is still stalled 2.25 s later, it is now dialled again. That was once rejected because a new link cost a replay
of every session. A reset between hosts has since come to cost only the batches in flight.

**Test.** `test_a_link_that_stays_stalled_is_dropped_if_its_host_takes_a_new_connection`. On real processes,
with the kernel's cap switched off, a cut of 29 s paused streams for 55 s before and 34 s afterwards, in one run each.

**Cost.** On such kernels, a cut of several seconds between a gateway and a head ends in a new link, and so in a replay
from the prefix cache.
