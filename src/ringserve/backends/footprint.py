"""What a slice of layers takes of a host's memory, as its back end tells."""

from typing import Literal

from msgspec import Struct


class Footprint(Struct, frozen=True):
    first_layer: int
    last_layer: int
    device: str
    weight_bytes: int
    block_bytes: int
    """Of one block of the KV cache, over all these layers."""
    memory: Literal["host", "device", "counted"] = "host"
    """Where a running slice lives. A stand-in's memory is only counted, so it always fits."""
    device_free_bytes: int = 0
    """What the device has to spare now, if it has memory of its own. 0 if unknown."""
    device_total_bytes: int = 0
