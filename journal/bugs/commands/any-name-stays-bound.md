# `export --any-name` kept the folder's old name

Found by an independent tester, a model: `fixes-bills`, `any-name-export-stays-bound.py`.

**How it showed.** The export exited 0, and a node of another name was then refused.

**Cause.** The name in the folder was preferred to the option.

**Fix.** It counts only when neither option is given. That costs nothing.

**Test.** The exports in turn in `tests/cli/test_credentials.py`.
