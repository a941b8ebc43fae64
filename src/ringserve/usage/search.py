"""Answers one query from the ledger, in short transactions between which booking goes on.

Whole hours come from the totals. The ragged ends of a time range, and anything about single
requests, come from the details.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import UTC, datetime

from ringserve.protocol.fence import RingId
from ringserve.protocol.usage import Answer, Cursor, Line, Query
from ringserve.rows import tenant_id
from ringserve.sql import Database
from ringserve.usage.accounting import REPEATED, RESULTS, ROWS, TOKENS, Request, by_stage
from ringserve.usage.gaps import OPEN
from ringserve.usage.losses import LOST_OUTCOMES, RETENTION_S
from ringserve.usage.roll import Roll
from ringserve.usage.tables import HOUR_S, decode_host, decode_request, decode_ring, turn

PAGE = 2000
"""Requests read in one transaction, and the most in one answer."""
HOURS_AT_ONCE = 24 * 7
FOR_EVER = 3600.0 * 2**29
STILL_OPEN = "now, until every gateway and neighbour has shown that it uses no earlier machine"


class Search:
    def __init__(self, db: Database, query: Query) -> None:
        self._db, self._query = db, query
        self._tenant = None if query.tenant is None else tenant_id(query.tenant)
        self._since = -FOR_EVER if query.since is None else query.since
        self._until = FOR_EVER if query.until is None else query.until
        self._sums: defaultdict[int, Counter[tuple[str, int, str]]] = defaultdict(Counter)
        """By generation, or by tenant if the query is."""
        self._requests: list[tuple[bytes, int, Request]] = []
        self._gaps: list[str] = []
        self._more: Cursor | None = None
        self.unbooked: list[tuple[str, RingId, float]] = []
        """Hosts with usage of a ring that the ledger refuses, and when the newest of it began."""

    def debtors(self, roll: Roll) -> list[str]:
        """The hosts that may hold rows which the query asks about."""
        # Stages run on for a lease, and clocks differ. For a cut-off gateway they may run for ever.
        retired_at = self._since - HOUR_S if roll.has_every_gateway else -FOR_EVER
        with turn(self._db):
            debts = self._db.execute(
                "SELECT DISTINCT host, generation, state FROM usage_debts "
                "JOIN usage_rings USING (generation, ring) LEFT JOIN usage_hosts USING (host) "
                "WHERE retired_at IS NULL OR retired_at >= ?",
                (retired_at,),
            )
        hosts = {host: state for host, generation, state in debts if self._covers(generation)}
        return sorted(
            host
            for host, state in hosts.items()
            if not state or decode_host(state).caught_up_at - RETENTION_S < self._until
        )

    def hosts(self) -> list[str]:
        """Every host that has ever reported or served."""
        with turn(self._db):
            return sorted(host for (host,) in self._db.execute("SELECT host FROM usage_hosts"))

    def knows_generation(self) -> bool:
        """Whether the ledger has the rings of the generation that the query names, if any."""
        with turn(self._db):
            return not self._query.generation or bool(
                self._db.execute(
                    "SELECT 1 FROM usage_rings WHERE generation = ? LIMIT 1",
                    (self._query.generation,),
                )
            )

    def _covers(self, generation: int) -> bool:
        return self._query.generation in (None, generation)

    def steps(self) -> Iterator[list[Line]]:
        """Do the work, one transaction a step."""
        query = self._query
        with turn(self._db) as horizon:
            pass
        if query.request is not None:
            self._read_one(query.request, horizon)
        elif query.by == "request":
            self._more = self._read_page(query.after or (self._since, b"", 0), self._until)
            if horizon and self._since <= horizon:
                self._gaps.append(f"details of requests up to {utc(horizon)} have expired")
        else:
            yield from self._read_range(horizon)
        with turn(self._db):
            lines = self._stage_lines() if query.by == "stage" else self._summary_lines()
            self._read_gaps()
        for at in range(0, len(lines), PAGE):
            yield lines[at : at + PAGE]

    def answer(self, gaps: list[str]) -> Answer:
        since = None if self._query.since is None else self._since
        until = None if self._query.until is None else self._until
        return Answer(gaps + self._gaps, since, until, self._more)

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

    def _read_totals(self, hour: int, end: int) -> int | None:
        """Add some of the hours before `end`, and return the next that has anything."""
        stop = min(hour + HOURS_AT_ONCE, end)
        filters = {"generation": self._query.generation, "tenant": self._tenant}
        wanted = {name: value for name, value in filters.items() if value is not None}
        columns = "tenant" if self._query.by == "tenant" else "generation"
        columns += ", ring, layer, measure" if self._query.by == "stage" else ", measure"
        with turn(self._db):
            for group, *place, measure, amount in self._db.execute(
                f"SELECT {columns}, SUM(amount) FROM usage_totals WHERE hour >= ? AND hour < ? "
                f"{''.join(f'AND {name} = ? ' for name in wanted)} GROUP BY {columns}",
                (hour, stop, *wanted.values()),
            ):
                ring, layer = place or ("", 0)
                self._sums[group][ring, layer, measure] += int(amount)
            following = self._db.execute(
                "SELECT MIN(hour) FROM usage_totals WHERE hour >= ? AND hour < ?", (stop, end)
            )
        return following[0][0] and int(following[0][0])

    def _read_page(self, after: Cursor, until: float) -> Cursor | None:
        with turn(self._db):
            page = self._db.execute(
                "SELECT began, request, generation, details FROM usage_requests "
                "WHERE began >= ? AND began < ? AND (began, request, generation) > (?, ?, ?) "
                "ORDER BY began, request, generation LIMIT ?",
                (after[0], until, *after, PAGE),
            )
        for began, key, generation, details in page:
            request = decode_request(details)
            # An old request that was resent is filed later than it began: see `Ledger.expire`.
            if request.first == began:
                self._add(key, generation, request)
        return page[-1][:3] if len(page) == PAGE else None

    def _read_one(self, key: bytes, horizon: float) -> None:
        with turn(self._db):
            found = self._db.execute(
                "SELECT generation, details FROM usage_requests WHERE request = ?", (key,)
            )
        for generation, details in sorted(found):
            self._add(key, generation, decode_request(details))
        if any(request.lacks_rows() for _, _, request in self._requests):
            self._gaps.append("a gateway has answered this request with rows that no host reported")
        if not found and horizon:
            self._gaps.append(f"details of requests up to {utc(horizon)} have expired")

    def _add(self, key: bytes, generation: int, request: Request) -> None:
        if (
            self._covers(generation)
            and self._tenant in (None, request.tenant)
            and self._since <= request.first < self._until
        ):
            group = request.tenant if self._query.by == "tenant" else generation
            self._sums[group].update(request.counts())
            if self._query.by == "request" or self._query.request:
                self._requests.append((key, generation, request))

    def _stage_lines(self) -> list[Line]:
        ended: defaultdict[tuple[int, str, str], dict[int, int]] = defaultdict(dict)
        for generation, sums in self._sums.items():
            for (name, layer, measure), amount in sums.items():
                ended[generation, name, measure][layer] = amount
        idle_too = self._query == Query(generation=self._query.generation)
        lines: list[Line] = []
        for generation, name, stages in sorted(
            self._db.execute("SELECT generation, ring, stages FROM usage_rings")
        ):
            counts = [ended[generation, name, measure] for measure in (ROWS, REPEATED)]
            if self._covers(generation) and (idle_too or any(counts)):
                ring = decode_ring(stages)
                layers = [stage.last_layer for stage in ring.stages]
                rows, repeated = (by_stage(layers, each) for each in counts)
                lines += (
                    {
                        "generation": generation,
                        "ring": name,
                        "index": index,
                        "host": stage.host,
                        "layers": stage.layers_text,
                        ROWS: rows[index],
                        REPEATED: repeated[index],
                    }
                    for index, stage in enumerate(ring.stages)
                )
        return lines

    def _summary_lines(self) -> list[Line]:
        if self._query.by == "generation":
            return [{"generation": g, **_summary(self._sums[g])} for g in sorted(self._sums)]
        names: dict[int, str] = {
            key: name.decode() for key, name in self._db.execute("SELECT * FROM usage_tenants")
        }

        def named(tenant: int) -> str:
            return names.get(tenant, f"#{tenant:016x}")

        if self._query.by == "tenant":
            return [
                {"tenant": named(tenant), **_summary(self._sums[tenant])}
                for tenant in sorted(self._sums, key=named)
            ]
        return [
            {
                "id": (request.outcome and request.outcome.completion_id) or key.hex(),
                "generation": generation,
                "tenant": named(request.tenant),
                "began": utc(request.first),
                "result": request.outcome.result if request.outcome else "unknown",
                **_summary(request.counts(), results=False),
            }
            for key, generation, request in self._requests
        ]

    def _read_gaps(self) -> None:
        since, until = self._since, self._until
        if self._query.request and any(request.dated for _, _, request in self._requests):
            since = min(request.first for _, _, request in self._requests)
        found: dict[tuple[str, str], float] = {}
        for host, cause, oldest, newest, noticed in self._db.execute(
            "SELECT host, cause, oldest, newest, until FROM usage_gaps "
            "WHERE until >= ? AND since < ? ORDER BY until",
            (since, until),
        ):
            if self._query.generation is None or oldest <= self._query.generation <= newest:
                found[host, cause] = noticed
        self._gaps += (
            f"{_loss(host, cause)} (requests up to {STILL_OPEN if at == OPEN else utc(at)})"
            for (host, cause), at in found.items()
        )
        self._gaps += (
            f"host {host} has usage of {ring}, which the journal does not place there "
            f"(requests up to {utc(newest)})"
            for host, ring, newest in self.unbooked
            if self._covers(ring.generation) and newest >= since
        )


def _loss(node: str, cause: str) -> str:
    return f"{'gateway' if cause == LOST_OUTCOMES else 'host'} {node} {cause}" if node else cause


def _summary(counts: dict[tuple[str, int, str], int], *, results: bool = True) -> Line:
    """Every row passes the first layer, so the sum over where rows ended counts each once."""
    sums: Counter[str] = Counter()
    for (_, _, measure), amount in counts.items():
        sums[measure] += amount
    line: Line = {name: sums[name] for name in (ROWS, REPEATED, *TOKENS)}
    return {**line, **{name: sums[name] for name in reversed(RESULTS)}} if results else line


def _hour(time: float) -> float:
    return time // HOUR_S * HOUR_S


def utc(time: float) -> str:
    return datetime.fromtimestamp(time, UTC).isoformat(timespec="milliseconds")[:-6] + "Z"
