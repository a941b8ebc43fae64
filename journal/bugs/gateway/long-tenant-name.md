# A very long tenant name ended the gateway

Found by an independent tester, a model: `guards`, `long-tenant-name-ends-gateway.py`.

**How it showed.** The first request of a tenant with a name of 66,000 bytes raised `OverflowError`.

**Cause.** Names had no limit, but a stream's bill has a slot of 1,024 bytes.

**Fix.** A file with a name over 512 bytes is refused by its line, and the old keys stay.

**Tests.** `test_a_name_that_no_bill_has_room_for_is_refused_with_its_file` in `tests/gateway/test_guards.py`.

**Cost.** Longer names must be changed before an upgrade.
