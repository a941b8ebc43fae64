"""What a planned ring will carry, from costs that were stated or measured elsewhere.

It uses the head's own arithmetic, and adds only what a running head would have measured.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

from ringserve.head.schedule.budget import Budget
from ringserve.head.schedule.costs import Cost, RingCosts, size_between
from ringserve.protocol.control import LinkSpeed
from ringserve.protocol.plan.schema import Limits, Ring

HOP_S = 0.0014
"""What passing a step to the next host takes, besides its time on the wire."""
HANDOVER_S = 0.0002
RELOAD_SHARE = 0.93
"""What is left while two generations share the device slots."""
RUNNING_SHARE = 0.9
"""Of a cache that two generations share. The rest is for bursts, and for prompts being read."""
_FIRST_GUESS = 1000.0


@dataclass(frozen=True)
class Demand:
    """The mean request."""

    prefill_rows: float
    """The prompt's tokens that are not cached."""
    answer_tokens: float
    context_rows: float
    """What a running answer holds of the cache."""


@dataclass(frozen=True)
class Forecast:
    ring: str
    tokens_per_s: int
    through_reload_tokens_per_s: int
    token_gap_ms: int
    """At that load. It is above the plan's target if the ring cannot reach that."""
    bottleneck: str


def forecast(
    ring: Ring,
    limits: Limits,
    row_bytes: int,
    demand: Demand,
    layer_cost: Callable[[str], Cost],
    link: Callable[[str, str], LinkSpeed],
    reload_cache_rows: float = math.inf,
) -> Forecast:
    """`layer_cost` gives a layer's on a host, and `link` the speed from host to host.

    `reload_cache_rows` is what two generations can hold together.
    """
    hosts = ring.stage_hosts
    costs = []
    overhead_s = 0.0
    for index, stage in enumerate(ring.stages):
        cost = layer_cost(stage.host).times(len(stage.layers)).reported(index)
        cost = cost._replace(row_s=max(cost.row_s, 1e-9), handover_s=HANDOVER_S)
        if index + 1 < len(hosts) and hosts[index + 1] != stage.host:
            speed = link(stage.host, hosts[index + 1])
            cost = cost._replace(link_row_s=row_bytes / speed.bytes_per_s)
            overhead_s += HOP_S + speed.delay_s
        costs.append(cost)
    ring_costs = RingCosts(costs, [len(stage.layers) for stage in ring.stages])
    context = math.ceil(demand.context_rows)
    prompt = size_between(max(0, context - math.ceil(demand.prefill_rows)), context)
    weight = ring_costs.dearest.plain_rows(prompt) / prompt.rows
    budget = Budget(ring_costs, limits, context, weight, overhead_s)
    tokens_per_s, kind, index = _knee(budget, demand.prefill_rows / demand.answer_tokens)
    period_s = budget.target_s
    if kind == "link":
        busiest = f"the link from {hosts[index]} to {hosts[index + 1]}"
    else:
        busiest = f"stage {index} on {hosts[index]}"
    rates = {
        busiest: tokens_per_s,
        "the cache (limits.cache_rows)": limits.cache_rows / demand.context_rows / period_s,
        "sessions (limits.sessions)": limits.sessions / period_s,
    }
    bottleneck = min(rates, key=rates.__getitem__)
    rate = rates[bottleneck]
    borrowing = RUNNING_SHARE * reload_cache_rows / demand.context_rows / period_s
    reloading = min(rate * RELOAD_SHARE, borrowing)
    return Forecast(ring.name, round(rate), round(reloading), round(period_s * 1000), bottleneck)


def _knee(budget: Budget, prefill_ratio: float) -> tuple[float, str, int]:
    """`use` measures shares only within a range, so a far guess takes a few tries."""
    tokens_per_s = _FIRST_GUESS
    for _ in range(5):
        used = budget.use(tokens_per_s, tokens_per_s * prefill_ratio)
        tokens_per_s /= used.share
    return tokens_per_s, *used.bottleneck
