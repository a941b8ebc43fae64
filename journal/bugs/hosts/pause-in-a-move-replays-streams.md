# A pause during a live move replayed every draining stream

Found by a model, as tester: `ring`, `pause-in-a-move-replays-streams.py`.

A host that stayed was paused for 4 s, and each stage ran all 15,700 rows of five streams again.

**Cause.** A host closed a draining placement's epoch whenever its lease lapsed, so that a dead head could not keep its blocks. A pause
takes the new placement's lease too, and says nothing about the old head.

**Fix.** The old placement is given up only once the new one has had a lease for a second without it.

**Test.** `test_a_draining_placement_is_given_up_only_once_the_new_one_goes_on_alone`. It replaces a test in which neither placement had a lease.

**Cost.** If the old head goes silent, the new one gets its blocks a second later.
