# Answers as events, and thinking by position

## The problem

An answer's text went straight into JSON. A `chat` flag chose the shape throughout, the bill for a cut
body was found by searching that JSON for `"content":`, and thinking came back as content. Resuming a stream and
further APIs would each have had to repeat all of that.

Thinking was also guessed. The parser asked whether a `<think>` was only mentioned: in quotes, after an article, within a sentence.
It held back later calls, and took them back if a closing tag came. Each guess needed a twin in the grammar and a new
version of the rules, of which there were five. [Three](../bugs/models/mention-of-think.md) [bugs](../bugs/models/draft-after-a-colon.md)
[came](../bugs/models/quoted-block-loses-a-strict-call.md) from one another's fixes, and six test cases were still expected to fail.
Where the tags were special tokens they had no text, so "perhaps 7" and "12" came back as "perhaps 712".

## Where thinking is

| Option | Result |
|---|---|
| Guess better | A mask cannot wait to see whether a block is closed, so the grammar and the parser could never both be right. |
| By token id | It fails on models that spell the tag in several tokens, and a model can mention the real token too. |
| **By position**: the prompt opened the block or the answer begins with it, and the first closing tag ends it | Chosen. The parser and the grammar agree on 12,000 seeded texts, in four call formats and with two pairs of tags. |

The cost: a model that speaks first and thinks later has that thinking returned as content, and a call in it is a real call.
A model that quotes `</think>` in its thinking ends the block there. We know of no template that trains the first habit.

The tags are the pair that the template spells, or else one that has a token. We first asked only the vocabulary. But a model
that was taught `<think>` late may have an unused `[THINK]` token, and a call in its thinking was then made.
No list of pairs is whole, so any special token that is named for thinking keeps its text, and `skip_special_tokens: false` shows the rest.

## What the events promise

`api/reading.py` turns text into `Reasoning`, `Content`, `Call`, `Arguments` and `End`. One encoder for each endpoint writes
them, for a stream and for a whole answer.

A resumed stream needs more than "the pieces add up". What has been released after N tokens must not depend on how they were
batched, because a slow client's tokens are joined. A property test checks that after every token. A gateway can therefore
read the first N tokens again, throw those events away, and send the rest.

One event for each token would make even the chunks the same. But a whole answer and a slow stream would then have to keep every
token's boundary, which is the memory that joining saves.

Reading and encoding a plain chat token takes about 0.8 µs, against 0.13 µs for the old short cut (best of three alternating runs on a
busy machine; the worst were 1.4 and 0.2). We kept the single path.

## The bill for a cut body

| Option | Result |
|---|---|
| The body's share of the bytes | What we had. Tokens differ in length, so after 1,500 short tokens and 1,500 long ones, or the reverse, the count is wrong by hundreds. |
| Read the answer a token at a time | Exact, but 0.8 µs a token would all fall due at the answer's end, while other streams wait. |
| **Find each event's text in the body and in the answer** (`gateway/cut_bodies.py`) | Chosen. It needs only the tokens' lengths, which a draft holds anyway. A text that occurs twice can only lower the count. |

We first looked for each text in the whole body. On a running gateway a one-word thought was then found at the far end of the content,
and nothing was billed. So the encoder now gives a part for each kind of event.

## Which field

vLLM's manual has moved from `reasoning_content` to `reasoning`, and clients read one or the other, so both are sent.
That doubles the bytes of thinking. The Agents SDK keeps a streamed thought under both of its own headings; no other client that we tried doubled it.
`separate_reasoning: false` gives the old shape, for programs that look for the tags.

## Sending an answer back

We cut answers after 1, 2, 3, 5 and 6 tokens or chunks, and had each client build the next turn, through a template that demands
alternating roles and a result for each call. The model was scripted: no real thinking model was at hand.

| Client | Chats that worked |
|---|---|
| `openai` for Python | 24 of 24 |
| `openai` for Node, and Vercel's AI SDK | 48 of 48 |
| LangChain (`ChatOpenAI`, `ChatDeepSeek`, both forms of content) | 48 of 48 |
| LiteLLM | 12 of 12 |
| pydantic-ai and the Agents SDK, whole turns only | 8 of 8 |

A chat is put in strict turns (`backends/llama/turns.py`) only if the template cannot take it as it is. Always doing so would
change prompts that `transformers` renders well. Probing each template once for each rule would need a probe for every rule that
a publisher invents.

**A wrong guess.** We thought that a strict template always raises. Of 150 real ones, ten drop a second system message in silence
instead. So the strict form is also tried when a part of the chat does not come out.

**Nearly missed.** The checker behind `bench` compared the reference's raw text with `content`, and would have called every
right answer of a thinking model wrong. It now compares the thinking and the content.

## Other servers' values

`seed: -1` was taken modulo 2^64, so a front end's "no seed" repeated one answer. -1 now means "not given" for `seed`, and "no limit"
for `max_tokens`. A drawn seed comes from the request's id, so a resend still gets the same answer.

The opposite fault was there too: samplers of llama.cpp and its kin, such as `xtc_probability` and `dry_multiplier`, were unknown
fields, and so were ignored. Now each is refused unless it is off. Ignoring all unknown fields, as vLLM does, would give silent
wrong answers, and refusing them all would lock out every client that adds a label.
