"""How the kernel's scheduler has treated this thread."""

from pathlib import Path


def ran_and_waited_s() -> tuple[float, float]:
    """Its time on a processor, and ready to run but without one. Both are 0 if it cannot tell."""
    try:
        ran_ns, waited_ns, _ = Path("/proc/thread-self/schedstat").read_text().split()
    except OSError:
        return 0, 0
    return int(ran_ns) / 1e9, int(waited_ns) / 1e9
