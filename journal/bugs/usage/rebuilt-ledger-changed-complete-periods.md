# A rebuilt ledger changed periods that had been complete

Two ways were known limits: a gap accepted after a ledger's loss (`bills`, `k3-accept-after-lost-ledger.py`), and
rows that 0.6.0 had booked. Independent testers, which are models, found a third in 0.5.0's usage (`operator`,
`rebuilt-ledger-redates-050-usage.py`).

**How it showed.** An export went from 220 rows to 0, or from 300 tokens to 7, with `complete` true.

**Cause.** Finality rested on a new ledger reading the same logs to the same dates. Nothing checked that it had.

**Fix.** `usage/exports.py` keeps a digest of each complete report, in the journal and so on the gateways. Other
lines for the same command are a gap that cannot be accepted. The answer waits for the journal's commit. Periods with no
digest, from older releases or past the last 1,000, are a gap after a ledger's loss until it is accepted.

I weighed one digest for each hour. It cannot see the third case, where both sendings are in one hour.

**Tests.** `tests/usage/test_rebuilt.py`. The simulator and `test_final.py` no longer excuse a period that changes
after an acceptance.

**Cost.** The ledger's format is 4. Gateways' assignments grow by about 90 bytes for each digest. A lost period is refused, not recovered.
