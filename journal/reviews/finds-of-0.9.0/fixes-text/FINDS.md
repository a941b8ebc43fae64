# Finds: the fixes to text, transports and guards (efcef553)

Each script showed its bug in 2 of 2 runs, and passed once with `--control`.
Finds 1 to 5 are new since 0c798839: the old program passes their scripts. Paths are under `src/ringserve/`. Models are tiny or
scripted, so nothing here says how often a trained model would do this.

## 1. While the keys file is being written, valid keys get 401 (`keys-file-in-writing-revokes-keys.py`)

- **Promise:** X7, and `tenants.py`'s rule that a half-saved file is not obeyed. No fault. The manual does advise a rename.
- **Shows:** a script writes the same 40 keys again in place, a line every 0.1 s. The last tenant got 401 for 33 of 39
  requests; on the old program, for 0 of 36. This is wider than K36, since the writer never pauses for 0.6 s.
- **Cause:** `_steady` (`gateway/tenants.py`) revokes a key that 7 looks lack, though the file is still growing.
- **Fix:** judge keys one by one only across renames, or revoke nothing while each look's bytes extend the last one's.

## 2. The transport never leaves a stopping gateway that hangs (`stopping-gateway-that-hangs-is-never-left.py`)

- **Promise:** F15. A SIGTERM, and then one pause.
- **Shows:** an unstreamed request waits for the SDK's whole timeout (60 s here, 600 s by default), and the healthy gateway is
  never tried. The old program answered after 4 s. The script turns the SDK's retries off.
- **Cause:** `Gateways._reacts` (`client/failover.py`) takes `PORT_CLOSED` for a sign of life without limit.
  `examples/resuming.mjs` has the same rule (not run).
- **Fix:** keep a stopping gateway's `/live` reachable, or state this limit in the manual.

## 3. A result whose call is waiting gets 400 (`waiting-result-is-refused.py`)

- **Promise:** A11; requests.md says that results "may come in any order", with a 400 only if no call is waiting. No fault.
- **Shows:** calls A and B, then B's result, a user's text, and A's result. All three APIs say "no such call is waiting",
  as they must for every later turn with that history. The order A, text, B is accepted. The template shows ids, so
  the old program's prompt was right.
- **Cause:** `_Calls.answered` (`gateway/api/results.py`) gives A `[no result]` without looking past the next message.
- **Fix:** gather all results up to the next answer with calls before filling gaps.

## 4. After a mention of `<think>`, a stop string turns a whole call into text (`mention-of-think-loses-the-call.py`)

- **Promise:** A15 (a cut call finishes with `length`). No fault. "Made only if the model ends its answer with them" nearly allows it.
- **Shows:** the model says "I will search the logs for <think> tags." and calls `grep`. With `"stop": "</tool_call>"` the
  call's markup is content and the finish is `stop`, so an agent ends with no sign. With `<div>` the call is made.
- **Cause:** `CallParser._end` (`gateway/api/tool_calls.py`) wants `END_TOKEN`, and `_take_for_draft` notes nothing.
- **Fix:** finish with `length` if an answer's end discards waiting calls, or make them.

## 5. A stop token that a grammar needs gives 500, or is spelled around

`stop-token-leaves-no-token.py` and `closing-tag-as-stop-token-is-barred.py`. A13 and A9, loosely. No fault.

- **Shows:** with `</tool_call>`'s id in `stop_token_ids` and a strict tool, the answer no longer ends there, though the JSON is
  whole. The model must spell the tag in pieces, and goes on: 39 tokens for 3. With `}` under a schema, the request gets
  500 `model_error`, which SDKs retry. (There the old program gave cut JSON, which is models 6.)
- **Cause:** `_Session.forbid` (`backends/sampling/sampler.py`) bars a stop token until the grammar is complete, even the one that completes it.
- **Fix:** allow a stop token that is a call's closing marker. Answer 400 if a request's options allow no token.

## 6. A mistyped signed URL still prints its signature (`mistyped-url-prints-its-signature.py`)

- **Promise:** X9, loosely, and `secrecy.py`'s rule ("however mistyped"). A typo. **The old program shows it too.**
- **Shows:** `check` on a plan with `model = "https//HOST/m?sig=SECRET"`, or with no scheme, prints the whole query as a path.
- **Cause:** `is_url` (`backends/remote.py`) knows a mistyped URL by its password, but not by its query.
- **Fix:** count text with `?name=` as a URL too.

## What held

- 794 comparisons of chat streams and their resumes with the whole answer, with `logprobs`, `n`, hidden thinking, stop strings and calls.
- 605 requests through 11 kills and stops of gateways, by both Python transports, both Python SDKs and `resuming.mjs`
  (called directly). Each had the text of an undisturbed answer. Bills were not checked.
- In process only: 28,896 random texts gave the call parser no exception, and one result however they were divided.

## Leads

- Seen: with keys, a request whose `Origin` is the gateway's own gets 403. A page served through the same proxy now needs
  `--allow-origin`, which the changelog does not say yet.
- Read: a Hermes call with an extra `"id": "1"` now finishes with `length`.
- Read: with SentencePiece, `logprobs` still has the leading space that `content` has lost.
- Not run: HTTP/1.0 chunks behind proxies, forks, cancels, continued thinking, and `--store` typos.
