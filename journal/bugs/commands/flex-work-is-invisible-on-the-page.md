# Running flex work was invisible on the live page

Found by an independent tester, a model: `page`, find 4.

**How it showed.** With 60 flex streams, the page said "Sessions running 0", and a ring that they kept draining had "0 sessions".

**Cause.** The page never read the status's counts of flex work.

**Fix.** The totals, each load and each ring show them while there are any.

**Tests.** `test_a_ring_with_only_flex_work_does_not_look_idle`.

**Cost.** None.
