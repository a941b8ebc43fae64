# A draft in late or continued thinking was made

Found by independent testers, which are models: part `models`, scripts `continued-thinking-makes-a-call.py` and `draft-call-after-preamble.py`.

**How it showed.** A call between `<think>` and `</think>`, which the model then rejected, was returned. It took a word before the tag, or a message that was cut and continued.

**Cause.** Thinking was [known by position](../../decisions/answer-events.md), and only the prompt's last tokens and the answer's first were looked at.

**Fix.** A continued message counts from its own beginning, and unfinished thinking follows the prompt that it first had.
After a later opening tag, calls wait. A closing tag makes them content. With none, they are made only if the model ends its answer with them.

[Earlier fixes](draft-after-a-colon.md) failed because a mask cannot wait. It need not: the grammar holds a draft to the tool's schema like any call,
and only lets text follow it. Before, a strict tool left the model no way to reject its draft.

**Tests.** `tests/api/test_drafts.py` and `test_thinking_that_is_cut_off_anywhere_makes_no_call`. `tests/api/test_text_on_a_ring.py` has it on real processes.

**What failed.** A flag for an open tag in the continued text missed a cut inside the tag. Letting calls wait after a tag in quotes too lost a real call
when real thinking came later. The seeded tests found both.

**Cost.** Calls after such a tag do not stream. One that follows an unquoted mention, and is followed by text, stays content.
On 150,000 tokens, SmolLM2's and made-up ones, one such answer needed under 200,000 of the lexer's 1,000,000 units of fuel.

**Still open.** Late thinking is returned as content, with its tags, since an answer about those tags looks the same. So does a past answer
`thought</think>answer` keep its thought, unless the request keeps thinking inline. Both have a test that is expected to fail.
