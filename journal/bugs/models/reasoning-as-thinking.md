# Reasoning did not reach templates that call it thinking

Found by an independent tester, a model, in the part `models`: `reasoning-is-not-given-as-thinking.py`.

`transformers` gives a message's reasoning to the template under two names, and reads it from three. We gave one and
read two, so the prompt lacked it. Messages are now read in the same way.

Test: `test_reasoning_reaches_a_template_under_either_name`. It cost only a rise of `RULES`.
