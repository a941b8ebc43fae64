# A primary whose disk stalled or filled was never replaced

Found by an independent tester, a model: part `store`, scripts `stalled-primary-is-never-replaced.py` and
`full-primary-is-never-replaced.py`.

**How it showed.** After three minutes it still led, and `load` and `unload` hung.

**Cause.** Patroni's loop only reads, and renews its lock through the other machines.

**Fix.** Each member writes and syncs a block every second, and wants 16 MiB free. A primary that fails for six looks, while both
others run, kills its server, gives up its lock, and starts again once its disk works. It does not exit, since `up` would not
start it again. A disk that all three share takes out only the first.

**Test.** `test_a_primary_that_cannot_write_leaves_until_it_can` fails the member's writes with a limit on file size. The scripts
use real file systems. In one run, keys and a load worked 26 s after the disk filled.

**Cost.** A synced write each second on each member, and a failover after a stall of 12 s that might have passed.
