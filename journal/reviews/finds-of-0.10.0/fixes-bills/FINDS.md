# Finds: fixes to bills (0c5669a5)

`PORTS=LOW-HIGH` limits the ports. Paths are under `src/ringserve/`. The shared modules are the operator tester's. All use SQLite.

## 1. A waiting stream that loses its gateway is lost, or billed its own prompt as cached (regression of 3d56c312)
`waiting-stream-is-lost-with-its-gateway.py` (run it with the project's Python). One fault. http.md: "This transport resumes streams";
usage.md: `cached_tokens` "counts only what other requests ... had computed"; G6, G20.
- OpenAI's client with ringserve's `Transport` streams a long prompt with no key, and has its 200 after 40 s. Its gateway is killed. Another is healthy.
- **Got, with `--reload`** (an `overlap` load began during the prefill): the stream fails at once with `generation_retired`, though generation 1 is still draining.
- **Got, with no reload:** the answer comes, but 4,032 of the 6,623 tokens of a prompt that nobody else sent are stated and billed as cached. The ledger has a
  second request, `unknown`, with 4,055 rows. The bug's journal entry admits that the retry is a new request, but neither effect.
- **Cause:** `Reply.announce` (gateway/reply.py) now sends `Ringserve-Generation` without `X-Request-Id`. `_Exchange._send` (client/transport.py) expects both or
  neither: it pins the generation and sends an empty `Idempotency-Key`. That is a new request which only the old generation may answer, and a drain takes
  only resends. `examples/resuming.mjs` does the same (by reading).
- **Fix:** give the early 200 a name to resume by. Sending neither header would save the stream, but not the bill. Clients copy the transport, so fix the gateway.

## 2. A late log is in no bill if its site reaches the restored loader first (a0808e18 is incomplete)
`late-log-is-read-before-its-delay.py`. **Wrong bill.** Two faults: a partition and a restore. It shows in 0.9.0 too, but is no longer a known issue.
usage.md: nodes "remember which logs came too late for an export, so those stay in the following period"; U7.
- A gateway and a ring are cut off from the loader, and serve. Accept their gaps, and export. Restore a backup. That site connects 3 s before the other three
  nodes. All five are back before `recover`.
- **Got:** 200 tokens sent, 120 exported, and 0 in the next period, which is complete. The export now has 200 and is incomplete.
- **Cause:** `_await_delays` (loader/usage_service.py) waits only while `_losses` is set. With a backup, only `recover` sets it, and the halted ledger has
  read the logs by then. Also, `word.witnesses` is at most the number of nodes in touch, so the late site alone would satisfy it (by reading).
- **Fix:** book nothing while the loader is halted or awaits marks, until most of the known nodes have offered.

## 3. A second restore bills exported usage again (regression of a0808e18)
`second-restore-bills-an-export-again.py`. **Wrong bill.** Two restores, and a site that is off during the first. Promise 5, U7, and step 1 of
"After a loss of the store" in usage.md: the log is back before the second recovery's gap is accepted.
- Back up, serve, and export. Restore while a gateway and its ring are off, accept the gaps, and export the next period. Restore again, with every node up.
- **Got:** of 160 tokens, all in the first export, 72 or 96 are billed again in a third, complete period. The first export turns incomplete.
  0.9.0 repeats it, and bills nothing twice. Had the site returned with no second restore, the double bill would be a documented limit.
- **Cause:** `delays.note_export` delays the absent log from the *backup's* position, which includes what the lost ledger had exported. The nodes then offer
  that delay to every later ledger.
- **Fix:** note no delay for a run that has been absent since a recovery, or prefer the dates under which an export's hash matches.

## Runs
| Find | Showed | Control | 0.9.0 (780bd9d8) |
|---|---|---|---|
| 1 | 2 of 2 with a reload, 2 of 2 without | 1 of 1 each passed | 1 of 1 each passed |
| 2 | 3 of 3 | 2 of 2 passed | showed, 1 of 1 |
| 3 | 2 of 2 | 1 of 1 passed | 1 of 1 passed |

No verdict rests on a timeout.

## What held
- 144 answers whose prefills, running or abandoned, met a killed head agent, stage or host, or a `replace` onto a mirror, with `n` and lists. Stated counts,
  bills and rows agreed. In the first 84, many prefills had ended before the fault. The script is not kept.
- The operator's `bills-soak.py` across an upgrade from 0.9.0, with two restores: 450 answers and 30 exports, all right. From 0.7.0: 206 answers and
  24 exports, of which 3 answers had the known cached counts of old ids. `rebuilt-ledger-drops-the-tokens-of-0.7.0.py` passes.

## Leads
- **Seen in 9 of 9 runs, 0.9.0 included, cause not found:** in a young cluster of five nodes, two are off. The other three and the loader are stopped in order
  and started. The loader stays in `awaiting_marks` (watched for 30 s), though store.md says over half suffice. See `Marks.awaited` and `fleet.heard`.
- By reading: `may_send_more` is false in every account that was migrated from 0.9.0, and in stand-ins. So an export after the upgrade notes no delay for a
  node that was written off before it. The lead above blocked this run.
- By reading: a rebuilt ledger books 0.9.0's logs with `minds_hedges`, so an export that had an overtaking resend may not repeat.
- Not run: a full ledger (expiry takes over 15 minutes), wrong clocks, PostgreSQL, the host tier, real models and the Node example.
