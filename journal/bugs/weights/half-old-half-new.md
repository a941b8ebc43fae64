# A model that was republished during `load` served half old and half new

**Found by** an independent tester, a model (`outside`: `republished-model-is-loaded-half-and-half.py`).

**How it showed.** A web server's link changed from v1 to v2 while shards downloaded. `load` exited 0, and no answer was either
version's.

**Cause.** Each file was taken when its turn came, and none was looked at again. A local folder that was rewritten while it was
hashed had the same fault.

**Fix.** After the last file, the source must still have every one, and must still lack the absent ones. A folder's files must
keep their stamps from before the pin until after the inventory. Otherwise the command refuses. It does not start over, since a
second try could fall between two files of an upload. For a source that stands still, see [half uploaded](half-uploaded-source.md).

**Tests.** `test_a_url_that_is_republished_meanwhile_is_refused` and `test_a_folder_that_is_rewritten_meanwhile_is_refused` in
`tests/weights/test_pinning.py`.

**Cost.** One more request for each file, and see [equal ETags](equal-etags.md).
