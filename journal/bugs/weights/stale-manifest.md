# A stale manifest served the old weights

**Found by** an independent tester, a model (`outside`, seen once with no script). The fixer reproduced it.

**How it showed.** Only `q_proj` and `v_proj` changed, as in a merged adapter. `load` exited 0, and the old weights served.

**Cause.** Hosts check only what they fetch, and they had every pinned piece. The command sampled one piece of each file, and
nothing at all for `--manifest`. It did not notice an added file.

**Fix.** A manifest records each file's likely ETags, its time, a sample of each tensor, and the usual files that were absent. A
matching ETag settles a file. One with no hash from the source, and the same time or none, is sampled. Any other is read in full.
`--manifest` gets the same check where the model is in reach, and one of the hub must be of the current commit. **Still open:** a
change that keeps a file's size and time and misses every sample, at a source that gives no hash. Nor can a command check
`--manifest` against a model that it cannot reach.

**Tried.** On paper only. Always reading everything would close the rest, but the source would then send tensors that every host
holds, against another promise (`failed-fetch-is-thrown-away.py` measures just that, on a server with no ETags). Comparing a
file's time with the manifest's own fails when a stale manifest is uploaded along with new weights.

**Tests.** `test_a_manifest_is_stale_once_one_tensor_changes`, whose last case is expected to fail,
`test_a_manifest_is_stale_once_a_template_is_added` and `test_a_manifest_of_an_earlier_commit_is_refused` in
`tests/weights/test_pinning.py`.

**Cost.** `plan manifest` reads the model once more, for three hashes. Each command reads the whole model if the manifest is from
0.8.0, if a copy changed the files' times, or if the bucket's ETags are of another kind.
