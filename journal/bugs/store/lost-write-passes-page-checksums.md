# A lost write passed the caches' page checksums

A model found it, as tester of the first fixes for 0.15.0.

**How it showed.** One page of `idempotency.sqlite` had its earlier content, as after a dropped write or a copy of a running loader's folder. A resend got a second
answer and bill.

**Cause.** The first fix used SQLite's `cksumvfs`, which keeps each checksum inside its page. So every earlier version of a page was valid.

**Fix.** The checksums are in a second file. See [verified reads](../../decisions/verified-reads.md).

**Tests.** `test_a_lost_write_loses_no_key`.

**Cost.** One more sync for each commit of a cache.
