"""Divides the devices' time between tenants, and each tenant's between its streams and its prefill.

Each tenant gets the time that it asks for, up to its share by weight. Within that its streams come
first, except for what its replays and its begun prompts need in order to end in time. Streams that
get less than they need slow down, and their tenant's new prompts wait.

All of this follows from the present load alone, so it ends with its cause.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from ringserve.head.devices import Devices
from ringserve.head.pace import LONGEST_PERIOD, Pace
from ringserve.head.schedule.budget import MOST_DECODE, TRANSIT_SHARE, Load
from ringserve.head.schedule.costs import Size
from ringserve.head.session import Priority, Session, Tenant
from ringserve.head.states import STREAMING
from ringserve.head.tenants import Tenants
from ringserve.head.waiting import Waiting

USABLE = 0.8
"""The share of the longest silence that is planned for. The rest is for error."""
SURE_SPEED = 0.75
"""The share of the ring's top speed that prefill is sure of, if it has all the time."""
REPLAY_SHARE = 0.99
"""Of a tenant's time: what its replays take before its streams."""
MOST_BOOST = 7 / 8
"""The share of prefill that answers may take, at any weight, if they would be silent too long."""
SHUT_SHARE = 0.25
"""Late prompts get this much in an overload, which leaves them nothing otherwise."""
SURE_DECODE = 1 / 3
"""A tenant's streams keep up to this much of the time, however many others have prompts waiting. A
slowed stream misses its target for good, while the door can make room by shedding."""
NEGLECTED_S = 2.0
LATE_SHARES = 0.5, 0.9
"""Late prompts get a part of the line's prefill once they need the first, up to the second."""


@dataclass(slots=True)
class _Want:
    """One tenant's, in all generations, as shares of the devices' time."""

    weight: float = 0
    decode: float = 0
    prefill: float = 0
    urgent: float = 0
    """What its begun requests need of prefill."""
    speed: float = 1

    @property
    def asked(self) -> float:
        return self.decode / MOST_DECODE + self.prefill


def weigh(tenants: Tenants, pace: Pace) -> float:
    """Count what one head's tenants have in the ring. Return their streams' mean context."""
    total = streams = 0
    for tenant in tenants:
        contexts = [len(each.tokens) for each in tenant.started if each.state in STREAMING]
        tenant.streams, context = len(contexts), sum(contexts)
        tenant.decode_rows = pace.cost.plain_rows(Size(len(contexts), context, context))
        read = (s for s in tenant.started if s.state not in STREAMING and not s.is_fetching)
        tenant.flying_rows = pace.plain_rows_of([(s, s.returned, s.sent) for s in read])
        total, streams = total + context, streams + len(contexts)
    tenants.decode_rows = sum(tenant.decode_rows for tenant in tenants)
    return total / max(1, streams)


def divide(devices: Devices, pace: Pace, now: float, unserved_s: float) -> float:
    """Set each tenant's `speed`, and the parts of the queue. Return the share for all decode."""
    wants: defaultdict[str, _Want] = defaultdict(_Want)
    flying: defaultdict[str, float] = defaultdict(float)
    for tenants, each in devices.heads.items():
        load = each.budget.load(sum(tenant.streams for tenant in tenants), each.aim_s)
        rows = sum(tenant.decode_rows for tenant in tenants)
        for tenant in tenants:
            wants[tenant.name].weight = tenant.share.weight
            wants[tenant.name].decode += load.most * tenant.decode_rows / max(rows, 1)
            flying[tenant.name] += tenant.flying_rows
    _want_prefill(wants, flying, devices.waiting, pace)
    _press(wants, devices, pace, now, unserved_s)
    _share_line(devices, pace, now)
    _fill(list(wants.values()))
    all_yield = all(want.speed < 1 for want in wants.values())
    for tenant in devices.tenants:
        tenant.speed = wants[tenant.name].speed
    # If no tenant keeps its pace, one long period costs less than streams that sit out in turn.
    return sum(want.decode * want.speed for want in wants.values()) if all_yield and wants else 1


def _want_prefill(
    wants: dict[str, _Want], flying: dict[str, float], waiting: Waiting, pace: Pace
) -> None:
    budget = pace.budget
    transit_s = TRANSIT_SHARE * budget.limits.first_token_s
    rows = {name: rows for name, rows in flying.items() if rows}
    rows |= {name: flying[name] + queue.rows for name, queue in waiting.queues.items()}
    # However few the rows are, they need this much of the time to go round soon enough.
    moving = budget.transit_s(budget.least_step_rows, Load()) / transit_s
    for name, count in rows.items():
        reading = count / (SURE_SPEED * pace.most_rows_per_s * transit_s / 2)
        wants[name].prefill = reading + moving / len(rows)


def _press(
    wants: dict[str, _Want], devices: Devices, pace: Pace, now: float, unserved_s: float
) -> None:
    """Give the sessions that have waited long what they need to keep the ring's promises."""
    waiting, silence_s = devices.waiting, USABLE * pace.budget.limits.silence_s
    top_speed = SURE_SPEED * pace.most_rows_per_s
    queued = sum(wants[name].weight for name in waiting.queues)
    is_crowded = any(tenant.is_slowed for tenant in devices.tenants)  # Then streams make room.
    room = top_speed if is_crowded else pace.prefill_rows_per_s
    waiting.use.tick(room, now)
    devices.demand.tick(room, devices.prefilled.per_s(now), now)
    devices.flex.use.tick(math.inf, now)  # Flex work has no line, so all its tenants take turns.
    waiting.step_rows = pace.full_step_rows
    for name, queue in waiting.queues.items():
        want = wants[name]
        weight, answers = want.weight, queue.sessions[: queue.index(Priority.PROMPT)]
        # Streams that slowed down for a session which that holds back would do so for ever.
        answers = [each for each in answers if not each.is_barred]
        if not all(each.lacks_room for each in answers):
            dues = [each.silent_since + unserved_s + silence_s for each in answers]
            share = min(_rate_for(waiting, answers, dues, now) / top_speed, MOST_BOOST)
            weight = max(weight, share / (1 - share) * (queued - weight))
            want.urgent = 1 if queue.has_replays else share
        waiting.set_weight(queue, weight)
        waiting.rank(queue)
        if late := queue.sessions[queue.index(Priority.LATE) :]:
            begun = [each for each in late if each.has_begun and not each.is_barred]
            # Streams give way only for the longest silence, since slowing them makes all miss.
            dues = [max(s.deadline, s.silent_since + unserved_s + silence_s) for s in begun]
            need = _rate_for(waiting, begun, dues, now) / top_speed
            still = (each for each in begun if each.read_at + unserved_s < now - NEGLECTED_S)
            queue.neglected = min(still, key=lambda each: each.read_at, default=None)
            want.urgent = max(want.urgent, min(need, LATE_SHARES[0]))


def _share_line(devices: Devices, pace: Pace, now: float) -> None:
    """Set what the common line gets, and how much of that its late prompts do."""
    waiting, line, door = devices.waiting, devices.waiting.line, devices.door
    following = [queue for queue in waiting.queues.values() if not queue.leads]
    waiting.line_weight = max((queue.weight for queue in following), default=waiting.line_weight)
    neglected = filter(None, (queue.neglected for queue in following))
    line.neglected = min(neglected, key=lambda each: each.read_at, default=None)
    waiting.late_share = 0
    if late := line.sessions[line.index(Priority.LATE) :]:
        rate = waiting.line_rows_per_s(pace.prefill_rows_per_s, now)
        need = _rate_for(waiting, late, [each.deadline for each in late], now) / rate
        is_waiting = not all(each.has_begun for each in late)
        share = min(need, LATE_SHARES[is_waiting]) * (need >= LATE_SHARES[0])
        waiting.late_share = max(share, SHUT_SHARE * bool(door and door.is_shut))


def _rate_for(waiting: Waiting, sessions: list[Session], dues: list[float], now: float) -> float:
    """The least rate at which each of these ends by its time."""
    rows = rate = 0.0
    for due, own in sorted(zip(dues, map(waiting.rows_for, sessions), strict=True)):
        rows += own
        rate = max(rate, rows / max(due - now, 1e-3))
    return rate


def _fill(wants: list[_Want]) -> None:
    """Set each tenant's speed."""
    urgent = largest = 0.0
    for want, given in _divided(1, wants, lambda each: each.asked):
        first = min(want.prefill, want.urgent, REPLAY_SHARE * given)
        if want.decode and given < want.asked:
            want.speed = min(1, min(given - first, MOST_DECODE * given) / want.decode)
        urgent, largest = urgent + first, max(largest, min(given, want.prefill))
    # Against prefill, all streams together give way only as far as to one tenant's.
    kept, streaming = MOST_DECODE * (1 - largest) - urgent, [w for w in wants if w.decode]
    for want, given in _divided(kept, streaming, lambda each: min(each.decode, SURE_DECODE)):
        want.speed = max(want.speed, given / want.decode)


def _divided(
    left: float, wants: list[_Want], asked: Callable[[_Want], float]
) -> Iterator[tuple[_Want, float]]:
    """The most modest go first, and what one does not use goes to the others."""
    weights = sum(want.weight for want in wants)
    for want in sorted(wants, key=lambda each: asked(each) / each.weight):
        given = min(asked(want), left * want.weight / max(weights, want.weight))
        left, weights = left - given, weights - want.weight
        yield want, given


def seats(tenants: Tenants, streams: int) -> float:
    """How many of a head's streams get a token in each period, while some tenant keeps its pace."""
    rows = sum(each.decode_rows for each in tenants)
    resting = sum(each.decode_rows * (1 - max(each.speed, 1 / LONGEST_PERIOD)) for each in tenants)
    return max(streams * (1 - resting / max(rows, 1)), min(streams, 1))


def owed_rows_per_s(devices: Devices, tenants: Tenants, tenant: Tenant, pace: Pace) -> float:
    """The plain rows of prefill for which other tenants' streams would make room.

    `tenants` are those of the head that asks.
    """
    if tenants.is_alone(tenant, tenants.on_devices):
        return 0
    share = tenants.share_of(tenant, tenants.on_devices)
    if pace.load.most <= MOST_DECODE * (1 - share):
        return 0  # Streams keep that much.
    own = sum(each.decode_rows for head in devices.heads if (each := head.get(tenant.name)))
    taken = pace.load.most * own / max(1, sum(head.decode_rows for head in devices.heads))
    return SURE_SPEED * pace.most_rows_per_s * max(0, share - taken)


def transit_s(devices: Devices, tenants: Tenants, tenant: Tenant, pace: Pace) -> float:
    """How long a tenant's prefill will take to go round, once they have made that room."""
    aim_s = TRANSIT_SHARE * pace.budget.limits.first_token_s
    is_quicker = pace.transit_s > aim_s and owed_rows_per_s(devices, tenants, tenant, pace)
    return aim_s if is_quicker else pace.transit_s
