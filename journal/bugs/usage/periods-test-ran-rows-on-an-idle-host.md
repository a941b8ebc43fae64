# The random test of periods failed now and then, on a history that cannot happen

I met it while running `tests/usage` for another change. The same steps fail at `c28f8e1`.

**How it showed.** `TestPeriodsWithLostLogs` failed with "it lacks nothing", after shrinking for five minutes.

**Cause.** The test let a host run new rows long after it had left its last ring, and then lost that part of its log.
A report waits for no idle host, so only the digest noticed, and rightly gave a gap. The loader marks a run busy before
it gives it a stage, so no host has such rows.

**Fix.** That test drops facts which are dated after their run became idle. Late facts from before then still count,
its assertions are as they were, and `TestPeriods` still has idle hosts run rows.

**Test.** The shrunk steps pass, and so did 4,200 further random histories.

**Cost.** None to the product.
