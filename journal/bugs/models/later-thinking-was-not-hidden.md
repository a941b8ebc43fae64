# A later block of thinking comes back as content, even with thinking hidden (open)

A fix was built and undone. A model that listed 0.14.0's known bugs called this a bug, after [two fixes had lost answers' text](thinking-after-text.md).

**How it shows.** `<think>a</think>One.<think>b</think>Two.` gives `One.<think>b</think>Two.` with `include_reasoning` false.

**Cause.** Only a block at the answer's start is thinking.

**The attempt.** The earlier tries judged the answer alone, for every caller, and changed the grammar and the budget too. [This patch](../../experiments/hide_later_thinking.patch) uses two facts of the request:
that its caller chose to hide thinking, and that its chat spells neither tag. A filter then drops later blocks from the content, after the calls have been taken out, and from the log probabilities.
No token changes. The tags stay text once any code has come, where the opening tag stands as a word or a quotation would, and if the model ends its answer without closing it. The expected failure passed.

| What a tester and a reviewer, both models, then found | What became of it |
|---|---|
| Counting backticks lost text in a double span, a longer fence and a continued message | Mended: any code, or a continued message, ends the filtering |
| A stream that 0.14.0 began and the patch resumed had text that neither gives | A new input hash made that a 422. But a rolling upgrade then lost every stream with hidden thinking that moved between the releases |
| The two releases gave different text for one generation | It needs a new `RULES`, or a switch in the upgrade's last step. Neither was built |
| `<think>\nYour reasoning\n</think>\nYour answer`, as an example of the format, lost its text | No fix is possible |

**Why it was undone.** One request and one answer can have both meanings, so any rule gets one of them wrong. The filter swapped a block that a caller can see and remove for text that is lost with no sign.
Nothing showed the old bug to be the worse one, since all models here were scripted. Counts of both cases from a real thinking model could show that, in a release that raises `RULES` anyway.

**Test.** `test_a_second_block_of_thinking_is_hidden_too` is expected to fail.

## Why no reader can be right

**Claim.** No gateway can both hide every later block of thinking and return all of every answer's text.

1. Take one request, with thinking hidden, and two models. One thinks twice. The other was taught that request's answer: an example of the format. Both write `<think>a</think>One.<think>b</think>Two.`
2. They write the same ids. A tag that has its own token is an added token, which the tokenizer matches wherever its letters occur. So a mention has that id in every training text, and in the prompt that a model copies from.
   A tag with no token of its own has the same letters both ways. [The patch that went by ids](thinking-after-text.md) lost mentions for this reason.
3. The gateway sees only the request and the ids, so it gives one content for both. `One.Two.` loses the second model's text, and the whole text shows the first one's thinking.

| The ways around it | Why not |
|---|---|
| End such an answer with an error | It is right for neither model. `/v1/messages` hides thinking by default, so an agent that reads code with both tags would fail where 0.14.0 answers |
| Bar the opening token after the first block | The first model then thinks with no tags, where no client can remove it, and the second cannot give its answer. It also [changes tokens](thinking-budget-cuts-a-character.md) |
| A field that hides every block | It is the filter above with the caller's consent, and still loses the second model's text |

**Others.** vLLM's basic parser also ends the thinking at the first closing tag, and returns the rest as content. Both meanings occur with trained models.
[A report on another server](https://github.com/raullenchai/Rapid-MLX/issues/1778) has a Qwen model copy `BEGIN <think>inner</think> AFTER END` as its answer, which that server's parser cut to `AFTER END`. Its maintainers fixed that as a bug.

**Not measured.** How often each occurs. Two trained thinking models were asked for, and neither was available. Step 2 is how tokenizers work, and was not checked on a trained model's own ids.
