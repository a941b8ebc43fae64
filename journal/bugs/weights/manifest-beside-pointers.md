# A right manifest was refused beside Git LFS pointers

**Found by** an independent tester, a model (`fixes-loads`: `manifest-refused-beside-other-folder.py`).

**How it showed.** Every node had the weights, and the command's machine had pointers at that path. `load` called the manifest stale.

**Cause.** The [new comparison](stale-manifest.md) took a pointer for another version of its file.

**Fix.** A pointer is out of reach, and the command says so. Other files are still compared. Other weights at that path (`--older`)
are still refused, since they could as well be newer. That error now names the folder on this machine.

**Tests.** `test_git_lfs_pointers_do_not_make_a_manifest_stale` in `tests/weights/test_pinning.py`.

**Cost.** A pointer's hash is not compared.
