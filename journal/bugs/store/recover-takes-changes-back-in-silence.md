# `recover` took back changes that the nodes remembered, in silence

Found by a model that listed the known bugs of 0.14.0 from the journal.

**How it showed.** After a restore, a promoted canary fell back to its old share, even 0%, and a removed ring started again.

**Cause.** Recovery takes intent from the log alone, and never compared it with the nodes' assignments.

**Fix.** The offer lists each promotion, share, removed ring, amended setting and drain that the newest memory has and the log lacks. A load's `revision` tells which side is later. The loader refuses unless the request names each one, which the command does after an interactive yes or with `--take-back`. Nothing is merged. A change that no node in contact remembers cannot be shown.

A second tester, a model, found that amended standbys were left out. They are listed too.

**Tests.** `tests/loader/test_lost_changes.py`.

**Cost.** `recover --yes` now fails in these cases until it gets `--take-back`.
