# Finds: fixes to streams, thinking, calls and schemas (3a51388d)

Worst first. "Before" is 780bd9d8. Paths are under `src/ringserve/`. `PORTS=low-high` limits the ports of `rig.py`. Node 20, openai 6.30.1.

## 1. Node's relayed stream says the first text after thinking twice (`relayed-node-stream-repeats-text.py`)

- **Promise:** A3 and B6. No fault, no proxy, only the official SDK. **New, in 4d842901.**
- **Shows:** a server passes `chat.completions.stream()` on by `toReadableStream()`, and `ChatCompletionStream.fromReadableStream()`
  gathers it, which is the SDK's way to a browser. After thinking, `12 euros` arrives as **`1212 euros`**, with `stop`. A call's
  arguments arrive as `{{"sum": 5}`, with `tool_calls`.
- **Cause:** `ChatEncoder._restating` (`gateway/api/completions.py`) puts a `message` in a chunk. The helper adopts that very object,
  and appends the deltas to it. So the chunk changes before it is passed on, and the second helper adds those deltas again.
- **Fix:** send no `message` before the last chunk. A chunk of its own would not do, since queued chunks change too. Or restate
  the whole message in a last chunk with an empty delta.
- **Before:** right text and arguments.
- **Runs:** 3 of 3; `--control` (no thinking) and before, once each, pass.

## 2. Behind a default nginx, `resuming.mjs` ends `/v1/responses` streams at once, in silence (`node-example-ends-responses-behind-nginx.py`)

- **Promise:** A3 and A4. Nothing is cut. The deployment guide advises HTTP/1.1 upstream, but the cut marks exist for those who lack it. **New, in 4d842901.**
- **Shows:** the loop ends with no error after 2 of 8 words.
- **Cause:** the mark for that API (`gateway/cut_marks.py`) puts a line `event: error` before each write's first event. The example's
  `LAST_EVENT` matches any such line, and returns.
- **Fix:** let `LAST_EVENT` read only an event's last `event:` line. Copies that users have made stay broken unless the mark changes.
- **Before:** the whole answer.
- **Runs:** 3 of 3; `--control` (HTTP/1.1), `--stock` (no example) and before, once each, pass.

## 3. A model that cannot think answers nothing after a `thinking` block (`continued-thought-hides-the-answer.py`)

- **Promise:** A11 (an interrupted answer can be sent back), and requests.md: it goes on thinking "unless thinking is off". **New, in 6b664df6.**
- **Shows:** the last message on `/v1/messages` ends in a `thinking` block, as from an earlier model, and the request asks for no
  thinking. SmolLM2-135M-Instruct, through Anthropic's SDK, returns an empty text with `end_turn` and 8 output tokens.
- **Cause:** `_render_thinking_block` (`backends/text/template.py`) writes `<think>` though neither template nor vocabulary has it,
  and does not count `UNASKED` as off. The model never closes it, so its whole answer is hidden.
- **Fix:** leave the block open only if the model can think, and thinking was asked for.
- **Before:** "The capital of France is Paris."
- **Runs:** 2 of 2 with the scripted model, and 1 with SmolLM2; `--control` (`disabled`) and before pass on both.

## 4. A message that is continued after `<tool_call>` finishes with `length` (`prefilled-marker-finishes-with-length.py`)

- **Promise:** A15, loosely: nothing is cut or malformed. Minor. **New, in 3a51388d.**
- **Shows:** the client prefills `<tool_call>`, and the model writes a sound call and ends. The text is as before, but a client that
  continues on `length` would ask again.
- **Cause:** `_watch_closer` (`gateway/api/tool_calls.py`) does not know that the continued text has the marker.
- **Before:** `stop`.
- **Runs:** 2 of 2; `--control` and before pass.

## What held

- An upgrade of a running SmolLM2 cluster served again in 4 s, and kept its bill. Of 23 requests, two differed by find 3, one by the fix of
  a cut tag, and a key of the old generation got 410.
- 600 chats through Node's helper, `resuming.mjs` and a default nginx, with 1,814 cuts: text, thinking, calls and bills were right.
- 978 numbers under random bounds and multiples, 616 with exponents, were valid. Schemas with hundreds of bounded numbers take
  about 2 to 3 times as long (900: 1.6 s before, 5.6 s now). None that passed before was refused.
- Behind two nginx proxies, Node raised on a killed gateway in three APIs, and outlasted a pause of 7 s. A canary and rollbacks outlived an upgrade.
- Not run: Anthropic's SDK for Node, which is not installed, and a trained model that thinks.
