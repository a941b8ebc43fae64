# A large entry made a hole in a healthy log

Found in 0.14.0 by an independent tester, a model, with `long-tenant-names-tear-the-usage-log.py`.

**How it showed.** With 2,100 open requests of tenants with long names, a report listed 300, and a gap stayed.

**Cause.** Entries were limited to 2,000 deliveries, and reports to 512 KiB. The reader took an entry that did not fit for the torn end of its segment.

**Fix.** The writer splits by bytes. The reader takes one whole entry of up to 3 MiB, so the logs that 0.14.0 wrote are read too.

**Test.** `test_long_names_make_no_hole_in_a_log`.

**Cost.** Deliveries that are logged together are encoded twice.
