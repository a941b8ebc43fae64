# The simulator blamed a failed load for what an unload did

A run of fresh seeds found it: 373408817989 said that the failure of generation 6 "leaves no ring".

The check was wrong, not the loader. Generation 6 failed while it verified weights, and all three rings of generation 5 served, so
nothing was owed. An operator's `unload 5` came later in the same commit. The check ran at the failure's record, but read the
loader's status, which already showed the whole commit. The first guess, a restoration that was not owed, was wrong.

If a commit holds an unload, the check now reads the journal up to the failure. It excuses nothing more.
`test_an_unload_in_the_commit_of_a_failure_is_not_held_against_the_failed_load` shows it.

**Cost.** Not measured.
