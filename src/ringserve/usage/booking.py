"""Books some reports in one transaction: their ranges, their outcomes and the losses they show."""

import struct
from collections import defaultdict
from collections.abc import Collection
from dataclasses import dataclass, field

import msgspec

from ringserve.protocol.fence import RingId, admits
from ringserve.protocol.usage import Confirmed, Outcome, Outcomes, Part, Report
from ringserve.rows import tenant_id
from ringserve.sql import Database
from ringserve.usage import gaps, losses
from ringserve.usage.accounting import Attempt, Request
from ringserve.usage.gaps import LARGEST
from ringserve.usage.losses import RETENTION_S
from ringserve.usage.tables import HOUR_S, decode_request, decode_ring, encode, read_host

SKEW_S = 60
"""A node's clock that is further off than this is corrected."""
MARGIN_S = 3 * SKEW_S
"""How far two hosts' times for one attempt may differ: by both clocks, and by the trip."""
LONG_S = 60
"""A session that still runs at this age keeps its request's details."""
KEYS_AT_ONCE = 500
MAX_ATTEMPTS = 8
"""Past this, a request's attempts that hold no credit are stored apart from it."""

RANGES = struct.Struct("<16sQQdII").iter_unpack

Key = tuple[bytes, int]
"""Request and generation."""
_Range = tuple[int, str, int, int, int, float]
"""As `Request.learn` takes it."""


@dataclass(frozen=True)
class Arrival:
    node: str
    incarnation: int
    at: float
    """The loader's Unix time."""
    message: Report | Outcomes
    linked: Collection[int] = ()
    """The incarnations that are linked under the same name."""

    def corrected(self, time: float) -> float:
        """A time from the node's clock, on the loader's."""
        skew = self.at - self.message.clock
        if abs(skew) > SKEW_S:
            time += skew
        # An impossible time means that the node's clock has been set since.
        return time if 0 < time < self.at + SKEW_S else self.at

    def newest(self, part: Part) -> float:
        """The latest time to which any of the part's rows could be booked."""
        if part.dropped or not part.ranges:
            return self.at
        return max(self.corrected(began) for _, _, _, began, _, _ in RANGES(part.ranges))


@dataclass(slots=True)
class _News:
    tenant: int
    began: float
    ranges: list[_Range] = field(default_factory=list)
    outcomes: list[tuple[Outcome, float]] = field(default_factory=list)
    running_at: float = 0


class Booking:
    """The work of one transaction. Grouping by request saves most of its reads and writes."""

    def __init__(self, db: Database, horizon: float) -> None:
        self._db = db
        # Without its details, a range that was booked before cannot be told from a new one.
        self._oldest = horizon + MARGIN_S if horizon else float("-inf")
        self._places: dict[RingId, set[tuple[str, int]]] = {}
        self._news: dict[Key, _News] = {}
        self._aged: list[tuple[Arrival, Key, _Range]] = []
        self._used_at: dict[int, float] = {}
        """When a gateway last gave each generation a request."""
        self._tenants: dict[str, int] = {}
        self._totals: defaultdict[tuple[int, int, int, str, int, str], int] = defaultdict(int)

    def take(self, arrival: Arrival) -> Confirmed:
        if isinstance(report := arrival.message, Outcomes):
            gaps.hear_gateway(
                self._db, arrival.node, arrival.incarnation, report.confirmed, arrival.at
            )
            for outcome in report.outcomes:
                self._take_outcome(outcome, arrival.corrected(outcome.began))
            return Confirmed()
        caught_up_at = self._hear(arrival, report)
        refused = {
            part.ring
            for part in report.parts
            # Safeguard: a report comes from the stage's host
            if (arrival.node, part.layer) not in self._places_of(part.ring)
        }
        for part in report.parts:
            # Safeguard: a refused part is not booked
            if part.ring not in refused:
                self._take_part(arrival, part)
                # Safeguard: dropped sessions make a gap
                if part.dropped:
                    span = caught_up_at - RETENTION_S, arrival.at
                    gaps.add(self._db, arrival.node, losses.DROPPED, [part.ring.generation], *span)
        return Confirmed(tuple(sorted(refused)))

    def _places_of(self, ring_id: RingId) -> set[tuple[str, int]]:
        """The hosts and layers that may report on a ring: none unless its load is the journal's."""
        if ring_id not in self._places:
            places = self._places[ring_id] = set()
            for load_id, stages in self._db.execute(
                "SELECT load_id, stages FROM usage_rings WHERE generation = ? AND ring = ?",
                (ring_id.generation, ring_id.ring),
            ):
                # Safeguard: equality, for a report
                if admits(RingId(ring_id.generation, load_id, ring_id.ring), ring_id):
                    ring = decode_ring(stages)
                    places.update((stage.host, stage.last_layer) for stage in ring.stages)
                    if notary := ring.notary:
                        places.add((notary, ring.stages[-1].last_layer))
        return self._places[ring_id]

    def _hear(self, arrival: Arrival, report: Report) -> float:
        """Note losses and settled debts. Return when the host had last reported everything."""
        db, name = self._db, arrival.node
        host = read_host(db, name)
        caught_up_at = host.caught_up_at
        debts = db.execute(
            "SELECT generation, ring, retired_at FROM usage_debts "
            "LEFT JOIN usage_rings USING (generation, ring) WHERE host = ?",
            (name,),
        )
        for cause in host.hear(arrival.incarnation, report, arrival.at, arrival.linked):
            generations, until = [generation for generation, _, _ in debts], gaps.OPEN
            if cause == losses.LOST_LEDGER:  # Whole generations may be lost. `learn` narrows it.
                generations, until = [0, LARGEST], arrival.at
            gaps.add(db, name, cause, generations, caught_up_at - RETENTION_S, until)
        db.execute(
            "INSERT INTO usage_hosts VALUES (?, ?) "
            "ON CONFLICT (host) DO UPDATE SET state = excluded.state",
            (name, encode(host)),
        )
        held = {(ring.generation, ring.ring) for ring in report.held}
        for generation, ring, retired_at in debts:
            current = host.incarnations[0] == arrival.incarnation
            # Safeguard: a host owes what it still holds
            if retired_at is not None and current and (generation, ring) not in held:
                db.execute(
                    "DELETE FROM usage_debts WHERE host = ? AND generation = ? AND ring = ?",
                    (name, generation, ring),
                )
        return caught_up_at

    def _take_part(self, arrival: Arrival, part: Part) -> None:
        # Safeguard: the usage key has the generation
        generation, ring = part.ring.generation, part.ring.ring
        for request, session, tenant, began, start, end in RANGES(part.ranges):
            began = arrival.corrected(began)
            key, each = (request, generation), (session, ring, part.layer, start, end, began)
            # Safeguard: a report that is older than its details is not booked
            if began <= self._oldest:
                self._aged.append((arrival, key, each))
            elif start < end:
                self._take_range(key, tenant & LARGEST, each, arrival.at)

    def _take_range(self, key: Key, tenant: int, each: _Range, at: float) -> None:
        if (news := self._news.get(key)) is None:
            news = self._news[key] = _News(tenant, each[-1])
        news.ranges.append(each)
        if at - each[-1] > LONG_S:
            news.running_at = at

    def _take_aged(self, known: dict[Key, Request]) -> None:
        """A range from before the horizon counts only if its attempt's details are still there."""
        expired: defaultdict[tuple[str, int], list[float]] = defaultdict(list)
        for arrival, key, each in self._aged:
            if key in known and known[key].attempt(each[0]):
                self._take_range(key, known[key].tenant, each, arrival.at)
            else:
                expired[arrival.node, key[1]].append(each[-1])
        for (host, generation), times in expired.items():
            span = min(times) - RETENTION_S, max(times)
            gaps.add(self._db, host, losses.EXPIRED, [generation], *span)

    def _take_outcome(self, outcome: Outcome, began: float) -> None:
        if outcome.tenant not in self._tenants:
            self._tenants[outcome.tenant] = tenant_id(outcome.tenant)
        if began > self._oldest:
            key = outcome.request, outcome.generation
            news = self._news.setdefault(key, _News(self._tenants[outcome.tenant], began))
            self._used_at[outcome.generation] = max(began, self._used_at.get(outcome.generation, 0))
            brief = msgspec.structs.replace(outcome, tenant="")
            news.outcomes.append((brief, began))

    def write(self) -> None:
        db, known = self._db, self._read()
        self._take_aged(known)
        changed = []
        for key, news in self._news.items():
            # Safeguard: a request's details are read back
            request = known.get(key) or Request(news.tenant, news.began, news.began)
            if self._apply(key, request, news):
                changed.append((*key, request.first, encode(request)))
        db.execute_many(
            "INSERT INTO usage_requests VALUES (?, ?, ?, ?) ON CONFLICT (request, generation) "
            "DO UPDATE SET began = excluded.began, details = excluded.details",
            changed,
        )
        if added := len(self._news.keys() - known.keys()):
            db.execute("UPDATE usage_ledger SET requests = requests + ?", (added,))
        db.execute_many(
            "INSERT INTO usage_totals AS t VALUES (?, ?, ?, ?, ?, ?, ?) "
            "ON CONFLICT (hour, generation, tenant, ring, layer, measure) "
            "DO UPDATE SET amount = t.amount + excluded.amount",
            [(*key, amount) for key, amount in self._totals.items() if amount],
        )
        db.execute_many(
            "DELETE FROM usage_totals WHERE hour = ? AND generation = ? AND tenant = ? "
            "AND ring = ? AND layer = ? AND measure = ? AND amount = 0",
            [key for key, amount in self._totals.items() if amount < 0],
        )
        db.execute_many(  # A gateway that was cut off may have used a ring long after it retired.
            "UPDATE usage_rings SET retired_at = ? WHERE generation = ? AND retired_at < ?",
            [(at, generation, at) for generation, at in self._used_at.items()],
        )
        db.execute_many(
            "INSERT INTO usage_tenants VALUES (?, ?) ON CONFLICT DO NOTHING",
            [(tenant, name.encode()) for name, tenant in self._tenants.items()],
        )

    def _read(self) -> dict[Key, Request]:
        ids = [request for request, _ in {*self._news, *(key for _, key, _ in self._aged)}]
        known = {}
        for at in range(0, len(ids), KEYS_AT_ONCE):
            some = ids[at : at + KEYS_AT_ONCE]
            for request, generation, details in self._db.execute(
                "SELECT request, generation, details FROM usage_requests "
                f"WHERE request IN ({','.join('?' * len(some))})",
                some,
            ):
                known[request, generation] = decode_request(details)
        return known

    def _apply(self, key: Key, request: Request, news: _News) -> bool:
        """Return whether the request has changed."""
        # Safeguard: repeats that were set aside are recalled
        if request.shed:
            self._recall(key, request, news)
        fresh = [each for each in news.ranges if not request.knows(*each)]
        if not fresh and not news.outcomes:
            return False
        # Safeguard: a request's earlier count is taken back
        self._count(key, request, -1)
        for each in fresh:
            request.learn(*each)
        for outcome, began in news.outcomes:
            request.learn_outcome(outcome, began)
        request.latest = max(request.latest, news.running_at)
        self._count(key, request, 1)
        if len(request.attempts) > MAX_ATTEMPTS:
            self._db.execute_many(
                "INSERT INTO usage_repeats VALUES (?, ?, ?, ?) ON CONFLICT "
                "(request, generation, session) DO UPDATE SET attempt = excluded.attempt",
                [(*key, each.session.to_bytes(8), encode(each)) for each in request.shed_repeats()],
            )
        return True

    def _recall(self, key: Key, request: Request, news: _News) -> None:
        present = {attempt.session for attempt in request.attempts}
        for session in sorted({each[0] for each in news.ranges} - present):
            for (attempt,) in self._db.execute(
                "SELECT attempt FROM usage_repeats "
                "WHERE request = ? AND generation = ? AND session = ?",
                (*key, session.to_bytes(8)),
            ):
                request.recall(msgspec.msgpack.decode(attempt, type=Attempt))

    def _count(self, key: Key, request: Request, sign: int) -> None:
        where = int(request.first // HOUR_S), key[1], request.tenant
        for measure, amount in request.counts().items():
            self._totals[where + measure] += sign * amount
