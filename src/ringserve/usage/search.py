"""Answers one query from the ledger, in short transactions between which booking goes on.

Whole hours come from the totals. The ragged ends of a time range, and anything about single
requests, come from the details.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime

from ringserve.protocol.usage import Answer, Cursor, Gap, Line, Query
from ringserve.rows import tenant_id
from ringserve.sql import Database
from ringserve.usage.accounting import (
    REPEATED,
    RESULTS,
    ROWS,
    TOKENS,
    Measure,
    Request,
    by_stage,
)
from ringserve.usage.gaps import HELD, NO_OUTCOMES, Collected, Gaps, make_gap
from ringserve.usage.tables import HOUR_S, decode_request, decode_ring, transaction

PAGE = 2000
"""Requests read in one transaction, and the most in one answer."""
HOURS_AT_ONCE = 24 * 7
FOR_EVER = 3600.0 * 2**29

_Group = tuple[int, int, int]
"""Day, tenant and generation. Each is 0 unless the query is by it."""


class Search:
    def __init__(self, db: Database, query: Query, collected: Collected | None) -> None:
        """A later page of requests has no `collected`, and looks for no gaps."""
        self._db = db
        self._query = query
        self._collected = collected
        self._tenant = None if query.tenant is None else tenant_id(query.tenant)
        self._since = -FOR_EVER if query.since is None else query.since
        self._until = FOR_EVER if query.until is None else query.until
        self._sums: defaultdict[_Group, Counter[Measure]] = defaultdict(Counter)
        self._requests: list[tuple[bytes, int, Request]] = []
        self._names: dict[int, bytes] = {}
        self._gaps: list[Gap] = []
        self._more: Cursor | None = None

    def steps(self) -> Iterator[list[Line]]:
        """Do the work, one transaction a step."""
        query = self._query
        with transaction(self._db) as horizon:
            pass
        expired = make_gap("expired", "the requests' details have expired", 0, horizon)
        if query.request is not None:
            if not self._read_one(query.request) and horizon:
                self._gaps.append(expired)
        elif "request" in query.by:
            self._more = self._read_page(query.after or (self._since, b"", 0), self._until)
            if horizon and self._since <= horizon:
                self._gaps.append(expired)
        else:
            yield from self._read_range(horizon)
        with transaction(self._db):
            self._names = dict(self._db.execute("SELECT tenant, name FROM usage_tenants"))
            lines = self._lines()
            if self._collected:
                self._read_gaps(self._collected)
        for at in range(0, len(lines), PAGE):
            yield lines[at : at + PAGE]

    def answer(self) -> Answer:
        since = None if self._query.since is None else self._since
        until = None if self._query.until is None else self._until
        return Answer(self._gaps, since, until, self._more)

    def _read_range(self, horizon: float) -> Iterator[list[Line]]:
        if horizon and _hour(self._until) <= horizon:
            self._until = -_hour(-self._until)
            self._since = _hour(self._since)
        elif horizon and self._since <= horizon:
            self._since = _hour(self._since)
        low = min(-_hour(-self._since), self._until)
        high = max(_hour(self._until), low)
        for since, until in (self._since, low), (high, self._until):
            cursor: Cursor | None = (since, b"", 0)
            while cursor and since < until:
                cursor = self._read_page(cursor, until)
                yield []
        hour: int | None = math.ceil(low / HOUR_S)
        while hour is not None:
            hour = self._read_totals(hour, math.floor(high / HOUR_S))
            yield []

    def _group(self, day: int, tenant: int, generation: int) -> _Group:
        by = self._query.by
        by_generation = "generation" in by or "stage" in by
        return day * ("day" in by), tenant * ("tenant" in by), generation * by_generation

    def _read_totals(self, hour: int, end: int) -> int | None:
        """Add some of the hours before `end`, and return the next that has anything."""
        stop = min(hour + HOURS_AT_ONCE, end)
        by = self._query.by
        filters = {"generation": self._query.generation, "tenant": self._tenant}
        wanted = {name: value for name, value in filters.items() if value is not None}
        day = "hour / 24" if "day" in by else "0"
        tenant = "tenant" if "tenant" in by else "0"
        place = "ring, layer" if "stage" in by else "CAST('' AS TEXT), 0"
        with transaction(self._db):
            for *group, ring, layer, measure, amount in self._db.execute(
                f"SELECT {day}, {tenant}, generation, {place}, measure, SUM(amount) "
                "FROM usage_totals WHERE hour >= ? AND hour < ? "
                f"{''.join(f'AND {name} = ? ' for name in wanted)} GROUP BY 1, 2, 3, 4, 5, 6",
                (hour, stop, *wanted.values()),
            ):
                self._sums[self._group(*group)][ring, layer, measure] += int(amount)
            following = self._db.execute(
                "SELECT MIN(hour) FROM usage_totals WHERE hour >= ? AND hour < ?", (stop, end)
            )
        return following[0][0] and int(following[0][0])

    def _read_page(self, after: Cursor, until: float) -> Cursor | None:
        with transaction(self._db):
            page = self._db.execute(
                "SELECT began, request, generation, details FROM usage_requests "
                "WHERE began >= ? AND began < ? AND (began, request, generation) > (?, ?, ?) "
                "ORDER BY began, request, generation LIMIT ?",
                (after[0], until, *after, PAGE),
            )
        for began, key, generation, details in page:
            request = decode_request(details)
            # An old request that must stay is filed later than it began: see `Ledger.expire`.
            if request.first == began:
                self._add(key, generation, request)
        return page[-1][:3] if len(page) == PAGE else None

    def _read_one(self, key: bytes) -> bool:
        with transaction(self._db):
            found = self._db.execute(
                "SELECT generation, details FROM usage_requests WHERE request = ?", (key,)
            )
        for generation, details in sorted(found):
            self._add(key, generation, decode_request(details))
        return bool(found)

    def _may_count(self, key: bytes, generation: int, request: Request) -> bool:
        earliest, latest = request.first_row_between
        return (
            self._query.generation in (None, generation)
            and self._query.request in (None, key)
            and self._tenant in (None, request.tenant)
            and self._since <= max(latest, request.first)
            and earliest < self._until
        )

    def _add(self, key: bytes, generation: int, request: Request) -> None:
        if self._since <= request.first < self._until and self._may_count(key, generation, request):
            day = int(request.first // (24 * HOUR_S))
            sums = self._sums[self._group(day, request.tenant, generation)]
            for measure, amount in request.counts():
                sums[measure] += amount
            if "request" in self._query.by or self._query.request:
                self._requests.append((key, generation, request))

    def _named(self, tenant: int) -> str:
        return self._names[tenant].decode() if tenant in self._names else f"#{tenant:016x}"

    def _lines(self) -> list[Line]:
        by = self._query.by
        if "request" in by:
            return [self._request_line(*each) for each in self._requests]
        rings: defaultdict[int, dict[str, bytes]] = defaultdict(dict)
        if "stage" in by:
            stored = self._db.execute("SELECT generation, ring, stages FROM usage_rings")
            for generation, name, stages in sorted(stored):
                rings[generation][name] = stages
        idle_too = self._query == Query(generation=self._query.generation)
        groups = set(self._sums)
        if idle_too:
            groups.update((0, 0, each) for each in rings if self._query.generation in (None, each))
        lines: list[Line] = []
        for day, tenant, generation in groups:
            sums = self._sums[day, tenant, generation]
            labels: Line = {
                "day": utc(day * 24 * HOUR_S)[:10],
                "tenant": self._named(tenant),
                "generation": generation,
            }
            line: Line = {key: labels[key] for key in by if key != "stage"}
            if "stage" in by:
                stages = _stage_lines(rings[generation], sums, idle_too=idle_too)
                lines += ({**line, "generation": generation, **each} for each in stages)
            else:
                lines.append({**line, **_summary(sums.items(), ROWS, REPEATED, *TOKENS, *RESULTS)})
        order = [key.replace("stage", "generation") for key in by]
        return sorted(lines, key=lambda line: [line[key] for key in order])

    def _request_line(self, key: bytes, generation: int, request: Request) -> Line:
        outcome = request.outcome
        return {
            "id": (outcome and outcome.completion_id) or key.hex(),
            "generation": generation,
            "tenant": self._named(request.tenant),
            "began": utc(request.first),
            "result": outcome.result if outcome else "unknown",
            **_summary(request.counts(), ROWS, REPEATED, *TOKENS),
            "attempts": len(request.attempts) + bool(request.shed),
        }

    def _read_gaps(self, collected: Collected) -> None:
        query = self._query
        requests = [request for _, _, request in self._requests] if query.request else []
        gaps = Gaps(self._db, collected)
        self._gaps += gaps.touching(query.generation, self._since, self._until, self._may_count)
        if "stage" in query.by:  # Its lines have only rows.
            self._gaps = [gap for gap in self._gaps if gap.cause not in (NO_OUTCOMES, HELD)]
        for request in requests:
            if request.lacks_rows():
                cause = "the request was answered with rows that no host reported"
                self._gaps.append(make_gap(query.request, cause, request.first, request.first))
        known = "SELECT 1 FROM usage_rings WHERE generation = ? LIMIT 1"
        number = query.generation
        if (
            number
            and number not in collected.generations
            and not self._db.execute(known, (number,))
        ):
            cause = f"neither the journal nor the ledger knows generation {number}"
            self._gaps.append(make_gap(cause, cause, 0, collected.ended))


def _stage_lines(rings: dict[str, bytes], sums: Counter[Measure], *, idle_too: bool) -> list[Line]:
    ended: defaultdict[tuple[str, str], dict[int, int]] = defaultdict(dict)
    for (name, layer, measure), amount in (+sums).items():
        ended[name, measure][layer] = amount
    lines: list[Line] = []
    for name, stored in rings.items():
        if idle_too or ended[name, ROWS] or ended[name, REPEATED]:
            stages = decode_ring(stored).stages
            layers = [stage.last_layer for stage in stages]
            rows = by_stage(layers, ended[name, ROWS])
            repeated = by_stage(layers, ended[name, REPEATED])
            for index, stage in enumerate(stages):
                place: Line = {"ring": name, "index": index, "host": stage.host}
                counts = {ROWS: rows[index], REPEATED: repeated[index]}
                lines.append({**place, "layers": stage.layers_text, **counts})
    return lines


def _summary(counts: Iterable[tuple[Measure, int]], *names: str) -> Line:
    """Every row passes the first layer, so the sum over where rows ended counts each once."""
    sums: Counter[str] = Counter()
    for (_, _, measure), amount in counts:
        sums[measure] += amount
    return {name: sums[name] for name in names}


def _hour(time: float) -> float:
    return time // HOUR_S * HOUR_S


def utc(time: float) -> str:
    return datetime.fromtimestamp(time, UTC).isoformat(timespec="milliseconds")[:-6] + "Z"
