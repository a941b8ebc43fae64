# A review by reading

The shells, the loader, the API, the command line and the usage service were read by someone who had
written none of them, against what they rely on. The simulator replaces the shells, and the tests had
only ever run on one Python, one SQLite and as root. Nearly every fault was in one of those two blind
spots. None of them could give a wrong answer.

## Mismatches with what we rely on

| Fault | How it was found | Fix |
|---|---|---|
| On conda-forge's Python 3.14, every agent crashed at its first load. That build has no `os.memfd_create`, `os.pidfd_open` or `signal.pidfd_send_signal`. | `ringserve up` from a wheel | `stage/linux.py` calls libc |
| Without `close_range`, `os.closerange(3, 2**31 - 1)` tries every number, in each fork. That holds for the same build, and for Linux before 5.9, while we promise 5.4. | Reading, and the build's `HAVE_CLOSE_RANGE`. Not run on an old kernel | Close what `/proc/self/fd` lists |
| `RETURNING` needs SQLite 3.35, and RHEL 9 and Debian 11 have 3.34. No loader could have claimed its journal there. | Reading. SQLite 3.34.0 gives a syntax error, and passes the store's and ledger's tests now | `Database.change` counts rows |
| Resolving a name such as `a..b` raises `UnicodeError`, which is no `OSError`. One agent's slip in `--advertise` would crash every gateway and agent that dialled it. | Reading, then a script under uvloop | `split_address` refuses it, and the agent checks its own |
| HTTP requires `Date`, `Allow` on a 405, and that a target may be a whole URL. | Reading | Added |
| Operators are told to edit `cluster.json`. A byte order mark or a typo was ignored in silence, and an empty `loaders` would crash a node at its next dial. | Reading | Accepted, or logged once |

Wrong guesses: the strict X.509 checks of Python 3.13 apply only to `create_default_context`, which
links do not use. Nothing warns about forking, since the spawner is forked before any thread. As the
user `nobody` on 3.12, 3.13 and 3.14, `up`, a request, a reload, `usage` and a rotation all work. The
OpenAI client's strict validation accepts our chats, chat streams, completions and models.

## Error paths

| Fault | Fix |
|---|---|
| A loader could not stop while PostgreSQL was frozen: Python joins an executor's thread at exit. The journal and keys had a daemon thread for that very reason, and the ledger had its own copy of the idea without it. | One `Worker` for all three |
| Each healthy moment restarted a ring's placement timer, so two rings that were healthy by turns held a load for ever. | The timer runs while the ring is placing. Waiting for health at the end has one deadline for all rings |
| With no descriptor left, a check of weights crashed the agent, and each failed start of a stage leaked up to two more. | The loader gets the error, and nothing leaks |
| With no thread left, one connection for rows crashed the agent, or a sender's thread ended for good. | It costs that link alone |
| `up` gave a row of dashes as the cause of a crash: the last line of an exception group. A spawner died with no word at all. | Both name the cause |

The spawner's new traceback was at first also printed by stages whose agent had been killed. The
fault tests, which allow no traceback in any log, caught that on the run under 3.14.

## Found by the fault tests meanwhile

- **A resend hid a gap in usage.** `usage --request` skipped gaps that ended before the request began.
  But a ledger that has lost the original dates the request from its resend, and called 12 rows of
  204 complete. Showing every gap would taint all later requests of the generation. So an outcome now
  says whether the request came with a key, and only one that did not dates it.
- **A client that never read cost 80 bytes a token,** as one string each. They are now one byte array.

## As a newcomer

`duplicates` listed 34 pairs. All but a few are lists of fields or imports of the same shape, or one
signature and its implementations. A scan for unused names found only callbacks and names that are
looked up. Removed: a counter that nothing read, and a second limit on `slow --factor` that disagreed
with the loader's. The fence was in one place already. `tests/test_layers.py` now keeps I/O and clocks
out of the cores, and HTTP and SQL out of agents and stages. It passed with no change to the source.

## Left as it is

- An agent that cannot make a ring's shared memory or its senders' threads exits, and its running
  stages go with it. A leg maps 2.7 GB of sparse memory for the stand-in, so `ulimit -v` can cause it.
  Failing the load instead needs a new event in the agent's core.
- The limits on handshakes do not follow the file limit, so they assume a hard limit well above 1,300.
- A gateway reads its HTTPS certificate only when it starts.
- `max_tokens: 4.0` is refused, by name.
