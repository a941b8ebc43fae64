# One generation number named two sets of weights after every disk was put back

A known limit, reproduced by an independent tester, a model: part `record`, script `k18-generation-number-twice.py`.

**How it showed.** Two loads of different weights were both generation 2.

**Cause.** A copied state folder looked like a restart, and no node was ahead of it.

**Fix.** The journal keeps the change time of an empty file's inode, which no copy of files preserves. A difference
counts as a lost journal, so numbers jump to the Unix time and the loader catches up.

**Test.** `test_a_copied_state_folder_is_known_for_an_old_one`.

**Cost.** Moving the loader's folder, or changing its owner, also makes the numbers jump. Block-level snapshots of
every disk keep the inode, and no state is then left that could tell.
