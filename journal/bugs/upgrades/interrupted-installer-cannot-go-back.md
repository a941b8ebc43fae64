# After Ctrl-C, `deploy upgrade` could not go back

Found by an independent tester, a model: `operator`, `interrupted-upgrade-cannot-go-back.py`.

**How it showed.** Going back failed with "someone else wrote or edited" a unit. Following that advice left the host with no unit.

**Cause.** The installer printed between writing a file and recording it, and died of the closed connection. The upgrade skipped any node that ran the wanted version.

**Fix.** A file's old and new digests are recorded before it is written. The installer ignores a closed output and a hang-up. The upgrade runs every node's installer.

**Tests.** `tests/deploy/test_interruptions.py` kills an installer after each write, and follows it with each of three builds.

**Cost.** A repeated upgrade runs one more idle installer on each node.
