# Later thinking, rare spellings, and intricate schemas

Three old bugs were looked at again, and none was fixed. These are arguments: no new code was run. A reviewer, a model, accepted only spellings of unbounded length as a limit.
So all three stay open bugs, each with a fix left to try: a field that hides every block, short exponents, and a refusal past the budget.

## A second or late block of thinking comes back as content

The gateway has only the answer's tokens. `One.<think>b</think>Two.` is a second thought in one conversation, and the right answer to "show me the format" in
another. One function of the tokens must get one of the two wrong, so no rule is right for both. [Guesses from the text around a tag](thinking-by-position.md) were built, and
dropped answers' text. The present rule never loses text, and a caller can remove later blocks itself, while it could not restore them.
A request field to hide every block would only move that line of code into the gateway. [A filter](../bugs/models/later-thinking-was-not-hidden.md) for callers who hide thinking was later built, and undone.

## A schema steers a model from a rare spelling to another value

A mask must allow a prefix if any valid spelling begins with it. For a number from 1 to 1,000, `0.` and any run of zeros is such a prefix, since an exponent can follow.
So a mask that takes every spelling lets an answer run on until `max_tokens`, and it is then not valid. It must also match the count of zeros to the exponent's
digits, which no context-free grammar can. Any mask that ends must thus bar some valid spelling, and a bound only moves the edge.

Moving it, say to exponents of one digit, would multiply each bounded number's rules by about 20. It would also change answers, which needs a new `Pin.rules`, and two releases with
different rules do not serve one generation. [A later trial](../bugs/models/number-ran-on.md) with a real model also harmed more answers than it mended. `test_a_valid_number_may_be_spelled_with_any_exponent` is expected to fail.

## A very intricate schema can end in `model_error`

The search for parts that nothing fits has a budget, which about 2,500 properties with both a pattern and a length exceed. Refusing every schema past it would end the error, which is explicit and needs
a contradictory part that the model then picks. But it would refuse all sound schemas of that size, which work today. The test that was expected to fail stays.

That was wrong: no sound schema of that size worked either. [Both are now fixed](../bugs/models/intricate-schema-ends-in-an-error.md).
