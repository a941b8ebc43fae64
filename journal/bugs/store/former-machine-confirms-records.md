# Confirmed records vanished when two machines had one holder's name

The simulator found it, at seed 976007506580. The fault was then withheld.

**How it showed.** A new machine took a holder's name. The former one came back, confirmed two records and died. The loader's disk was emptied, and it started from the new machine's shorter copy.

**Cause.** A holder was only a name, so either machine's word counted.

**Fix.** A node names its machine and state folder. The loader's own extent notes which one has each holder's copy, and which had it before. A former one counts for nothing
until the name has left the holders, which the other holders arrange by themselves. A disk that moved away and back is known by its later records. The simulator has its fault back.

What is left is a limit. If the new machine and the loader's disk are both destroyed, the former machine's copy is an old disk that nothing in reach can tell from a
current one. Naming machines in the log's own records would narrow that for three holders, but 0.14.0 could not read such records.

**Tests.** `test_a_name_s_former_machine_confirms_nothing_that_its_present_one_lacks`, and the two tests after it.

**Cost.** A former machine that returns for good as the only node must be forgotten first. Two clones with one host name, machine id and folder still count as one.
