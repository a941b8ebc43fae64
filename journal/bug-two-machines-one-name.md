# `unload` did not name a host whose former machine still had the stages

A known limit, reproduced by an independent tester, a model: part `record`, script `k32-two-machines-one-name.py`.

**How it showed.** Machine h2 was cut off, and a new one took its name. Both had a process for the stage, and
`unload` named no unconfirmed host.

**Cause.** The former machine was remembered only until the ring was silenced.

**Fix.** A ring remembers each name that passed to a machine with no memory, and `unload` names it until `forget
agent NAME`.

**Test.** `test_unload_names_a_host_whose_former_machine_has_confirmed_nothing`.

**Still open: the two processes.** A machine that is cut off or paused cannot be told from one that is off, and
cannot be told to stop. Keeping the new machine out until the old one confirms would break the promise that a new
machine may take a lost one's name. The old processes have no lease, and compute nothing.
