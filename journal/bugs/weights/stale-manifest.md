# A stale manifest served the old weights

**Found by** an independent tester, a model (`outside`, seen once with no script). The fixer reproduced it.

**How it showed.** Only `q_proj` and `v_proj` changed, as in a merged adapter. `load` exited 0, and the old weights served.

**Cause.** Hosts check only what they fetch, and they had every pinned piece. The command sampled one piece of each file, and
nothing at all for `--manifest`. It did not notice an added file.

**First fix, in part.** A manifest recorded each file's likely ETags, its time and a sample of each tensor. A file with no hash
from its source and an unchanged time was only sampled. Three holes stayed: a change that missed the samples, a model that the
command could not reach, and a stand-in's `config.json`, which is in no inventory.

**Fix.** Samples and times are gone. A file is settled by an ETag that is one of its hashes, or else read in full. `config.json` is
compared even if no host needs it. If the command cannot reach the model, `load` sends `CheckManifest`: the loader looks on its own
machine, and then asks the hosts, in waves that double (`loader/manifests.py`). A silent host that might hold the only copy is waited
for, and then the load is refused. This comes before the load is judged a repeat.

**Weighed, on paper only.** Having hosts check while they fetch would miss a repeated load, which reaches no host. Refusing every
manifest that the command cannot compare breaks the promise that it needs no weights. Refusing when any host's copy differs would
let one damaged copy block a load that a peer can mend.

**What no check can settle.** If two nodes have different releases at the plan's path, the manifest chose between them, [until 0.10.0](outdated-copy-vouches.md). A source
whose ETag is a hash of other bytes than it sends is found out only by a host that fetches.

**Tests.** In `tests/weights/`: `test_a_manifest_is_stale_once_one_tensor_changes`,
`test_a_manifest_is_stale_once_a_stand_in_s_config_changes`, `test_a_manifest_is_stale_once_a_template_is_added`,
`test_a_manifest_of_an_earlier_commit_is_refused`, and on real processes
`test_a_stale_manifest_of_a_folder_that_only_a_host_has_is_refused` and
`test_nodes_compare_a_manifest_with_a_url_that_the_command_cannot_read`.

**Cost.** `plan manifest` reads the model once more, for three hashes. Each `check` and `load` reads all of a folder, or of a source
whose ETags are no hashes, such as nginx. Such a source thus sends one more copy, also of tensors that every host holds. While a
host is silent, a manifest whose folder no other machine has cannot be loaded.

**A bug that this caused.** One 503 ended a comparison, and so the load (a model's `manifest-load-fails-in-a-short-outage.py`). It now waits
out an outage as a download does: `test_a_manifest_s_comparison_outlasts_an_outage`.
A manifest of the hub was refused offline (`offline-manifest-is-refused.py`). It is now compared with the named commit, or the last
fetch: `test_offline_a_manifest_is_compared_with_the_last_fetch`.

**Two more holes** were leads of an independent tester, a model (`clients`, for 0.10.0). A file that had been empty was never asked about
(`test_a_manifest_is_stale_once_an_empty_file_is_filled`). A hub's manifest was not compared with a folder that had since taken its name
(`test_a_hub_s_manifest_is_stale_once_its_name_means_another_folder`). Both are now compared.
