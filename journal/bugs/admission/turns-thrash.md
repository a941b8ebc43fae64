# Turns in a full cache did nothing but replay

Found by an independent tester, a model: `admission`, `turns-thrash.py`. It came from [bugs/admission/silences-without-bound.md](silences-without-bound.md).

Four answers that did not fit together had 6 to 41 tokens each after 420 s. 325b3d3 had finished them all by then.

A turn ended with its first token. The others then preempted it, and their replays took so long that its next turn was due as they ended.
Now a session that was computed again keeps its blocks from waiting ones for 1.5 times what its replay takes at top speed. That
time counts only while it streams and nothing pressed runs.

That alone gave only 75 tokens a turn on the fast ring. The planner stretched each round to make time for waiting rows, which could not
run for want of room. It now leaves those out during a turn.

Test: `test_answers_that_take_turns_do_more_than_replay`. Cost: the others' pauses are longer by those turns, and can pass 120 s on a slow ring.
