# A turn tokenizes only what it adds

## Problem

An agent sends its whole history with each turn. `bench/long_prompts.py` times a turn that adds 600 tokens to 100,000,
with SmolLM2's tokenizer and Python source as the text. It took 345 to 380 ms of the gateway's one tokenizing thread.
A hundred agents send about three turns a second, which would have filled that thread.

Half of it was not tokenizing the prompt at all. A guard against huge prompts first counted any text of over 262,144
characters in pieces, and so tokenized it twice.

## Options

| Option | Verdict |
|---|---|
| Keep the last prompt's ids, and tokenize again from some way before the first change | No distance is safe: a merge, a normalizer or a run of spaces can reach back any number of characters |
| Tokenize each message alone | Wrong wherever the template puts plain text beside a message |
| Cut the rendered prompt before added tokens, and remember each part's ids | Chosen. The library itself cuts there first. It also works when a client edits or drops an early message |

Not every added token will do (`backends/text/parts.py`). It must not be normalized, strip to its left or need a word's
boundary, and no other added token may overlap it. A seeded test draws tokenizers with hostile added tokens, and fails
when any one of those conditions is taken out, or when the cut is put after the token.

Parts are found by their whole text, and not by a digest, which needs no argument about
collisions. They are kept apart by tenant and cache salt, as the KV cache is, since a quick answer would otherwise show
what another tenant had sent.

## Result

Medians of ten turns, in ms, on two cores of a busy machine.

| | The whole prompt | A later turn |
|---|---|---|
| Before (2 runs) | 345, 380 | the same |
| With remembered parts (2 runs) | the same | 46, 60 |
| And the guard stops once the bytes that are left cannot pass its limit (3 runs) | 139, 142, 198 | 12, 12, 19 |

The worst turn of each run took 35 to 53 ms. Parsing the body takes 1.6 to 2.5 ms more, and the request's hash 0.6 to 0.9.
That hash is in stored keys, so it still covers the whole body.

What is left is mostly the template. It runs up to four times, to catch text that it drops and control tokens that it
forges, and a template may look at any message. So that part still grows with the number of messages.

Not covered: a plain completion's prompt, to which the tokenizer adds its own first token, and a template with no added tokens.
