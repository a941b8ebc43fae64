# Finds: clients and connectors (780bd9d8)

Worst first. Each script showed its bug in 3 of 3 runs, and passed twice with `--control`. Paths are under `src/ringserve/`.
`PORTS=low-high` limits the ports of `rig.py`. Models are tiny or scripted, so nothing here says how often a trained one writes this.

## 1. A manifest that is published in a folder is ignored, so a half-copied release is served (`folder-s-manifest-is-ignored.py`)

- **Promise:** weights.md: "publish a manifest beside it, also in a folder", and "the command compares each file with it, and refuses
  a stale one". No fault. The known half-upload issue says "with no manifest", and its remedy is this very step.
- **Shows:** a folder has `ringserve-manifest.json`. Only the next release's `config.json` has been copied in, or with `--shards` only
  its first shard (2 of 2; that needs close times, the config does not). `load` exits 0 with no warning, and the answers are those of
  neither release. The same folder behind a web server is refused.
- **Cause:** `_published_manifest` (`protocol/plan/file.py`) returns None for a folder. `_is_vouched_for` reads the file only if the
  shards' times are uneven.
- **Fix:** refuse any folder whose manifest lists another inventory.

## 2. A connection that breaks during a reload loses its stream for good (`cut-stream-is-lost-in-a-reload.py`)

- **Promise:** F14 and F15, with G6 and G20. One ordinary fault. The error is explicit, and http.md allows a 410 once a generation
  is gone, but here the break itself makes it go. This was an earlier tester's lead.
- **Shows:** eight streams run on through an `overlap` reload, and the balancer is restarted. The shipped transport resumes
  within about a second, and all eight get 410, after about 110 of 600 tokens. Killing the gateway instead (`--gateway`) loses none.
- **Cause:** `Answers.hang_up` (`gateway/answers.py`) cancels the session, so the head holds nothing. `may_be_resumed`
  (`gateway/resuming.py`) is then false, and `_note_drains` (`gateway/core.py`) calls the ring drained at once.
- **Fix:** keep a leaving ring for some seconds after a hang-up on a stream that has sent an event id. The work can still be cancelled.

## 3. Offline, `load` serves a commit that another tool fetched in part (`offline-load-takes-another-tool-s-revision.py`)

- **Promise:** weights.md: with `HF_HUB_OFFLINE=1` the command "uses the revision that it last fetched"; A20. No fault. An earlier lead.
- **Shows:** after a load, the hub gets a new commit, and `hf_hub_download` fetches all of it but `generation_config.json`. An offline
  `load` exits 0 and serves the new weights **without their end tokens**: 8 tokens, where the old commit gives 2 and the new one 1.
  With `--whole` (1 run) it serves the new commit, which ringserve never fetched.
- **Cause:** `_snapshot` and `_record` (`backends/hub.py`) use the shared cache's `refs/main`, and offline take an absent file for
  one that the model lacks.
- **Fix:** keep ringserve's own record of the commit and its files.

## 4. A stale manifest passes if the plan names a switched link by a relative path (`switched-link-passes-a-stale-manifest.py`)

- **Promise:** weights.md: a file that differs on the leading loader's machine is refused. No fault. A hole in the fix of
  `manifest-behind-a-link`.
- **Shows:** the plan has `models/current`, which the nodes' machine switches from v1 to v2. From a copy of the plan with no weights
  beside it, `load --manifest --force` exits 0 with no warning, and serves v1. With the link's absolute path it is refused. On one
  machine the command itself finds that, so the control does not exercise the nodes.
- **Cause:** the manifest keeps only the resolved folder, and `_check_fresh` (`protocol/plan/file.py`) gives nodes that for a relative path.
- **Fix:** keep the absolute but unresolved path too.

## 5. With the Node example, a cancelled stream runs on and is billed in full (`node-cancelled-body-is-billed.py`)

- **Promise:** A19, and "work stops when a client leaves". No fault. Python's transport once had this bug.
- **Shows:** the caller takes `.asResponse()`, as a relay to a browser does, and cancels the body after one read. It is billed 300 of
  300 tokens, as `completed`. With Node's own `fetch` it is billed 1. Leaving the SDK's iterator (`--how=break`) cancels rightly.
- **Cause:** `events` in `examples/resuming.mjs` has no `finally`, so its `return()` leaves the connection open.
- **Fix:** `finally { stop.abort() }`.

## 6. The transport gives a stream up if `stream_resumed` comes as a 409 (`transport-gives-up-on-409.py`)

- **Promise:** F15, and http.md: "resume after the error `stream_resumed` too". A paused gateway and one cut connection. The error is explicit.
- **Shows:** the resume goes to the paused gateway, and then to a sound one, which computes the answer again. The first wakes
  meanwhile, and runs the abandoned resend. 7 or 8 of 8 streams end in "a resend has taken this stream over". The soak met it 4 times.
- **Cause:** while it catches up, the gateway has sent no status line, so the error is HTTP 409. `Attempts.may_pass`
  (`client/failover.py`) knows it only as an event. By the code, so does `resuming.mjs`.
- **Fix:** try again on that 409.

## 7. A call that lacks its opening tag passes for text (`call-with-no-opening-tag-passes.py`)

- **Promise:** A15 ("if any call is cut off or malformed, the finish reason is `length`"). No fault. Akin to `call-with-no-brace-passes`.
- **Shows:** of `debit Ann` and `credit Bob`, one is `{"name": "book", ...}\n</tool_call>`. All three APIs finish as sound, with only the other.
- **Cause:** `CallParser._in_text` (`gateway/api/tool_calls.py`) does not look for a stray closing tag.
- **Fix:** count it as malformed if that tag follows an object that names a tool.

## 8. With `max_connections`, the transport takes healthy gateways for dead (`full-pool-passes-for-a-dead-gateway.py`)

- **Promise:** F15, loosely: the transport's docstring offers httpx's options. No fault. The error is explicit.
- **Shows:** eight unstreamed calls of about 15 s share `Limits(max_connections=4)`. 6 or 7 fail with "does not answer", after the
  SDK's retries. With httpx's own transport and that limit, none does.
- **Cause:** `_status_of` (`client/transport.py`) asks `/live` through the same pool, and waits there until its 6 s are over.
- **Fix:** give probes a pool of their own.

## What held

- **`soak.py`,** three runs: 3,644 answers in all four endpoints, through both Python SDKs and the transport, with limited tenants and
  resends. There were 35 reloads, 66 kills, pauses and stops, and 1,885 cuts. Every text equalled `reference`, and every bill had the
  stated counts and the formula's rows. 23 more requests ended in explicit errors. With the wrong weights as reference (`--wrong`), it flagged 17 answers.
- **`node-soak.py`:** 600 streams with 1,480 cuts had the right text, calls, log probabilities and billed tokens. It leaves out a
  response's `status` and `output_text`: Node's helper ignores `response.incomplete`, so a cut answer stays `in_progress`.
- Once each: old shards beside a new single file, and a new config under 0.8.0's manifest, were refused. A paused or killed head lifted
  no tenant's limit. A woken gateway billed no client that had left. Streams with `logprobs` outlived their gateway in a drain (twice).

## Leads

- Read: a file that was empty when the manifest was made is never compared (`compare` in `backends/freshness.py`).
- Read: a manifest of a hub name is compared with the hub even once that name means a local folder.
- Read: `resuming.mjs` still hangs up on a stopping gateway before another has accepted the request.
- Read: a resume that no head holds counts against its tenant's `sessions`, so new requests can keep it out for 30 s.
- Not run: S3 by MinIO, GCS, HTTPS sources, nginx, changes to the keys file, gateway limits, partitions, a trained model, and these
  scripts on 0.8.0.
