"""The real ledger, in memory, hearing only from the machines that can reach the leading loader.

It is asked at random times. A report that calls itself complete must have every row that has run.
"""

import sqlite3
from dataclasses import dataclass, field
from pathlib import Path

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
from ringserve.protocol.usage import Query, Report
from ringserve.sql import Database
from ringserve.usage.booking import Arrival
from ringserve.usage.ledger import Ledger
from ringserve.usage.roll import Caller, Roll
from ringserve.usage.search import Search

TICK_S = 0.5


class _InMemory(Database):
    def _open_file(self, path: Path) -> sqlite3.Connection:
        return sqlite3.connect(":memory:", isolation_level=None)


@dataclass
class _Disk:
    id: int
    born: float
    number: int = 0
    told: object = None
    """The incarnation and the rings held, as last reported."""


@dataclass
class Books:
    site: Site
    store: Store
    loaders: dict[str, Loader]
    gateways: dict[str, Gateway]
    _agents: dict[Process, tuple[Agent, int]] = field(default_factory=dict)
    """Every start of an agent, with its incarnation."""
    _disks: dict[str, _Disk] = field(default_factory=dict)
    _learnt: object = None

    def __post_init__(self) -> None:
        self._world, self._db = self.site.world, _InMemory(Path(), "ledger")
        self._ledger = Ledger(self._db)
        self.store.every(TICK_S, lambda: self.tick(ask=self._world.chance(0.2)))
        self.site.on_join.append(lambda: self.tick(ask=False))  # A node dials both links at once.

    @property
    def _now(self) -> float:
        return EPOCH_S + self._world.now

    def started(self, agent: Agent) -> None:
        self._agents[agent] = agent, next(self.site.numbers)
        self._disks.setdefault(agent.machine, _Disk(next(self.site.numbers), self._now))

    def lose_records(self, machine: str) -> None:
        del self._disks[machine]
        self.site.usage.unreported.pop(machine, None)

    def tick(self, *, ask: bool) -> None:
        journal = self.store.journal
        loader = self.loaders.get(journal.lead.holder)
        if not (loader and loader.core and loader.alive) or loader.pauses:
            return
        state = loader.core.state
        durable = state.sequence == journal.sequence  # The ledger is shown nothing else.
        if durable and self._learnt != (mark := (loader.core, state.sequence)):
            self._ledger.learn(map(for_ledger, (state.recent | state.live).values()), self._now)
            self._learnt = mark
        agents = [each for each in self._agents.values() if self._reaches(each[0], loader)]
        linked = [incarnation for _, incarnation in agents]
        refused = [self._report(*each, linked, ask) for each in agents]
        callers = [Caller("agent", a.name, n, self._peers(a), self._now) for a, n in agents]
        callers += (
            Caller("gateway", name, 0, self._peers(gateway), self._now)
            for name, gateway in self.gateways.items()
            if self._reaches(gateway, loader)
        )
        self._ledger.review(roll := Roll(state.gateways, callers), self._now)
        if ask and durable and not any(refused):
            self._ask(roll)

    def _reaches(self, node: Process, loader: Loader) -> bool:
        cuts, ends = self.site.network.cuts, (node.machine, loader.machine)
        return node.alive and not (node.pauses or cuts.get(ends) or cuts.get(ends[::-1]))

    def _peers(self, node: Process) -> dict[str, int]:
        peers = {}
        for dialler in self.site.network.diallers.get(node, ()):
            match dialler.greeting:
                case Hello(purpose="ring" | "sessions"), str(host), _:
                    peers[host] = self._agents[dialler.link.other.process][1] if dialler.link else 0
        return peers

    def _report(self, agent: Agent, incarnation: int, linked: list[int], asked: bool) -> bool:
        """Return whether the ledger refused any of it."""
        disk, unreported = self._disks[agent.machine], self.site.usage.unreported
        parts = tuple(unreported.pop(agent.machine, ()))
        held = tuple(sorted({ring for ring, _ in agent.stages} | {part.ring for part in parts}))
        if not (asked or parts or disk.told != (incarnation, held)):
            return False
        disk.number, disk.told = disk.number + 1, (incarnation, held)
        report = Report(disk.id, disk.number, 0, self._now, held, parts, born=disk.born)
        (reply,) = self._ledger.book([Arrival(agent.name, incarnation, self._now, report, linked)])
        unreported[agent.machine] = [part for part in parts if part.ring in reply.refused]
        return bool(reply.refused)

    def _ask(self, roll: Roll) -> None:
        world = self._world
        since = max(0.0, world.now - world.random.choice([1, 3, 10, 1000]))
        search = Search(self._db, Query(since=EPOCH_S + since))
        absent = roll.absent(search.debtors(roll))
        lines = [line for lines in search.steps() for line in lines]
        gaps = search.answer([]).gaps
        world.reached["usage incomplete" if absent or gaps else "usage complete"] += 1
        if absent or gaps:
            return
        report = UsageReport(0, 0, True, msgspec.convert(lines, tuple[StageUsage, ...]))
        for (generation, layer), rows in self.site.usage.ran_since(since).items():
            booked = rows_by_layer(report, generation).get(layer, 0)
            world.require(
                booked >= rows,
                f"usage since {since:.3f} s calls itself complete with {booked} of the {rows} rows "
                f"of generation {generation}, layer {layer}",
            )
