# What a node served after its gap was accepted was not billed

It was a known issue of 0.9.0.

**How it showed.** A node whose gap was accepted served on, and reported after the retention. That usage made a gap, and was in no bill.

**Cause.** The ledger set aside only the details of the gap's own time.

**Fix.** It sets all details aside until that log has come, or for 35 days. A late resend through such a gateway is so recognised too.

**Tests.** `test_what_a_node_serves_after_it_was_written_off_is_billed_however_late`.

**Options that were not built.** Sparing only the generations of that time misses a node whose log is stalled while it takes loads. Ending at `forget`
or `replace` misses a site that is cut off and serves on.

**Cost.** After accepting the gap of a node that never returns, the ledger grows by about 400 bytes a request for 35 days, beyond
`--keep`. A full ledger gives those up.
