# A late resend through a head of 0.6.0 was billed again

A developer found it by reading the code, and showed it on the ledger alone. It was not run on real processes, where it takes 13 minutes.

**Cause.** A head logs a copy of each delivery. One of 0.6.0 drops the field that calls it a resend, so its copy passed for the
first sending, whose details had expired.

**Fix.** A copy shows a first sending only if it arrived before every known resend. A request remembers that it rests on a copy
alone, so a gateway's later word takes that count back. The resend is left out, with a gap.

**Tests.** `test_a_late_resend_through_an_older_head_is_not_billed_again` and the one after it, in every order of booking.

**Cost.** One optional field in a request's details, and one in a left-out resend's. After a loader's clock went back, a first
sending that only a head reported may leave a gap until its gateway reports. Speed was not measured.
