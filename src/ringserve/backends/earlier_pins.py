"""The pins of earlier releases. Before 0.8.0, the version of their rules was in other fields."""

import re
from collections.abc import Iterator

from msgspec import UNSET
from msgspec.structs import replace

from ringserve.backends.features import RULES
from ringserve.backends.folder import CONFIG
from ringserve.backends.interface import Pin
from ringserve.backends.llama import IN_BF16

_MARK = " under the rules of version "
"""It followed the digest of a configuration, or a plug-in's arithmetic."""


def as_earlier_written(pin: Pin, neighbour: Pin) -> Iterator[Pin]:
    """What earlier releases may have pinned for the same files.

    The probe of 0.6.0 and before cannot be made again. `neighbour`, another pin of the same
    cluster, has it if that is as old and its model has the same shape.
    """
    pin = replace(pin, arithmetic=pin.arithmetic.partition(IN_BF16)[0])
    yield pin
    plain = replace(pin, rules=UNSET)
    yield plain
    yield replace(plain, arithmetic=neighbour.arithmetic)
    yield replace(plain, arithmetic=f"{pin.arithmetic}{_MARK}5")
    config = f"{pin.digests.get(CONFIG)}{_MARK}5 (upgrade a node that lacks them)"
    arithmetic = pin.arithmetic.replace("llama,", "llama 5,", 1)
    yield replace(plain, arithmetic=arithmetic, digests=pin.digests | {CONFIG: config})


def renewed(pin: Pin) -> Pin:
    arithmetic = pin.arithmetic.partition(_MARK)[0]
    if arithmetic.startswith("llama 1,"):
        # That probe covered rotary rates which are now rounded differently. A new probe needs the
        # model's files, so this pin holds hosts to the engine alone.
        arithmetic = arithmetic.partition(", probe ")[0]
    return replace(
        pin,
        arithmetic=re.sub(r"^llama \d,", "llama,", arithmetic),
        digests={name: digest.partition(_MARK)[0] for name, digest in pin.digests.items()},
        rules=RULES,
    )
