# Flex work that could never fit got a 429, so `batch` never ended

Found by an independent tester, a model: `batch-never-ends-on-a-large-line.py`.

**Invariant.** A 429 means that a later try can succeed.

**How it showed.** An idle gateway gave 429 to 128 prompts of 4,000 ids with `echo` and `logprobs`. `batch` repeated it for ever, with no message.

**Cause.** The request's charge was more than one tenant's share of the empty flex budget.

**Fix.** It gets a 400. Capping the charge was the other choice, but one flex request could then hold 380 of the gateway's 512 MiB, and keep other work out.
The limits of a body keep every ordinary request within the main budget. `batch` now also says when it waits behind 429s.

**Test.** `test_flex_work_that_can_never_fit_gets_a_400`. The script passes. **Cost.** Such a line must be split, or sent as ordinary work.
