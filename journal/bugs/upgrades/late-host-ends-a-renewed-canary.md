# An upgrade ended a canary whose host started late

**Found by** an independent tester, a model (`operator`: `upgrade-drops-canary-of-a-late-host.py`).

**How it showed.** The canary failed after 65 s, with no command waiting to be told.

**Cause.** Under its new number it had never served, so it was dropped like a new one.

**Fix.** `Intent.renewed_canary` remembers that it had served, and the loader keeps trying it. A load that had not served still
fails at its deadline.

**Tests.** `test_a_canary_that_had_served_waits_for_a_host_that_is_upgraded_late` in `tests/loader/test_renewal.py`.

**Cost.** A new field in the journal, with a default.
