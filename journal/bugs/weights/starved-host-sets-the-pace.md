# A starved host set the pace of its chain

A run of 84 rings showed it. A host with 64% of its time stolen had its share after 12 s, and those behind it after 33 s. The whole reload waited.

**Cause.** A host asked the nearest one ahead, and waited while any bytes came. [Only a slow standby](slow-standby-sets-the-pace.md) is sent to a chain's end.
That rule would not find this host, which fetched quickly and only sent slowly.

**Fix.** A chunk says whether its sender had the whole piece when it was asked. A sender of only such chunks, at under 100 MB/s for 5 s, is asked after the other hosts ahead.
If those are slow too, the fastest is kept. Only that order changes, so no origin sends more. A slow source or a chain of equal links makes nobody turn, since their hosts pass bytes on as they come.
A host that yields its link to rows is left only if it has run ahead of its follower, and the next one's window guards its own rows.

With real helper processes, a chain of four and a proxy that held the second to 4 MB/s, 193 MB took 11 s in place of 54, and the source sent one copy. That was one run each. It was not tried on many machines, or with real starvation.

**Tests.** `test_a_host_turns_away_from_a_ring_s_host_that_passes_weights_on_very_slowly` and the three after it, and `test_a_supplier_says_whether_it_had_a_piece_whole_when_it_was_asked`.

**Cost.** A host whose own disk or link is slow tries up to two more hosts. The pieces under way still come from the slow one. A chain's first host has no substitute, since that would be a second copy from the origin.
A sender of 0.14.0 is never timed, and one above 100 MB/s is kept.

**What is left.** A tester, a model, showed two cases (`one-miss-returns-to-the-slow-host.py`), in which a fetch took about 69 s in place of 33. One reset of the link to the faster host marks it as the slowest for good.
And a host that also fetches slowly passes bytes on as they come, so it is never timed. No fix was tried. `test_one_broken_link_does_not_send_a_host_back_to_a_slow_one_for_good` is expected to fail.
