# A failed `up` cut a running cluster off from its loader

Found by an independent tester, a model: part `operator`, script `up-cuts-off-a-running-cluster.py`.

**How it showed.** `up` on a folder that `init` had made rewrote `cluster.json` with a new port, and then failed.
The tester also saw a bare `up` load the example over the real model after `up.json` was deleted, as its own error
advises.

**Cause.** Any loader on 127.0.0.1 was taken for `up`'s own, and a folder with no `up.json` for a new one.

**Fix.** `up` refuses a cluster's folder that has neither `up.json` nor the log that only `up` keeps. With the log
but no `up.json`, it takes the nodes' names from their state folders and resumes. Asking whether the loader's port
answers was rejected: the cluster may be stopped, and another program may have the port.

**Test.** `test_it_leaves_a_folder_that_init_made_on_this_machine_alone`,
`test_with_up_json_deleted_it_resumes_and_does_not_load_the_example`.

**Cost.** `init` followed by `up` on one folder is now refused.
