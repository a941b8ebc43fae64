# Finds in the fixes of billing and clients (tester t-a, at 412f68fa)

Each script takes the program from `$RINGSERVE`, and exits with 1 if the bug shows, 0 if not, and 2 if the harness failed.

## 1. In a reload, a resume that waits for its tenant's seat gets 410, or is passed by new requests

`waiting-resume-is-lost-in-a-drain.py [--queue]`. One broken connection, in an `overlap` reload, for a tenant at its `sessions`.

**Promise** (http.md, new in abecb433): "A stream keeps its place for 30 s... If its tenant is at a limit, it waits for the next free
place, ahead of new requests. A drain waits for it too."

- **The stream is lost.** It is resumed 0.8 s after the cut, waits for the seat, and gets `410 generation_retired` 4.7 s later.
  Cause: `Holding._cut` is set once, at the cut. `Cuts.lacks_seat` renews the place at each asking, but `was_cut` never looks at `Cuts`, so the drain ends under a waiting resume.
- **It starves (`--queue`).** Another tenant keeps the drain open. The resume waits until its tenant stops sending (33 s), and 8 new requests pass it.
  Cause: `Cuts` belongs to one generation's `Service`, but `_has_seat` counts the tenant over all generations. New requests go to the new head, whose `is_owed_a_seat` is false.

`--control` (no reload) passes both ways.
0.14.0 has no such promise; it refuses the resume with 429 at once (K36).

## 2. `batch`: one retired model's lines block every other model's, and the run can never be finished

`batch-is-blocked-by-another-models-lines.py`. No fault. **New in 071d8f7d:** 0.14.0 answers all 1,500 lines.

**Promise** (commands.md): "the same command continues the run".

A file has lines for two models, and one is unloaded for good in mid-run. Its lines are now waited out, and each keeps its place in the window.
Once they fill it, no line of the sound, idle model is sent (1,221 of 1,500 were answered). A continued run sends the same first 128 open lines, and gets **no** further line done.
The input cannot be edited, since its digest is in the run's name. The user has to work out the open lines by hand, and a new run bills any unsaved ones again.

Cause: `_Run.run` counts lines that loop in `_send` against `Window.size`, and `Files.left` always starts at the top. By the code, 128 lines with any other lasting refusal
do the same: a 403 for one model, or a proxy's 413. Set such lines aside, and go on with the others.

## 3. A long stream with log probabilities keeps no place

`long-stream-with-logprobs-keeps-no-place.py [--drain]`. One broken connection, with `logprobs` 20, on a real model.

**Promise** (http.md, new in abecb433): "A stream keeps its place for 30 s... it waits for the next free place... A drain waits for it too." The manual names
`logprobs` and long answers only as reasons to decode again.

With its tenant at a limit, the resume gets **429 at once**. With `--drain` it gets **410** 3 s after the cut, though it sent `Ringserve-Copy`. `--control` (cut after 500 tokens) passes both.
So the longest answers, such as a trainer's rollouts, are the ones that are lost. 0.14.0 has no such promise.

Cause: a place is kept only if `Holding.has_begun`, and a drain waits only for streams in `Holding._running`. `record` drops a stream from that once its transcript passes 1 MiB
(by its docstring 1,500 tokens with 20 alternatives, or 80,000 with none; with the script's one-byte tokens, 2,700 pass and 8,000 fail), or the ring's transcripts pass 64 MiB. By the code, a stream with `logprobs` that was once replayed has no place at any length
(`opening` sends `transcript=None`). The place needs only the request's id, and not its transcript.

## 4. Going back to 0.14.0 changes a final export, and the change can outlast the next upgrade

`going-back-changes-a-final-export.py [--again]`. One lost host, and the documented way back. **New in eb269f7e.**

**Promises:** U7, a period reported complete never changes; R1, the promises hold over two consecutive releases, and you can go back.

A ring's only host is lost under four streams, the gap is accepted, and the period is exported with `--require-complete`: `prompt_tokens` 800, `cached_tokens` **0**.
After the loader goes back, the same command gives `cached_tokens` **1520**, still `complete`. With `--again`, one request is resent while 0.14.0 leads. Its line then stays wrong after
the loader is upgraded again. `--control` (the same restart with no change of release) keeps every byte.

Cause: `Settlement.minds_losses` changes how stored facts are *read*. 0.14.0 ignores the mark, counts the same facts by its own rule, and drops the mark when it rewrites the row.
ed8b7cdd tests only the forward direction. `flex_until` is such a mark too (not run). Totals of whole hours are stored, so they should differ only by a wrong correction when 0.14.0
books more of such a request (not run). Store facts that both releases count alike, or state this in the changelog.

## What held

- **Bills under faults** (`chaos.py`): five runs, 1,612 requests and 344 final exports, with no difference from the clients' records. Nodes were crashed, killed and stopped, with reloads,
  cut streams and changes of tier. Three runs moved nodes between 0.14.0 and the new release, two used etcd, and two had the option that empties a crashed host's `/dev/shm`.
  Tokens, cached counts, rows, tiers and results matched, and periods added up. In the mixed runs, both releases gave each export's bytes again. No run lost a ring's only host, which find 4 needs.
- A ledger of 0.14.0 keeps its exports' bytes after the upgrade, also with a lost host and a later resend. A host that returns after its gap was accepted changes no export.
  One whose gap 0.14.0 had closed past gets the new gap.
- Flex work that waits over 315 s, for a ring or for its rate, is billed once under the id that it was told (`waiting-births.py`; seeds were checked only in the wait for the rate).
- Ids and log probabilities pair up, and whole, streamed and resumed answers agree: 475 requests and 1,697 resumes, with the headers of both helpers (`ids-fuzz.py`).
- With no reload, a resume waits up to 80 s for its seat, also at another gateway. Copies do not pass a tenant's limit. Short streams with `logprobs` keep their place (`held-*.py`).
- `batch`: no error, and an exact bill, through a kill and a reload, an unload, a paused loader, a gateway's restart, a rollback, and a run begun by 0.14.0. 26 odd lines all ended.

## Leads

- Seen once: a `batch` run begun by the new command and continued by 0.14.0's turned 125 answered and billed lines into `idempotency_key_reused`, and exited with 0. The new one adds `model` to each body.
- Not run: the real Node clients, nginx and HAProxy. The cut marks were only read, and parsed by my own reader.
- Not run: a reader that is over 30 s behind a finished answer has no place when it is cut. `Cuts` is lost when a stage restarts.
- Not run: a resume with `n` choices that waits for seats gets all its tenant's new requests refused, for up to 180 s, though some seats are free.
- Not run: `batch`'s probe is a plain completion, so a model that fails only on chats gets every line blamed.
- Not run: when 0.14.0 closes a crashed new run's folder, the file `unlogged` stays, so that folder is never removed.
- Not run: clock steps, a full `/dev/shm`, PostgreSQL, and `recover`.
