# Damage in the command's cache became the model

**Found by** an independent tester, a model (`outside`: `damaged-download-becomes-the-model.py`, also with `--hub`).

**How it showed.** 4 KiB of a cached file turned to zeros between `check` and `load`. Every answer was wrong, and `status` had no
problem.

**Cause.** The digests were taken from a copy that nothing had checked.

**Fix.** A download keeps each file's SHA-256 as it arrived, and a file of the hub is compared with the hub's hash. One that
differs is fetched again, or named in offline mode.

**Tests.** `test_damage_in_the_cache_is_not_pinned` and `test_damage_in_the_hubs_cache_is_mended_or_named` in
`tests/weights/test_pinning.py`.

**Cost.** The command hashes the cached model once more.
