"""Usage twice over: every row as it really ran, and the ledger's accounting of reported ranges."""

from collections import Counter, defaultdict
from collections.abc import Callable, Sequence

import numpy as np

from ringserve.plan.schema import Ring
from ringserve.proof.history import StageUsage, UsageReport
from ringserve.proof.simulator.world import EPOCH_S, Process, World
from ringserve.protocol.fence import RingId
from ringserve.protocol.usage import RANGE, Delivery, Outcome, Part
from ringserve.rows import PROBE, Table
from ringserve.usage.accounting import REPEATED, ROWS, Request, by_stage

_Range = tuple[int, bytes, int, str, int, int, int, float]
"""Generation, request, and then what `Request.learn` takes."""


class Usage:
    def __init__(self, world: World) -> None:
        self._world = world
        self._rings: dict[tuple[int, str], Ring] = {}
        self._reports: list[_Range] = []
        self._began: dict[tuple[int, int], tuple[int, float]] = {}
        self._runs: defaultdict[tuple[int, range], list[tuple[bytes, int]]] = defaultdict(list)
        self._first: dict[tuple[int, bytes], float] = {}
        self._recorders: dict[bytes, set[str]] = {}
        """Who has recorded each batch as having left the last stage."""
        self._on_one_host: set[RingId] = set()
        self.outcomes: list[Outcome] = []
        self.on_outcome: Callable[[Process, Outcome], None] = lambda node, outcome: None
        self.unreported: dict[str, list[Part]] = {}
        """What each machine's records hold for the ledger."""

    def record(self, machine: str, ring_id: RingId, ring: Ring, index: int, table: Table) -> None:
        if index == len(ring.stages) - 1 and not (table["flags"] & PROBE).all():
            self._recorders[table.tobytes()] = {ring.stages[index].host}
        if ring.second_recorder is None:
            self._on_one_host.add(ring_id.unplaced)
        table = table[table["flags"] & PROBE == 0]
        stage = ring.stages[index]
        generation = ring_id.generation
        self._rings[generation, ring.name] = ring
        requests = table["request"].copy().view("V16").ravel().tolist()
        positions = table["position"].tolist()
        ends = {}
        tenants = dict(zip(table["session"].tolist(), table["tenant"].tolist(), strict=True))
        self._runs[generation, stage.layers] += zip(requests, positions, strict=True)
        for row in zip(requests, table["session"].tolist(), positions, strict=True):
            self._began.setdefault((row[1], index), (row[2], self._world.now))
            ends[row[:2]] = row[2] + 1
        for (request, session), end in ends.items():
            start, began = self._began[session, index]
            self._reports.append(
                (generation, request, session, ring.name, stage.last_layer, start, end, began)
            )
            self._first.setdefault((generation, request), began)
            entry = np.array(
                [(request, session, tenants[session], EPOCH_S + began, start, end)], RANGE
            )
            part = Part(ring_id.unplaced, stage.last_layer, entry.tobytes())
            self.unreported.setdefault(machine, []).append(part)

    def add(self, node: Process, outcome: Outcome | Delivery) -> None:
        if isinstance(outcome, Outcome):
            self.outcomes.append(outcome)
            self.on_outcome(node, outcome)

    def returned(self, ring_id: RingId, host: str, tables: Sequence[bytes]) -> None:
        """The head records these just before their tokens leave. By then two hosts must have."""
        for table in tables:
            if hosts := self._recorders.get(table):
                hosts.add(host)
                self._world.reached["results recorded by a second host"] += len(hosts) > 1
                alone = ring_id.unplaced in self._on_one_host
                self._world.require(len(hosts) > 1 or alone, f"only {host} recorded a result")

    def ring(self, ring_id: RingId) -> Ring:
        return self._rings[ring_id.generation, ring_id.ring]

    def ran_since(self, since: float) -> dict[tuple[int, int], int]:
        """By generation and layer, the rows of the requests that began after that time."""
        ran: defaultdict[tuple[int, int], set[tuple[bytes, int]]] = defaultdict(set)
        for (generation, layers), rows in self._runs.items():
            recent = [row for row in rows if self._first[generation, row[0]] > since + 1e-3]
            for layer in layers:
                ran[generation, layer].update(recent)
        return {key: len(rows) for key, rows in ran.items()}

    def report(self) -> UsageReport:
        """Book every report, some twice and in any order, and compare with what really ran."""
        world = self._world
        reports = self._reports + world.random.sample(self._reports, len(self._reports) // 10)
        world.random.shuffle(reports)
        requests: dict[tuple[int, bytes], Request] = {}
        for report in reports:
            if report[:2] not in requests:
                requests[report[:2]] = Request(0, report[-1], report[-1])
            requests[report[:2]].learn(*report[2:])
        totals: defaultdict[tuple[int, str, str], Counter[int]] = defaultdict(Counter)
        for (generation, _), request in requests.items():
            for (name, layer, measure), rows in request.counts():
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
        for (generation, layer), counts in booked.items():
            runs = [
                row
                for (of, layers), rows in self._runs.items()
                if of == generation and layer in layers
                for row in rows
            ]
            ran = len(set(runs)), len(runs) - len(set(runs))
            self._world.reached["rows repeated"] += ran[1]
            self._world.require(
                (counts["once"], counts["again"]) == ran,
                f"layer {layer} of generation {generation} is booked as {counts}, but ran {ran}",
            )
