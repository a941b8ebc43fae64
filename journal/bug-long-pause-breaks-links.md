# A pause of over a minute runs rows again (open)

Found while checking [another fix](bug-pause-replays-schema-streams.md) on real processes.

**How it showed.** With `stall_s = 200`, a host that was paused for 85 s had 5 to 10 rows of each stream run again,
in 4 runs of 4. A pause is promised to cost no replay. The caches were kept, and the streams went on within a
second.

**Cause.** Links set `TCP_USER_TIMEOUT` to 60 s, to be rid of dead machines. Linux applies it also to a peer that
acknowledges but has no room, as a paused one does. A broken link closes the epoch.

**Fix.** None was tried. With the default `stall_s` the streams have ended by then.

**Test.** `test_a_pause_of_over_a_minute_costs_no_replay_either` in `tests/faults/test_pauses.py` is expected to fail.

**Cost.** None, as nothing changed.
