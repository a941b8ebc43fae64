# A rebuilt ledger drops the tokens of a stream whose 0.5.0 gateway was killed (open)

An independent tester, which is a model, found it (`bills`, `rebuild-drops-tokens-of-a-killed-050-stream.py`).

**How it showed.** The total had 215 tokens after the upgrade, and 11 once the ledger was rebuilt from every log. Both said `complete`.

**Cause.** 0.5.0 logged such a stream at its first token, and derived the rest from its rows. The migration does the same
(`older.request`). Reading the log again does not (`older.entry`).

**Not fixed.** The rows are in other nodes' logs, which come in any order. The stored details would have to mark a claim that follows
its rows, which changes their format. There was no time to try that.

**Test.** `test_a_log_of_0_5_0_gives_a_stream_the_tokens_that_its_ledger_had`, expected to fail.

**Cost.** None, as nothing changed.
