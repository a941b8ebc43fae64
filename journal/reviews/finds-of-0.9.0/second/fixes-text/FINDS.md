# Finds: the fixes to text and weights since b53a1cce

All are regressions: the program of b53a1cce passes each script. None gives a wrong token. Finds 1 to 3 block plain work; 8 and 9 lose text in silence.
`PORTS=low-high` limits the ports of `rig.py`. Paths are under `src/ringserve/`. Models are tiny or scripted.

## 1. A gateway cannot get a file that no host fetched, even from a public URL (`gateway-cannot-get-a-new-template.py`)

- **Promise:** W1 and W3; weights.md: "a gateway fetches the tokenizer". No fault.
- **Shows:** hosts have the model under `--model-root`. `chat_template.jinja` is mended at its URL, which has no credentials, and
  the manifest is published again. `load` fails after `place_s`: "gateway gw1 ... cannot get chat_template.jinja: neither the leading
  loader nor a host has it, as pinned, in URL". The URL has it, and the gateway can reach it.
- **Cause:** `private_url` (`protocol/plan/file.py`) returns every URL, so `_Chains.share` (`loader/shares.py`) sets `hosts_only` for
  all. A host whose back end accepts its own folder (`Fetch._judge`) fetches nothing, so nobody has the gateway's pieces.
- **Fix:** set `hosts_only` only if the URL has credentials, and then have a host fetch the gateways' pieces too.

## 2. A mentioned `<tool_call>` makes the next sound call count as malformed (`mention-spoils-a-sound-call.py`)

- **Promise:** A15: `length` is for a cut or malformed call. No fault.
- **Shows:** a sound call, `The credit needs a <tool_call> block too.`, and another sound call. Both calls come back whole, but the
  APIs finish with `length`, `incomplete` and `max_tokens`. Likewise if the mention begins a line before a lone call (`--first`).
- **Cause:** `CallParser._unbraced` (`gateway/api/tool_calls.py`) goes on collecting through the next real call, and finds that
  call's name and closing marker. By the code, a doubled `<tool_call>\n<tool_call>\n{...}` is hit too.
- **Fix:** end `_unbraced` when another marker opens a call.

## 3. A folder with one newer shard cannot be used by `recover --plan` (`patched-shard-cannot-be-recovered.py`)

- **Promise:** weights.md: "If a release changes only some shards, load it by a manifest", and recovery by a plan. The store is lost.
- **Shows:** such a model serves by its manifest, which also lies in its folder. `recover --plan` says "may be only partly uploaded
  ... load by a manifest", but has no `--manifest`. By the code, `up`, `drill` and `bench` are alike. One must change the shards' times.
- **Cause:** `_pin_folder` (`protocol/plan/file.py`) refuses for all callers of `read_plan`; `_published_manifest` reads only URLs.
- **Fix:** give those commands `--manifest`, or let a fresh `ringserve-manifest.json` in the folder vouch for the shards.

## 4. Equal mirrors with hashes for ETags are refused as "partly uploaded" (`equal-mirrors-are-refused.py`)

- **Promise:** W1; `remote.py`: "mirrors behind one name may give the same bytes different times". No fault.
- **Shows:** two mirrors have one whole release, synced an hour apart. 5 of 5 loads were refused. On each mirror all shards have one time.
- **Cause:** `_is_current` (`backends/download.py`) returns early for a hash, so `Receipt.mirrored` is never set, and `uneven`
  compares one mirror's time with the other's.
- **Fix:** before refusing, ask for the shards' times again, and drop those that vary.

## 5. `load --manifest` is refused under `HF_HUB_OFFLINE=1`, even for `NAME@COMMIT` (`offline-manifest-is-refused.py`)

- **Promise:** W5's exception; weights.md: "With `HF_HUB_OFFLINE=1` it uses the revision that it last fetched". The new table's
  "no node can ask the hub: refuses" allows it, but a commit cannot move, and a plain `load` of that plan works. No fault.
- **Cause:** `hub.has_moved` always asks the hub, and `loader/manifests.py` now makes its failure fatal.
- **Fix:** do not ask about a full commit; offline, compare with the cached revision, or warn as before.

## 6. `load --manifest` fails in a few seconds' outage of its source (`manifest-load-fails-in-a-short-outage.py`)

- **Promise:** loosely, weights.md: a source has 8 s, and an unreachable one fails a load "after `place_s`". The refusal is explicit,
  and the new table allows it.
- **Shows:** the source answers 503 for 7 s. `load --manifest` exits 1 after about 4 s: "no node can compare". A plain `load` waits it out.
- **Cause:** `view` (`backends/freshness.py`) uses a `Source` with no patience, and each node is asked once.
- **Fix:** let the loader ask again after an `OutageError`, for `place_s`.

## 7. A fresh manifest of 0.8.0 is refused if the folder has an unused `model.safetensors` (`fresh-old-manifest-is-refused.py`)

- **Promise:** weights.md: only a stale manifest is refused. No fault. The script needs `RINGSERVE_OLD`, the program of 0c798839.
- **Shows:** a folder has an index with shards, and also `model.safetensors`. Nothing changes, but `load` says that this file
  "has changed since" the manifest was made. Making it again helps.
- **Cause:** `compare` (`backends/freshness.py`) takes each of `USUAL_FILES` that an old inventory lacks for one that was absent.
- **Fix:** leave out `model.safetensors` if the inventory has an index.

## 8. A Chinese sentence that names both thinking tags loses the words between them (`chinese-mention-loses-text.py`)

- **Promise:** A12; requests.md: a late tag is text if the model "goes on from the tag with a space or punctuation". No fault.
- **Shows:** the model writes `有两个标签。<think>：表示思考开始；</think>：表示思考结束。` Chat's content and `/v1/messages` give
  `有两个标签。：表示思考结束。`, the latter with `end_turn` and no sign of the rest. With an ASCII colon the answer is whole.
- **Cause:** in `backends/think_tags.py`, `_STOPS` has full-width stops, so Chinese counts as a preamble, but `IN_A_SENTENCE` has none.
  By the code, `，`, `、`, a dash and `'s` are hit too, and so is `<think>标签`, since Chinese has no spaces.
- **Fix:** take any Unicode punctuation for a mention, or let a late tag open thinking only before a line break.

## 9. A past answer with `</think>` in a code block loses all text before it (`fenced-tag-drops-past-text.py`)

- **Promise:** A11; requests.md: such an answer has thinking only if the tag is "outside code". No fault.
- **Shows:** the tag begins a line in a block fenced with four backticks, or `~~~`. Under a template that strips past thinking, as
  Qwen3's does, the request gets 200, and the answer's earlier sentences never reach the prompt. With three backticks they do.
- **Cause:** `ends_a_thought` (`backends/think_tags.py`) knows code only by an odd count of backticks.
- **Fix:** count runs of backticks, and tilde fences.

## 10. The transport gives up a pinned answer that a stopping gateway would finish (`transport-leaves-a-finishing-answer.py`)

- **Promise:** F16 and G6. It takes a reload and a SIGTERM. http.md documents the move, but not that it can cost the answer.
- **Shows:** an unstreamed request of 40 s has `Ringserve-Generation: 1`. Its gateway gets SIGTERM, and the model is reloaded. After
  24 s the caller gets 410 `generation_retired`; it used to get 200. A keyed request with no such header began again under
  generation 2, and took 58 s against 43 s (one run).
- **Cause:** after `CLOSED_ASKS`, `Gateways.outlasts` (`client/failover.py`) hangs up on a gateway that still works, before it knows
  that another will take the request.
- **Fix:** keep the first connection until the second gateway has accepted, and go on waiting if that one refuses.

## What held

- **`text-fuzz.py`:** 510 random answers of tags, calls and sentences. Chat streams added up, log probabilities spelled only what
  was sent, and answers of all three APIs could be sent back.
- The earlier `flaky-sources.py`: 18 of 18 reloads from failing sources, each with a node killed, equalled `reference`.
- In process only: 120,000 random texts were read alike, whole and in pieces.

## Leads

- Read: one host's outdated copy vouches for a stale manifest, though the loader's folder has changed. The manual's table allows
  it, but the old weights now load without the earlier warning.
- Read: the loader's own comparison has no time limit (`_with_own_view`), so its hung disk should stall `load --manifest`.
- Read: a gateway with an empty disk knows only the last three hosts of a chain, and may not read the URL if those lack a piece.
- Read: `Look.model` carries a URL's credentials to any agent that is asked, even one with no part in the plan.
- Read: a message that is cut right after a late `<think>`, and continued, shows its thinking as content.
- Not run: the default of `rollback` (read, with no lead), echo's bounds, the limits on digits, and grants in a rotation.
