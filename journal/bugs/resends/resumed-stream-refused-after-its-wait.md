# A resumed stream was refused after waiting for a minute

**Found by** [the run of 84 rings](../../measurements/the-cell-at-its-limits.md). A model traced it.

**How it showed.** One stream of the draining generation had 283 of its 800 tokens when its gateway was cut off. It was resumed, and ended in `overloaded` at 70 s.

**Cause.** A resend opens with its prompt alone, so its head took it for a prompt that had not begun. No head refuses such a resend on arrival, but any prompt that has not
started within `longest_wait_s` is refused. It waited that long because [its generation was starved](../loads/barred-prompt-starves-a-generation.md).
The records fit this, but no log names that refusal's rule.

**Fix.** A resend that has lost its ring, or has kept its place, counts as begun. The first kind also waits as a replay does.

**Test.** `test_a_stream_that_lost_its_ring_is_not_refused_however_long_it_waits`.

**Cost.** None.
