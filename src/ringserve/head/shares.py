"""Divides a ring's time between its tenants, counting every generation on its devices."""

from collections import Counter
from collections.abc import Callable, Iterable

from ringserve.head.capacity import Capacity
from ringserve.head.queues import Queues
from ringserve.head.schedule.costs import Size
from ringserve.head.session import Session, Tenant
from ringserve.head.states import STREAMING, State
from ringserve.head.tenants import Tenants, merged
from ringserve.head.throttling import throttled_shares
from ringserve.head.waiting import TenantQueue, Waiting
from ringserve.protocol.ring import Claim, Lane
from ringserve.rows import MAX_BATCH_ROWS

OWN_STREAMS = 0.75
"""An urgent prompt leads if its tenant has this share of all streams. The rest fit beside it."""
SLOW_PREFILL = 1 / 3
"""With less of a round than this, prefill steps go round too slowly for a first token's target."""
FLOOD_ROWS = 2**31
MET_S = 5.0
"""Another head shares the devices for this long after their last round together."""
_ANSWERING = {*STREAMING, State.THROTTLED}
_READING = {State.PREFILL, State.PREFILLED}


class Shares:
    """Knows what each tenant has under every head, and throttles those beyond their shares."""

    def __init__(self, queues: Queues, tenants: Tenants, capacity: Capacity) -> None:
        self._queues = queues
        self._tenants = tenants
        self._capacity = capacity
        self.draining = False
        """A newer placement's head takes the new requests."""
        self.leading_rows = 0
        """The most that leading sessions have lacked together, since none was waiting."""
        self.predecessor_claims: tuple[Claim, ...] = ()
        self._attention_rows = 0.0
        """The plain rows that the streams' contexts add to a round."""
        self._neighbours: dict[Shares, float] = {}
        """Those of other heads on the same devices, and when each was last met."""

    @property
    def has_replays(self) -> bool:
        return bool(self._queues.waiting.replaying)

    @property
    def all_replaying(self) -> bool:
        return 0 < len(self._queues.waiting.replaying) == len(self._tenants)

    @property
    def is_urgent(self) -> bool:
        """Whether some session that is urgent, and leads, can run."""
        leading = self._queues.waiting.leading
        first = next(iter(leading), None)
        if first is None:
            return False
        return not first.lacks_room or any(each in leading for each in self._queues.waiting.started)

    @property
    def prompts_lead(self) -> bool:
        """Whether none of those is a begun answer."""
        return self.is_urgent and not any(
            each.ending.count for each in self._queues.waiting.leading
        )

    @property
    def takes_the_ring(self) -> bool:
        """Whether it may also slow every stream, which no prompt does to another tenant's."""
        if not self.prompts_lead:
            return self.is_urgent
        return self._tenants.is_alone(next(iter(self._tenants)), self._tenants.on_devices)

    def _leads(self, session: Session) -> bool:
        """Leading takes time from streams, so a prompt does it only among its own tenant's."""
        tenant, others = session.tenant, self._tenants.on_devices
        own = tenant.answers + others.of(tenant).answers
        streams = self._queues.streams + len(self._queues.throttled) + others.answers
        return bool(session.ending.count) or own > OWN_STREAMS * streams

    @property
    def replays_lead(self) -> bool:
        """Whether replays go ahead of the rounds: if all tenants have some, or one is behind.

        Rounds leave replays only the time that streams do not need, and each replay adds a stream.
        So on a full ring the last would wait until most other answers had ended. One that waits for
        room in the cache gains nothing by leading.
        """
        behind = (
            self._queues.waiting.next_of(each)
            for each in self._queues.waiting.replaying
            if each.is_behind
        )
        return self.all_replaying or self.is_urgent or any(not s.lacks_room for s in behind)

    @property
    def is_throttling(self) -> bool:
        return bool(self._queues.throttled)

    @property
    def divides_microbatches(self) -> bool:
        """Whether streams fill the ring, so that tenants must share each microbatch."""
        plan = self._capacity.plan
        if plan is None:
            return False
        is_full = plan.fullest.prefill_s < SLOW_PREFILL * plan.fullest.period_s
        has_rivals = len(self._tenants) > 1 or self._tenants.on_devices.absent_weight > 0
        # A prompt rides only with its own generation's streams, which may have no microbatch,
        # unless the round is mixed.
        has_most = 2 * self._queues.streams > sum(plan.conditions.streams)
        return (
            (is_full and has_rivals and (has_most or plan.layout.mixed))
            or plan.crowded
            or self.is_throttling
        )

    @property
    def contested(self) -> bool:
        """Whether one tenant would take all the room that others leave."""
        is_flooded = any(tenant.flooded for tenant in self._tenants)
        return len(self._tenants) > 1 and (is_flooded or self.is_throttling or self.has_replays)

    def is_owed(self, session: Session) -> bool:
        """Whether a prompt must advance even though streams could fill the ring."""
        return not session.refusable or self.has_few_streams(session.tenant)

    def has_few_streams(self, tenant: Tenant) -> bool:
        """Whether a tenant competes with others, and has less than its share of the decode."""
        others = self._tenants.on_devices
        rows = self._queues.streams + self._attention_rows + others.decode_rows
        own_rows = tenant.streams * tenant.token_rows + others.of(tenant).decode_rows
        has_few_streams = own_rows < self._tenants.share_of(tenant, others) * rows
        return has_few_streams and not self._tenants.is_alone(tenant, others)

    def leading_tenants(self) -> set[Tenant]:
        waiting = self._queues.waiting
        return waiting.replaying.keys() | {session.tenant for session in waiting.leading}

    def goes_with_replays(self) -> Callable[[Session], bool]:
        """Replay steps leave no time for other prefill, so every tenant has its share in them.

        This is decided for a whole step, or a tenant's own prompts would swell its last one.
        """
        plan = self._capacity.plan
        # A tenant's urgent prompt shuts out its new ones only if their streams would not fit.
        held = self.leading_tenants() if plan and plan.crowded else set()
        replaying = set(self._queues.waiting.replaying)

        def goes(session: Session) -> bool:
            if session.tenant in replaying:
                return session.has_begun or (not session.resumed and self.is_owed(session))
            return session.tenant not in held or self.is_owed(session)

        return goes

    def rides(self, session: Session) -> bool:
        """Whether a prompt goes in its tenant's share of the microbatches, not in prefill steps.

        Those steps carry more, so a queue that riding would not read in time waits for them.
        """
        tenant, plan = session.tenant, self._capacity.plan
        is_light = not (tenant.throttled or tenant.flooded)
        if not (plan and is_light and self.divides_microbatches and self.has_few_streams(tenant)):
            return False
        limits = plan.conditions.limits
        allowed_s = limits.first_token_s + len(session.tokens) * limits.first_token_row_ms / 1000
        most_rows = allowed_s * self.owed_rows_per_s(tenant) / tenant.prompt_rows
        is_short = self._queues.waiting.rows_of(tenant) <= max(most_rows, MAX_BATCH_ROWS)
        return is_short and not (session.started and session.lane is Lane.PREFILL)

    @property
    def riding_share(self) -> float:
        """The part of a microbatch that goes to prompts, where streams fill the ring."""
        tenants = (queue.tenant for queue in self._queues.waiting.queues.values())
        others = self._tenants.on_devices
        return sum(self._tenants.share_of(t, others) for t in tenants if self.has_few_streams(t))

    def owed_rows_per_s(self, tenant: Tenant) -> float:
        """The plain rows of prefill that other tenants' streams must make room for."""
        capacity, others = self._capacity, self._tenants.on_devices
        if self._tenants.is_alone(tenant, others):
            return 0
        rows = capacity.decode_rows + capacity.round_rows * capacity.weight
        own_rows = tenant.decode_rows + others.of(tenant).decode_rows
        left = self._tenants.share_of(tenant, others) * rows - own_rows
        return max(0, left) / capacity.inter_token_s

    def meet(self, others: Iterable["Shares"], now: float) -> None:
        """These share a round with this one."""
        self._neighbours |= ((other, now) for other in others if other is not self)

    @property
    def waiting_on_devices(self) -> list[Waiting]:
        """The clients' sessions that wait for prefill, under this head and under each other one."""
        return [each._queues.waiting for each in (self, *self._neighbours)]

    def sessions_of(self, name: str) -> int:
        return sum(each._tenants.sessions_of(name) for each in (self, *self._neighbours))

    def queues_of(self, tenant: Tenant) -> list[TenantQueue]:
        """Another head's replays are left out, since this head has a step after each of theirs."""
        own, *others = self.waiting_on_devices
        ahead = own, *(each for each in others if not each.replaying)
        return [queue for each in ahead if (queue := each.queues.get(tenant.name))]

    def part(self) -> None:
        """It has ended. Whatever still refers to it must not keep all its successors alive too."""
        for other in self._neighbours:
            other._neighbours.pop(self, None)
        self._neighbours.clear()

    def claims(self) -> list[Claim]:
        may_ride = self.divides_microbatches
        return [
            Claim(
                tenant.name,
                tenant.share.weight,
                tenant.answers,
                tenant.blocks,
                self._queues.waiting.rows_of(tenant) * tenant.prompt_rows,
                tenant.decode_rows,
                self._prefill_rows(tenant, may_ride=may_ride),
            )
            for tenant in self._tenants
        ]

    def _prefill_rows(self, tenant: Tenant, *, may_ride: bool) -> float:
        """Rows that have left count too, since every later stage needs time for them."""
        queue = self._queues.waiting.queues.get(tenant.name)
        if queue and tenant.flooded:
            return FLOOD_ROWS
        rows = 0.0
        for each in tenant.started:
            if each.lane is Lane.PREFILL and each.state in _READING:
                rows += self._capacity.plain_rows(each, each.returned, each.sent)
        if queue and not (may_ride and all(map(self.rides, queue.sessions))):
            rows += queue.rows * tenant.prompt_rows
        return rows

    def _weigh(self, tenant: Tenant) -> None:
        capacity, queue = self._capacity, self._queues.waiting.queues.get(tenant.name)
        contexts = [len(each.tokens) for each in tenant.started if each.state in _ANSWERING]
        context = sum(contexts) / max(1, len(contexts))
        tenant.token_rows = capacity.cost.plain_rows(Size(1, context, context))
        spans = [(each, each.sent, len(each.tokens)) for each in queue.sessions] if queue else []
        tenant.prompt_rows = capacity.plain_rows_of(spans) / queue.rows if queue else 1

    def _note_others(self, now: float) -> None:
        self._neighbours = {w: at for w, at in self._neighbours.items() if now < at + MET_S}
        on_devices = [claim for other in self._neighbours for claim in other.claims()]
        queues = Counter(claim.tenant for claim in on_devices if claim.waiting_rows)
        for tenant in self._tenants:
            tenant.queues = 1 + queues[tenant.name]
        if not any(other.draining for other in self._neighbours):  # Its head is on another host.
            on_devices += self.predecessor_claims
        self._tenants.note_others(on_devices, self.predecessor_claims)

    def tick(self, now: float) -> None:
        for tenant in self._tenants:
            self._weigh(tenant)
        self._attention_rows = sum(each.streams * (each.token_rows - 1) for each in self._tenants)
        self._note_others(now)
        waiting = self._queues.waiting
        waiting.leading = dict.fromkeys(filter(self._leads, waiting.urgent))
        rows = sum(session.unsent_rows for session in waiting.leading)
        self.leading_rows = rows and max(rows, self.leading_rows)
        claims = merged([*self._tenants.on_devices.claims.values(), *self.claims()])
        throttled = throttled_shares(claims.values(), self._capacity)
        replays_lead = self.replays_lead
        for tenant in self._tenants:
            tenant.to_throttle = int(throttled.get(tenant.name, 0) * tenant.answers)
            # Then it is the replays that slow the streams, and other tenants are not to blame.
            if replays_lead and tenant not in waiting.replaying:
                tenant.to_throttle = 0
            self.wake(tenant, now)

    def wake(self, tenant: Tenant, now: float) -> None:
        while len(tenant.throttled) > tenant.to_throttle:
            session = next(iter(tenant.throttled))
            session.token_due = now + self._capacity.inter_token_s  # Rest is not made up for.
            self._queues.move(session, State.READY)
