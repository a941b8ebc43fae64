# 48 strict tools with a `uri` field were refused

An independent tester, which is a model, found this (`models`, `strict-tools-with-a-uri-are-refused.py`).

They got a 400, as too intricate, where the release before had answered. The stricter formats cost more of a
grammar's budget, and each tool paid again for a pattern that the grammar already had. Now a grammar pays once for
each pattern and each class.

Test: `test_the_most_tools_may_each_have_a_format`, with 128 tools. The fix costs nothing.
