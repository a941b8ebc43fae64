# A plan within the stated limits could not be reloaded

Found by an independent tester, a model: part `operator`, script `largest-plan-cannot-be-reloaded.py`.

**How it showed.** With 16,370 stages and long names, the second load made the gateways' assignment pass 16 MiB.
They dropped their link for 60 s, and the load failed.

**Cause.** An assignment has each live plan and its completion, and the seal has all of that again.

**Fix.** A seal of over 1 MiB is packed with zlib, and a load that would still not fit is refused before it is
saved. The packing is marked inside the signed bytes, since an older node drops a field that it does not know.

**Test.** `test_the_largest_plan_can_be_reloaded_and_what_would_not_fit_is_refused`.

**Cost.** Packing time for assignments of over 1 MiB, which the brief's plan is far from.
