# Streams under a schema were silent for 25 s after a kill

An independent tester, which is a model, found this (`models`, `schema-streams-are-silent-after-a-kill.py`).

The cause was an earlier fix. A resumed answer made every earlier mask again, so that it would meet llguidance's
bounds just where an unbroken one does. Now it skips them, and makes them only if its own mask then fails. An
unbroken answer that meets a bound resumes in the same way, so both have the same chances.

My first attempt dropped the lexer's cache every 64 tokens, by `deep_copy`. That did nothing: I timed copies, and
they share their lexer.

Test: `test_a_resumed_answer_makes_no_earlier_mask_again`. The earlier fix's test passes unchanged. Cost: a mask that
is too costly is tried three times, and only the first holds up the stage. A pattern that passes only with a warm
cache still resumes slowly.
