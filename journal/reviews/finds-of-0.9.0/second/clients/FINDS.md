# Finds: clients and connectors (b53a1cce)

Finds 7 and 3 matter most, then 6. Each script showed its bug in every run, at least twice, and passed with `--control`.
Find 3 depends on chance: its runs had 6 of 30, 2 of 30 and 10 of 60 mixed loads. `PORTS=low-high` limits the ports of `rig.py`.
Paths are under `src/ringserve/`. Models are tiny or scripted, so nothing here says how often a trained model would write this.

## 1. A stop token turns a draft in late thinking into a real call (`stop-token-makes-a-draft-call.py`)

- **Promise:** A12 (thinking never yields a call), and requests.md: such calls are "made only if the model ends its answer with them". No fault.
- **Shows:** the model writes `Let me see.<think>I could write <tool_call>drop_table(users)</tool_call> but that would lose
  data.</think>I will not drop it.` With `</tool_call>`'s id in `stop_token_ids`, all three APIs return a sound `drop_table` call
  (`tool_calls`, `completed`, `tool_use`). With the same tag as a stop string (the control), or no stop, there is no call.
- **Cause:** `Sampler._token` (`backends/sampling/sampler.py`) returns `ends or stops`, so a caller's stop token becomes
  `Finish.END_TOKEN`, which `CallParser._end` (`gateway/api/tool_calls.py`) takes for the model's own end.
- **Fix:** give a stop token that is no end token a `Finish` of its own, and treat it as a stop string.

## 2. A continued answer that goes on with `<think>` loses all its text (`continued-mention-hides-the-answer.py`)

- **Promise:** A12, and requests.md: "a continued message counts from its own beginning". No fault. It needs the cut just before the tag.
- **Shows:** `Qwen; opens its thoughts with: <think> and your parser must strip that.` is cut by `max_tokens` before the tag, and
  continued. `/v1/messages` returns an empty text with `end_turn`; chat puts the rest in `reasoning`. Cut a token earlier, it is whole.
- **Cause:** `thinking_after` (`gateway/api/thinking.py`) can say only "opened" or not, so `ThoughtParser` begins at `start` though the message has text.
- **Fix:** begin at `past` if the continued text has anything but an open thought. The grammar and the budget use the same rule.

## 3. Two mirrors with different releases are served as one mixed model (`mirrors-give-a-mixed-model.py`)

- **Promise:** B1 and W2; `download.py`'s "a download is of one version". One lagging mirror, and no manifest. It is akin to the
  known half-uploaded source, but here no server ever holds a mixture, and the command sees the ETags and times change.
- **Shows:** nginx spreads one URL over two mirrors, each with a whole two-shard release. 6 of 30 `load`s exited 0 and served one
  shard of each: the answers equal those of a folder mixed by hand. 18 failed with "try again". With equal releases, all are right.
- **Cause:** `Version.may_equal` (`backends/remote.py`) ignores nginx's ETag and time, in order to allow mirrors. `_is_current`
  (`backends/download.py`) then passes any file whose two reads happened to reach the same mirror.
- **Fix:** keep the ETag of each body read. If any answer for a file had another, read that version too (`If-Match`), or refuse.

## 4. `load --manifest` serves a file that was deleted from a reachable model (`manifest-misses-a-deleted-file.py`)

- **Promise:** weights.md: a stale manifest is refused, also "for `--manifest FILE`, if it can reach the model". No fault.
- **Shows:** a bad `chat_template.jinja` is deleted from the web server. `load --manifest --force` exits 0, and the new generation
  answers with the deleted template, from the nodes' caches. The only sign is a line on stderr: "was not compared with the model:
  there is no .../chat_template.jinja". An edit of the file is refused. From a folder that no node had copied, the load failed.
- **Cause:** `first_change` (`backends/freshness.py`) raises `MissingError`, which `_read_manifest` (`protocol/plan/file.py`) takes for no access.
- **Fix:** a missing file is a change if the source gave any other file.

## 5. A second call with no opening brace passes for a sound answer (`call-with-no-brace-passes.py`)

- **Promise:** A15 ("if any call is cut off or malformed, the finish reason is `length`"). No fault. The fix of an earlier tester's clients 6 misses it.
- **Shows:** after `book("debit Ann")`, the model writes `<tool_call>"name": "book", ... "credit Bob"}}</tool_call>`, or with `--xml`
  `<tool_call><function=book>...</tool_call>`. All three APIs finish as sound with only the debit; the credit is markup in the text.
- **Cause:** `CallParser._before_call` (`gateway/api/tool_calls.py`) takes a marker with no `{` for a mention, and notes nothing.
- **Fix:** count it as malformed if it begins a line or follows a call, and its closing marker comes.

## 6. A stale manifest of 0.8.0 loads the old weights in silence, though the source is in reach (`old-manifest-misses-new-files.py`)

- **Promise:** weights.md: a stale manifest is refused, and one "from before 0.9.0" gets the fullest comparison. No fault.
  The script needs `RINGSERVE_OLD`, the program of 0c798839 with the extra `llama`.
- **Shows:** a one-file model is published with 0.8.0's manifest. A sharded release is synced over it; like `aws s3 sync`, that deletes
  nothing. `load` exits 0 with no warning, and serves the old release. With a manifest of 0.9.0 it is refused.
- **Cause:** `first_change` (`backends/freshness.py`) learns only from `traits` which files must be absent, and an old manifest has none.
  By the code, an added `chat_template.jinja` or `generation_config.json` is missed too.
- **Fix:** with no traits, ask for each of `USUAL_FILES` that the inventory lacks.

## 7. A `check` beside a `load` makes the load serve another source's model (`check-beside-load-swaps-the-model.py`)

- **Promise:** B1 and W2. No fault. One user runs two commands at once, whose URLs are equal but lead to different models.
- **Shows:** production and staging each have `s3://models/chat`, under their own `AWS_ENDPOINT_URL`. While `load` downloads
  production's, `check` is started on staging's, at any time in the download. `load` exits 0, and serves **staging's chat template**,
  or with `--weights` staging's weights. The weights are tiny. Large ones that differ should be caught in mid-write, but a small file would not.
- **Cause:** `download` (`backends/download.py`) keys its folder by the public URL, with no endpoint or query. `_Download.run` drops
  the lock before `_pin_model` (`protocol/plan/file.py`) reads that folder. The waiting command then overwrites it while the first
  imports its back end, before `unchanging` takes its stamps. The loader passes that copy on, so no host notices.
- **Fix:** hold the lock until the model is pinned, or compare the inventory with this command's receipts. Put endpoint and query in the key.

## 8. Under Mistral's templates, a late tool result still gets 400 (`late-result-is-refused-by-a-strict-template.py`)

- **Promise:** A11, loosely; requests.md: results "may come in any order", and the gateway adapts to strict templates. The refusal is explicit.
- **Shows:** calls, then a user's text, then the results: 400, as for any later turn with that history. Also with the Mistral Nemo
  and Large templates from the package `trl` (`$TEMPLATE`). With the text after the results, it passes.
- **Cause:** `show_results` (`gateway/api/results.py`) leaves results after the text, and no form in `backends/text/turns.py` moves them up.
- **Fix:** have `alternating` put results directly after their calls.

## What held

- **`soak.py`:** 4,036 random requests in the three APIs, through both Python SDKs' stream helpers and the shipped transport, with
  thinking, calls, stops, `n` and `logprobs`. There were 5,167 cut connections and 91 kills and pauses. Every gathered stream equalled
  the whole answer, every strict call was valid, and every answer could be sent back. Eight more ended in explicit errors: seven
  connection errors, and one 500 ("the schema cannot be compiled now"). They were not compared with `reference`, and bills were not checked.
- **`flaky-sources.py`:** 18 of 18 reloads from mocks of S3, GCS and HTTPS that refused or cut 15% of requests, each with a node
  killed, equalled `ringserve reference`.
- In process only: 500 random histories under each of 11 real templates lost and doubled no text.

## Leads

- Seen in process: under Llama 3.1, calls A and B, a user's text and then A's result show that result after call B, with no sign of whose it is.
- Seen in process: a message that was cut in its `thinking` block and is continued gets that thinking closed, not continued.
- Read: find 7 should also take two URLs that differ only in their query, such as `?ref=v1`.
- Read: with a manifest, a newly added file that the source answers with 403 counts as absent, with no warning.
- Read: with `parallel_tool_calls` false, `all_whole` forgets a malformed first call if two sound ones follow.
- Read: continued open thinking loses the line breaks that begin the continuation.
- Read: with `skip_special_tokens` false, Llama 3.1's `<|python_tag|>` should turn its call into content.
- Read: under `HF_HUB_OFFLINE=1`, another tool's download moves the revision that ringserve "last fetched".
- Read: the new 400 for "no token" has no `param` (A5).
- Not run: Node's clients, proxies before a gateway, partitions, the hub, and a bucket that gives 403 for missing keys.
