"""Whether a model's shards look like those of one upload.

Between two files of an upload nothing changes, and no byte says which shards belong together. Only
their times show that some are left from an earlier release.
"""

from collections.abc import Mapping
from itertools import pairwise

from ringserve.backends.remote import Version

PAUSE_S = 60
SLOWEST_BYTES_PER_S = 1_000_000
"""One shard follows another within a pause and the time to send the largest at this rate."""


def uneven(files: Mapping[str, Version]) -> str:
    """Say which shards were written far apart, if any were."""
    shards = {n: each for n, each in files.items() if n.endswith(".safetensors") and each.modified}
    largest = max((each.size for each in shards.values()), default=0)
    times = sorted((each.modified, name) for name, each in shards.items())
    for (then, older), (now, newer) in pairwise(times):
        if now - then > PAUSE_S + largest / SLOWEST_BYTES_PER_S:
            return (
                f"{newer} was written {now - then:,} s after {older}, "
                "so the model may be only partly uploaded"
            )
    return ""
