# In a ring of two hosts, a head that refused connections was never suspected

Found by an independent tester, a model: part `ring`, script `two-hosts-refused-dial.py`.

**How it showed.** Both stages stayed `suspended` beside an idle standby, and every stream ended as `stalled`.

**Cause.** Heartbeats need the link that h2 dials, but pulses fell back to the one that h1 had dialled. So each host
heard the other.

**Fix.** A pulse goes back over the other side's link only if the ring needs no link from this side. Giving the
judge each agent's failed dials, as suggested, would have been a second kind of evidence for the same thing.

**Test.** `test_of_two_hosts_the_one_that_refuses_connections_goes`.

**Cost.** None seen.
