# The last second's keys could be lost with no mark to show it

A model that listed the known bugs found it, in the manual's limits.

**Invariant.** A gateway that has answered under a key holds a mark that shows the loss of that key's record.

**How it showed.** It was read from the code, and not run. Marks went out about once a second. If the loader and most holders then lost their newest confirmed records together,
as disks that ignore a sync do in a power cut, no node showed it, though the gateway had run on. A resend was a new request, with a second answer.

**Cause.** A mark went ahead of each batch of bindings until keys moved into the log. That was not carried over.

**Fix.** The first answer of each batch to each gateway has a mark of the newest record of keys. The loader halts on a mark that it lacks, and `recover` then refuses unknown keys, as before.

**Test.** `test_a_binding_comes_with_a_mark_that_would_show_its_loss`, of the key service. No test runs the whole scene on real processes.

**Cost.** One signature for each batch, and an optional field. A gateway still stores marks in the background, so one that loses power in the same second can forget the newest.
Waiting for its disk would close that, but a stalled disk would then refuse keyed requests, as it once did. If every node that saw a key is lost or away, nothing can show the loss.
