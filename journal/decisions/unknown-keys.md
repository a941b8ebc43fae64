# Unknown keys are refused at every depth

## The problem

0.10.0 checked only top-level fields, against a list of about 150 settings of other servers, and a search for near misses.
Everything else passed. A tester found the two kinds of hole that this leaves. Hugging Face's client sends its schema as
`response_format.value`, and got any JSON object. Mistral's sends `random_seed`, and got three poems for one seed.
A list of harmful names can never be whole, and each gap in it is a wrong answer with a 200.

## The rule

A key that is not read gets a 400 with its path, unless it is a label or its value asks for nothing. A gap in the list
of labels is then a clear error, which an operator can close with `--ignore-keys`.

| Option | Verdict |
|---|---|
| `forbid_unknown_fields` on every struct | It refuses nulls, which SDKs send for every unset field. Labels would be spread over 30 structs, and an operator could add none. Not built |
| Decode the body into dictionaries, and walk those | It builds every label's value, and fails on a label that is not valid text, which 0.10.0 took. Not built |
| **Walk the decoded structs beside their undecoded JSON** | Chosen. The structs stay the only statement of what is read |

Parsing a chat of one message went from 19 to 27 µs, and one of 200 messages and 100 kB from 0.59 to 1.0 ms. Each figure
is the best of seven runs, on one core of a busy machine.

Two things were not obvious:

- One struct served every type of block, so `content` in a text block counted as read, and was dropped. Such structs now
  list their keys by type. They were also recursive, which would have let a deep body be scanned once for each level.
- A chat's tools reach the template as they were sent, so a `cache_control` in one was printed into the prompt. Labels are
  now removed there. The other keys keep their order, since the prompt must equal that of `transformers`.

A label can be confined to its holder, as in `content.logprobs`. Without that, the `logprobs` of a past answer would have
made the request's own `logprobs` a label too.

## Real clients

These ran a tool loop, and sent the answers back as history, against the real parsers and encoders with scripted text:
OpenAI's and Anthropic's SDKs for Python and Node, with their parsing helpers and tool runners; LangChain on all three APIs;
Hugging Face's `InferenceClient`; OpenAI's Agents SDK; Pydantic AI; Vercel's AI SDK; Claude Code 2.1.361; Codex 0.183; and
opencode 1.19. None met a new refusal. Three refusals that 0.10.0 also made appeared: `thread`, `defer_loading` and a
message's `output_config`. Each client tried again without the key. Cline was not run.

A wrong guess: the agents' own labels seemed the main risk. Most of the labels that proved necessary come from SDKs, which
decorate our answers (`parsed`, `parsed_arguments`, `index`, `annotations`) and send them back.
