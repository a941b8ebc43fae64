# A past `thought</think>answer` kept its thought in the prompt

Impossible in general, and fixed in part. Known bug K30, which the model that hid stray tags from templates had recorded as a cost.

**How it showed.** A history from a server that leaves thinking in the content got another prompt than `transformers` renders.

**Cause.** Every closing tag with no opening one was hidden from the template, so that a mention would lose no text.

**Fix.** The first closing tag is the template's if it follows the end of a sentence or a line, outside backticks, no space or
punctuation follows it, and the message has no thinking of its own (`ends_a_thought`). Any other stays text: a thought that ends in
mid-sentence is the same text as a mention, and keeping too much loses nothing.

**Tests.** `test_past_thinking_with_no_opening_tag_is_the_template_s_to_drop` and `test_a_past_answer_that_shows_a_closing_tag_loses_nothing`.

**Cost.** A past answer that shows the bare tag on a line of its own, outside code, loses what precedes it, as in `transformers`.

**A bug that this caused.** Fences of four backticks or of tildes were not seen as code (a model's `fenced-tag-drops-past-text.py`).
Fences are now paired, and a new text must follow the tag, as for [late thinking](thinking-after-text.md).

**Tried: what the template does.** [A patch](../../experiments/think_tags_by_token.patch) gave the first closing tag to any template
whose prompt opens thinking, with no rule about wording. `test_a_past_thought_that_ends_in_mid_sentence_is_the_template_s_to_drop`
passed, but six of the past answers that show the tag lost their beginnings, with no 400. A client that keeps thinking in the content
and one that has dropped it from an answer about the tag send the same bytes. The second is promised that all its text reaches the
prompt, while past thinking only may be dropped. The first can say what it is with `"separate_reasoning": false`.
