# One host's outdated copy vouched for a stale manifest

**Found by** a model, as a known issue of 0.9.0.

**How it showed.** Only hosts had the model. One had v3 and another v2. With v2's manifest, `load` exited 0 and v2 served.

**Cause.** A file was fresh if any host had it, and the loader then asked no more hosts.

**Fix.** Every host in contact is asked, and any copy that differs refuses, as the command's and the loader's already did. A comparison
ends at its first difference, so a changed copy tends to answer first. Hosts skip a file whose inode, size and change time another node
has compared, so a shared disk is not read once for each host.

**Weighed, on paper only.** Change times could excuse a copy that is older than the manifest. But they come from several clocks, and a
switched link or mount changes none.

**Still open.** A lost host that has the only new copy looks like a lost host with none. Waiting for it would stop the load that is to go
round it, so the command names it and goes on. A copy from which a file was deleted looks like that of a host which holds only what it needs.

**Tests.** `tests/weights/test_whose_copy_counts.py`, and on real processes
`test_a_stale_manifest_is_refused_while_another_host_has_its_weights`.

**Cost.** An old or damaged copy on any host blocks a right manifest until it is moved. Each host with a copy of its own reads it. A hung
host adds 10 s, and as long again as the comparison took. `Look` and `View` have new fields.
