# Nothing in a folder or a request is passed over

## Problem

A comparison with `transformers` found eight kinds of folder whose logits were wrong by 7 to 10 with no
refusal, and six ways in which a prompt got other tokens. Requests lost `developer` messages and
several of vLLM's fields, with a 200. The cause was one: the code listed what it refused, and passed
over the rest.

## Folders

| Option | Verdict |
|---|---|
| Load folders with `transformers` | Right by definition, but every gateway and stage would import it, and an upgrade of it could change a serving generation's prompts |
| Mend each case that was found | Leaves the next setting to be found by a user |
| List what is known, refuse the rest, and keep a differential test | **Chosen** |

The lists apply only when pinning, so a stored pin still opens. The test generates 40 configurations
and 120 tokenizers with templates, and 600 of the latter agreed in a wider run. It caught two mistakes
of mine, both in which list of extra special tokens wins.

I had taken `tokenizer.json` for the truth. For `LlamaTokenizer`, `GPT2Tokenizer` and `Qwen2Tokenizer`,
`transformers` 5 keeps only its vocabulary and merges. ringserve now does the same. That drops SmolLM2's
rule for digits, which changes the tokens of text such as two spaces before a number.

Two folders are refused although `transformers` reads them, because its reading is unlikely to be what
was meant: one file beside shards, and a `rope_scaling` that discards the saved `rope_theta`.

Only trained SmolLM2 could be fetched. Qwen3, YaRN and the three formats of tool calls are checked on
random weights, and on templates written here in those families' formats.

## What a template leaves out

A list of the roles that a template knows is not enough, since templates also drop a second system
message, or tools. Searching the prompt for each message's text fails on templates that trim or escape
it. So each chat is rendered again with a number in place of each part. Preparing a chat of one message
took 125 µs, against 154 before, and one of 21 took 3.9 ms against 3.0, on a busy machine.

## Control tokens in a request

The prompt used to be encoded in pieces round each special token, which gave SentencePiece a spurious
space in each piece. Now a second tokenizer knows the control tokens only by secret names, and encodes
the prompt in one call. It is built at load time, and doubles the tokenizer's memory in a gateway.

## Unknown fields

Refusing every unknown field, as OpenAI does, would break clients that the manual had told otherwise,
and libraries add fields of their own. So every field of the three APIs has a rule, near misses of
supported fields are refused, and only the rest is ignored.

## `min_tokens`

A real model's end token has no text, so counting it made `min_tokens: 1` give an empty answer. It no
longer counts. The stand-in's last token is a word, so its answers stay as they were.
