# `load` joined a generation whose files were gone

**Found by** an independent tester, a model (`outside`: `resharded-source-cannot-be-fetched.py`).

**How it showed.** The same tensors were published in other shards. `load` exited 0, and a host with an empty disk could never
fetch the model.

**Cause.** The comparison left the inventory out.

**Fix.** Other files make a new generation. An amendment, which had the same fault, refuses them.

**Tests.** `test_the_same_tensors_in_other_files_are_another_load` in `tests/loader/test_same_load.py`.

**Cost.** A reload, with a new fetch.
