# A continued answer that went on with `<think>` lost its text

Found by an independent tester, a model: part `clients`, script `continued-mention-hides-the-answer.py`.

**How it showed.** An answer was cut just before it mentioned the tag. All of its continuation was taken for thinking.

**Cause.** The reader knew only whether the continued text had opened thinking, and not what it had said.

**Fix.** The reader and the budget start from that text (`Thinking.preamble`), and the grammar allows no free block after it.

**Tests.** `test_a_continued_mention_opens_no_thinking_wherever_it_was_cut`.

**Cost.** None.
