# Rotation left the monitor's token, HTTPS and some stores' certificates

Found by an independent tester, a model: `deploy`, `rotation-leaves-store-open.py`.

**How it showed.** After two rotations the old token and HTTPS authority still worked. So did the certificates of a
store that `up` or `store write` had made.

**Cause.** Only `deploy write` followed the rotation, and only with the store's certificates.

**Fix.** `deploy/rotation.py` keeps one set of all these secrets for each authority. Both `credentials rotate` and
`deploy write` run it. A cluster cannot know where `store write` put its folder, so `--store-folder` names that once.

**Tests.** `tests/deploy/test_leaks.py`.

**Cost.** Prometheus needs the new files after each step. API keys, and a token that a loader made on another machine,
stay manual steps: `rotate` can reach neither their holders nor that file.
