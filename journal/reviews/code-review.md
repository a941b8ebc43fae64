# A review by reading

The shells, the loader, the API, the command line and the usage service were read by a model that had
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

A search for repeated lines listed 34 pairs. All but a few are lists of fields or imports of the same shape, or one
signature and its implementations. A scan for unused names found only callbacks and names that are
looked up. Removed: a counter that nothing read, and a second limit on `slow --factor` that disagreed
with the loader's. The fence was in one place already. `tests/test_layers.py` now keeps I/O and clocks
out of the cores, and HTTP and SQL out of agents and stages. It passed with no change to the source.

## Left as it is

- An agent that cannot make a ring's shared memory or its senders' threads exits, and its running
  stages go with it. A leg maps 4.8 GB of sparse memory for the stand-in, so `ulimit -v` can cause it.
  Failing the load instead needs a new event in the agent's core.
- The limits on handshakes do not follow the file limit, so they assume a hard limit well above 1,300.
- A gateway read its HTTPS certificate only when it started, and `max_tokens: 4.0` was refused. Release
  0.2.0 mended both.

# A second review, of release 0.2.0

Everything that had changed since 0.1.0 on the data path, and in signing, credentials, link renewal,
keys and usage, was read afresh. The data path was checked against the passages of futex(2),
sendfile(2), madvise(2) and mmap(2) that it relies on, following each buffer's holders through every
kill, pause and broken link. No order of events was found that gives a wrong token, a leak, a double
free, or rows without a lease.

| Fault | How it was found | Fix |
|---|---|---|
| A ring never recovered from a slow spell on its links. At 3 ms a row, cars shrink below the size of frame that is timed, so the estimate stayed. In simulation, 205 s after a spell of 5 ms a row, first tokens took 5.1 s instead of 0.2 s. | Asking what a changed test no longer showed: the model ring gave agents the links' true speed with every batch. A model with the real rule stuck. | A small frame counts when it beats the estimate, and the model ring uses the real `LinkCost` |
| Two generations could run at once on a place, for one turn. A stage that lost its lease after its notice gave the place up, but had its next turn in its socket already. | Reading, then a script on the agent's core | The stage hands that turn back |
| A stage that hung after its notice counted as free. Its next turn reset the clock that had found it overdue. | The same | An overdue stage gets no turn |
| A reader answered every large local frame, though a sender of 0.1.0 never reads the answers, so its socket would fill at last. | Reading. Not run | The sender says that it lends |
| A gateway could offer a key too long for PostgreSQL's index. The page was then tried for ever, ahead of all other keys. `Bind` had limits against just that, and `Restore` had none. | Reading, then a test on PostgreSQL | Such a key is skipped |

Wrong guesses: a header could outgrow its 255 bytes, and be cut in silence (the largest is 166). The
loader's changed `State` could misread an old snapshot (its format number had been raised). Lent pages
could be zeroed under a paused reader (the hole covers whole huge pages, which are only unlinked).

Running ahead is a gain that a real model could have: a turn's time starts after its gates, and the
notice comes from timed costs. Lending pages helps only inside one kernel.

Two risks were not measured. `MADV_COLLAPSE` may compact memory on the sender's thread, whatever the
system's setting for huge pages. And on a link that really is slow, small frames that waited in the
socket look fast, so the estimate may be low until large ones come.

## Changed tests

Each existing test that had changed was compared with its old form. All were as strict or stricter,
but for two. The model ring is above. The full-disk test rightly expects a reload to succeed now, but
that left no test of a reload that fails by name once the spare records are gone. That test is back.

The soak's judge was changed after a soak had failed. It is stricter on memory, by role, and on
descriptors. It is looser on shared memory and disk, where it now allows a level's own spread. A steady
leak still fails, but growth that halves each quarter can pass, and one soak's disk passed only so.

## As a newcomer

vulture, a search for repeated lines and a scan of top-level names found nothing dead or doubled in the new code. The
comparison is still only in `admits`, while `protocol/signing.py` now decides which refusals count.
`usage` and `loader` imported each other for one class, which is now in `sql_worker.py`. Left as they are:

- `Refused.retired` is read by no node of this release. One of 0.1.0 needs it during an upgrade.
- `protocol/link.py` holds the link, its dialling and its listening, in 360 lines.
- `Traffic.start_arrivals` in `proof` has only a test as its caller.
- A gateway appends to its log of keys on its event loop, so a stalled disk would hold up its streams.

# A third review, after release 0.2.0

This one began with the release's known gaps, and then read what the last had not: `loader`, `usage`,
`api`, `cli`, the history checker, and the gateway's shell. Each fault below has a test that failed
before its fix.

## Wrong counts and lost data

| Fault | How it was found | Fix |
|---|---|---|
| A key was forgotten if the store lost it while its gateway was away. The key log was written on the event loop. | Known | Two more gateways get a copy, and the log has a thread: see [lost keys](../decisions/lost-keys.md) |
| On a PostgreSQL server with `extra_float_digits = 0`, the default before version 12, times came back rounded. A search compares a row's time with the one in its details, so a report by request or by time dropped requests, and called itself complete: 0 rows of 5. | Asking which server settings change what is read back | Each connection sets it |
| When a commit's wait for the replica was cancelled, the loader rightly tried again. But that try found the key and wrote nothing, and PostgreSQL waits only for a transaction that has written. So a key was confirmed that no replica had. | Reading PostgreSQL's rules for synchronous commit | Every such transaction writes |
| Rows could be booked to the wrong generation, in a complete report: 10,005 for 10,000. While a backlog was reported on a full disk, an unused record was closed, became a spare and was given to a new stage, and the round went on to read it under its old label. | Asking who still held a closed record | A round skips what was closed meanwhile |
| Setting the loader's clock forward by a day deleted every key. | An independent check, on separate machines | Keys expire by a stored time that runs no faster than the boot clock, and believes a step only after a day |
| An idle agent kept descriptors of deleted records. A link that broke in mid-report left a traceback in a cycle, and an idle agent never collects. | Known. Six quiet reloads did not show it; a broken link with the collector off did | Closing a record also unmaps it |
| A lost ledger went unnoticed if its hosts and gateways forgot too, although the journal or `recover` showed that there had been a past. | One of the three known double losses | A missing ledger beside such a journal is a gap |

The rest of the double losses stay, and `docs/reference/guarantees.md` now lists them. Noticing dropped writes would
take a sync for each batch. An old ledger with no witness looks exactly like a quiet cluster. A gap for
each agent that a neighbour has seen, but the ledger has not, would follow most restarts.

## What was checked and stands

- **`max_tokens: 0` is still refused.** OpenAI's schema allows it for a plain completion, where its use
  is to score a prompt with `echo` and `logprobs`, which we refuse too. Users report that OpenAI refuses
  it for some models, and vLLM refuses it as well. An empty answer would also need an exception to the
  count of rows in promise 5.
- Every request field of the `openai` client 3.77 is honoured, refused by name, or changes no text. Its
  retries repeat only requests that got no answer.
- safetensors 0.8 maps the file, but hands out copies, so a digest pins what is used. A test now says so.
- The calls behind leases, shared memory and process death were read again, with nothing found.

## The soak's disk and memory

The judge had been loosened for a disk that went 31.7, 33.4, 34.5 MiB. A soak of the same size, with every
file measured, gave 31.9, 32.2, 32.2: the ledger stood at 19.31 MiB from the eleventh minute on.
Keys, logs and the journal added 0.2 MiB in 20 minutes. Fed 120 requests a second for 90 simulated minutes,
the real ledger went from 20.02 to 20.16 MiB. So nothing on the disk is unbounded. But the soak's limit of
5,000 requests never applied, because the ledger always keeps 10 minutes. Its size was the busiest 10 minutes
so far, which is the likely cause of the earlier rise. That run's rate was not kept.

The soak now sets the limit half way, to what the ledger has by then. The allowance for a level's own
spread is gone, except for shared memory. Descriptors had needed it too, since they included the
clients' connections: 490.5, 492, 495.5 and 496, or without those 351 in every quarter.

The first soak under the strict judge failed, on the gateway: 18.2, 20.4, 23.3, 24.7 MiB. It remembers the
ring of 32,768 conversations, and most were on rings that had been retired. It now forgets those.

| MiB by quarter, the default soak on `8d63d35`, on four shared cores | |
|---|---|
| Six agents | 74.6, 77.0, 78.0, 78.4 |
| Gateway | 18.5, 18.8, 19.1, 19.3 |
| Loader | 25.5, 26.2, 27.6, 27.6 |
| Stages | 73.0, 72.9, 72.9, 73.0 |
| Shared memory | 47.5, 49.1, 49.7, 46.3 |
| Disk | 13.2, 17.4, 20.2, 20.3 |

That soak passed, with 16 reloads, 53,808 answers and 351 descriptors throughout. So did one shortly
before it. The agents still rise by 0.4 MiB in the last quarter, and where that was measured it was in the
two heads. The heavy soak was not repeated under the strict judge.

The soak passed again on `9739bc2`, the code of 0.3.0, with 16 reloads and 70,410 answers. In its last two
quarters the agents took 78.3 and 79.1 MiB, the gateway 18.9 and 19.1, the loader 28.3 and 28.7, and the
disk 22.4 and 22.5. On that commit `.ci/run` passed 1,380 tests in a fresh clone, and the simulator 5,000
fresh seeds.

An experiment with 90 reloads in 15 minutes was too short for the disk, and also convicted the loader (26.7,
27.4, 28.5), which keeps its last 50 plans, and a row for every load for ever. The agents' live blocks
rose by 25 to 50 a reload. With `tracemalloc` over 60 reloads, all that grew was 20 KB of objects of about
60 bytes, on lines that look attributes up. That fits the interpreter's cache of names, which has a fixed
size, but was not proven.

## As a newcomer

The loader's page imported its HTTP server from `gateway`, so that server is now the package `web`.
`usage/ledger.py` had two jobs, and booking is now `usage/booking.py`. All of the ledger's tables are
in `usage/tables.py`. Three defaults and one method that only tests used are gone, and `cli/usage.py`
no longer repeats the names of the counts. A search for repeated lines lists only fields and signatures. `admits` is still
the one comparison. The manual wrongly said that an amendment can change `context_tokens`.

## The manual, as written

In fresh clones of `8d63d35`, `scripts/start`, `scripts/chat` and `scripts/test` worked: 1,353 tests
passed, and 19 were skipped. So did the manual's commands, with `gw1`, `db2` and the like as names
for loopback addresses in one network namespace. The simulator passed 5,000 fresh seeds. Left out:

- The deployment guide, and the runbook's steps with `systemctl` and `share-credentials`, which need
  machines of their own. The second loader of `store.md` was not started.
- The benchmarks, but for `saturate` and the quick look at chat.
- The history of `drill --watch` was not judged, since it also listed other clusters' stages. The manual
  now says that it takes every stage on its machine.
