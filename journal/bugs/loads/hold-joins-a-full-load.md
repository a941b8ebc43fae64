# `load --hold` gave the new weights all traffic

Found by an independent tester, a model: `loader`, `hold-ignored-when-load-is-under-way.py`.

**How it showed.** The operator forgot `--hold`, interrupted the command and repeated it with `--hold 5%`. It
exited 0, and the weights took every conversation.

**Cause.** A repeated plan joined the newest load whatever its share.

**Fix.** A hold is refused if that load was never held. A hold that is repeated after its promotion still
joins.

**Tests.** The first two in `tests/loader/test_placement.py`.

**Cost.** Not measured.
