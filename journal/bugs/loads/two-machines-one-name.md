# `unload` did not name a host whose former machine still had the stages

A known limit, reproduced by an independent tester, a model: part `record`, script `k32-two-machines-one-name.py`.

**How it showed.** Machine h2 was cut off, and a new one took its name. Both had a process for the stage, and
`unload` named no unconfirmed host.

**Cause.** The former machine was remembered only until the ring was silenced.

**Fix.** A ring remembers each name that passed to a machine with no memory, and `unload` names it until `forget
agent NAME`.

**Test.** `test_unload_names_a_host_whose_former_machine_has_confirmed_nothing`.

**The old machine kept its stages for ever.** The manual said that they stopped at its first contact with any node, but nothing
stopped them: the loader only turned it away. Now an agent that a loader turns away because its name is in use stops all its stages.
It starts them again, from disk, if it gets the name back. `test_a_machine_that_wakes_to_find_its_name_taken_stops_its_stages`
shows it. A peer's word is not taken: it is unsigned, and peers also expect another address for a moment after a host's own has changed.

**Still open: two processes while it is cut off,** so the script still fails. A machine that is cut off or paused cannot be told from one that is off, and
cannot be told to stop. Keeping the new machine out until the old one confirms would break the promise that a new
machine may take a lost one's name. An agent that stopped its stages after a long silence would not help on a paused machine, and
every long cut would lose its cache. The old processes have no lease, and compute nothing.

**Cost.** Not measured.
