# An overlapping oneOf was taken for anyOf in keys

Found by an independent tester, a model, in the part `models`: `one-of-in-property-names.py`.

Under `propertyNames`, a key that matched both branches ended with `stop`. The rule for texts opened choices without
the check that the rule for values makes. Both now use one method.

Test: `test_what_cannot_be_enforced_is_refused_unless_a_tool_is_not_strict`. Cost: such a schema is refused.
