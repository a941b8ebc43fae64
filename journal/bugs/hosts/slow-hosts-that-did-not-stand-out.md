# Three kinds of slow host were never found

They were known issues, each with an expected failure.

| What hid it | Now |
|---|---|
| Two slow ports slowed most links, so the middle link excused them | The others excuse at most 1.5 times what the least slowed link shows |
| A standby's link had no past | It starts from three times the past of the link that it replaces |
| The other hosts had restarted since it slowed | A younger stage is a witness if a layer costs there what it used to here |

The first still failed in its test, because a past set its first record with the eleventh sample, which was already slow. It now does so with the tenth.

Tests: `tests/health/test_slow_ports.py`, `test_a_host_that_slowed_is_found_beside_a_sound_one_that_has_restarted_since`.

**Cost.** Two such ports must be 3.75 times slower, and a standby's link 7.5 times, where one link needs 2.5. A standby on a network that is so much
slower by design is left if there is another. A host that stops within its experts is still not found, and no fix was tried.
