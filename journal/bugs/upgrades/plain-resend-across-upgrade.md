# A plain chat's completion id had two answers across an upgrade

Found by an independent tester, a model, in the part `operator`: `resend-across-upgrade-gets-another-answer.py`.

0.6.0 began to keep some tags in a chat as tokens, and to stop at special tokens. But the version of the rules went
only into the hash of requests with tools, a schema or template options. It now also goes into that of a chat which
spells one of those tags, and of a request whose `stop` has `<` or `[`.

Test: `test_a_plain_request_that_spells_a_token_is_another_one_under_other_rules`. Cost: ids do not say which release
made them, so such resends from 0.6.0 are refused too.
