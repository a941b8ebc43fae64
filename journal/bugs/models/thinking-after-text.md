# Thinking that followed some text came back as content

Impossible in general, and fixed in part. Known bug K29, which the model that wrote the reader had recorded as a cost.

**How it showed.** `Well.<think>Hm.</think>12` was all content, also with thinking hidden.

**Cause.** Only a tag that came first opened thinking.

**Fix, in part.** An answer's first tag also opens thinking after up to 256 characters of whole sentences with no sign of code or
quotation, unless a space, punctuation or the closing tag follows it (`backends/think_tags.py`). The reader, the log probabilities,
continued messages and the budget share that rule. The block is held until it closes. If the model ends its answer first it is text,
and if the answer is cut it is thinking.

**Weighed.** Taking every closed block for thinking would empty an answer that shows the format, or a regular expression for it.
Not holding the block would hide the rest of an answer, and its calls, after a stray tag.

**Still open.** A second block, or one after code, a colon or a long text. `Like this:<think>a</think>` is the same tokens whether the
model thinks or shows the tags, so no reader is right for both. It stays text, and no call in it is made.

**Tests.** `test_thinking_that_follows_some_text_comes_back_apart`, `test_late_thinking_comes_apart_by_every_api_and_a_shown_block_stays`,
and on real processes `test_a_draft_in_late_or_continued_thinking_is_not_made`. `test_thinking_after_a_colon_comes_back_apart` and
`test_a_second_block_of_thinking_is_hidden_too` are expected to fail.

**Cost.** Late thinking is not streamed. A bare example block right after an answer's first sentences is taken for thinking.

**A bug that this caused.** A Chinese sentence that named both tags lost the words between them (a model's
`chinese-mention-loses-text.py`). Listing what marks a mention was the wrong way round. Now a new line, a capital, a digit or a call must follow the tag.

**Tried: the token's id.** [A patch](../../experiments/think_tags_by_token.patch) let the tag's own token open a block anywhere, with
no rule about wording. The expected failure passed, but `Put it between <think> and </think>.` came back as `Put it between .`, and a
block in backticks vanished. A tokenizer gives a mention the same id as a real tag, so that is also how a model has learnt to write one.
The template cannot judge either: those that drop thinking cut at any closing tag. Taking such a block for thinking loses an answer's
text, and leaving it loses nothing, so it stays. All models here were scripted, since no trained thinking model was available.

**Tried: a second block with no text before it.** A model that [reviewed the limits](../../reviews/limits-reviewed.md) saw that the rule
for a first block could apply again in `<think>a</think>\n<think>b</think>12`. [A patch](../../experiments/second_block_of_thinking.patch)
did so in the reader, continued messages, the grammar and the budget. It held the block until it closed, and took a tag before a space
or punctuation for a mention. That answer then gave `12`, the budget closed the second block, and the grammar's seeded property held with
such blocks added. But the patch lost text that is returned today:

| What the model wrote after its thinking | The content |
|---|---|
| `<think>[\s\S]*?</think>`, a regular expression | Empty |
| `<think>\nYour reasoning\n</think>\nYour answer`, the format | `Your answer` |
| A Chinese sentence that begins with the opening tag, once the budget is spent | What the model says after a forced closing tag |

Asking for a new line, a capital, a digit or a call after the tag, as for late thinking, saved the third. It still lost the first two,
and missed `<think>b`. The second has just the form of a real block, so no rule about wording can save it. A thinking model begins every
answer at that place, and taking a block there for thinking loses text, while leaving it loses none. So it stays, and
`test_an_answer_that_shows_the_tags_right_after_its_thinking_is_whole` guards the first two.

The patch is also unfinished: a message that is continued from just before or after the second opening tag is read wrongly. Its first
grammar made a second block free, and then refused a call after a tag that never closed.
