# A ring with a slow stage and stalls refused nearly every request

It was a known issue, [seen once](../../measurements/final-release.md) in a benchmark: 944 of 946 refused.

**Invariant.** A stage that has become slow is known as slow until it is quick again.

**How it showed.** In simulation, with one stage slowed fivefold after its load and hosts stopped for 150 ms at a time, three seeds gave 431, 172 and 52 tokens/s.
A stage that was slow from the start gave about 1,100.

**Cause.** A stalled step that was larger than any before passed for a new cost of attention. That term then explained the slowness, and the stage's rows looked quick again.
The head went back to a target that it could not meet, judged that it had too many streams, and let no prompt start.

**Fix.** While a stage is slow, only its speed is learnt. The three seeds then gave 1,064, 1,178 and 1,092.
One short pair on real processes gave 438 and 598 tokens/s, with 600 of 914 and 240 of 782 refused. The first run had 3.5% stolen, and the second 0.1%.

**What failed.** We had guessed that prefill lacked a budget. Believing in a slow stage for 5 or 20 s more gave 469 and 604 on the first seed, since the wrong costs lasted for minutes.

**Test.** `test_stalls_do_not_make_a_slow_stage_look_like_a_quick_one_with_costly_attention`.

**Cost.** A stage that stays over 2.5 times slower than at its load learns no new term, such as that of much longer contexts.
