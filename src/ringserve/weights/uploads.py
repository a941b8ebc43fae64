"""Whether a model's shards look like those of one upload.

Between two files of an upload nothing changes, and no byte says which shards belong together. Only
their times, and what was loaded from there before, show that some are left from an earlier release.
"""

from collections.abc import Mapping
from itertools import accumulate
from typing import NamedTuple

from ringserve.backends.inventory import Inventory

PAUSE_S = 60
SLOWEST_BYTES_PER_S = 1_000_000
"""One shard follows another within a pause and the time to send the largest at this rate."""


class Written(NamedTuple):
    size: int
    modified: int
    """0 if the source does not say."""
    mirrors_times: tuple[int, ...]
    """Each mirror may have its own. So a file is later than another only if it is so on all."""


class Release(NamedTuple):
    """What was loaded from a source."""

    inventory: Inventory
    loaded_at: float


def shards_of(files: Mapping[str, Written]) -> dict[str, Written]:
    return {name: each for name, each in files.items() if name.endswith(".safetensors")}


def uneven(files: Mapping[str, Written]) -> str:
    """Say which shards were written far apart, if any were."""
    times = {name: (each.modified, *each.mirrors_times) for name, each in shards_of(files).items()}
    dated = sorted((min(each), name) for name, each in times.items() if all(each))
    largest = max((files[name].size for _, name in dated), default=0)
    latest = accumulate(((max(times[name]), name) for _, name in dated), max)
    for (then, older), (now, newer) in zip(latest, dated[1:], strict=False):
        if now - then > PAUSE_S + largest / SLOWEST_BYTES_PER_S:
            return (
                f"{newer} was written {now - then:,} s after {older}, "
                "so the model may be only partly uploaded"
            )
    return ""


def partly_replaced(files: Mapping[str, Written], now: Inventory, before: Release) -> str:
    """Name a shard that nobody is known to have written since then, if another has changed."""

    def digests(inventory: Inventory, name: str) -> list[str]:
        return [piece.digest for piece in inventory.pieces if inventory.path(piece) == name]

    shards = shards_of(files)
    changed = {name for name in shards if digests(now, name) != digests(before.inventory, name)}
    left = {name for name in shards.keys() - changed if shards[name].modified <= before.loaded_at}
    if not (changed and left):
        return ""
    return (
        f"{min(changed)} has changed since the last load, and {min(left)} has not, "
        "so the model may be only partly uploaded"
    )
