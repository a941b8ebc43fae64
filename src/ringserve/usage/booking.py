"""Books stretches of logs in one transaction, together with the positions that they reach.

- A position moves in the same commit as the counts, so no entry is skipped, whatever fails.
- A request's details are read back and its old count taken back, so a repeat changes nothing.
- Without its details a repeat cannot be told from news, so such a range makes a gap and no count.
"""

import math
import zlib
from collections import defaultdict
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np

from ringserve.protocol.fence import RingId
from ringserve.protocol.usage import RANGE, Booked, Closed, Entry, Outcome, Part, Report
from ringserve.rows import tenant_id
from ringserve.sql import Database
from ringserve.usage.accounting import Attempt, Measure, Request
from ringserve.usage.gaps import NO_OUTCOMES
from ringserve.usage.runs import Run, read_runs, write_runs
from ringserve.usage.tables import (
    HOUR_S,
    LARGEST,
    add_gap,
    decode_request,
    encode,
    find_ring,
    put_ring,
)

SKEW_S = 60
"""A node's clock that is further off than this is corrected."""
MARGIN_S = 3 * SKEW_S
"""How far two hosts' times for one attempt may differ: by both clocks, and by the trip."""
KEYS_AT_ONCE = 500
MAX_ATTEMPTS = 8
"""Past this, a request's attempts that hold no credit are stored apart from it."""
MAX_ENTRY_BYTES = 4 << 20

Key = tuple[bytes, int]
"""Request and generation."""
_Range = tuple[int, str, int, int, int, float]
"""As `Request.learn` takes it."""
_decode_entry = msgspec.msgpack.Decoder(Entry).decode


@dataclass(frozen=True)
class Arrival:
    role: str
    node: str
    at: float
    """The loader's Unix time."""
    report: Report

    def exact(self, time: float) -> float:
        """A time from the node's clock on the loader's, to compare with other nodes' times."""
        return min(time + self.at - self.report.clock, self.at)

    @property
    def skew_s(self) -> float:
        """What to add to times that are booked. It is 0 as a rule, so that they are repeatable."""
        skew_s = self.at - self.report.clock
        return skew_s if abs(skew_s) > SKEW_S else 0


class _News(msgspec.Struct, gc=False):
    tenant: int = 0
    began: float = math.inf
    at: float = 0
    ranges: list[_Range] = []
    outcomes: list[tuple[Outcome, float]] = []
    arrived: float = math.inf
    last_layer: int = -1
    has_outcomes: bool = True


class Booking:
    """The work of one transaction. Grouping by request saves most of its reads and writes."""

    def __init__(self, db: Database, horizon: float) -> None:
        self._db = db
        self._oldest = horizon + MARGIN_S if horizon else -math.inf
        self._runs: dict[int, Run] = {}
        self._parts: defaultdict[RingId, list[tuple[Arrival, float, Part]]] = defaultdict(list)
        self._news: defaultdict[Key, _News] = defaultdict(_News)
        self._tenants: dict[str, int] = {}
        self._totals: defaultdict[tuple[int, int, int], defaultdict[Measure, int]] = defaultdict(
            lambda: defaultdict(int)
        )
        """Changes, by hour, generation and tenant."""

    def take(self, arrival: Arrival) -> Booked:
        report = arrival.report
        run = self._run(report.run, arrival.role, arrival.node, math.inf)
        # Safeguard: a ledger that went back is sent the rest again
        if report.after <= run.position < report.end:
            # Safeguard: a hole in a log is a gap
            has_hole = report.start > run.position
            for packed in report.entries:
                try:
                    entry = _decode_entry(zlib.decompressobj().decompress(packed, MAX_ENTRY_BYTES))
                except (zlib.error, msgspec.DecodeError):
                    has_hole = True
                    continue
                if has_hole:
                    self._note_hole(run, arrival.exact(entry.at))
                    has_hole = False
                self._take_entry(arrival, run, entry)
            if has_hole:
                self._note_hole(run, arrival.at)
            run.position = report.end
        return Booked({report.run: run.position})

    def _run(self, number: int, role: str, host: str, seen_at: float) -> Run:
        if number not in self._runs:
            stored = read_runs(self._db, number)
            self._runs[number] = stored.get(number) or Run(role, host, math.inf, 0)
        run = self._runs[number]
        if seen_at < math.inf:
            run.since = min(run.since, seen_at)
            run.seen = max(run.seen, seen_at)
        return run

    def _note_hole(self, run: Run, until: float) -> None:
        if run.role == "agent":
            cause = f"host {run.host} no longer has a part of its log that the ledger lacks"
            add_gap(self._db, run.host, cause, None, max(0, run.through - HOUR_S), until)

    def _take_entry(self, arrival: Arrival, run: Run, entry: Entry) -> None:
        at = arrival.exact(entry.at)
        self._run(arrival.report.run, run.role, run.host, at)
        if entry.outcome:
            self._take_outcome(arrival, entry.outcome, entry.at)
        for ring_id, ring in entry.rings:
            put_ring(self._db, ring_id, ring, 0, at)
        for part in entry.parts:
            self._parts[part.ring].append((arrival, at, part))
            if not part.has_outcomes:
                for request in np.frombuffer(part.ranges, RANGE)["request"].tolist():
                    self._news[request, part.ring.generation].has_outcomes = False
            # Safeguard: dropped sessions make a gap
            if part.dropped:
                cause = f"host {run.host} had no room to record some sessions"
                add_gap(self._db, run.host, cause, part.ring.generation, run.through - HOUR_S, at)
        if at > run.closed_at + SKEW_S:  # A second process on its folder took it for dead.
            run.closed_at = math.inf
            run.whole = run.log_is_booked = False
        if entry.through:
            run.through = max(run.through, arrival.exact(entry.through))
            run.has_stages = entry.has_stages
            if entry.has_stages:
                run.had_stages_at = min(run.had_stages_at, at)
        for host, number in entry.peers:
            # Safeguard: a run is known from those who gave it work
            peer = self._run(number, "agent", host, at)
            if entry.through:
                peer.linked_at = max(peer.linked_at, at)
        for closed in entry.closed:
            self._close(run, closed, at)

    def _close(self, by: Run, closed: Closed, at: float) -> None:
        run = self._run(closed.run, by.role, by.host, math.inf)
        run.closed_at = min(run.closed_at, at)
        if run is by:
            run.whole = True
        elif run.position < closed.length:
            self._note_hole(run, at)
            run.position = closed.length
            run.whole = True
        else:
            # Safeguard: an old disk is noticed
            run.log_is_booked |= closed.whole and run.position == closed.length
            # A gateway that was killed has not logged the requests that it held.
            run.whole |= run.log_is_booked and run.role == "agent"

    def _take_outcome(self, arrival: Arrival, outcome: Outcome, logged_at: float) -> None:
        if outcome.tenant not in self._tenants:
            self._tenants[outcome.tenant] = tenant_id(outcome.tenant)
        at = _possible(logged_at + arrival.skew_s, arrival.at)
        news = self._news[outcome.request, outcome.generation]
        news.tenant = self._tenants[outcome.tenant]
        news.began = min(news.began, at)
        news.at = max(news.at, arrival.exact(logged_at))
        if arrival.role == "gateway":
            news.arrived = min(news.arrived, arrival.exact(outcome.began))
        news.outcomes.append((msgspec.structs.replace(outcome, tenant=""), at))

    def _take_ranges(self, ring_id: RingId, parts: list[tuple[Arrival, float, Part]]) -> None:
        """Most ranges are implied by a later layer's, and those are dropped in bulk."""
        name, ring = find_ring(self._db, ring_id)
        last_layer = ring.stages[-1].last_layer if ring else -1
        parts.sort(key=lambda each: -each[2].layer)
        ranges = np.frombuffer(b"".join(part.ranges for _, _, part in parts), RANGE)
        sizes = [len(part.ranges) // RANGE.itemsize for _, _, part in parts]
        facts = [(part.layer, arrival.skew_s, arrival.at, at) for arrival, at, part in parts]
        layers, skews, received, logged = np.repeat(np.array(facts), sizes, axis=0).T
        began = ranges["began"] + skews
        began = np.where((began > 0) & (began < received + SKEW_S), began, received)
        ends = ranges["end"].astype(np.int64)
        order = np.argsort(ranges["session"], kind="stable")
        sessions = ranges["session"][order]
        requests = ranges.view("<u8")[:: RANGE.itemsize // 8][order]  # Their first halves.
        is_first = np.ones(len(order), bool)
        is_first[1:] = (sessions[1:] != sessions[:-1]) | (requests[1:] != requests[:-1])
        attempt = np.cumsum(is_first) - 1
        furthest = np.maximum.accumulate(attempt << 32 | ends[order])
        is_step = np.diff(furthest, prepend=-1) > 0
        firsts = np.flatnonzero(is_first)
        kept = order[is_step]
        for (request, session, tenant, _, start, end), layer, first_at, last_at in zip(
            ranges.take(kept).tolist(),
            layers[kept].astype(int).tolist(),
            np.minimum.reduceat(began[order], firsts)[attempt[is_step]].tolist(),
            np.maximum.reduceat(logged[order], firsts)[attempt[is_step]].tolist(),
            strict=True,
        ):
            if start < end:
                # Safeguard: the usage key has the generation
                news = self._news[request, ring_id.generation]
                news.tenant = tenant & LARGEST
                news.began = min(news.began, first_at)
                news.at = max(news.at, last_at)
                news.last_layer = last_layer
                news.ranges.append((session, name, layer, start, end, first_at))

    def write(self) -> None:
        db = self._db
        for ring_id, parts in self._parts.items():
            self._take_ranges(ring_id, parts)
        stored = self._read()
        changed = []
        grown = []
        expired: defaultdict[int, list[float]] = defaultdict(list)
        for key, news in self._news.items():
            # Safeguard: a request's details are read back
            details = stored[key][0] if key in stored else None
            began = news.began
            request = decode_request(details) if details else Request(news.tenant, began, began)
            # Safeguard: repeats that were set aside are recalled
            if request.shed:
                self._recall(key, request, news)
            # Safeguard: a report that is older than its details is not booked
            if news.began <= self._oldest:
                expired[key[1]] += self._drop_aged(request, news, is_known=key in stored)
            if news.ranges or news.outcomes:
                self._apply(key, request, news)
                if not (news.has_outcomes or request.outcome):
                    add_gap(db, "", NO_OUTCOMES, key[1], request.first, request.first)
                indexed = request.first, _unsure_until(request)
                if key in stored and stored[key][1:] == indexed:  # Indexes are most of the cost.
                    grown.append((encode(request), *key))
                else:
                    changed.append((*key, encode(request), *indexed))
        for generation, times in expired.items():
            if times:
                cause = "a host reported sessions after their details had expired"
                add_gap(db, "", cause, generation, min(times), max(times))
        db.execute_many(
            "UPDATE usage_requests SET details = ? WHERE request = ? AND generation = ?", grown
        )
        db.execute_many(
            "INSERT INTO usage_requests (request, generation, details, began, unsure_at) "
            "VALUES (?, ?, ?, ?, ?) ON CONFLICT (request, generation) "
            "DO UPDATE SET began = excluded.began, details = excluded.details, "
            "unsure_at = excluded.unsure_at",
            changed,
        )
        if added := sum(row[:2] not in stored for row in changed):
            db.execute("UPDATE usage_ledger SET requests = requests + ?", (added,))
        changes = [
            (*where, *measure, amount)
            for where, totals in self._totals.items()
            for measure, amount in totals.items()
            if amount
        ]
        db.execute_many(
            "INSERT INTO usage_totals AS t VALUES (?, ?, ?, ?, ?, ?, ?) "
            "ON CONFLICT (hour, generation, tenant, ring, layer, measure) "
            "DO UPDATE SET amount = t.amount + excluded.amount",
            changes,
        )
        db.execute_many(
            "DELETE FROM usage_totals WHERE hour = ? AND generation = ? AND tenant = ? "
            "AND ring = ? AND layer = ? AND measure = ? AND amount = 0",
            [change[:-1] for change in changes if change[-1] < 0],
        )
        db.execute_many(
            "INSERT INTO usage_tenants VALUES (?, ?) ON CONFLICT DO NOTHING",
            [(tenant, name.encode()) for name, tenant in self._tenants.items()],
        )
        write_runs(db, self._runs)

    def _drop_aged(self, request: Request, news: _News, *, is_known: bool) -> list[float]:
        """Keep only what can be told from a repeat. Return when the dropped ranges began."""
        aged = [r for r in news.ranges if r[-1] <= self._oldest and not request.attempt(r[0])]
        news.ranges = [each for each in news.ranges if each not in aged]
        if not is_known:
            news.outcomes = [each for each in news.outcomes if each[1] > self._oldest]
        return [each[-1] for each in aged]

    def _read(self) -> dict[Key, tuple[Any, ...]]:
        ids = sorted({request for request, _ in self._news})
        stored = {}
        for at in range(0, len(ids), KEYS_AT_ONCE):
            some = ids[at : at + KEYS_AT_ONCE]
            for row in self._db.execute(
                "SELECT request, generation, details, began, unsure_at FROM usage_requests "
                f"WHERE request IN ({','.join('?' * len(some))})",
                some,
            ):
                stored[row[:2]] = row[2:]
        return stored

    def _apply(self, key: Key, request: Request, news: _News) -> None:
        if request.attempts or request.claims or request.settled:
            # Safeguard: a request's earlier count is taken back
            self._count(key, request, -1)
        for each in news.ranges:
            request.learn(*each)
        for outcome, at in news.outcomes:
            request.learn_outcome(outcome, at)
        request.unsure_at = max(request.unsure_at, news.at)
        request.arrived = min(request.arrived, news.arrived)
        request.last_layer = max(request.last_layer, news.last_layer)
        if news.at - request.latest > SKEW_S:  # A session that still runs keeps its details.
            request.latest = news.at
        self._count(key, request, 1)
        if len(request.attempts) > MAX_ATTEMPTS:
            self._db.execute_many(
                "INSERT INTO usage_repeats VALUES (?, ?, ?, ?) ON CONFLICT "
                "(request, generation, session) DO UPDATE SET attempt = excluded.attempt",
                [(*key, each.session.to_bytes(8), encode(each)) for each in request.shed_repeats()],
            )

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
        totals = self._totals[int(request.first // HOUR_S), key[1], request.tenant]
        for measure, amount in request.counts():
            totals[measure] += sign * amount


def _unsure_until(request: Request) -> float | None:
    """It is rounded up, so that a running request seldom moves in the index."""
    return None if request.is_whole else (request.unsure_at // HOUR_S + 1) * HOUR_S


def _possible(time: float, now: float) -> float:
    """An impossible time means that the node's clock has been set since."""
    return time if 0 < time < now + SKEW_S else now
