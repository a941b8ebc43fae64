# The ledger could read a former primary, and spoil the true log

A model found it, as tester of the first fixes for 0.15.0.

**How it showed.** After a failover whose old primary came back writable, a complete period went from 400 tokens to 100 for good.

**Cause.** The ledger dials by itself, and took any server that accepted writes. It found its newest record missing there, rebuilt its cache from the stale log, and appended to the true one.

**Fix.** A leader's ledger reads only a copy that has promised the leader's term and reaches its confirmed index. Otherwise it dials the other servers.

**Tests.** `test_the_ledger_reads_only_the_server_that_its_loader_writes`.
