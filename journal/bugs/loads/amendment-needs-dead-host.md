# An amendment from another folder could not move off a dead host

Found by an independent tester, a model: `rollouts`, `amend-cannot-drop-dead-host.py`.

**How it showed.** It waited `place_s`, and was refused for want of the very host that it was to drop. Nothing
answered meanwhile.

**Cause.** The check of a new folder, itself a recent fix, asked the running plan's hosts.

**Fix.** It asks the hosts of the amended plan, and so also those that the amendment brings.

**Tests.** `test_an_amendment_to_another_folder_is_verified_by_the_hosts_that_it_names` in
`tests/loader/test_succession_after_faults.py`.

**Cost.** Not measured.
