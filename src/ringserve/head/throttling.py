"""Whose streams sit out some rounds, so that other tenants keep their share of the ring's time.

All streams go round together, so too many would slow every tenant's, and leave no time for its
prompts. Tenants beyond their share then give up the excess, and their streams sit out in turn.
All is counted in plain rows, so a stream with a long context counts as many short ones.
The numbers follow from the present load alone, so throttling ends with its cause.
"""

from collections.abc import Collection

from ringserve.head.capacity import Capacity
from ringserve.protocol.ring import Claim

LEAST_ROWS = 0.2
"""Of each round, for each stream. So a short one still gets a token every fifth round."""
CLEARED_S = 0.5
"""A tenant is taken to want its prefill read within this time."""


def throttled_shares(claims: Collection[Claim], capacity: Capacity) -> dict[str, float]:
    """How much of each tenant's streams should sit out, under all heads on the devices alike."""
    if len(claims) < 2:
        return {}
    room = capacity.room_for_decode(_owed_rows_per_s(claims, capacity))
    shares: dict[str, float] = {}
    some_keep_pace = False
    for claim, given in _divided(room, [(claim, claim.decode_rows) for claim in claims]):
        some_keep_pace |= given == claim.decode_rows
        # If all are beyond their shares, throttling helps nobody, and a longer round costs less.
        if some_keep_pace and given < claim.decode_rows:
            shares[claim.tenant] = 1 - max(given, LEAST_ROWS * claim.answers) / claim.decode_rows
    return shares


def _owed_rows_per_s(claims: Collection[Claim], capacity: Capacity) -> float:
    """The prefill that streams must make room for, if a round's time were divided by weight."""
    round_s, whole = capacity.inter_token_s, capacity.empty_round_rows
    # Microbatches are small, so each of their rows takes the time of this many rows of prefill.
    cost = max(1, (whole - capacity.round_rows * capacity.weight) / max(1, capacity.decode_rows))
    wants = [(c, cost * c.decode_rows + c.prefill_rows * round_s / CLEARED_S) for c in claims]
    left = [given - cost * claim.decode_rows for claim, given in _divided(whole, wants)]
    return sum(max(0, each) for each in left) / round_s if min(left) < 0 else 0


def _divided(room: float, wants: list[tuple[Claim, float]]) -> list[tuple[Claim, float]]:
    """By weight, the most modest first. What one tenant does not use goes to the others."""
    weights = sum(claim.weight for claim, _ in wants)
    division = []
    for claim, wanted in sorted(wants, key=lambda each: each[1] / each[0].weight):
        given = min(wanted, room * claim.weight / max(weights, claim.weight))
        division.append((claim, given))
        room -= given
        weights -= claim.weight
    return division
