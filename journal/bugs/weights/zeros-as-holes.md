# Zeros that were stored as a hole counted as missing

**Found by** an independent tester, a model (`outside`: `zeros-stored-as-holes-count-as-missing.py`).

**How it showed.** After a sparse copy of a node's folder, with the source gone, the model stayed down.

**Cause.** A piece with any hole was not hashed.

**Fix.** It is hashed. One that is all hole is compared with the digest of zeros.

**Tests.** `test_zeros_that_are_stored_as_holes_are_not_fetched_again` in `tests/weights/test_mending.py`.

**Cost.** A resumed fetch hashes the missing neighbours of the pieces that it has.
