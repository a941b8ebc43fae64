# Across the upgrade, a resend with a name or several text parts got 422

Found by an independent tester, a model: part `t-operator`, script `resend-with-a-name-refused-across-upgrade.py`.

**How it showed.** The same body was "a different request" once its gateway had left 0.6.0, if it had a message's
`name`, text parts, `reasoning_content`, a tool's result, `reasoning_effort` or `json_object`.

**Cause.** The version of the rules is in the hash of every chat that is more than roles and texts. Generations have
since been made to keep their prompts, so that refusal no longer protected these.

**Fix.** Such a request also has the hash of 0.6.0, which its key or id may hold, and which new gateways write while an
older one is left. Tools, other schemas, template options and tags are left out, since I could not show that they mean
the same. I ran 336 such requests through 0.6.0 and this release, on seven templates with 0.6.0's pins: every prompt,
option and grammar was equal.

**Tests.** `test_a_chat_that_no_later_rule_touches_is_the_same_request_as_in_0_6_0` and
`test_no_other_request_is_taken_for_one_of_0_6_0` in `tests/gateway/test_resent_bodies.py`.

**Cost.** Such a request is hashed twice, not measured. A message with `reasoning` or `thinking` still gets 422.
