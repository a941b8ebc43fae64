# An argument that was not UTF-8 gave a traceback

A lead of an independent tester, a model, in the part `operator`. It had no script.

**How it showed.** `usage --tenant` with a name typed in Latin-1 printed a traceback.

**Cause.** Python keeps such bytes as surrogates, which no message can carry.

**Fix.** Every command names the argument and exits with 2. It is not refused beforehand, since a path may be any bytes.

**Test.** `test_an_argument_that_is_not_utf_8_is_named`. The fix costs nothing.
