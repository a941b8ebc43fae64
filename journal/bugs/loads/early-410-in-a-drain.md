# A resend gets 410 early in a drain

Found by an independent tester, a model: part `t-record`, script `early-410-in-a-drain.py`.

**How it showed.** A second into a reload's drain, a gateway with no stream on the old generation refused a resend that another gateway answered.

**Cause.** A gateway told the loader that it was done with a ring once it had no session there, unless the ring was busy. It cannot take that back.

**Fix.** Once a successor serves, a gateway stays for as long as the head reports anybody's session, up to the 2 minutes for which resends are taken.
That covers an aborted canary too. An empty ring is retired at once, as before, and its resends get 410. So do those in the last moments of a
swap's drain, where staying would lengthen the outage.

**Tests.** `test_a_gateway_with_no_stream_on_a_draining_ring_takes_its_resends` and the two after it. The tester's script was not kept. In one
written from its description, on processes, resends by key and by id got 410 before the fix and the first answer after it.

**Wrong guess.** My first form stayed only while the successor was healthy, and so left for good if its first report came after the assignment.

**Cost.** A drain ends up to one report of the head later: `load` returned 0.7 s after the last stream, against 0.5 s, in one run each. Resends and
costly later turns from any gateway can now prolong a drain, as those from one with a stream could. A gateway that falls silent in a drain with
requests on the new generation alone can hold it up for `stall_s`.

**Two more ways.** Another independent tester, a model, found them (`u-gate`, `early-410.py` and its `--restart`).

- A resend with its own key and `Ringserve-Generation` was refused as a new request before its key was looked up. The key now comes first, so such a 410 costs one commit.
  `test_a_key_is_looked_up_though_its_header_names_a_draining_generation` shows it.
- A gateway that started in a drain was done with the ring before the head's first report. Beside a successor it now waits up to 10 s for that and for the tokenizer, which
  can hold up a dead ring's drain for as long. `test_a_gateway_that_starts_in_a_drain_takes_its_resends` shows it.

**Still open.** Those 10 s count from the gateway's start, so they are over if the loader was away for longer (a third tester, a model: `v-mixed`, `late-gateway-410.py`).
No fix was tried. `test_a_gateway_whose_first_assignment_is_late_takes_the_resends_of_a_drain` is expected to fail.
