"""Picks a token from a row's logits, its seed and its position, and from nothing else.

A failover then continues the same answer. Logits are rounded to levels of 1/256 below the
greatest, which changes no token's odds by more than 0.2%. All that follows is integer arithmetic,
which is the same on every processor, and `top_p` needs no sort.
"""

import math
from decimal import Decimal
from itertools import accumulate

import numpy as np
from xxhash import xxh3_64_intdigest

from ringserve.backends.checked import Constants
from ringserve.backends.interface import Floats

LEVELS_PER_UNIT = 256
LEVELS = 24 * LEVELS_PER_UNIT
"""A token that is e**24 times rarer than the likeliest is never picked."""
GREEDY_BELOW = 1e-5

_STEP = round(math.exp(-1 / LEVELS_PER_UNIT) * 2**40)
_EXACT = accumulate(range(1, LEVELS), lambda weight, _: weight * _STEP >> 40, initial=1 << 80)
_WEIGHTS = np.array([weight >> 42 for weight in _EXACT], np.int64)
CONSTANTS = Constants(_WEIGHTS)


def log_total(logits: Floats) -> float:
    """Return the log of the sum of `exp(logits)`, with the same bits on every processor.

    The libraries' `exp` and `log` do not promise that, so this uses the levels' weights, a short
    series for what lies between two levels, and decimal arithmetic.
    """
    top = logits.max()
    below = top - logits
    scaled = below.compress(below < (LEVELS - 1) / LEVELS_PER_UNIT)
    # A prompt's every row may come here, and new arrays would cost more than the arithmetic.
    scaled *= LEVELS_PER_UNIT
    levels = np.floor(scaled, out=below[: len(scaled)])
    scaled -= levels
    rest = np.divide(scaled, LEVELS_PER_UNIT, out=scaled)
    series = np.divide(rest, 2, dtype=np.float64)
    series -= 1
    series *= rest
    series += 1
    sums = np.bincount(levels.astype(np.intp), series)
    total = float((sums * _WEIGHTS[: len(sums)]).cumsum()[-1] / _WEIGHTS[0])
    return float(top) + exact_log(total)


def exact_log(number: float) -> float:
    return float(Decimal(number).ln())


def pick(logits: Floats, temperature: float, top_p: float, seed: int, position: int) -> int:
    """Return a token's id. This overwrites the logits."""
    best = int(logits.argmax())
    if temperature < GREEDY_BELOW or not np.isfinite(logits[best]):
        return best
    logits -= logits[best]
    logits *= np.float32(-LEVELS_PER_UNIT / temperature)
    logits += np.float32(0.5)
    candidates = np.flatnonzero(logits < LEVELS)
    levels = logits[candidates].astype(np.intp)
    counts = np.bincount(levels)
    ends = (counts * _WEIGHTS[: len(counts)]).cumsum()

    def token_at(point: int) -> tuple[int, int, int]:
        """With tokens laid out from the likeliest: the level, rank in it and end of this one."""
        level = int(ends.searchsorted(point, "right"))
        start = int(ends[level - 1]) if level else 0
        weight = int(_WEIGHTS[level])
        rank = (point - start) // weight
        return level, rank, start + (rank + 1) * weight

    total = int(ends[-1])
    _, _, kept = token_at(min(total - 1, max(0, int(total * top_p) - 1)))
    draw = xxh3_64_intdigest(position.to_bytes(8, "little"), seed)
    level, rank, _ = token_at(draw * kept >> 64)
    return int(candidates[np.flatnonzero(levels == level)[rank]])
