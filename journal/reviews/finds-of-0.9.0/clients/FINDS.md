# Finds: clients and connectors, second round (0.8.0, 0c798839)

Find 1 matters most. Each script showed its bug in 3 of 3 runs (find 10 in 2 of 2), and passed once with `--control`.
Find 1's other triggers each showed in 2 of 2, and their controls passed. Paths are under `src/ringserve/`. The clients were openai 3.77.0 and anthropic 2.25.0 for Python, and the
venv's openai on Node 20. Where a find depends on what the model writes, the model is scripted, so nothing here says how
often a trained model would write it. `PORTS=low-high` limits the ports of `rig.py`.

## 1. Behind nginx and the shipped HAProxy, a cut stream looks complete

`cut-looks-whole-behind-two-proxies.py`. Breaks B6, A4 and guarantee 4 ("never looks complete to the official clients").
One killed gateway, or one stopped balancer (`--balancer`).

- **Shows:** nginx stands in front of the shipped HAProxy, with its default of HTTP/1.0 upstream. The gateway is killed after
  about 20 of 200 tokens. OpenAI's iterator ends and Anthropic's `get_final_message()` returns, with no error. A TCP
  balancer (`--tcp`) or a second nginx (`--nginx`) in HAProxy's place does the same. So did both Node SDKs, in one run of all
  three layouts. With any one proxy alone, every client raises.
- **Cause:** for plain HTTP/1.0, `Connection.begin_response` (`gateway/web/connection.py`) sends no chunks, and marks a cut only
  by a TCP reset. HAProxy passes the version on, but not the reset. `journal/bugs/gateway/slow-readers-cut.md` mended this for
  one proxy only. The guide's "Another balancer" does not ask for HTTP/1.1.
- **Fix:** send chunks in HTTP/1.0 whenever a proxy has forwarded the request, as under TLS, and check that HAProxy passes
  them on. Or refuse such streams, naming `proxy_http_version 1.1`. That setting is the control.

## 2. One early brace drops a call's arguments, and the call passes for sound

`early-brace-drops-arguments.py`. Breaks A15. No fault. It is akin to models 2, whose fix in `_take_whole` does not reach it.

- **Shows:** the model writes `{"name": "delete_rows", "arguments": {"table": "users"}, "where": "id = 7"}}`. All three APIs tell
  the client to run `delete_rows({"table": "users"})`, and `id = 7` is nowhere in the answer. The tool is not `strict`.
- **Cause:** `CallParser._after_arguments` (`gateway/api/tool_calls.py`) discards all between the arguments and the object's end.
- **Fix:** if anything but white space or a harmless key follows the arguments, finish with `length`.

## 3. A lone tool result goes to the first call

`lone-result-goes-to-first-call.py`. Breaks A11 (an interrupted answer can be sent back; the pairing is dropped with no 400).
No fault. It is akin to models 1, but shows in all three APIs, and sorting does not mend it.

- **Shows:** the model has called `debt(Ann)` and `debt(Bob)`, and the user interrupts when one has a result. "Ann owes 900" and
  "Bob owes 900" then have the same tokens and the same answer. The template shows no ids, as in Hermes's format.
- **Cause:** only `alternating` (`backends/text/turns.py`) adds missing results, and a lenient template never gets that form.
  By the code it adds them after the present ones, so it would pair them wrongly too.
- **Fix:** always put an empty result in the place of each unanswered call that precedes an answered one, or answer 400.

## 4. OpenAI's stream helpers count a choice's first log probability twice

`first-logprob-counts-twice.py`. Breaks A3, as the official clients add a stream up. No fault.

- **Shows:** Node's `stream().finalChatCompletion()` gives 9 entries that sum to -39.2, where the unstreamed answer has 8 and
  -32.3. Python's `get_final_completion()` does it to every choice but the first. With `n` of 3 that changed the choices'
  ranking: -32.3, -12.0 and -31.6 became -32.3, -14.8 and -34.2. The events themselves are right.
- **Cause:** both SDKs start a choice from its first chunk's `logprobs`, and then append that chunk's too. That is their flaw,
  and is harmless if a choice opens with a chunk of only the role. `ChatEncoder` (`gateway/api/completions.py`) puts the first token in that chunk.
- **Fix:** with `logprobs`, open each choice with an event that has only the role.

## 5. A key that a full disk kept out of the log gets a second answer and bill

`full-disk-key-log-passes-for-whole.py`. Breaks F13. Two faults. This is a lead of `bills`. It is close to K72, but there the
operator must `forget` the gateway, and so knows.

- **Shows:** a gateway's disk is full for 3 s, and it answers a keyed request meanwhile. The store is later lost and recovered,
  and other weights are loaded. The resend gets another text and a second bill. The control gets 410.
- **Cause:** `KeyLog.add` (`gateway/key_log.py`) only warns on `OSError`. The answer leaves, and the log still counts as whole.
- **Fix:** refuse the request, as with a stalled disk. Or keep unwritten keys and write them later, and mark the log as not whole until then.

## 6. An answer with a malformed second call finishes with `tool_calls`

`malformed-second-call-passes.py`. Breaks A15 ("if any call's arguments are cut off or malformed"). No fault.

- **Shows:** the model calls `book("debit Ann")` and `book("credit Bob")`, and the second lacks its arguments' opening brace. All
  three APIs report a sound answer with the first call, so a client runs half of the pair. The second's markup is in the text.
- **Cause:** `CallParser._give_up` (`gateway/api/tool_calls.py`) notes nothing, and `all_whole` sees only calls that were begun.
- **Fix:** finish with `length` if an answer with calls also has an opening marker whose object was given up.

## 7. The transport gives up without trying a healthy gateway

`no-second-failover.py`. Breaks F15. One gateway is down, and a second is killed. This is a lead of `clients`. The error is
explicit, and the script turns the SDK's own retries off.

- **Shows:** an unstreamed request first picks the gateway that is down. Its second dies 33 s later, and the third is never asked.
- **Cause:** `Attempts._give_up_at` (`client/failover.py`) starts at the first failure, and only an event id resets it.
- **Fix:** count only the time spent failing, and not the time for which a live gateway worked on the request.

## 8. Node's stream helper keeps only the last token of the thinking

`node-helper-keeps-last-thought.py`. A3 and A12, loosely: the events are right, and this is the SDK's way with unknown fields.

- **Shows:** "It is not safe" becomes `"reasoning_content": " safe"` in `finalChatCompletion()`. Python's helper has it all.
- **Cause:** the Node SDK overwrites fields of a delta that it does not know, where Python's joins them.
- **Fix:** no one layout suits both, so say so in `docs/reference/requests.md`. `/v1/responses` and `/v1/messages` gather rightly.

## 9. Nodes that are absent at a recovery get no gap, so a period is complete without their tokens

`absent-nodes-have-no-gap.py`. Breaks U6. A partition and a lost store. This is a lead of `bills`, now with a script. The manual
nearly allows it: it says to bring every node back before accepting.

- **Shows:** `recover` lists a gateway and its agent as absent, and the operator accepts the only gap, which is the store's. They
  then serve 40 tokens. That later period is complete, with 0 tokens, no gap and no accepted gap. The tokens are billed once the cut heals.
- **Cause:** `gaps.behind` (`usage/gaps.py`) knows only runs that the new ledger has heard of, and `note_loss` ends its gap at the recovery.
- **Fix:** have `recover` open a gap for each node that it lists as absent.

## 10. A long stream that the ring holds cannot be resumed

`long-stream-cannot-be-resumed.py`. Breaks F14. One killed gateway, with `--keep 1000` and 1,100 requests. **It takes 15 minutes.**
The error is explicit. With the default `--keep` it would take a stream of hours.

- **Shows:** a stream has run for 820 s when its gateway is killed. The transport resumes at once, and gets 410 `resend_expired`,
  though the ledger still has the request's details. Its 4,600 tokens are billed, and the rest cannot be had. At 680 s the resume worked (2 of 2).
- **Cause:** `Births.admit` (`gateway/births.py`) compares only the birth with the horizon, which `advance` (`usage/expiry.py`) may
  bring to 10 minutes ago, whatever still runs. The manual allows a 410 only once the details are dropped, after at least 15 minutes.
- **Fix:** keep the horizon before the birth of the oldest running or held stream, or exempt a takeover at the holder.

## 11. A stop string that never matches changes the answer

`unmatched-stop-shows-special-token.py`. Breaks the manual's rule for `skip_special_tokens`. No fault. This is the least of the finds.

- **Shows:** with `"stop": "<|im_start|>user"` and `"skip_special_tokens": true`, `Yes. Bye.` becomes `Yes.<|im_start|> Bye.`
- **Cause:** `_spelled_tokens` (`gateway/api/prompt.py`) has the stage spell each special token that a stop string names, and nothing removes it if the match fails.
- **Fix:** remove that text again at the gateway, or say so in the manual.

## What held

- **`soak.py`,** on a tiny random Llama, in five runs with one or two rings and caches of 2,500 to 30,000 rows: 2,548 keyed
  requests with 6,538 choices. They had every sampling option, `n`, lists, `echo`, `logprobs`, schemas and required tools. There
  were 150 faults (kills of stages, agents, hosts, gateways and the loader, and pauses) and 178 hang-ups with a resume. Every
  choice equalled `ringserve reference` for that choice alone, and every bill had the right tokens. Rows were checked only to lie between
  the counts with and without the cache, since bills 1, 6 and 7 stand. With a reference of other weights, the checker failed 34 of 36.
- **LangChain** (chat, Responses and Anthropic) and **both Node SDKs,** once each: streams gave the text and calls of the whole
  answer. LangChain's usage agreed too, and its answers could be sent back.
- **An `unload` in mid-stream** raised in 15 ways to stream in Node and LangChain. `resuming.mjs` raised in all 6 when its only gateway stayed paused.

## Leads

- Seen once: LangChain's streamed Responses answer has an empty `reasoning` item, where the unstreamed one has the thinking.
- Read: with `top_p` of 0, `pick` takes the lowest id among tokens within 1/512 of the best logit, so it may differ from greedy.
- Read: a balancer's restart cancels its streams, so in a drain the ring may go before they resume.
- Read: a stop string that cuts a required call before its arguments should give its markup as text, with `stop`.
- Read: Mistral's ids keep only their last nine characters, so a client's own ids may collide.
- Not run: partitions and reloads in the soak, a trained model, HTTP/2 at the balancer, Node's 300 s limit on headers, and
  cached counts that differ within a recomputed Messages stream.
