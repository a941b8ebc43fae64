# An old snapshot goes unnoticed while no node in reach knows better (open)

Impossible to fix. Earlier reviews, by models, listed it as a limit.

**Two worlds.** A ring runs on h1 and h4, with standby h2.

- In A, the loader's machine reboots, and h4 is dead.
- In B, only h4 is in contact when the operator unloads the generation. That must succeed, with any hosts down. Then h4 is cut off,
  and the loader's disk goes back to a snapshot from before the `unload`.

Let the other nodes be out of contact for the same time in both. Every byte and message in the loader's reach is then the same.
In A it must move h4's stages to the standby, since the processes must converge after any crash. In B that starts unloaded
weights. Any wait for h4 is endless in A.

**What does not separate them.** A count on the loader's disk goes back with it. The clock shows the same downtime in both. A third
party that must store each commit is a replica, which the replicated store has, but a snapshot of all members is B again.
Confirming only what most nodes have stored separates them, and breaks "unload always succeeds".

**What is done.** Any witness that joins halts the loader, however late. [Copies of files](copies-pass-as-restarts.md) wait for every
node. Numbers skip ahead after a copy or a reboot, but [not after a snapshot with no reboot](checksum-restore-goes-unnoticed.md).

**Test.** `test_a_snapshot_is_noticed_though_no_node_in_contact_knows_better` is expected to fail.
