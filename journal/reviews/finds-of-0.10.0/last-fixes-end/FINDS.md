# Finds: the last fixes (bde8f350)

## 1. After two crashes round a failover, the old primary keeps the member with the later timeline from leading
`old-primary-outbids-the-later-timeline.py` (root, and the project's Python). **An outage of the store; this code lost no commit.**
- A crashes. B is promoted, and C confirms a commit. C and B crash before Patroni rewrites `sync`. A and C return with sound disks.
- **Got:** no primary in 3 of 4 runs (watched for 45 to 100 s). In the other, C led and the store came back. B's return with its disk ended it in 5 s (once).
- **Cause:** A sees B's lock and passes `last_second`. Crash recovery takes it to 0/60000A0 on timeline 1, past C's 0/5001388 on timeline 2. A wins the lock,
  and `may_promote` rightly refuses it, every 21 s. C then only logs "My wal position exceeds maximum replication lag", presumably since A noted its place in `status`.
- store.md allows a wait for B here, but says that an empty B ends it. The script tests that; see the runs below.
- **Before the fixes (t-clients):** worse. A was promoted again, and **the confirmed commit was lost** (once; another run took no commit for 75 s).
- **The manual's way out fails, 4 of 4:** with B on an empty folder, all three servers run, and none leads (watched for 45 s). One run's logs are in `logs/`.
- Control (B keeps its disk): passed twice, in earlier forms of the script, with B back after 0 s and 45 s. The empty folder was not run before the fixes.
- **Fix, untested:** keep a member on an earlier timeline from taking the lock, or lift `maximum_lag_on_failover`, since `may_promote` compares logs anyway.
