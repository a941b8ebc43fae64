# Usage records could be read by every user

Found by an independent tester, a model: `guards`, seen once, with no script.

**How it showed.** In a state folder that already existed as 0755, an agent's records were readable by all.

**Cause.** They relied on the folder's mode.

**Fix.** A node adds 027 to its umask when it takes its state folder.

**What else was weighed or tried.** Changing the folder's mode could harm a folder that is shared. A umask of 077 would
shut the node's group out of the access log.

**Tests.** `test_a_state_folder_that_is_open_to_all_gets_no_file_that_is` in `tests/gateway/test_guards.py`.

**Cost.** Files from before keep their modes.
