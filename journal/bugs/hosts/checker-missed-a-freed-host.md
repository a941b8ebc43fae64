# The checker missed that a later generation had freed a host

The simulator found it, at seed 612213485765 of 37fe2d4a. The product did what the manual says.

Generation 1 had ring east on h2, and ring west on h1, with the same standbys. A reload stopped its east. Standby s1 then took over from h2 in generation 2,
and h2 recovered. When h1 was lost and no standby was left, h2 took the stage of generation 1's west.

A host that was given up is a standby for as long as a plan names it, also for the rings that share a standby with its own. The checker allowed that only
after seeing the host's stages move within the same generation, where the ring had already stopped.

**Mend.** A move in a later generation of the model counts too. The host must be in this generation's plan, in another ring that shares a standby and has no stage left on it.

**Not chosen.** Making the loader use only the hosts of rings that still run. West would then have stayed down beside a free, sound host of its own plan.

**Test.** `test_a_stopped_ring_s_host_is_a_spare_once_a_later_generation_has_relieved_it`, which convicts each case that lacks one of those conditions.

**A race, at seed 155716075602 of eb329ae9.** A load put silent h2's stages on standby s2. Before any stage started, h2 recovered and took over from h3.
Its stages started 0.2 ms before that of s2, so the checker had not yet seen h2 relieved. A stage whose first process is on a spare now frees its planned host from the start.
`test_a_host_is_free_from_the_start_only_if_its_stage_first_starts_on_a_standby` still convicts if that stage first starts on its own host.
