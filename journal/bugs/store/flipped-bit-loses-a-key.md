# One flipped bit in the table of keys gave a key a second answer and bill

A model found it, as tester of 0.14.0.

**How it showed.** A resend got other text from a later generation, and twenty keys were billed as 21 requests.

**Cause.** The table believed "no such row", and had no checksums.

**Fix.** The file has a checksum for each page, and is built again from the log if one fails. See [verified reads](../../decisions/verified-reads.md).

**Tests.** `test_a_damaged_table_of_keys_is_built_again_and_loses_no_key`, on closed and open files.

**Cost.** A dependency on APSW. The table is built again once after an upgrade.
