# While a further load waited, a drain did not wait for a cut stream

Found by an independent tester, a model: `next-load-ends-a-cut-stream-at-once.py`.

**How it showed.** Generation 1 drained, 2 served and 3 waited. Generation 1's only stream got 410 when resumed 1 s after a cut.

**Cause.** `lingering` left out every model with a waiting ring.

**Fix.** It leaves out only a model that has no serving ring either.

**Test.** `test_heads_wait_for_cut_streams_unless_the_model_is_down_until_they_leave`. The script passes.

**Cost.** The waiting load starts up to 30 s after the last cut stream of a client that resumes, or 5 s after any other's.
