# A step of the loader's clock billed keyed requests twice, or not at all

An independent tester, which is a model, found it (`bills`, `stepped-clock-breaks-keyed-bills.py`).

After a step forward, a resend whose details had expired was billed again, in a complete report. After
a step back, new requests were taken for resends and left out.

A gateway tells a resend by comparing its key's time with its arrival. The key was dated on the
machine's clock, and the arrival on the clock as it was when the loader took the lead. Keys now use
the second one too. `test_keys_are_dated_on_the_clock_of_usage_whatever_the_machines_says` shows it.

By the code, a change of loaders with different clocks does the same. So a sending that bound its key is
now never a resend, and one whose key has a time to come always is. `test_first_sent.py` has both cases.

**Cost.** Not measured.
