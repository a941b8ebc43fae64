"""Whether a model's shards look like those of one upload.

Between two files of an upload nothing changes, and no byte says which shards belong together. Only
their times, and what was loaded from there before, show that some are left from an earlier release.
"""

from collections.abc import Mapping
from itertools import pairwise
from typing import NamedTuple

from ringserve.backends.inventory import Inventory
from ringserve.backends.remote import Version

PAUSE_S = 60
SLOWEST_BYTES_PER_S = 1_000_000
"""One shard follows another within a pause and the time to send the largest at this rate."""


class Release(NamedTuple):
    """What was loaded from a source."""

    inventory: Inventory
    loaded_at: float


def shards_of(files: Mapping[str, Version]) -> dict[str, Version]:
    return {name: each for name, each in files.items() if name.endswith(".safetensors")}


def uneven(files: Mapping[str, Version]) -> str:
    """Say which shards were written far apart, if any were."""
    shards = {name: each for name, each in shards_of(files).items() if each.modified}
    largest = max((each.size for each in shards.values()), default=0)
    times = sorted((each.modified, name) for name, each in shards.items())
    for (then, older), (now, newer) in pairwise(times):
        if now - then > PAUSE_S + largest / SLOWEST_BYTES_PER_S:
            return (
                f"{newer} was written {now - then:,} s after {older}, "
                "so the model may be only partly uploaded"
            )
    return ""


def partly_replaced(files: Mapping[str, Version], now: Inventory, before: Release) -> str:
    """Name a shard that nobody has written since that release, if another has changed."""

    def digests(inventory: Inventory, name: str) -> list[str]:
        return [piece.digest for piece in inventory.pieces if inventory.path(piece) == name]

    shards = shards_of(files)
    changed = {name for name in shards if digests(now, name) != digests(before.inventory, name)}
    # A time of 0 is unknown.
    old = {name for name, each in shards.items() if 0 < each.modified <= before.loaded_at}
    left = old - changed
    if not (changed and left):
        return ""
    return (
        f"{min(changed)} has changed since the last load, and {min(left)} has not been written, "
        "so the model may be only partly uploaded"
    )
