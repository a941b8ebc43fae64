# Unloaded weights started again under another loader

The simulator found it, at seed 166946360518. The checker was then taught to excuse it.

**How it showed.** An `unload` had no copy yet, and the one host that heard it was replaced. After a blackout another loader led, and started that generation 1.4 s before the first handed the unload over.

**Cause.** A new leader never asked.

**Fix.** It asks the other loaders as it starts, and acts only once they have answered, or after a second. The checker now excuses only an unload whose loader was dead,
paused or cut off at that moment, and judges it again from its handover on. That rest is a limit: the unload is then on no disk in reach, and waiting for every
loader would let one dead machine stop the cluster.

**Tests.** `test_a_new_leader_starts_nothing_until_it_has_the_unloads_of_the_other_loaders`, `test_unload_needs_no_postgresql_and_a_later_leader_has_it`.

**Cost.** A takeover from a hung leader listens for at least a second from its claim.
