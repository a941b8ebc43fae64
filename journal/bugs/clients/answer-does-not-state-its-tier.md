# An answer did not state its tier

Found by an independent tester, a model: `answer-does-not-state-its-tier.py`.

**How it showed.** `"priority"` and `"Flex"` were served as default work with no word of it, and `/v1/messages` never marked flex work.

**Cause.** Only `"flex"` was read, and only OpenAI's encoders repeated it.

**Fix.** An answer states its tier if the request named one or is flex work. Anthropic's names are `standard` and `batch`, since strict clients know no `flex`.
An unknown value is not refused, because the manual has listed the field as a label.

**Test.** `test_an_answer_states_its_tier_if_the_request_names_one`. The script passes. **Cost.** None.
