# In a ring of two hosts, the sound one was given up

Found by an independent tester, a model: part `ring`, script `two-hosts-wrong-end.py`.

**How it showed.** With h1's port blocked, h2 was replaced, the standby was used up, and every stream ended as
`stalled`.

**Cause.** Two hosts dial each other, so their names decided which was the sender, and only that direction was
timed. The standby's own dial failed too, but its pulses went back over the link that h1 had dialled, so the move
was made.

**Fix.** Each end is timed against the standby in every direction that the ring uses, and the end with the slowest
goes. The pulses are [the other bug's](two-hosts-refused-dial.md).

**Test.** `test_the_host_that_nobody_can_dial_goes_whatever_its_name`.

**Cost.** Four timings in place of two for such a pair.
