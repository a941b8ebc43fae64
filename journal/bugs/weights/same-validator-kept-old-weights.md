# New weights under an old manifest and the same validator were not noticed

0.10.0 refused this, and 0.11.0 [gave that up](../../decisions/the-manifest-is-the-release.md) to save a read. A model that listed 0.14.0's known bugs called it a regression.

**Invariant.** A load gets its source's exact files, or fails.

**How it showed.** A shard was replaced behind a web server with its size and time kept, as a reproducible build does, and the manifest was not made again. `load` said that nothing had changed.
The same mistake had a likelier form: a release's folder was copied with its manifest, new weights were written over it, and the copy was loaded from its new URL. That needed no kept time.

**Cause.** Nodes check only the bytes that they fetch, and they had them all. The command read a file only if its validator differed from that of the same URL's last load.

**Fix.** A web server's validator is no longer trusted under a manifest that the cluster has loaded, from that URL or from anywhere else. Each file is then read and hashed, unless its ETag is its hash.
The first version looked elsewhere only for a new URL, and a tester, a model, published an older manifest at a used one.
A bucket changes an ETag with every write, so its validators still count. An amendment keeps its weights by definition, so it reads only what it did before.

Samples of each tensor, and distrusting only times that are all equal, would read less. Each misses a case, and [no design](model-is-read-again.md) that leaves a tensor unread can be right.

**Tests.** `test_a_file_that_changes_under_the_same_size_and_validator_is_noticed` and `test_new_weights_beside_a_copied_manifest_are_refused_at_a_new_url`.
Three tests demanded that a repeated load read nothing from such a server. They now demand that of an amendment, and of a server whose ETags are hashes.

**Cost.** Behind nginx or the like, `load` and `check` of a release that was loaded before read the whole model once, also when they repeat a load that failed. A new release costs nothing more.
A loader of 0.14.0 does not find a manifest that was loaded from another URL.
