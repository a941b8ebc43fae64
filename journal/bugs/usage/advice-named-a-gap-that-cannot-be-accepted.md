# The advice for an incomplete report led nowhere

Found in 0.14.0 by an independent tester, a model, with `advice-names-a-gap-that-cannot-be-accepted.py`.

**How it showed.** For a month that had not ended, or a mistyped model, the command advised `--accept`, which knew no such gap.

**Cause.** It had one advice for nearly every cause.

**Fix.** A gap that comes from the question or the moment has advice of its own. They are told apart by id, since a new field in a gap would change final exports.

**Test.** `test_no_advice_names_a_gap_that_cannot_be_accepted`. The fix cost nothing.
