# A standby's failed read failed a later load of the same weights

A run of fresh seeds found it: 280879768620, as "a load on a healed cluster failed".

**How it showed.** h1 stood by for generation 1, and failed to read a slice while its files were wrong. They were mended.
Within the 10 s before the next try, generation 3 gave h1 that slice of the same weights, and failed with the old error.

**Cause.** `Shelf` forgets a failure when the slice's load changes. Of two loads that wanted a slice it kept the last in the
list, and a host's own slices come first. So the slice stayed generation 1's, and its failure was reported for both.
The first guess, that the simulator healed two overlapping faults in the wrong order, was wrong.

**Fix.** A slice that several loads want is read for the newest, so a new load always gets a new read, from its own folder.

**Test.** `test_a_standby_s_failed_read_does_not_fail_a_later_load_of_the_same_weights`.

**Cost.** Not measured. Loads that want one slice at the same time still share the result of its read.
