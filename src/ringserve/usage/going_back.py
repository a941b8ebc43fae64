"""Stores a request so that 0.14.0 counts it alike, or going back would change final periods.

That release bills as cached every position that no log has. But it takes a request with no
settlement at its claims' word. So the settlements of such a request go in a field that it ignores.
"""

import math

from msgspec.structs import replace

from ringserve.protocol.usage import NEVER
from ringserve.rows import CHOICE_SHIFT
from ringserve.usage.accounting import Request


def to_store(request: Request) -> Request:
    if not _may_have_hole(request):
        return request
    unmarked = [replace(each, minds_losses=False) for each in request.settlements]
    alike_until = _alike_until(request, replace(request, settlements=unmarked))
    bare = replace(request, settlements=[], set_aside=request.settlements)
    return bare if alike_until < NEVER and alike_until < _alike_until(request, bare) else request


def from_store(request: Request) -> Request:
    if request.set_aside:
        request.settlements, request.set_aside = request.set_aside, None
    return request


def _may_have_hole(request: Request) -> bool:
    for settled in request.settlements:
        for attempt in request.attempts:
            choice, start = divmod(attempt.start, 1 << CHOICE_SHIFT)
            is_prompt = choice < len(settled.cached) and not choice % settled.n
            if settled.minds_losses and is_prompt and start > settled.cached[choice]:
                return True
    return False


def _alike_until(one: Request, other: Request) -> float:
    """The first date on which an attempt or a sending makes them count differently."""
    dates = {min(step[2] for step in attempt.steps) for attempt in one.attempts}
    billed = sorted((claim for claim in one.claims if claim[2]), reverse=True)
    dates.update({cached: at for at, _, _, cached, _ in billed}.values())
    for at in sorted(dates.union(each.at for each in one.settlements)):
        difference = one.counts(until=(before := math.nextafter(at, math.inf)))
        other.count_into(difference, before, -1)
        if any(difference.values()):
            return at
    return NEVER
