# An export by root left `cluster.json` unreadable to the nodes

An independent tester (a model; operator's tools) gave the lead. The credentials kept their owner, and `cluster.json` became root's, with mode 0600.

**Cause.** It is written by other code than they are. **Fix.** The export gives it to its folder's owner too.

**Test.** `test_an_export_by_root_leaves_the_settings_to_the_user_that_nodes_run_as`. **Cost.** None is known.
