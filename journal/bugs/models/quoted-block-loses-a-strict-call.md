# A quoted block lost a strict tool's call

Found by an independent tester, a model: part `f-gateway`, script `strict-tool-loses-call-after-quoted-block.py`.

**How it showed.** After `<think>...</think>` in backticks, a call to a strict tool came back as content.

**Cause.** [Only the parser knew quoted closing tags](draft-after-a-colon.md), and it found the quote before the block's own start.
So it kept a block open that the grammar had closed.

**Fix.** Two rules, each held by a seeded test.

- Under a grammar, both know quoted closing tags, and look for the quote only inside the block. The grammar holds a call just if the parser returns it.
- With no grammar, every doubtful tag is a guess that only a later `</think>` takes back. So any other call that version 3 returned is still returned.
  A quoted closing tag, and an opening one that ends a line of prose, had lost some.

**Tests.** `tests/api/test_thinking_tags.py`, on 1,500 texts for each format, kind of model and prompt. It also covers `word<think>[TOOL_CALLS]`,
a lead of part `t-clients`. Versions 1 to 3 kept their grammars, and their results on 200 of those texts.

**Cost.** With no grammar, a call in a block that opened within a line, or that quoted its closing tag, is real if the block is never closed, as in version 3.
On 150,000 tokens, SmolLM2's and made-up ones, the lexer needed at most 400,000 of its 1,000,000 units of fuel, as for version 3.

**Still open.** A mask cannot wait for the answer's end. Under one, a tag that ends a line of prose opens a block, and a quoted closing tag closes none.
Version 3 returned the calls after those, but also the drafts, which is worse.
`test_a_strict_tool_s_call_follows_a_mention_that_looks_like_an_open_block` is expected to fail.
