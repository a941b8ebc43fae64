# The Responses and Messages APIs

## The problem

In a trial, the defaults of the OpenAI Agents SDK, pydantic-ai and Anthropic's SDK all got 404. Each further API could have
meant writing resends, resumed streams, canaries and bills again.

## Where the APIs part

Only the last of these was built.

| Option | Result |
|---|---|
| A proxy, such as LiteLLM, in front of chat | It worked in the trial, but it writes its own events, so our event ids and resumed streams are lost. |
| Rewrite the JSON as a chat's, and parse that | The body would be decoded twice and encoded once, on the gateway's one core. |
| **Decode into the API's own structs, and fill a chat's** | Chosen. All checks of tools, schemas and sampling are the chat's. A test shows that the two requests are then equal, but for the API's name. |

Both APIs' answers are rows of blocks, so `api/blocks.py` decides where a block opens and closes, and each encoder only spells it.

Two numbers depend on how tokens were batched, which differs in a resumed stream:

- `sequence_number` counts events. It travels in the event id, and `api/streams.py` writes it. A number made from the count of tokens
  would need no change to the id, but would have gaps.
- The tokens of thinking cannot be counted from joined text. They are counted where tokens arrive one by one, which a replay passes too.

## What clients send

| Found | By | What we do |
|---|---|---|
| Anthropic's tool runner asks for a stored `thread` | Running it. Every other call of that SDK had passed | Refuse with the `error_code` after which it goes on without one |
| OpenAI's clients raise on an event only if it has an `error` key, which this API's error event lacks | Reading the client | The event has both forms |
| Codex offers namespaces, and a web search of stored pages | Others' bug reports and captured requests | Namespaces are flattened. Every hosted tool is refused. llama.cpp skips them, as we first did with that search, but then an answer that never searched looks like one that did |
| Claude Code begins `system` with a label that changes in each request | The same | It is left out. Otherwise no turn would find its cache |
| Both APIs allow system messages in mid-chat, and strict templates raise on them | The clients' types | Such a message becomes the user's, only if no other form fits |
| Vercel's AI SDK sends earlier items by reference | Running it | A 400 that says to set `store` to false, with which it works. The text is not in the request, so nothing else can help |

## Wrong guesses

**No `thinking` is not `reasoning_effort: "none"`.** Programs read `content[0].text`, so an unasked thinking block breaks them, and we first
turned thinking off. But for a template with no switch, "none" appends an empty block if the vocabulary has the tag, even if the model never thinks.
That would have changed the default prompt of such models. Now only the template's own switch is set, and any thinking that still comes is hidden.

**`budget_tokens` was accepted and ignored.** A model could then think, and be billed, up to `max_tokens`, and give no answer. Refusing the field would
refuse every request with `thinking` enabled. So the last stage forces the closing tag, from the answer's tokens alone, which a replay has too.

**Renaming errors as they left.** A chat's `max_tokens` is `max_output_tokens` here. A client that sent `max_tokens` by mistake was then
told that `max_output_tokens` is not supported. Errors are now renamed where the chat's code raises them.

## What a request costs

`bench/endpoints.py`: the gateway's processor time, as the median ratio to chat over 5 to 15 alternating rounds. The whole cluster and the clients
shared two cores of a busy machine, and single rounds ranged from 0.6 to 1.8.

| Workload | Chat, whole / streamed | Responses | Messages |
|---|---|---|---|
| 50 words, 8 tokens | 1.2 / 1.5 ms | 1.04 / 1.05 | 0.98 / 1.04 |
| An answer of 1,000 tokens | 16 / 47 ms | 0.96 / 0.98 | 0.99 / 1.00 |
| 201 messages | 5.1 / 6.0 ms | 1.05 / 0.97 | 0.99 / 1.02 |
| 10,000 words of instructions | 2.1 / 2.7 ms | 1.12 / 1.14 | 1.15 / 1.06 |
| 20 tools and 10 calls, on SmolLM2's tokenizer | 5.7 / 5.6 ms | 1.06 / 1.11 | 0.94 / 0.98 |

Two later runs of the first four rows gave medians from 0.94 to 1.16. Earlier full runs had stalled, which showed that
a stage's learnt cost ran away on steps of 90 µs; the table's rows come from separate, shorter runs.

A whole response with long instructions first cost 1.32. It repeats them, and a body left in pieces of 512 bytes so that a cut one is billed
exactly. Pieces that add no token now leave together.

## With real clients

`experiments/agent_sdks.py` ran the Agents SDK 0.32, pydantic-ai 2.86 (on both APIs), Anthropic's SDK 2.25 and LiteLLM 1.117 at once, before,
during and after a reload: text, streams, schemas and tool loops. None of 219 steps raised. The model was SmolLM2-360M-Instruct, with a template of ours
that shows two Hermes calls. It called the tool in most runs, and its answers were often wrong, as so small a model's are.

No real model that thinks could be had, so thinking was tried on a scripted one: in those clients but LiteLLM, and in LangChain and the Node SDKs.
Codex and Claude Code themselves were not run.
