# A pause of over a minute ran rows again

Found while checking [another fix](../models/pause-replays-schema-streams.md) on real processes.

**How it showed.** With `stall_s = 200`, a host that was paused for 85 s had 5 to 10 rows of each stream run again,
in 4 runs of 4. A pause is promised to cost no replay. The caches were kept, and the streams went on within a
second.

**Cause.** Links set `TCP_USER_TIMEOUT` to 60 s, to be rid of dead machines. Linux applies it also to a peer that
acknowledges but has no room, as a paused one does. A broken link closes the epoch. I expected the sockets for rows to be
the ones that fill. It was the link for messages, within 5 s, by its full-size pulses.

**Fix.** The links that streams depend on have the 60 s only while TCP's tries go unanswered, and a day otherwise. The check that each link
gets every 2 s sets that. Sockets for rows always have the day, since they end with their message link. No pulse is queued behind unsent
bytes, or pulses alone would reach the link's limit of 64 MiB. I did not try having no limit: Linux then counts retries, which at 2 s
each would run out in half a minute.

**Tests.** `test_a_pause_of_over_a_minute_costs_no_replay_either` failed without the fix.
`test_a_link_that_would_outlast_a_pause_ends_if_the_other_machine_goes_silent` holds the other side.

**Later.** A tester of the fix, a model, saw closed sockets for rows still sending to a host that was cut off, each with 400 KB. They now get the 60 s back when they are shut:
`test_a_socket_that_is_shut_does_not_wait_out_a_pause`. Another showed the same of an aborted message link (`loader`: `shut-sockets-give-up.py`):
`test_a_link_that_has_ended_does_not_wait_out_a_pause`.

**Cost.** Two system calls for each link every 2 s. It was not measured.
