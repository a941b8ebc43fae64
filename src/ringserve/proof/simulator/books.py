"""The real ledger, in memory, reading the logs of the nodes that can reach the leading loader.

It is lost, or put back from an old copy, at random, and asked at random times. A report that calls
itself complete must have every row that has run, and the tokens of every answer that was given.
"""

import sqlite3
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

import msgspec

from ringserve.loader.assignments import for_ledger
from ringserve.proof.check.usage import rows_by_layer
from ringserve.proof.history import StageUsage, UsageReport
from ringserve.proof.simulator.agent import Agent
from ringserve.proof.simulator.gateway import Gateway
from ringserve.proof.simulator.loader import Loader, Store
from ringserve.proof.simulator.site import Site
from ringserve.proof.simulator.world import EPOCH_S, Process
from ringserve.protocol.handshake import Hello
from ringserve.protocol.usage import Closed, Entry, Gap, Line, Outcome, Query, Report
from ringserve.sql import Database
from ringserve.usage.accounting import TOKENS
from ringserve.usage.booking import Arrival
from ringserve.usage.gaps import Collected
from ringserve.usage.ledger import Ledger
from ringserve.usage.log import pack
from ringserve.usage.search import Search

TICK_S = 0.5
LEDGER_LOSS_CHANCE = 0.02
"""At each tick. Half of the losses leave an old copy."""


class _InMemory(Database):
    def __init__(self, image: bytes = b"") -> None:
        super().__init__(Path(), "ledger")
        self._image = image

    def _open_file(self, path: Path) -> sqlite3.Connection:
        connection = sqlite3.connect(":memory:", isolation_level=None)
        if self._image:
            connection.deserialize(self._image)
        return connection

    def image(self) -> bytes:
        return bytes(self._connection.serialize())


@dataclass
class _Run:
    number: int
    role: str
    name: str
    entries: list[bytes] = field(default_factory=list)
    """A position is a count of entries here."""
    synced: int = 0
    peers: set[tuple[str, int]] = field(default_factory=set)


@dataclass
class Books:
    site: Site
    store: Store
    loaders: dict[str, Loader]
    gateways: dict[str, Gateway]
    _runs: dict[Process, _Run] = field(default_factory=dict)
    _disks: dict[str, list[_Run]] = field(default_factory=dict)
    _lost_power: set[str] = field(default_factory=set)
    _copy: bytes = b""
    _learnt: object = None

    def __post_init__(self) -> None:
        self._world = self.site.world
        self._random = Random(self._world.random.random())
        self._db = _InMemory()
        self.store.every(TICK_S, self._tick)
        self.site.on_join.append(lambda: self.tick(ask=False))  # A node dials both links at once.
        self.site.usage.on_outcome = self._log_outcome

    @property
    def _now(self) -> float:
        return EPOCH_S + self._world.now

    def started(self, node: Agent | Gateway) -> _Run:
        if node not in self._runs:
            role = "agent" if isinstance(node, Agent) else "gateway"
            name = node.name if isinstance(node, Agent) else node.machine
            run = self._runs[node] = _Run(next(self.site.numbers), role, name)
            disk = self._disks.setdefault(node.machine, [])
            whole = node.machine not in self._lost_power
            self._lost_power.discard(node.machine)
            closed = tuple(Closed(each.number, len(each.entries), whole) for each in disk[-1:])
            disk.append(run)
            self._checkpoint(node, closed)
        return self._runs[node]

    def lose_records(self, machine: str) -> None:
        """By a loss of power, or of the whole disk."""
        self.site.usage.unreported.pop(machine, None)
        self._lost_power.add(machine)
        for run in self._disks.get(machine, ()):
            del run.entries[run.synced :]
        if self._random.random() < 0.5:
            self._disks.pop(machine, None)

    def _log_outcome(self, node: Process, outcome: Outcome) -> None:
        assert isinstance(node, Agent | Gateway)
        self.started(node).entries.append(pack(Entry(self._now, outcome)))

    def _checkpoint(self, node: Process, closed: tuple[Closed, ...] = ()) -> None:
        run = self._runs[node]
        parts = tuple(self.site.usage.unreported.pop(node.machine, ()))
        rings = {part.ring: self.site.usage.ring(part.ring) for part in parts}
        peers = self._peers(node)
        has_stages = isinstance(node, Agent) and bool(node.stages)
        seen = tuple(sorted(peers))
        now = self._now
        if lost := run.peers - peers:
            run.entries.append(pack(Entry(now, peers=tuple(sorted(lost)))))
        entry = Entry(now, None, parts, tuple(rings.items()), now, has_stages, seen, closed)
        run.entries.append(pack(entry))
        run.synced = len(run.entries)
        run.peers = peers

    def _peers(self, node: Process) -> set[tuple[str, int]]:
        peers = set()
        for dialler in self.site.network.diallers.get(node, ()):
            match dialler.greeting:
                case Hello(purpose="ring" | "sessions"), str(host), _ if dialler.link:
                    peers.add((host, self._runs[dialler.link.other.process].number))
        return peers

    def _tick(self) -> None:
        if self._learnt and self._random.random() < LEDGER_LOSS_CHANCE:
            self._world.reached["ledger lost"] += 1
            self._db = _InMemory(self._random.choice([b"", self._copy]))
            Ledger(self._db).open(self._now, has_a_past=True)
            self._learnt = None
        elif self._learnt and self._random.random() < LEDGER_LOSS_CHANCE * 5:
            self._copy = self._db.image()
        self.tick(ask=self._random.random() < 0.2)

    def tick(self, *, ask: bool) -> None:
        for gateway in self.gateways.values():
            self.started(gateway)
        awake = [node for node in self._runs if node.alive and not node.pauses]
        for node in awake:
            self._checkpoint(node)
        journal = self.store.journal
        loader = self.loaders.get(journal.lead.holder)
        if not (loader and loader.core and loader.alive) or loader.pauses:
            return
        state = loader.core.state
        ledger = Ledger(self._db)
        loads = state.recent | state.live
        durable = state.sequence == journal.sequence  # The ledger is shown nothing else.
        if durable and self._learnt != (mark := (loader.core, state.sequence)):
            ledger.learn(map(for_ledger, loads.values()), self._now)
            self._learnt = mark
        if not (durable and (ask or self._random.random() < 0.3)):
            return
        linked = [node for node in awake if self._reaches(node, loader)]
        runs = [run for node in linked for run in self._disks.get(node.machine, ())]
        positions = ledger.positions(run.number for run in runs).positions
        arrivals = []
        for run in runs:
            at = positions[run.number]
            report = Report(run.number, at, at, len(run.entries), run.entries[at:], self._now)
            arrivals.append(Arrival(run.role, run.name, self._now, report))
        ledger.book(arrivals)
        if ask and linked:
            answered = {self._runs[node].number for node in linked}
            if set(self.gateways) - set(state.gateways) - {self._runs[n].name for n in linked}:
                self._world.reached["limit: a silent gateway that the journal does not know"] += 1
                return
            self._ask(Collected(self._now, self._now, answered, state.gateways, loads))

    def _reaches(self, node: Process, loader: Loader) -> bool:
        cuts = self.site.network.cuts
        ends = node.machine, loader.machine
        return not (cuts.get(ends) or cuts.get(ends[::-1]))

    def _search(self, query: Query, collected: Collected) -> tuple[list[Line], list[Gap]]:
        search = Search(self._db, query, collected)
        return [line for lines in search.steps() for line in lines], search.answer().gaps

    def _ask(self, collected: Collected) -> None:
        world = self._world
        since = max(0.0, world.now - self._random.choice([1, 3, 10, 1000]))
        lines, gaps = self._search(Query(since=EPOCH_S + since), collected)
        world.reached["usage incomplete" if gaps else "usage complete"] += 1
        if any(gap.rows is None for gap in gaps):
            return
        world.reached["usage gap with a bound"] += bool(gaps)
        allowed = sum(gap.rows or 0 for gap in gaps)
        report = UsageReport(0, 0, True, msgspec.convert(lines, tuple[StageUsage, ...]))
        for (generation, layer), rows in self.site.usage.ran_since(since).items():
            booked = rows_by_layer(report, generation).get(layer, 0)
            world.require(
                booked + allowed >= rows,
                f"usage since {since:.3f} s has {booked} of the {rows} rows of generation "
                f"{generation}, layer {layer}, and the gaps {gaps}",
            )
        self._check_tokens(collected)

    def _check_tokens(self, collected: Collected) -> None:
        """Each request's line has what a client got for it, whichever logs are lost or away."""
        lines, gaps = self._search(Query(("request",)), collected)
        if any(gap.rows is None for gap in gaps):
            return
        booked = {line["id"]: line for line in lines}
        self._world.require(len(booked) == len(lines), "usage has two lines for one completion")
        exchanges = {(each.completion_id, each.exchange) for each in self.site.usage.outcomes}
        sendings = Counter(completion for completion, _ in exchanges)
        for given in self.site.usage.outcomes:
            if given.final and given.result == "completed":
                line = booked.get(given.completion_id, {})
                names = TOKENS if sendings[given.completion_id] == 1 else TOKENS[::2]
                exact = all(line.get(name) == getattr(given, name) for name in names)
                self._world.reached["tokens checked"] += 1
                self._world.require(
                    exact and line["result"] == "completed", f"{given} is booked as {line}"
                )
        for line in lines:
            has_tokens = any(line[name] for name in TOKENS)
            self._world.require(not (line["result"] == "refused" and has_tokens), f"billed: {line}")
