# A moment with no free descriptor skipped a usage log for good

Found by an independent tester, which is a model (`bills`, `unreadable-moment-skips-log.py`).

**How it showed.** 0 of 561 rows were booked, though the log was whole.

**Cause.** Any `OSError` was taken for a missing segment. I found the same at a start, for earlier logs, records, which
were then deleted, and streams. A record that could not be mapped again ended the agent.

**Fix.** Only a file that is not there, or does not decode, is lost. Anything else is named in `status` and tried again,
and the run that left it is not closed meanwhile.

Two of the tester's leads were in the same file. A node that restarted before it began a second segment never trimmed its logs, and a
clock stepped far ahead could delete them. Every round now trims, and an age needs the loader's clock to agree.

**Tests.** The last tests of `tests/usage/test_reporting.py`.

**Cost.** A file that never becomes readable keeps its gap open until an operator accepts it.
