"""How much of a ring a given traffic uses, and which resource would limit more of it.

The head reports this of its real traffic, and `ringserve check` of a stated one, so both follow
the arithmetic by which rounds are planned.
"""

from dataclasses import dataclass, replace
from typing import Literal

from ringserve.head.schedule.planner import reachable_target_s
from ringserve.head.schedule.rounds import Conditions, Layout, least

BURST_ROOM = 1.2
"""Prompts arrive at random. With less room than this for their mean rate, over 1% are late."""
MOST_USED = 4.0


@dataclass(frozen=True, slots=True)
class Use:
    share: float
    """At 1, the latency targets begin to be missed."""
    bottleneck: tuple[Literal["stage", "link", "cache", "sessions"], int]
    """With a stage's index, or for a link that of the stage which it leaves."""


def use(conditions: Conditions, tokens_per_s: float, prefill_rows_per_s: float) -> Use:
    period_s = reachable_target_s(conditions)

    def round_at(share: float) -> Layout:
        streams = round(tokens_per_s / share * period_s)
        return replace(conditions, streams=[streams]).round_of(period_s)

    def fits(share: float) -> bool:
        full = round_at(share)
        room = full.prefill_rows_per_s / conditions.prefill_weight
        return full.prefill_rows > 0 and room >= BURST_ROOM * prefill_rows_per_s / share

    share = least(fits, 1 / 1000, MOST_USED)
    costs = conditions.costs
    if round_at(share).link_bound:
        return Use(share, ("link", costs.links_row_s.index(costs.slowest_link_row_s)))
    return Use(share, ("stage", costs.dearest_index))
