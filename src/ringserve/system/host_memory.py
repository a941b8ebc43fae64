"""How much memory this process may use: the machine's, or less under a container's limit."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

CGROUPS = Path("/sys/fs/cgroup")
_FILES = {
    "": ("memory.max", "memory.current", "inactive_file"),
    "memory": ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_inactive_file"),
}
"""By controller, for versions 2 and 1: the limit, the use, and its part that can be reclaimed."""


def available_and_total() -> tuple[int, int]:
    """Both are 0 if the process cannot tell, as when it is out of descriptors."""
    try:
        machine = psutil.virtual_memory()
        limits = group_limits(Path("/proc/self/cgroup").read_text(), CGROUPS)
    except OSError:
        return 0, 0
    available, total = zip((machine.available, machine.total), *limits, strict=True)
    return max(0, min(available)), min(total)


def group_limits(membership: str, root: Path) -> Iterator[tuple[int, int]]:
    """The room and the limit of each control group above this process that has a limit."""
    for line in membership.splitlines():
        _, controller, name = line.split(":", 2)
        if controller not in _FILES:
            continue
        limit_file, use_file, reclaimable = _FILES[controller]
        group = Path(name.lstrip("/"))
        for folder in (root / controller / each for each in (group, *group.parents)):
            with suppress(OSError, ValueError):  # No limit is no file, or the word "max".
                limit = int((folder / limit_file).read_text())
                counts = dict(map(str.split, (folder / "memory.stat").read_text().splitlines()))
                used = int((folder / use_file).read_text()) - int(counts.get(reclaimable, 0))
                yield limit - used, limit
