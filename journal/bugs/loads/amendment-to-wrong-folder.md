# An amendment changed the model's folder unchecked

Found by an independent tester, a model: `operator`, `amend-to-wrong-path.py`.

**How it showed.** An amendment from another checkout exited 0. After a host's restart its stages could not
read the model, and nothing answered.

**Cause.** The digests were compared, but not the folder, which running stages do not read again.

**Fix.** If the folder differs, every host, standby and gateway in contact verifies it before the amendment is
saved.

**Tests.** `test_an_amendment_to_another_folder_is_saved_only_if_every_host_has_it`.

**Cost and misses.** Such an amendment reads the weights once, and needs all the hosts that it names.
