"""Answers one query from the ledger, in short transactions between which booking goes on.

A period that has no gap is closed before it is read, so nothing is booked into it meanwhile or
later. Whole hours come from the totals. The ragged ends of a time range, and anything about
single requests, come from the details.

Releases before 0.13.0 booked rows that warmed a cache under `OWN_TENANT`. Only stages show them.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import UTC, datetime

from ringserve.protocol.control import OWN_TENANT
from ringserve.protocol.fence import written_name
from ringserve.protocol.usage import Answer, Gap, Line, Query
from ringserve.rows import tenant_id
from ringserve.system.sql import Database
from ringserve.usage import final, gaps
from ringserve.usage.accounting import (
    FLEX,
    RANKED,
    REPEATED,
    ROWS,
    TOKENS,
    WARMING,
    Counts,
    Measure,
    Request,
    by_stage,
    summary_columns,
)
from ringserve.usage.earlier.exports import OldExport
from ringserve.usage.runs import make_gap
from ringserve.usage.tables import (
    DAY_S,
    HOUR_S,
    LONG_S,
    STAMP,
    Head,
    decode_request,
    decode_ring,
    decode_tenant,
    read_repeats,
    transaction,
)

PAGE = 2000
"""Requests read in one transaction."""
HOURS_AT_ONCE = 24 * 7
FOR_EVER = 3600.0 * 2**29

UNSURE = "the loader cannot tell whether its store has lost anything; see `ringserve status`"
OPEN_DAY = "the last day has not ended"

_OWN = tenant_id(OWN_TENANT)
_Group = tuple[int, int, str, int, str]
"""Day, tenant, model, generation and tier. Each is 0 or empty unless the query is by it."""
_Cursor = tuple[float, bytes, int]


@dataclass(frozen=True)
class Collected:
    """What the loader knew once the nodes had been asked to report."""

    through: float
    is_sure: bool = True


class Search:
    def __init__(self, db: Database, query: Query, collected: Collected) -> None:
        self._db = db
        self._query = query
        self._collected = collected
        self._tenant = None if query.tenant is None else tenant_id(query.tenant)
        self._since = -FOR_EVER if query.since is None else query.since
        self._until = FOR_EVER if query.until is None else query.until
        self._sums: defaultdict[_Group, Counts] = defaultdict(lambda: Counts(int))
        self._requests: list[tuple[bytes, int, Request, Counts]] = []
        self._names: dict[int, bytes] = {}
        self._gaps: list[Gap] = []
        self._models: dict[int, str] = {}
        self._names_models = True
        self._details_since = FOR_EVER
        """The earliest time that is counted from details, and not from totals."""

    def steps(self) -> Iterator[list[Line]]:
        """Do the work, one transaction a step."""
        db, query = self._db, self._query
        is_by_request = query.request is not None or "request" in query.by
        with transaction(db) as head:
            if head.expired and not is_by_request:
                self._widen(head.expired)
            self._judge(head)
            sql = "SELECT generation, model FROM usage_generations WHERE since < ?"
            self._models = {n: model.decode() for n, model in db.execute(sql, (self._until,))}
        self._names_models = query.until is None or query.until > head.upgraded
        older = None
        if head.upgraded and (query.every_gap or not self._names_models):
            older = OldExport(query)
        for is_page in self._read(is_by_request=is_by_request):
            lines = []
            if is_page:
                with transaction(db):
                    sql = "SELECT tenant, name FROM usage_tenants WHERE since < ?"
                    self._names = dict(db.execute(sql, (self._until,)))
                    lines = self._lines()
                if older:
                    older.add(lines, self.answer())
            yield lines
        with transaction(db) as head:  # Details may have expired while they were read.
            if head.expired and self._details_since <= head.expired:
                cause = "the requests' details have expired"
                self._gaps.append(make_gap("expired", cause, 0, head.expired))
            if older:
                self._gaps = older.conclude(db, self._gaps)

    def answer(self) -> Answer:
        since = None if self._query.since is None else self._since
        until = None if self._query.until is None else self._until
        return Answer(self._gaps, since, until, self._names_models)

    def _read(self, *, is_by_request: bool) -> Iterator[bool]:
        """Say after each transaction whether there are lines to give."""
        query = self._query
        if query.request is not None:
            self._details_since = FOR_EVER if self._read_one(query.request) else 0
        elif is_by_request:
            self._details_since = self._since
            cursor = None
            while cursor := self._read_page(cursor, self._since, self._until):
                yield True
        else:
            ragged = [self._since] * (self._since % HOUR_S > 0)
            ragged += [max(self._since, _hour(self._until))] * (self._until % HOUR_S > 0)
            self._details_since = min(ragged, default=FOR_EVER)
            yield from self._read_range()
        yield True

    def _widen(self, expired: float) -> None:
        if max(self._since, _hour(self._until)) <= expired:
            self._until = -_hour(-self._until)
        if self._since <= expired:
            self._since = _hour(self._since)

    def _judge(self, head: Head) -> None:
        db, query, through = self._db, self._query, self._collected.through
        number = query.generation
        sql = "SELECT saved_at FROM usage_generations WHERE generation = ?"
        saved = db.execute(sql, (number,)) if number else []
        since = max(self._since, saved[0][0] if saved else 0)
        until = min(self._until, through)
        is_closed = self._until <= head.closed
        listed = final.listed(db, query)
        if listed is None:
            self._gaps = gaps.touching(db, head, number, since, until, is_closed=is_closed)
        else:
            self._gaps = listed
        if "stage" in query.by:  # Its lines have only rows.
            self._gaps = [gap for gap in self._gaps if gap.cause != gaps.NO_OUTCOMES]
        if not (is_closed or self._collected.is_sure):
            self._gaps.append(make_gap("unsure", UNSURE, min(head.closed, until), until))
        end = self._since if query.until is None else self._until
        if end > through and listed is None:  # A final period has ended, whatever a clock says.
            self._gaps.append(make_gap("future", "the period has not ended", until, end))
        asked = -FOR_EVER if query.since is None else query.since, query.until
        if query.until is not None and (self._since, self._until) != asked:
            cause = "the period's details have expired, so only whole hours can be reported exactly"
            self._gaps.append(make_gap("widened", cause, self._since, self._until))
        known = "SELECT 1 FROM usage_rings WHERE generation = ? LIMIT 1"
        if number and not saved and not db.execute(known, (number,)):
            cause = f"neither the journal nor the ledger knows generation {number}"
            self._gaps.append(make_gap(cause, cause, 0, until))
        known = "SELECT 1 FROM usage_generations WHERE model = ? LIMIT 1"
        if query.model is not None and not db.execute(known, (query.model.encode(),)):
            cause = f"no generation has had a model named {query.model!r}"
            self._gaps.append(make_gap(cause, cause, 0, until))
        # No gap touches an empty period, so that shows nothing about the time before it.
        if max(since, head.closed) < until and all(gap.accepted for gap in self._gaps):
            gaps.close(db, head, until)
            is_closed = query.until is not None
        if query.every_gap:
            self._gaps += gaps.rewinds(db)
        elif query.until is None and "day" in query.by:
            self._judge_days(until)
        elif listed is None:
            self._gaps += gaps.rewinds_about(db, query.since, query.until)
            if is_closed and self._collected.is_sure and all(gap.accepted for gap in self._gaps):
                final.keep(db, query, self._gaps)

    def _judge_days(self, now: float) -> None:
        """Each day is a period of its own, and only those before today can be final."""
        midnight = now // DAY_S * DAY_S
        self._gaps += gaps.rewinds_about(self._db, self._query.since, midnight)
        if self._since < midnight and all(gap.accepted for gap in self._gaps):
            final.keep_end(self._db, midnight)
        self._gaps.append(make_gap("future", OPEN_DAY, midnight, midnight + DAY_S))

    def _read_range(self) -> Iterator[bool]:
        low = min(-_hour(-self._since), self._until)
        high = max(_hour(self._until), low)
        for since, until in (self._since, low), (high, self._until):
            cursor = None
            while since < until and (cursor := self._read_page(cursor, since, until)):
                yield False
        hour: int | None = math.ceil(low / HOUR_S)
        while hour is not None:
            hour = self._read_totals(hour, math.floor(high / HOUR_S))
            yield False

    def _group(self, day: int, tenant: int, generation: int, tier: str) -> _Group:
        by = self._query.by
        by_generation = "generation" in by or "stage" in by
        model = self._model(generation) * ("model" in by)
        day, tenant = day * ("day" in by), tenant * ("tenant" in by)
        return day, tenant, model, generation * by_generation, tier * ("tier" in by)

    def _model(self, generation: int) -> str:
        return self._models.get(generation, f"#{generation}")

    def _is_of_model(self, generation: int) -> bool:
        if self._query.model is None:
            return True
        if generation not in self._models:
            cause = f"the model of generation {generation} is not known, so report by model instead"
            if (gap := make_gap(cause, cause, 0, self._collected.through)) not in self._gaps:
                self._gaps.append(gap)
        return self._models.get(generation) == self._query.model

    def _with_model(self, line: Line) -> Line:
        """A line that has a generation also names its model."""
        if self._names_models and "generation" in line:
            line.setdefault("model", self._model(int(line["generation"])))
        return line

    def _read_totals(self, hour: int, end: int) -> int | None:
        """Add some of the hours before `end`, and return the next that has anything."""
        stop = min(hour + HOURS_AT_ONCE, end)
        by = self._query.by
        filters = {"generation": self._query.generation, "tenant": self._tenant}
        wanted = {name: value for name, value in filters.items() if value is not None}
        day = "hour / 24" if "day" in by else "0"
        tenant = "tenant" if "tenant" in by else f"CASE WHEN tenant = {_OWN} THEN tenant ELSE 0 END"
        place = "ring, layer" if "stage" in by or "tier" in by else "'', 0"
        with transaction(self._db):
            for *group, ring, layer, measure, amount, damaged in self._db.execute(
                f"SELECT {day}, {tenant}, generation, {place}, measure, SUM(amount), "
                f"MAX(ABS(stamp - ({STAMP}))) FROM usage_totals AS t WHERE hour >= ? AND hour < ? "
                f"{''.join(f'AND {name} = ? ' for name in wanted)} GROUP BY 1, 2, 3, 4, 5, 6",
                (hour, stop, *wanted.values()),
            ):
                if damaged or measure not in (ROWS, REPEATED, *TOKENS, *RANKED):
                    raise ValueError(f"a total of {measure} does not match its stamp")
                if self._is_of_model(group[-1]):
                    self._sum(group[0], group[1], group[2], {(ring, layer, measure): int(amount)})
            following = self._db.execute(
                "SELECT MIN(hour) FROM usage_totals WHERE hour >= ? AND hour < ?", (stop, end)
            )
        return following[0][0] and int(following[0][0])

    def _read_page(self, after: _Cursor | None, since: float, until: float) -> _Cursor | None:
        select = "SELECT began, request, generation, details FROM usage_requests WHERE "
        order = " ORDER BY began, request, generation"
        with transaction(self._db):
            long = []
            if after is None:
                after = since - LONG_S, b"", 0
                # The sum keeps the store from reading all earlier requests by their index.
                sql = "latest >= ? AND began + 0 < ?"
                long = sorted(self._db.execute(select + sql, (since, after[0])))
            sql = "began >= ? AND began < ? AND (began, request, generation) > (?, ?, ?)"
            page = self._db.execute(f"{select}{sql}{order} LIMIT {PAGE}", (after[0], until, *after))
            for _, key, generation, details in long + page:
                self._add(key, generation, decode_request(details), since, until)
        return page[-1][:3] if len(page) == PAGE else None

    def _read_one(self, key: bytes) -> bool:
        with transaction(self._db):
            found = self._db.execute(
                "SELECT generation, details FROM usage_requests WHERE request = ?", (key,)
            )
            for generation, details in sorted(found):
                self._add(key, generation, decode_request(details), self._since, self._until)
        return bool(found)

    def _add(
        self, key: bytes, generation: int, request: Request, since: float, until: float
    ) -> None:
        query = self._query
        is_wanted = query.generation in (None, generation) and self._tenant in (
            None,
            request.tenant,
        )
        if not is_wanted or request.first >= until or request.counts_until < since:
            return
        if not self._is_of_model(generation):
            return
        if request.has_shed:
            read_repeats(self._db, (key, generation), request)
        if "request" in query.by:
            counts = request.counts(since, until)
            if request.tenant != _OWN and (request.first >= since or any(counts.values())):
                self._requests.append((key, generation, request, counts))
            return
        first_day = int(max(since, request.first) // DAY_S)
        for day in range(first_day, int(min(until, request.counts_until) // DAY_S) + 1):
            counts = request.counts(max(since, day * DAY_S), min(until, (day + 1) * DAY_S))
            self._sum(day, request.tenant, generation, counts)

    def _sum(self, day: int, tenant: int, generation: int, counts: dict[Measure, int]) -> None:
        usual, flex = (self._group(day, tenant, generation, tier) for tier in ("default", FLEX))
        for (ring, layer, measure), amount in counts.items():
            sums = self._sums[flex if ring == FLEX else usual]
            sums[ring, layer, WARMING if tenant == _OWN else measure] += amount

    def _named(self, tenant: int) -> str:
        name = OWN_TENANT.encode() if tenant == _OWN else self._names.get(tenant)
        return f"#{tenant:016x}" if name is None else decode_tenant(tenant, name)

    def _lines(self) -> list[Line]:
        by = self._query.by
        if "request" in by:
            requests, self._requests = self._requests, []
            return [self._with_model(self._request_line(*each)) for each in requests]
        rings: defaultdict[int, dict[str, bytes]] = defaultdict(dict)
        if "stage" in by:
            stored = self._db.execute("SELECT generation, ring, stages FROM usage_rings")
            for generation, name, stages in sorted(stored):
                rings[generation][name] = stages
        idle_too = self._query == Query(generation=self._query.generation)
        shown = summary_columns(by)
        measures = (ROWS, REPEATED, WARMING) if self._names_models else (ROWS, REPEATED)
        groups = set(self._sums)
        if idle_too:
            groups.update(
                (0, 0, "", each, "") for each in rings if self._query.generation in (None, each)
            )
        lines: list[Line] = []
        for day, tenant, model, generation, tier in groups:
            sums = self._sums[day, tenant, model, generation, tier]
            labels: Line = {
                "day": utc(day * DAY_S)[:10],
                "tenant": self._named(tenant),
                "tier": tier,
                "model": model,
                "generation": generation,
            }
            line: Line = {key: labels[key] for key in by if key != "stage"}
            if "stage" in by:
                stages = _stage_lines(rings[generation], sums, measures, idle_too=idle_too)
                lines += ({**line, "generation": generation, **each} for each in stages)
            elif any((counts := _summary(sums, *shown)).values()):
                lines.append({**line, **counts})
        order = [key.replace("stage", "generation") for key in by]
        return sorted(map(self._with_model, lines), key=lambda line: [line[key] for key in order])

    def _request_line(self, key: bytes, generation: int, request: Request, counts: Counts) -> Line:
        result = request.result(self._until)
        return {
            "id": (result and request.id_by(self._until)) or key.hex(),
            "generation": generation,
            "tenant": self._named(request.tenant),
            "began": utc(request.first),
            "result": result or "unknown",
            **_summary(counts, ROWS, REPEATED, *TOKENS),
            "attempts": sum(bool(each.stretches(self._until)) for each in request.attempts),
            **({"tier": FLEX} if request.is_flex(self._until) else {}),
        }


def _stage_lines(
    rings: dict[str, bytes], sums: Counts, measures: tuple[str, ...], *, idle_too: bool
) -> list[Line]:
    """A stage that has moved has a line for each of its hosts."""
    ended: defaultdict[tuple[str, str], dict[int, int]] = defaultdict(dict)
    for (name, layer, measure), amount in sums.items():
        ended[name, measure][layer] = amount
    totals: defaultdict[tuple[str, int, str, str], Counter[str]] = defaultdict(Counter)
    for name, stored in rings.items():
        ring = decode_ring(stored)
        shown = written_name(ring.name) + "".join(name.partition("#")[1:])
        for measure in measures:
            counts = by_stage((each.last_layer for each in ring.stages), ended[name, measure])
            if idle_too or any(counts):
                for index, stage in enumerate(ring.stages):
                    totals[shown, index, stage.host, stage.layers_text][measure] += counts[index]
    columns = "ring", "index", "host", "layers"
    return [
        {**dict(zip(columns, place, strict=True)), **{name: own[name] for name in measures}}
        for place, own in sorted(totals.items())
    ]


def _summary(counts: Counts, *names: str) -> Line:
    """Every row passes the first layer, so the sum over where rows ended counts each once."""
    sums: Counter[str] = Counter()
    for (_, _, measure), amount in counts.items():
        sums[measure] += amount
    return {name: sums[name] for name in names}


def _hour(time: float) -> float:
    return time // HOUR_S * HOUR_S


def utc(time: float) -> str:
    return datetime.fromtimestamp(time, UTC).isoformat(timespec="milliseconds")[:-6] + "Z"
