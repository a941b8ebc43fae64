# An archiver of PostgreSQL's log stopped loads and keyed requests

An independent tester, which is a model, found it (`bills`, `wal-archiver-stops-loads-and-keys.py`).

While `pg_receivewal` streamed under Barman's name, the loader took it for a replica that lags, and
refused. Only the two default names of PostgreSQL's own tools were exempt.

A connection that replays nothing is now no replica. A role without `pg_read_all_stats` cannot see
that, so Barman's two default names are exempt as well. With such a role and any other name the
refusal stays, since a real replica looks the same, and its text names the grant.
`test_an_archiver_of_the_log_is_no_replica` shows both ways.

**Cost.** Not measured.
