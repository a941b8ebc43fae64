"""Chooses what one head's `pace` aims for, from the load on its devices, and reports that load."""

from msgspec.structs import replace

from ringserve.head import shares
from ringserve.head.devices import LATE_MEMORY_S
from ringserve.head.pace import CONTESTED_AIM, LONGEST_PERIOD, PRESSED_AIM, USUAL_AIM, Pace
from ringserve.head.queues import Queues
from ringserve.head.rates import Peak
from ringserve.head.schedule.costs import RingCosts
from ringserve.head.session import Priority, Tenant
from ringserve.head.tenants import Tenants
from ringserve.protocol.plan.schema import Limits

PRESSED = 0.1
"""Prompts queue for time if they take this share of `first_token_s` to read."""
PREFILL_ROOM = 1.6
"""Prefill keeps so many times what its rows have lately taken, for fixed costs and bursts."""
MOST_FREE = 0.6
"""Prefill stands still during decode, so more would make even a lone prompt slow."""
FREE_BESIDE_FLEX = 0.25
"""While flex work waits, decode takes more than this only to meet its aim."""
STRANGERS_S = 1.0
SHORT_S = 3.0
"""The cache counts as short of room for this long after a prompt has found none."""
STRETCH = 5
STRETCHED_S = 30.0
"""A ring with a slow stage, or too deep for its targets, has little to keep by meeting them. In an
overload, and for this long after it, it aims at so many times its targets, and so serves more."""
LATE_STRAIN = 2.0
FEW_A_SECOND = 1.0
"""What missed deadlines add to the strain, and the rate below which tokens count for less."""
MOST_GAP_STRAIN = 1.3
"""The memory of long gaps must not outweigh a queue that makes first tokens late now."""


class Regulator:
    def __init__(self, queues: Queues, tenants: Tenants, pace: Pace) -> None:
        self._queues = queues
        self._tenants = tenants
        self._pace = pace
        self._decode_share = 1.0
        self._free = 0.0
        """The share of the ring that recent prefill leaves to decode."""
        self._short_s = self._stretched_s = 0.0
        self._blocked = 0
        """How many waiting sessions lacked room in the cache, at the last tick."""
        self._is_contested = False
        self._gap = Peak(LATE_MEMORY_S)
        self.gaps = 0
        """The gaps between tokens that have begun since the last tick."""
        self.has_strangers = False
        """See `Heartbeat`."""
        self.strangers = 0.0
        """The recent share of the time in which that held. Their prefill is in no queue here, and
        is present for longer when decode holds it up. So decode leaves more until it passes."""
        self._sized_for: object = None

    def follow(self, costs: RingCosts, limits: Limits) -> None:
        """Size the steps for the stages' newest costs, and for the present sessions."""
        pace, waiting = self._pace, self._queues.waiting
        rows = sum(each.unsent_rows for each in waiting)
        spans = [(each, each.sent, len(each.tokens)) for each in waiting]
        weight = pace.plain_rows_of(spans) / rows if rows else 1
        if self._stretched_s > 0 and (costs.slow_stages or costs.trip.fixed_s > limits.token_gap_s):
            gap_ms, first_s = STRETCH * limits.token_gap_ms, STRETCH * limits.first_token_s
            limits = replace(limits, token_gap_ms=gap_ms, first_token_s=first_s)
        pace.follow(costs, limits, shares.weigh(self._tenants, pace), weight)
        self._size()

    def _size(self) -> None:
        waiting = self._queues.devices.waiting
        flying_rows = sum(each.flying_rows for each in self._queues.devices.tenants)
        self._sized_for = None
        self.size_microbatches(is_reading=flying_rows > 0)
        self._pace.size_prefill(waiting.rows, flying_rows)

    def size_microbatches(self, *, is_reading: bool) -> None:
        devices, pace, streams = self._queues.devices, self._pace, self._queues.streams
        is_short = self._short_s > 0
        has_prefill = is_reading or len(devices.waiting) > self._blocked
        is_pressed = self.wait_s > PRESSED * pace.budget.limits.first_token_s and not is_short
        aim = CONTESTED_AIM if self._is_contested else PRESSED_AIM if is_pressed else USUAL_AIM
        free = self._free * (aim == USUAL_AIM) if has_prefill else 1
        free = min(free, 1 - PREFILL_ROOM * self.strangers)
        if self._sized_for != (facts := (streams, free, aim)):
            self._sized_for = facts
            others = [each for each in devices.heads.values() if each is not pace]
            share = self._decode_share
            if share < 1:
                share *= streams / max(1, streams, sum(each.streams for each in devices.tenants))
            seats = streams if share < 1 else shares.seats(self._tenants, streams)
            pace.size_microbatches(seats, share, others, aim, free)

    def gap_s(self, tenant: Tenant) -> float:
        """How far a stream's deadline moves with each token."""
        return self._pace.budget.target_s / max(tenant.speed, 1 / LONGEST_PERIOD)

    def tick(self, limits: Limits, passed_s: float, now: float) -> None:
        pace, devices = self._pace, self._queues.devices
        self.strangers += (self.has_strangers - self.strangers) * min(1, passed_s / STRANGERS_S)
        self._blocked = sum(each.lacks_room for each in devices.waiting)
        self._short_s = SHORT_S if self._blocked else self._short_s - passed_s
        self._decode_share = shares.divide(devices, pace, now, self._queues.unserved_s)
        door = devices.door
        has_answers = bool(devices.waiting.line.index(Priority.PROMPT))
        read = PREFILL_ROOM * devices.prefilled.per_s(now) / pace.most_rows_per_s
        most = FREE_BESIDE_FLEX if devices.flex or self._queues.spare else MOST_FREE
        self._free = min(1 - read, most) * (self._decode_share == 1 and not door)
        has_rivals = len({each.name for each in devices.tenants}) > 1
        is_slowed = any(each.is_slowed for each in devices.tenants)
        self._is_contested = has_rivals and (has_answers or is_slowed)
        is_shut = door and door.is_shut
        self._stretched_s = STRETCHED_S if is_shut else self._stretched_s - passed_s
        self._size()
        self._time_gaps(limits, passed_s, now)

    def _time_gaps(self, limits: Limits, passed_s: float, now: float) -> None:
        """This counts what clients see, with the pauses that the pace's estimates leave out."""
        devices = self._queues.devices
        devices.streams.add(self._queues.streams * passed_s, now)
        devices.gaps.add(self.gaps, now)
        self.gaps = 0
        gap_s = devices.streams.per_s(now) / (FEW_A_SECOND + devices.gaps.per_s(now))
        self._gap.follow(min(gap_s / limits.token_gap_s, MOST_GAP_STRAIN), passed_s)

    # Load

    @property
    def wait_s(self) -> float:
        return max(0, self._queues.devices.waiting.rows) / self._pace.prefill_rows_per_s

    def prefill_use(self, now: float) -> float:
        """The share of the room for prefill that clients of any generation want."""
        queued = self.wait_s / self._pace.budget.limits.first_token_s
        is_crowded = any(each.is_slowed for each in self._tenants)
        read = self._queues.devices.prefilled.per_s(now) / self._pace.prefill_rows_per_s
        return min(1, read + queued + is_crowded)

    def strain(self, limits: Limits, now: float) -> float:
        """See `RingReport.strain`."""
        devices = self._queues.devices
        late = devices.misses.per_s(now)
        late /= FEW_A_SECOND + devices.first_tokens.per_s(now)
        first = (self.wait_s + self._pace.transit_s) / limits.first_token_s
        return max(self._gap.value, first) + LATE_STRAIN * late
