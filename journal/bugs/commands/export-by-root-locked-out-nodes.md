# An export by root left `cluster.json` unreadable to the nodes

An independent tester (a model; operator's tools) gave the lead. The credentials kept their owner, and `cluster.json` became root's, with mode 0600.

**Cause.** It is written by other code than they are. **Fix.** The export gives it to its folder's owner too.

**Test.** `test_an_export_by_root_leaves_the_settings_to_the_user_that_nodes_run_as`.

A first export left the new `credentials` folder to root as well (another tester, a model: `v-mixed`, `export-by-root.py`). It now goes to the same owner, as
`test_a_first_export_by_root_belongs_to_the_owner_of_its_folder` shows.

**Cost.** A root that may not change owners gets an error, where it got files that the nodes could not read.
