# One flipped bit in the log's index lost a load, and spoiled every copy

A model found it, as tester of 0.14.0.

**How it showed.** After a restart, `history` lacked generation 2 and requests got 503. The leader then appended entries that contradicted the hidden ones, so a loader
with an empty disk crashed on the holders' log.

**Cause.** A scan of the index that ended early passed for the end of the journal. Only gaps between two journal records were checked.

**Fix.** `Copy.page` checks every stream against each record's `lasts`, and a page that claims to be the last against the log's last record. See [verified reads](../../decisions/verified-reads.md).

**Tests.** `test_a_damaged_log_reads_as_before_or_as_empty_or_is_refused`.

**Cost.** A read that reaches a stream's end reads one more record.
