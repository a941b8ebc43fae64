# A rebuilt ledger dropped the tokens of a stream whose 0.5.0 gateway was killed

An independent tester, which is a model, found it (`bills`, `rebuild-drops-tokens-of-a-killed-050-stream.py`).

**How it showed.** The total had 215 tokens after the upgrade, and 11 once the ledger was rebuilt from every log. Both said `complete`.

**Cause.** 0.5.0 logged such a stream at its first token, and derived the rest from its rows. The migration does the same
(`older.request`). Reading the log again did not (`older.entry`).

A head's later word on a keyed stream was dropped too, since it was marked as held. And a head's count could outbid its gateway's last
word, which 0.5.0 did not allow, so a cancelled request could be billed too much.

**Fix.** A request's details keep what such logs say, with dates, and `outcomes.py` applies the rule of 0.5.0 whenever it is counted.
So the order of the logs does not matter. Only rows from those logs count as tokens, and a later release's resend adds none.

**Tests.** `tests/usage/test_logs_of_0_5_0.py`, in every order of booking. It replaces the test that was expected to fail, whose rows were in a
log of today's format. The tester's script was not kept, so I wrote another. On real processes, 325b3d3 rebuilt a keyed stream's 39 tokens as 1.
With the fix, every request's line was as 0.5.0 had it, also when the head was killed too.

**Cost.** The ledger's format is 6, with one optional field in a request's details. A ledger that an earlier release rebuilt keeps its
counts until it is rebuilt again, and an export with the wrong count is then refused as changed. Speed was not measured.
