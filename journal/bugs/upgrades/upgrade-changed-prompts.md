# An upgraded gateway changed a running generation's prompts

An independent tester, which is a model, found this (`models`, `upgraded-gateway-changes-a-generations-answers.py`).

With thinking off, one greedy chat had 24 prompt tokens before the upgrade and 30 after it, in the same generation.
The empty thinking block was added whatever the pin's version was, and so were the other names of a message's
reasoning. Both now begin with the next load. The tester also saw a 400 for a `thinking` that is no string, which
had been ignored. A boolean, an object or a list of objects is ignored again.

Tests: `test_a_generation_of_an_earlier_release_keeps_its_prompts` and `test_thinking_that_is_no_text_is_not_reasoning`.
Cost: until that load, such a model still thinks when it is told not to.

Grammars had the same fault: see [bugs/upgrades/upgrade-changed-grammars.md](upgrade-changed-grammars.md).
