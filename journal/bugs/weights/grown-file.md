# A grown file or a stray index was never mended

**Found by** an independent tester, a model (`outside`: `grown-file-is-never-mended.py`, also with `--fetched` and `--index`).

**How it showed.** A host's `config.json` gained a final newline, and the model stayed down.

**Cause.** The fetcher judged only the pinned ranges. The reader also meets a file's length, and any index.

**Fix.** A folder with more than was pinned is put to its reader. If that refuses, the node makes its own copy, which it trims to
the inventory.

**Tests.** `test_a_folder_with_more_than_the_pinned_bytes_is_mended` in `tests/weights/test_mending.py`.

**Cost.** None.
