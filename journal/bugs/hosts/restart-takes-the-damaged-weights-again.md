# A stage restarted for ever on the damaged weights that it shared

Found by a model, as tester: `cache`, `restart-takes-the-damaged-weights-again.py`.

One bit flipped in an embedding while a canary had the same weights. The serving stage failed at 16 starts in 88 s, and the model stayed down.

**Cause.** The keeper dropped only the failed stage's own memory, and then offered the other generation's, which was the same file. The
other stage had no cause to stop, since it never read that row.

**Fix.** When a stage finds its weights damaged, even as it starts, the host drops that copy and restarts every stage that uses it. Other
failures leave those stages alone. By the same rule, a stage that has found its cache damaged no longer starts from a standby's mirror,
which could hold the same block. The script's model now answers again after 1.1 s.

**Tests.** `test_damaged_weights_restart_each_stage_that_shares_them` and `test_weights_that_one_stage_finds_damaged_serve_no_other_start`.

**Cost.** The other generation's streams are replayed too.
