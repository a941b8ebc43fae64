# A stream whose client had left prolonged a swap's outage by 5 s

Found by an independent tester, a model: part `fixes-sched`, script `left-stream-prolongs-an-outage.py`.

**Cause.** [A ring is kept for a cut stream](cut-stream-is-lost-in-a-reload.md), and a broken ring never forgot the cut.

**Fix.** A cut keeps only a healthy ring.

**Test.** `test_a_cut_stream_keeps_no_broken_ring`. Only the script runs on real processes.

**Cost.** None is known.
