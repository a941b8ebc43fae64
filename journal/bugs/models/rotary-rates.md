# Logits drifted from transformers at long contexts

Found by an independent tester, a model, in the part `models`: `long-context-logits-drift.py`.

At 30,000 tokens a log probability was off by 0.007. The rotary rates were computed in float64 and then rounded,
where `transformers` rounds at each step, and the position multiplies the last bit. They now take the same steps. The
power is rounded correctly, as PyTorch's plain code did in all 63 shapes that I tried. Its AVX-512 code differed from
that in 16 of them, in one to four rates.

Raising the arithmetic's version alone would have made upgraded hosts refuse every running generation. So a pin's
version chooses the rates, and version 1 stays.

Tests: `test_rotary_angles_agree_with_transformers_far_into_the_context`, and
`test_a_pin_stored_by_0_4_0_opens_and_answers_as_it_did`. Cost: the fix needs a new load, which hosts of earlier
releases refuse.

An upgrade on real processes then showed that the new command could not amend an earlier generation, because the pins
differed. An amendment keeps the generation's pin, so it now compares only the bytes: `test_an_amendment_from_a_newer_release_keeps_the_generations_arithmetic`.
