# A gateway on a busy machine refused requests in a passing surge

Found by the full test suite: `test_800_streams_cross_a_reload_with_none_failed` failed in three runs of four, and always passed alone.

**How it showed.** 15 to 120 requests got `gateway_full` at one moment, under a load that the gateway carried before and after.

**Cause.** A gateway was full when three of five ticks were 40 ms late, and its thread used 0.4 of a core. The second condition was
to rule out a stuttering machine. But 900 streams take 0.4 of a core by themselves, so at the load that the product is made for,
lateness alone decided. When the first 900 answers end together, a process that shares the core is enough to cause it.

Every tick was logged, in that test. The last two columns are the worst medians of five ticks.

| The gateway has | Runs | Late by | Its own work in one tick of 250 ms |
|---|---|---|---|
| Any of 32 cores, 70% busy | 6 | 7 to 21 ms | about 130 ms |
| One core, shared with a spinning process | 3 | 203 to 284 ms | 118 to 160 ms |
| Four cores, shared by three copies of the test | 3 | 152 to 224 ms | 90 to 98 ms |

The old rule called it full in all three runs of the second row, for 7 to 23 ticks, and in no other. No ticks were logged in a
failing run of the full suite, so that this is its cause is an inference.

**Fix.** A gateway is full at once only if its own work would make it late on a core of its own, which is the knee that
[was measured](../../decisions/full-gateway.md). On a part of a core, the spell must first add up to 3 s of lateness. A gateway that
was full in the last 30 s waits for neither.

**Wrong guesses.** That the gateway had become slower: its CPU time was as in 0.8.0. That starving the whole cluster would show it:
the ring then slows too, and the gateway has less to do. Only raising the share of a core to 0.9 was weighed and dropped: a gateway
yields every 250 ms, so its lateness levels off there, and one in a small container would never have refused.

**Tests.** The two surges in `test_a_gateway_is_full_only_if_its_own_work_keeps_it_behind`, and the test above, unchanged. Beside a
spinning process it failed without the fix and passed with it.

**Cost.** An overloaded gateway that gets only a part of a core first refuses later: after 6 s if its ticks are 250 ms late, and
after 20 s if they are 45 ms late, instead of about 1 s.
