# A grammar that takes whatever JSON takes

## Problem

A mask cannot refuse an answer. Where it forbids what the model meant, the model writes something else
that is valid, and nothing reports it. Under llguidance's translation of schemas (`%json`):

| SmolLM2 or a scripted model meant | It wrote | Why |
|---|---|---|
| `Jos\u00e9` | `Jos\u007f` | Only control characters could be escaped |
| `http:\/\/` | Backslashes in the text | `\/` was no escape |
| `{"unit": "C", "city": "Oslo"}` | The key `"city "` | Keys had a fixed order, and other keys were open |

Reading the grammar showed a fourth: a number with a bound could have no exponent, so `1e-05` would end at `1`.

## Options

| Option | Gains | Verdict |
|---|---|---|
| llguidance's `json_allow_general_unicode_escapes` | `\u` in plain strings | Leaves `\/`, enums, named keys, patterns, formats, order and exponents |
| Close every object's keys | No `"city "` | The value is still lost, and valid answers are forbidden |
| Undo escapes in the sampler, before the matcher sees them | Every spelling | Not built. Each token with a backslash needs Python at each step, and the order stays fixed |
| Write llguidance's Lark rules ourselves | All four | **Chosen**, for about 1,200 lines. llguidance still parses, makes the masks, and bounds decimal fractions |

The price, on SmolLM2's vocabulary and a busy machine (`experiments/schema_translation.py`), as
llguidance's translation and then ours:

| Schema | Writing and compiling, ms | A mask, ms | Compressed, KB |
|---|---|---|---|
| JSON mode | 3; 4 | 0.02; 0.02 | 0.1; 0.4 |
| 5 fields | 3; 7 | 0.03; 0.03 | 0.2; 0.9 |
| 100 fields | 5; 30 | 0.02; 0.05 | 1.4; 4.1 |
| 1,000 required fields | 65; 237 | 0.02; 0.05 | 14; 33 |
| 1,000 optional fields | 138; 192 | Fails; 1.1 | 9; 29 |
| An enum of 3,000 | 20; 182 | 4.0; 5.8 | 22; 36 |

So that these still fit, a sampler may now have 128 KiB where it had 32, and one mask may take five
times llguidance's default of work. The slowest mask that I saw took 85 ms.

Of the 340 schemas that I ran from JSON Schema's own test suite (draft 2020-12), 188 compile: all that
did before, and 19 more. Of their 892 values, no invalid one is taken. 13 valid ones are not: leap seconds,
quoted or IPv6 e-mail addresses, and `1.0` as an integer.

## Keys that the schema does not name

The model does not see the schema, so it may want to close an object while a required key is due. If any
key may come then, it must make keys up, perhaps for ever. So unnamed keys wait for the required ones,
unless the schema asks for them. The price is that a valid answer which starts with an unnamed key is
steered to a named one. Where any key may come, a repeated one may too: forbidding it is what makes `"city "`.

## Waiting for the compiler

The gateway used to replay a request whose grammar was not compiled yet. The replay skipped admission, and
found its own rows, so a prompt of 430 tokens was billed with 416 cached. Waiting inside the step would hold
every stream for the times above. Now the head runs the session's last rows again, and the gateway hears
nothing. This replaces the replay in [sampling-state.md](sampling-state.md).

## Wrong guesses

- I expected every spelling to cost llguidance its shortcut for plain text. Masks in strings are as quick.
- Counts of keys were first off by any amount. llguidance folds a rule with one option into its users, and
  drops that rule's increment. Only the comparison with a validator showed it.
- A first `$ref` resolver ignored nested `$id`s, and so picked a wrong schema in the suite.
