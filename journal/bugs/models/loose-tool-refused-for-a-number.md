# A tool that is not strict got 400 for sound numeric keywords

Found by an independent tester, a model: part `t-clients`, `loose-tool-refused.py`.

**How it showed.** A step of 0.07 or a `minimum` of 5e-324 was refused.

**Cause.** llguidance refused them after the lenient reading had ended.

**Fix.** Those are enforced now. A step that cannot be is found during the reading, which drops it for such a tool.

**Test.** `test_a_step_that_cannot_be_enforced_is_refused_unless_a_tool_is_not_strict`.

**Cost.** Only under version 5 of the rules, so a running generation needs a new load.
