# A manifest of 0.8.0 missed files that had been added

Found by an independent tester, a model: part `clients`, script `old-manifest-misses-new-files.py`.

**How it showed.** A sharded release was synced over a one-file model, and the old file served on.

**Cause.** Only newer manifests say which files the model lacked.

**Fix.** Under an old one, any of the usual files that its inventory lacks is a change.

**Tests.** `test_a_manifest_is_stale_once_a_template_is_added`.

**Cost.** An old manifest beside such a file that was there but unread is refused, and must be made again.
A tester showed that with an unused `model.safetensors` beside shards (`fresh-old-manifest-is-refused.py`). 0.9.0 kept the refusal, for fear of
a one-file release that was synced over the shards. The first fix for 0.10.0 ignored that file, on the wrong guess that the back end
does too, and so let that release pass. Now its tensors must be those of the shards, which costs two more reads of the model: `test_a_fresh_manifest_of_0_8_0_passes_beside_an_unused_file_of_weights`.
