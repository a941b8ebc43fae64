"""Shifts the wall clock of each Python process that has this folder on its `PYTHONPATH`."""

import math
import os
import sys
import time

_real_time, _shift_s = time.time, float(os.environ["TEST_CLOCK_SHIFT_S"])
time.time = lambda: _real_time() + _shift_s

if "gateway" in sys.orig_argv:
    from ringserve.protocol import memo_file

    memo_file.LEASE_S = math.inf  # With a later clock, it would delete other tests' memos as stale.
