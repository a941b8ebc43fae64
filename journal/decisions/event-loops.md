# No event loop waits for anything outside its process

The problem: a gateway whose state folder took no writes answered nothing, not even `/live`, and one
whose model mount hung never exited. Each was one call, and there was no reason to think them the last.

## Finding the rest

| Option | Verdict |
|---|---|
| A test for each fault, with a frozen file system or a hung mount | Needs root, and finds only the calls that the fault happens to meet |
| Time the loop, as asyncio's debug mode does | A healthy disk is quick, so it finds nothing, and a busy machine fails it |
| Forbid imports in the source | The shells may rightly do I/O on threads, in the same files |
| **Watch the loop's thread in real nodes, and note each call that could block** | Needs no fault and no clock |

`tests/loop_guard.py` uses an audit hook for paths, lookups and subprocesses, wraps the `os` calls that
have no audit event, and uses a profile hook for file objects, SQLite, blocking sockets and waits for
threads. A test takes a loader, four agents and two gateways through loads, crashes, a rotation, a move
and a backup. The guard cannot see a page fault in a mapped file, or I/O inside a C library that holds
the interpreter's lock.

Reading the code found the log, the credentials, `cluster.json`, the API keys and the HTTPS certificate.
After those were moved, the guard found 18 more places: 15 in usage, the loader's signing key (two calls)
and the page's tokens. It later caught a blocking socket in new code.

## Files that are read again

| Option | Verdict |
|---|---|
| Read on a thread at each use | A stalled disk then stops every new link and handshake |
| **A thread reads twice a second, and the loop uses the last copy** | A stalled disk only delays a change |

## Exits

Python joins its pool's threads at exit, and so does asyncio. Daemon threads would cure that only for
our own pool, and not for the threads in which libuv looks up names. So a timer ends the process 5 s after
its main task. The pool may grow to 512 threads, since each load that hangs on a mount keeps one.

The log's thread writes to the descriptor itself. Through `sys.stderr` it would hold the lock that the
interpreter needs in order to exit.
