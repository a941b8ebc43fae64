"""The pins of releases before 0.8.0, which wrote the version of their rules into other fields."""

import re

from msgspec.structs import replace

from ringserve.backends.features import RULES
from ringserve.backends.interface import Pin

_MARK = " under the rules of version "
"""It followed the digest of a configuration, or a plug-in's arithmetic."""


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
