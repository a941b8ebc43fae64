# A restored journal gave one placement number to two sets of hosts

A known limit, reproduced by an independent tester, a model: part `record`, script `k19-placement-number-twice.py`.

**How it showed.** Placement 1 ran on h2 and on h3, and both answered.

**Cause.** A move always took the next number, though a lost move might have taken it.

**Fix.** When a ring from before a loss moves while a known node is unheard, its placement first jumps to the Unix
time on the same hosts. Agents take the next placement to be one higher, so the jump is a step of its own.

A first try broke `replace`, which took the changed number for the finished move and exited 0 early. The script
passed all the same, and only its wording gave that away. `replace` now compares hosts, and is refused while the ring
would take no request anyway.

**Test.** `test_a_move_after_a_restore_does_not_use_the_number_of_one_that_was_lost`.

**Cost.** That one move retires the running placement at once, so its streams are replayed.
