# A late resend that an earlier release left out was billed after the upgrade

An independent tester, which is a model, wrote the case (`bills`, `late-resend-billed-again-across-the-upgrade.py`).

**How it shows.** Under c28f8e1 a request is resent after its details have expired, and is left out with a gap. It is resent again,
and the upgraded loader hears of its rows before its gateway's word. The request is billed a second time.

**Cause.** That release's `Orphan` has no `arrived`, so it reads as `NEVER`. `Booking._follow_resends` then takes any recent work for
the first sending's.

**Fix.** That release kept the same time in `Orphan.began`, which now stands in for it.

**Test.** `test_a_second_late_resend_is_not_billed_though_its_rows_come_first`.

**Cost.** None was measured.
