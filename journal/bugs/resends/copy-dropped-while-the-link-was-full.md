# A stream with a copy was decoded again

**Found by** a model, which asked why one of 209 simulated streams paused for 15.6 s, and the next for 7.7.

**How it showed.** About one resumed stream in 200 paused for as long as its answer had taken so far. Its text and its bill were right.

**Cause.** At its first token, a resend takes the rest of its copy and opens a replay. If the link to the head was full just then, the replay waited. When the link
drained, the gateway saw that the request still had a session on a healthy ring, and left it there.

**Fix.** That session is cancelled as soon as the copy is taken.

**Test.** `test_a_copy_counts_though_its_replay_must_wait_for_the_link`.

**Cost.** None.
