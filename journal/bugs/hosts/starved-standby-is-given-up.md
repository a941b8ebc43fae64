# While all hosts were starved, a dead one's standby was given up

A model found it with `experiments/starved_fleet.py`: see [the earlier entry](shared-shortage-blames-heads.md).

**Cause.** A standby had 10 s for its links, however little processor time it and its neighbours got. The next one then began from nothing.

**Fix.** If both ends of a link were lately starved, it has 40 s. A standby that is starved alone still gives way after 10 s.

**Test.** `test_a_starved_standby_whose_links_are_slow_to_come_up_is_not_given_up`.

**Cost.** In a shortage, a standby that is really cut off holds the next one up for 30 s more.
