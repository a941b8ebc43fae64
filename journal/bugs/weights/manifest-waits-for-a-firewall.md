# `--manifest` waited 44 s in silence for a source behind a firewall

**Found by** an independent tester, a model (`fixes-loads`: `manifest-waits-for-unreachable-source.py`).

**How it showed.** `check` then exited 0, with no word that nothing was compared.

**Cause.** The comparison used a download's timeouts and retries, and hid their failure.

**Fix.** One probe of 8 s comes first, and a failure is printed. Quick failures are still retried within it.

**Tests.** `test_a_silent_source_is_asked_once_and_named` in `tests/weights/test_pinning.py`.

**Cost.** A source that takes over 8 s to give one byte is not compared.
