# A whole prefix was downloaded, a token's newline failed hosts, and a 405 was a missing file

**Found by** an independent tester, a model (`outside`, each seen once with no script).

**How it showed.** `checkpoint-500/` was downloaded too, and an odd key or a bucket that may not be listed failed `check`.
`HF_TOKEN` with a final newline worked only for the command.

**Cause.** Buckets were always listed. The hub's client strips a token, and hosts did not. The library reports a 405 as a missing
file.

**Fix.** A bucket is listed only for a plug-in's model, which may read any file. Hosts strip the token. A 405 is named.

**Tests.** `test_a_bucket_gives_only_the_model_and_vouches_for_a_manifest`, `test_hosts_take_a_hub_token_with_a_final_newline` and
`test_a_405_is_no_missing_file` in `tests/weights/test_pinning.py`.

**Cost.** None.
