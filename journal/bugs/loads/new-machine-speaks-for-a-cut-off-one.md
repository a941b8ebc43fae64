# A load completed on the word of a new machine with a cut-off host's name

**Found by** an independent tester, a model (`operator`: `recover-takes-a-new-machine-for-the-old.py`).

**How it showed.** After `recover`, or `forget agent`, `load` exited 0 while a cut-off gateway and ring served old weights.

**Cause.** A newcomer was noted only if the roster had an address for its name.

**Fix.** A host that joins with no memory is a newcomer to every ring that has its name. A gateway that does so under an enrolled
name leaves a former machine. `recover` judges those that joined during the halt again, against the rings that it adopts.

**What failed.** At first a gateway that had only lost its disk left a former machine too, and held a load up. Seed 27 of
`tests/loader/test_random.py` showed it. What `recover` adopts now has each gateway's address.

**Tests.** `test_a_new_machine_silences_nothing_though_the_journal_has_no_address_for_its_name` in
`tests/loader/test_names_that_move.py`, and `tests/faults/test_new_machines.py`.

**Cost.** After a recovery, a host that only lost its disk counts as a new machine too. `unload` lists such a host as unconfirmed
until `forget`.
