# A frozen disk failed a load beside an idle standby

Found by an independent tester, a model: part `fixes-hosts`, script `frozen-disk-fails-a-reload-beside-a-standby.py`.

**Cause.** Since a stage serves on with a frozen disk, its host was not replaced. A new stage's record still waits for that disk.

**Fix.** An agent's status says for how long its usage log has waited for the disk. After 15 s its host is suspected as a slow one is, so running answers
finish there, but [only if something needs that disk](dead-disk-takes-the-standby.md). Nothing moves while another host or standby of the ring is stalled too. The script's load now completes in 24 s.

**Not chosen.** Making the new record in memory. The host could still not store its assignment, fetch weights or report usage.

**Tests.** `test_a_load_goes_round_a_frozen_disk_if_there_is_a_standby` and `test_a_host_goes_if_its_disk_alone_has_long_been_stalled`.

**Cost.** One more field in `AgentStatus`. One sync that takes well over 15 s during a load spends a standby. With no standby, or two frozen disks, the load still fails, and the old generation serves on.
