# A manifest that was published in a folder was ignored

**Found by** an independent tester, a model (`clients`: `folder-s-manifest-is-ignored.py`).

**How it showed.** A new `config.json` served with the old shards, and `load` exited 0.

**Cause.** A folder's manifest could only excuse uneven times. One that differed counted as none.

**Fix.** It is compared as a URL's is, while the folder is watched for changes. `plan manifest` ignores it, since that replaces it.

**Tests.** `test_a_folder_that_differs_from_its_own_manifest_is_refused`, through the real command.

**Cost.** A folder that was copied and edited needs its manifest made again, or removed.
