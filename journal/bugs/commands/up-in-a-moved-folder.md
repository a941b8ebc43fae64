# `up` never served again once its folder had moved

Found by an independent tester, a model: part `t-operator`, script `up-hangs-once-its-folder-has-moved.py`.

**How it showed.** After a rename of the folder, `up` resumed the example and waited for ever, naming no cause.

**Cause.** An earlier fix had `up` never load the example over anything live. That included the example itself, whose
weights lie in the folder and are journaled by their absolute path.

**Fix.** The example is loaded if the live load has the same weights at a path that has gone. Other weights that have
gone are never replaced by it: `up` says where they were, and what to do.

**Tests.** `test_the_example_serves_again_once_its_folder_has_moved` in `tests/cli/test_up.py`, and
`test_the_example_is_not_loaded_over_other_weights_that_have_gone`.

**Cost.** A new generation after the move, with the example's placement.
