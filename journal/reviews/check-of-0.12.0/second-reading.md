# A second reading of the changed fault tests

These verdicts are model-labelled. A model that wrote none of the changes compared the tests at `e0529882` with those at
`7d8235ae`. Where it was cheap, it changed one line of the guarded code in memory and ran the test. It ran no real cluster.

**Three checks are weaker than at `7d8235ae`**, and one is weaker than its own first draft. None was found to hide a bug.

## Weaker

| Check | What it no longer catches | Remedy |
|---|---|---|
| `tests/record` with a real model (`cd00531b`) | The bound of 0.002 stands, but the run no longer uses the precision that such a model gets by default. No test runs a model with experts in BF16 under faults | Add a BF16 run that is compared only with `ringserve reference`, to the bit |
| The steps of `tests/schedule/model_ring.py` | "Two generations ran at once" was asserted for every step. Now it is not asserted for background layers, and a step that stops one is made to wait by the rig. An agent that started background steps beside another generation's failed only on goodput, with 0.94 for 0.95. One that dropped `stops` or `after` still tripped the assertion | Record each layer's interval on its device, and assert that none overlap. Comparing a layer's start with the device's free time did not catch that agent |
| The simulator's aim `streams` | It has more kinds of fault, so a seed has fewer of the old ones. In ten seeds, another gateway took up 12 streams in place of 17, and rows never came 13 times in place of 22, against the old aim on the same code. Both must still be reached | Give the two new ambushes their own aim |
| `tests/agent/test_pauses.py`, which is new, against `14b1b577` | It no longer checks when a step is announced: a stage that announced at the step's start passed. So did one that skipped the first lease check only for a resumed foreground step. Both were run against this file's stand-in cases alone | Put back the assertion on the time, and resume with `stop=0` and no lease |

## As strict, or stricter

| Change | Verdict and evidence |
|---|---|
| The losses of choices (`dcc9234c` and the second round before it) | Stricter. The first eight losses and every assertion are unchanged. The old scene gives the right answer and bill on all six seeds, and seed 0 fails only its precondition, that some replay had tokens |
| The label in `tests/migrate` (`78d1b24f`) | As strict, by reading. The whole history must still be equal, and each label must be empty |
| A drain's wait for a client that hung up (`e0529882`) | As strict. The 5 s and the xfail are those of `7d8235ae`. `test_holding.py` fails if the wait is 3 s or 30 s, or if a lost gateway gets only 5 s. Nothing in that file checks that a later hang-up leaves a lost gateway's 30 s alone, though the code does |
| The fault "commit with no holders" (`d755ae71`) | Sound. The weaker rule, the seeds and the complaint are unchanged. Four of the 30 seeds catch the rule as a lost record, and all 30 pass with the real rule. The aim's three older faults now share its runs with a fourth |
| `fe85031a` | It restores the old 120 s. The short prompt's other tenant is still weaker by design, as [the first check](README.md) says |
| The clients' copies in `tests/record` | Wider, by reading. Half of the clients still resume without a copy |
| `tests/choices/test_copies.py` against its xfail | Stricter. The scene is the same, but that the client now keeps a copy, and the replay must be within 8 tokens. It fails if the gateway ignores the copy. A client with no copy is still decoded from the start |
| The simulator's ambush of a gateway | About as strict. It now strikes at a random token. With the old aim, ten seeds had 23 kills and 18 streams taken up, against 26 and 17 when it struck at the first token |
| The leases in `test_pauses.py` | It fails without the check before a background layer, before a background step's output, or between a resumed step's layers |
| `tests/backends/test_precision.py` | Stricter, by reading. It compares every shipped build that the processor runs, in 11 shapes and both precisions, where the old test compared three builds in one shape. It no longer compiles at `-O1`, so it would miss bits that depend on the optimiser |
| `tests/health/test_shared_shortages.py` | It only gained tests, and passes |
| The three xfails that left `test_late_first_tokens.py` | Their bounds of 3%, 20 s and 5% are now in the passing tests of those scenes |
| The rest of `tests/faults`, `tests/hosts` and `tests/known` | Moved imports, three new tests, and an xfail that now passes with its scene. `tests/hosts` is unchanged |

## BF16

BF16's miss of the record's bound is rounding. Its large errors come where rounding sends a token to another expert.
These are the largest and mean errors in log probability against `transformers` in float32, over the whole vocabulary
at 800 random tokens. The models are those of `tests/record/experts.py`.

| In BF16 | Qwen3-MoE | Mixtral |
|---|---|---|
| ringserve | 1.10, 0.012 | 3.17, 0.019 |
| `transformers` | 1.06, 0.015 | 3.18, 0.029 |
| ringserve, with every expert chosen | 0.04, 0.005 | 0.11, 0.011 |
| `transformers`, with every expert chosen | 0.07, 0.008 | 0.16, 0.016 |
| ringserve, one layer: the largest where the router's margin is over 0.02 | 0.06 | 0.10 |
| The same at the other 29 and 17 tokens | 1.22 | 2.69 |

One test on a cluster still checks BF16 answers under faults: `test_answers_and_usage_are_exact_through_a_killed_stage_and_a_reload`,
whose SmolLM2 is pinned in BF16. It is skipped where that model is missing. `test_kernel_checks.py` covers damaged BF16 memory.

The tiny models of the other fault tests compute in float32. With BF16 forced on `test_pauses.py`, `test_damage.py` and
`tests/tier/test_checks.py`, 88 cases passed and one failed. That one damages the cache after a layer's third operation, and BF16
stores its rows in the fourth. With the damage after the fourth, all 168 flipped bits were noticed.

## Since this reading

A cluster test now runs experts in BF16 through a killed stage and a killed host, and `model_ring.py` asserts that no two
generations' layers overlap. The aim `streams` and `test_pauses.py` are as described above.
