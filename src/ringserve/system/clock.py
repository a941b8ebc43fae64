"""The clock that shells pass to cores."""

import time


def now() -> float:
    """Seconds since boot. Unlike `time.monotonic`, this runs on through a system suspend."""
    # Safeguard: leases run on through a suspend
    return time.clock_gettime(time.CLOCK_BOOTTIME)
