# Finds: clients and connectors (c3fd1735)

Worst first. "Before" is 780bd9d8. Paths are under `src/ringserve/`. `PORTS=low-high` limits the ports of `rig.py`. Models are tiny or scripted.
Each script showed its bug in at least 2 of 2 runs, and passed with `--control`.

## 1. Behind two mirrors, a half upload is loaded however far apart its times are (`half-upload-passes-behind-mirrors.py`)

- **Promise:** weights.md: with no manifest, the command "refuses a folder or URL in which one shard follows the last by over a minute".
  No fault. The known issues except only close times, and mirrors that differ. These mirrors are equal.
- **Shows:** one shard of v2 lies beside a day-old shard of v1, on both mirrors. `load` exits 0, and the answers are those of no release.
  The mirrors' times differ by 2 s, or with `--etags` not at all: only their ETags do, as with inode numbers. One server is refused.
  With `--reload` (1 run), v1 had been loaded from there, and the mirrors synced again since.
- **Cause:** `_is_current` (`backends/download.py`) marks a file `mirrored` on any second version, and `uneven` (`backends/uploads.py`) drops such files.
- **Fix:** keep each file's earliest and latest time, and refuse if one shard's earliest follows another's latest by the gap.
- **Before:** shows too.

## 2. A cut call that is continued is dropped, and the next call passes for the whole answer (`continued-call-is-dropped-from-a-pair.py`)

- **Promise:** A15 ("if any call is cut off or malformed, the finish reason is `length`") and A11. No fault.
- **Shows:** the model writes `debit Ann` and `credit Bob`, and `max_tokens` cuts it after the first `<tool_call>`. The client sends that
  answer back on `/v1/messages`. It gets `tool_use` with only `credit Bob`. The debit comes as text.
- **Cause:** `CallParser` (`gateway/api/tool_calls.py`) takes the rest of a continued call for content. Since dbb20034, `_in_continued_call`
  also keeps it from counting as malformed, even where other calls are then made.
- **Fix:** finish with `length` if `begins_in_call` and the answer makes a call. Or parse the continued call.
- **Before:** shows too. By the code, 3a51388d had closed it for this cut, and dbb20034 opened it again.

## 3. A tenant's queued requests take the places of its cut streams, which are lost (`cut-stream-loses-its-place-to-new-requests.py`)

- **Promise:** F14 and F15. One ordinary fault, and a tenant that keeps its `sessions` full, as a batch job does. The error is explicit.
  This was an earlier tester's lead.
- **Shows:** the balancer is restarted. All 4 streams end in `overloaded` after about 140 of 2,000 tokens, though the transport tries for 30 s.
  With no other work, none is lost.
- **Cause:** `Answers.hang_up` (`gateway/answers.py`) frees the places at once. A resume that no head holds is admitted as a new request,
  since `follows_loss` (`gateway/resuming.py`) spares only those of a broken ring.
- **Fix:** keep a cut stream's place for `CUT_S`, for its resume alone. That delays a tenant whose client has truly left. Or document it.
- **Before:** shows too.

## 4. A model that thinks in plain text starts a continued thought again (`continued-thought-starts-again.py`)

- **Promise:** requests.md: a continued `thinking` block "goes on thinking, if the model can think and thinking is on". No fault. Minor.
- **Shows:** neither the template nor a single token has the tags. The gateway returns the model's thinking as a block, but drops that block
  when it is sent back to be continued, with thinking asked for. The two answers add up to `First add;First add; then halve.`
- **Cause:** `_can_think` (`backends/text/template.py`) is false, though the answer's reader takes those tags for thinking.
- **Fix:** open the block whenever the request itself asks for thinking. Or say in the manual how "can think" is judged.
- **Before:** shows too. By the code, 6b664df6 had mended it, and dbb20034 undid that.

## 5. After one 429, both transports wait for a hung, stopping gateway until the caller's timeout (`hung-stopping-gateway-is-awaited-after-a-429.py`)

- **Promise:** F15, loosely, and B6. Two faults and a full tenant. It is a hang, and no wrong answer.
- **Shows:** a gateway gets SIGTERM and then hangs, with an unstreamed request. At about 25 s the transport asks the other gateway, which gives a 429.
  That has room again by 38 s, but is never asked again. The caller gets the old 429 only at its own timeout: 120 s here, and
  600 s by the SDKs' default. With no 429 it is answered after 30 s. `--node` shows the same.
- **Cause:** `_race` (`client/transport.py`) and `race` (`examples/resuming.mjs`) ask the others once, and then wait for the first try with no bound.
- **Fix:** while the first try is open, ask the others again after `Retry-After`.
- **Before:** by the code, Python waited too, and Node gave the 429 at once, until 4c16306f.

## What held

- About 2,400 requests to a model that babbles tags and calls, under five real templates, in three APIs, with stops, budgets and strict tools.
  Python's stream helpers equalled the whole answer, resumes from random events added up, and every answer could be sent back.
- 5,819 finished answers under 1,010 random schemas were valid.
- 39 loads from loopback mocks of GCS and S3, with 5xx, 429, cut bodies and uploads in mid-read: none served a mixture.
- The earlier `soak.py` (746 answers, 15 reloads, 16 faults, 805 cuts) and `node-soak.py` (600 streams) flagged no text or bill.

## Leads

- Seen in process: on `/v1/messages` with no thinking asked for, R1's and Olmo's templates drop a last `thinking` block, and the prompt then lacks
  the `<think>` that it otherwise has. A model that always thinks might then give its thought as text.
- Read: a bucket's MD5 ETag is not compared with the bytes that the command downloaded.
- Read: whether a mirror lacks an optional file is asked only twice, where a file that is there gets 16 looks.
- Only read: 064c2186 and e0b60478. Not run: TLS, the hub, a trained model, partitions.
