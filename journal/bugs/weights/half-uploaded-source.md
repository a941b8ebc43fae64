# A source that sat half uploaded was loaded as it was

**Found by** the model that fixed [half old, half new](half-old-half-new.md).

**How it showed.** One shard of v2 lay among those of v1, and nothing changed while the command read them. It pinned the mixture.

**Cause.** With no manifest, no byte says which shards belong together.

**Fix, in part.** The shards' times are the only evidence (`backends/uploads.py`). With no manifest, a folder or URL is refused if
a shard follows the one before by more than a minute plus the time to send the largest at 1 MB/s. `plan manifest` only warns, since
a release that changed one shard needs some way in. A commit of the hub is whole.

**Second fix, in 0.10.0.** A half upload overwrites an earlier release, which the cluster has often loaded. So `load` and `check --hosts` compare
with the last load that read that source. They refuse if one shard has changed, while another has the same bytes and a time
before that load. Bytes alone would not do: a merged adapter can leave a whole shard as it was. The test, on real processes, is
`test_a_half_upload_over_the_running_release_is_refused_whatever_its_times`. `up` and `recover` do not compare.

**Impossible for the rest.** With no such load, shards with equal or close times, as from `rsync -a` of a build with fixed times, and a new `config.json` or tokenizer
beside old shards. No reader can mend those: the same bytes and times are also a whole release that changed only that file. Refusing
every source with no manifest would, but it would refuse every plain folder too.

**Tests.** `test_a_source_that_sits_half_uploaded_is_refused` and `test_shards_of_different_ages_are_loaded_only_by_a_manifest` in
`tests/weights/test_pinning.py`. `test_a_half_upload_with_even_times_is_refused` is expected to fail.

**Cost.** A download that was resumed the next day, or a release that changed only some shards, needs a `touch` or a manifest.

**A bug that this caused.** Equal mirrors with hashes for ETags, synced an hour apart, were refused (a model's
`equal-mirrors-are-refused.py`). Mirrors are now looked for whatever the ETag, and their times count for nothing:
`test_equal_mirrors_of_different_ages_are_no_half_upload`.
`recover` and `up` take no `--manifest`, so they could not load such a folder (`patched-shard-cannot-be-recovered.py`). A manifest
in the folder now vouches for its shards.
The second fix at first took a rollback's time for that of a read, and so refused a whole release that had been loaded and rolled back.

An independent tester, a model, found two more in the part `fixes-weights`:

- `half-upload-passes-after-a-rollback.py`. The command followed a rollback to its target, which the source no longer held, and found
  nothing after an `unload`. The loader now gives the last load that read the source, whatever became of it:
  `test_a_half_upload_over_a_release_that_no_longer_runs_is_refused`.
- `whole-release-refused-with-no-times.py`. Mirrors' times were ignored, so the advised `touch` did not help. They now count
  in this comparison. Passing over shards with no time was tried first, and let the first script's half upload in. With no times
  the two scenes look alike, so the refusal stays, and advises only a manifest: the script's `--timeless` still exits with 1.
  The test is `test_a_release_with_an_unchanged_shard_loads_by_the_advice_that_it_gets`.
