"""The ground truth for usage: every row that ran, by request, position and layer."""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence

import numpy as np

from ringserve.gateway.instructions import Passed, Text
from ringserve.proof.history import StageUsage, UsageReport
from ringserve.proof.simulator.world import Process, World
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import Hello
from ringserve.protocol.plan.schema import Ring
from ringserve.protocol.usage import Delivery
from ringserve.rows import CHOICE_SHIFT, ENTRY, PROBE, Table
from ringserve.usage.accounting import REPEATED, ROWS, Request, by_stage
from ringserve.usage.record import Label

_Range = tuple[int, bytes, int, str, int, float, int, int, float]
"""Generation, request, and then what `Request.learn` takes."""


def _without_sums(table: bytes) -> bytes:
    """A table as its head wrote it. Each stage writes its own checksums there."""
    entries = np.frombuffer(table, ENTRY).copy()
    entries["table_sum"] = entries["row_sum"] = 0
    return entries.tobytes()


class Usage:
    def __init__(self, world: World) -> None:
        self._world = world
        self._rings: dict[tuple[int, str], Ring] = {}
        self._reports: list[_Range] = []
        self._starts: dict[int, int] = {}
        self._runs: defaultdict[tuple[int, range], list[tuple[bytes, int]]] = defaultdict(list)
        self._recorders: dict[bytes, set[str]] = {}
        """Who has recorded each batch as having left the last stage."""
        self._on_one_host: set[RingId] = set()
        self.hosts: set[tuple[int, str]] = set()
        """Each generation and host that has run a client's row."""
        self.on_passed: Callable[[Process, Passed | Text], None] = lambda node, order: None
        self.add: Callable[[Process, Delivery], None] = lambda node, delivery: None
        self.serves: Callable[[Process, Hello, float], None] = lambda node, hello, since: None
        self.on_rows: Callable[[str, Label, Table], None] = lambda machine, label, table: None

    def record(self, machine: str, ring_id: RingId, ring: Ring, index: int, table: Table) -> None:
        if ring.second_recorder is None:
            self._on_one_host.add(ring_id.unplaced)
        stage = ring.stages[index]
        generation = ring_id.generation
        self._rings[generation, ring.name] = ring
        if (table["flags"] & PROBE).all():
            return
        if index == len(ring.stages) - 1:
            self._recorders[_without_sums(table.tobytes())] = {stage.host}
        self.on_rows(machine, Label(ring_id.unplaced, stage.last_layer), table)
        self.hosts.add((generation, stage.host))
        table = table[table["flags"] & PROBE == 0]
        requests = np.ascontiguousarray(table["request"]).view("V16").ravel().tolist()
        choices = table["flags"] >> CHOICE_SHIFT << CHOICE_SHIFT
        positions = (choices | table["position"]).tolist()
        sessions = (choices ^ table["session"]).tolist()
        self._runs[generation, stage.layers] += zip(requests, positions, strict=True)
        ends = {}
        for request, session, began, position in zip(
            requests, sessions, table["began"].tolist(), positions, strict=True
        ):
            start = self._starts.setdefault(session, position)
            ends[request, session, ring.name, start, began] = position + 1
        for attempt, end in ends.items():
            self._reports.append((generation, *attempt, stage.last_layer, end, 0))

    def returned(self, ring_id: RingId, host: str, tables: Sequence[bytes]) -> None:
        """Check that two hosts have recorded these results, before the head sends their tokens."""
        for table in tables:
            if hosts := self._recorders.get(_without_sums(table)):
                hosts.add(host)
                self._world.reached["results recorded by a second host"] += len(hosts) > 1
                alone = ring_id.unplaced in self._on_one_host
                self._world.require(len(hosts) > 1 or alone, f"only {host} recorded a result")

    def ran(self) -> dict[tuple[int, int], int]:
        """By generation and layer, the rows that have run at least once."""
        ran: defaultdict[tuple[int, int], set[tuple[bytes, int]]] = defaultdict(set)
        for (generation, layers), rows in self._runs.items():
            for layer in layers:
                ran[generation, layer].update(rows)
        return {key: len(rows) for key, rows in ran.items()}

    def runs(self, generation: int, layer: int) -> int:
        """How many rows the layer has run, counting repeats."""
        return sum(
            len(rows)
            for (of, layers), rows in self._runs.items()
            if of == generation and layer in layers
        )

    def rows_of(self, request: bytes, generation: int) -> int:
        """How many of its rows have run at least once."""
        runs = (rows for (of, _), rows in self._runs.items() if of == generation)
        return len({position for rows in runs for whose, position in rows if whose == request})

    def rows_before(self, sent: Delivery) -> int:
        """How many of its rows the request's earlier sendings ran."""
        rows: set[int] = set()
        for generation, request, _, _, start, began, _, end, _ in self._reports:
            if (generation, request) == (sent.generation, sent.request) and began < sent.began:
                rows.update(range(start, end))
        return len(rows)

    def report(self) -> UsageReport:
        """Book every report, some twice and in any order, and compare with what really ran."""
        world = self._world
        reports = self._reports + world.random.sample(self._reports, len(self._reports) // 10)
        world.random.shuffle(reports)
        requests: dict[tuple[int, bytes], Request] = defaultdict(lambda: Request(0, 0, 0))
        for report in reports:
            requests[report[:2]].learn(*report[2:])
        totals: defaultdict[tuple[int, str, str], Counter[int]] = defaultdict(Counter)
        for (generation, _), request in requests.items():
            for (name, layer, measure), rows in request.counts().items():
                totals[generation, name, measure][layer] += rows
        stages = []
        for (generation, name), ring in self._rings.items():
            ends = [stage.last_layer for stage in ring.stages]
            once, again = (by_stage(ends, totals[generation, name, m]) for m in (ROWS, REPEATED))
            for index, stage in enumerate(ring.stages):
                row = generation, name, index, stage.layers_text, once[index], again[index]
                stages.append(StageUsage(*row))
        self._compare(stages)
        return UsageReport(world.now, world.now, True, tuple(stages))

    def _compare(self, stages: list[StageUsage]) -> None:
        booked: defaultdict[tuple[int, int], Counter[str]] = defaultdict(Counter)
        for each in stages:
            for layer in self._rings[each.generation, each.ring].stages[each.index].layers:
                booked[each.generation, layer].update(once=each.rows, again=each.repeated_rows)
        distinct = self.ran()
        for (generation, layer), counts in booked.items():
            once = distinct.get((generation, layer), 0)
            ran = once, self.runs(generation, layer) - once
            self._world.reached["rows repeated"] += ran[1]
            self._world.require(
                (counts["once"], counts["again"]) == ran,
                f"layer {layer} of generation {generation} is booked as {counts}, but ran {ran}",
            )
