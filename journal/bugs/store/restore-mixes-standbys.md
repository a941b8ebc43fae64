# A restore undid an amendment of the standbys, with every node up

Found by an independent tester, a model: part `operator`, script `restore-loses-amended-standbys.py`.

**How it showed.** One ring had the new standby and three the old one, to which stages then moved.

**Cause.** An agent remembers only its own rings. The first to dial raised the whole load's revision, so the other
hosts' memories were no news.

**Fix.** Each ring has the revision that its standbys are from, and takes them from any memory with a higher one.

**Test.** `test_every_rings_amended_standbys_come_back_from_its_own_hosts`.

**Cost.** One optional field in a journal record.
