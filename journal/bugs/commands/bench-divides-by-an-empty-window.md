# `bench` crashed if its meters started after a short window had ended

Found by a model that ran `tests/bench/test_fake_gateway.py` with 12 test workers on two cores.

**How it showed.** `ZeroDivisionError` in `MachineMeter.shares`, in 18 of 36 runs with a window of 2 s.

**Cause.** The meter of the nodes came first, and listed all the machine's processes twice, even with no node to meter. On a busy machine that
outlasted the window. The machine's meter then read the same CPU times at both ends.

**Fix.** The machine's meter starts first, and gives shares of zero if no time has passed. With no nodes, no process is listed.

**Tests.** `tests/bench/test_meters.py`.

**Cost.** None.
