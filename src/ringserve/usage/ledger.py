"""Books reports in the store. Every method blocks, and is one transaction.

Nothing is cached between transactions, so a commit of unknown outcome, or a loader that was
replaced while it was paused, cannot make a count wrong.
"""

import struct
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field

import msgspec

from ringserve.protocol.control import AssignedLoad, RingState
from ringserve.protocol.fence import RingId, admits
from ringserve.protocol.usage import Confirmed, Outcome, Outcomes, Part, Report
from ringserve.rows import tenant_id
from ringserve.sql import Database
from ringserve.usage import losses
from ringserve.usage.accounting import Attempt, Request
from ringserve.usage.losses import RETENTION_S
from ringserve.usage.tables import HOUR_S, decode_host, decode_request, decode_ring, encode, turn

DAY_S = 86_400
MAX_REQUESTS = 30_000_000
"""Past this, the oldest details go before their time, though none within `MIN_RETENTION_S`."""
MIN_RETENTION_S = 6 * HOUR_S
SKEW_S = 600
"""A node's clock that is further off than this is corrected."""
EXPIRE_AT_ONCE = 2000
KEYS_AT_ONCE = 500
MAX_ATTEMPTS = 8
"""Past this, a request's attempts that hold no credit are stored apart from it."""
LARGEST = 2**63 - 1

RANGES = struct.Struct("<16sQQdII").iter_unpack

JournaledLoad = tuple[AssignedLoad, Collection[str]]
"""A load, and the names of its rings that have ever served."""
Key = tuple[bytes, int]
"""Request and generation."""


@dataclass(frozen=True)
class Arrival:
    node: str
    incarnation: int
    at: float
    """The loader's Unix time."""
    message: Report | Outcomes

    def corrected(self, time: float) -> float:
        """A time from the node's clock, on the loader's."""
        skew = self.at - self.message.clock
        if abs(skew) > SKEW_S:
            time += skew
        # An impossible time means that the node's clock has been set since.
        return time if 0 < time < self.at + SKEW_S else self.at


@dataclass(slots=True)
class _News:
    tenant: int
    began: float
    ranges: list[tuple[int, str, int, int, int, float]] = field(default_factory=list)
    """As `Request.learn` takes them."""
    outcomes: list[tuple[Outcome, float]] = field(default_factory=list)


class Ledger:
    def __init__(self, db: Database) -> None:
        self._db = db

    def learn(self, loads: Iterable[JournaledLoad], now: float) -> None:
        """Copy rings from the journal. The copies outlive it, as totals do."""
        db = self._db
        with turn(db):
            for assigned, served in loads:
                load = assigned.load
                db.execute(  # What was lost before a load was saved cannot be of that load.
                    "UPDATE usage_gaps SET newest = ? "
                    "WHERE newest >= ? AND until < ? AND cause = ?",
                    (load.generation - 1, load.generation, load.saved_at, losses.LOST_LEDGER),
                )
                for ring in load.plan.rings:
                    key = load.generation, ring.name
                    if ring.name in served and db.change(
                        "INSERT INTO usage_rings VALUES (?, ?, ?, ?, NULL) ON CONFLICT DO NOTHING",
                        (*key, load.load_id, encode(ring)),
                    ):
                        db.execute_many(
                            "INSERT INTO usage_debts VALUES (?, ?, ?)",
                            [(host, *key) for host in ring.hosts],
                        )
                    if assigned.states[ring.name] == RingState.RETIRED:
                        db.execute(
                            "UPDATE usage_rings SET retired_at = ? "
                            "WHERE generation = ? AND ring = ? AND retired_at IS NULL",
                            (now, *key),
                        )

    def book(self, arrivals: Sequence[Arrival]) -> list[Confirmed]:
        with turn(self._db) as horizon:
            booking = _Booking(self._db, horizon)
            replies = [booking.take(arrival) for arrival in arrivals]
            booking.write()
        return replies

    def expire(self, now: float) -> bool:
        """Delete some of the details that are past the retention. Return whether more are."""
        db = self._db
        with turn(db) as horizon:
            ((count,),) = db.execute("SELECT requests FROM usage_ledger")
            before = now - (MIN_RETENTION_S if count > MAX_REQUESTS else RETENTION_S)
            oldest = db.execute(
                "SELECT request, generation, details FROM usage_requests "
                "WHERE began < ? ORDER BY began LIMIT ?",
                (before, EXPIRE_AT_ONCE),
            )
            old = {(request, gen): decode_request(details) for request, gen, details in oldest}
            # A request that was resent lately stays, or its newest attempt could count twice. It
            # moves up in the index, so that such requests never block the way to the others.
            resent = [(each.latest, *key) for key, each in old.items() if each.latest >= before]
            gone = {key: each for key, each in old.items() if each.latest < before}
            where = "WHERE request = ? AND generation = ?"
            db.execute_many(f"UPDATE usage_requests SET began = ? {where}", resent)
            db.execute_many(f"DELETE FROM usage_requests {where}", gone)
            db.execute_many(
                f"DELETE FROM usage_repeats {where}", [key for key in gone if gone[key].shed]
            )
            if old:
                ends = (each.latest if key in gone else each.first for key, each in old.items())
                db.execute(
                    "UPDATE usage_ledger SET requests = requests - ?, horizon = ?",
                    (len(gone), max(horizon, *ends)),
                )
        return len(old) == EXPIRE_AT_ONCE


class _Booking:
    """The work of one transaction. Grouping by request saves most of its reads and writes."""

    def __init__(self, db: Database, horizon: float) -> None:
        self._db = db
        # Without its details, a range that was booked before cannot be told from a new one.
        self._oldest = horizon + 2 * SKEW_S if horizon else float("-inf")
        self._places: dict[RingId, set[tuple[str, int]]] = {}
        self._news: dict[Key, _News] = {}
        self._tenants: dict[str, int] = {}
        self._totals: defaultdict[tuple[int, int, int, str, int, str], int] = defaultdict(int)

    def take(self, arrival: Arrival) -> Confirmed:
        if isinstance(report := arrival.message, Outcomes):
            for outcome in report.outcomes:
                self._take_outcome(outcome, arrival.corrected(outcome.began))
            return Confirmed()
        caught_up_at = self._hear(arrival, report)
        refused = {
            part.ring
            for part in report.parts
            if (arrival.node, part.layer) not in self._places_of(part.ring)
        }
        for part in report.parts:
            if part.ring not in refused:
                self._take_part(arrival, part)
                if part.dropped:
                    since = caught_up_at - RETENTION_S
                    self._gap(arrival, losses.DROPPED, [part.ring.generation], since, arrival.at)
        return Confirmed(tuple(sorted(refused)))

    def _places_of(self, ring_id: RingId) -> set[tuple[str, int]]:
        """The hosts and layers that may report on a ring: none unless its load is the journal's."""
        if ring_id not in self._places:
            places = self._places[ring_id] = set()
            for load_id, stages in self._db.execute(
                "SELECT load_id, stages FROM usage_rings WHERE generation = ? AND ring = ?",
                (ring_id.generation, ring_id.ring),
            ):
                if admits(RingId(ring_id.generation, load_id, ring_id.ring), ring_id):
                    ring = decode_ring(stages)
                    places.update((stage.host, stage.last_layer) for stage in ring.stages)
                    places.add((ring.head, ring.stages[-1].last_layer))
        return self._places[ring_id]

    def _hear(self, arrival: Arrival, report: Report) -> float:
        """Note losses and settled debts. Return when the host had last reported everything."""
        db, name = self._db, arrival.node
        stored = db.execute("SELECT state FROM usage_hosts WHERE host = ?", (name,))
        host = decode_host(stored[0][0]) if stored else losses.Host()
        caught_up_at = host.caught_up_at
        debts = db.execute(
            "SELECT generation, ring, retired_at FROM usage_debts "
            "JOIN usage_rings USING (generation, ring) WHERE host = ?",
            (name,),
        )
        for cause in host.hear(arrival.incarnation, report, arrival.at):
            generations = [generation for generation, _, _ in debts]
            if cause == losses.LOST_LEDGER:  # Whole generations may be lost. `learn` narrows it.
                generations = [0, LARGEST]
            since = caught_up_at - RETENTION_S
            self._gap(arrival, cause, generations, since, arrival.at)
        db.execute(
            "INSERT INTO usage_hosts VALUES (?, ?) "
            "ON CONFLICT (host) DO UPDATE SET state = excluded.state",
            (name, encode(host)),
        )
        held = {(ring.generation, ring.ring) for ring in report.held}
        for generation, ring, retired_at in debts:
            current = host.incarnations[0] == arrival.incarnation
            if retired_at is not None and current and (generation, ring) not in held:
                db.execute(
                    "DELETE FROM usage_debts WHERE host = ? AND generation = ? AND ring = ?",
                    (name, generation, ring),
                )
        return caught_up_at

    def _gap(
        self, arrival: Arrival, cause: str, generations: list[int], since: float, until: float
    ) -> None:
        if generations:
            key = arrival.node, cause, int(until // DAY_S), min(generations), max(generations)
            self._db.execute(
                """INSERT INTO usage_gaps AS g VALUES (?, ?, ?, ?, ?, ?, ?)
                ON CONFLICT (host, cause, day, oldest) DO UPDATE SET
                newest = CASE WHEN g.newest > excluded.newest
                    THEN g.newest ELSE excluded.newest END,
                since = CASE WHEN g.since < excluded.since THEN g.since ELSE excluded.since END,
                until = CASE WHEN g.until > excluded.until THEN g.until ELSE excluded.until END""",
                (*key, since, until),
            )

    def _take_part(self, arrival: Arrival, part: Part) -> None:
        generation, ring, expired = part.ring.generation, part.ring.ring, []
        for request, session, tenant, began, start, end in RANGES(part.ranges):
            began = arrival.corrected(began)
            if began <= self._oldest:
                expired.append(began)
            elif start < end:
                if (news := self._news.get((request, generation))) is None:
                    news = self._news[request, generation] = _News(tenant & LARGEST, began)
                news.ranges.append((session, ring, part.layer, start, end, began))
        if expired:
            since = min(expired) - RETENTION_S
            self._gap(arrival, losses.EXPIRED, [generation], since, max(expired))

    def _take_outcome(self, outcome: Outcome, began: float) -> None:
        if outcome.tenant not in self._tenants:
            self._tenants[outcome.tenant] = tenant_id(outcome.tenant)
        if began > self._oldest:
            key = outcome.request, outcome.generation
            news = self._news.setdefault(key, _News(self._tenants[outcome.tenant], began))
            brief = msgspec.structs.replace(outcome, tenant="")
            news.outcomes.append((brief, began))

    def write(self) -> None:
        db, known = self._db, self._read()
        changed = []
        for key, news in self._news.items():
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
        db.execute_many(
            "INSERT INTO usage_tenants VALUES (?, ?) ON CONFLICT DO NOTHING",
            [(tenant, name.encode()) for name, tenant in self._tenants.items()],
        )

    def _read(self) -> dict[Key, Request]:
        ids = [request for request, _ in self._news]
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
        if request.shed:
            self._recall(key, request, news)
        fresh = [each for each in news.ranges if not request.knows(*each)]
        if not fresh and not news.outcomes:
            return False
        self._count(key, request, -1)
        for each in fresh:
            request.learn(*each)
        for outcome, began in news.outcomes:
            request.learn_outcome(outcome, began)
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
