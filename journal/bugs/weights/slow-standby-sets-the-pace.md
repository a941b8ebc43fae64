# A standby with a slow link set the pace of every load

An independent tester, which is a model, found it (`clients` of the review of 0.15.0: `slow-standby-holds-the-load.py`). Only the standby's
way to the bucket was slow, and a load took 82 s in place of 4. At 100 Mbit/s, 280 GB would have taken six hours.

**Cause.** Standbys come first in every chain, so that a ring's own hosts send no weights. Hosts waited for one as long as it got any bytes.

**Fix.** The loader sends a standby to the end of the chains once it has fetched less than 100 MB/s for 15 s. It need not know whether the source
or the link is slow. If the source is, the hosts feed the standby just as slowly, which disturbs no rows, and the source still sends one copy.
A node whose place has changed leaves its transfers, and asks a URL only for the rest. The script now takes 8 s.

The tester had suggested that a host try the source for one piece, and keep to the faster. That costs every healthy load a piece for each chain. It is
also misled by a healthy standby, which gives each of six hosts a sixth of its link. Our first version only changed the order, and gained
nothing in the script: two tensors were most of the model, and both were already on their slow way.

**Tests.** `test_hosts_turn_to_the_source_if_the_standby_ahead_of_them_is_very_slow`, `test_a_standby_stays_ahead_until_it_slows_down`,
`test_no_transfer_through_a_slow_standby_is_waited_out`.

**Cost.** Up to four pieces a host may begin again. A standby that stalls once has its ring's hosts feed it for the rest of that load. The load still
waits for the standby to stage, so one whose links are all slow delays it.
