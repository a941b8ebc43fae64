"""Real records, logs and scribes in a scratch folder, and the real ledger in memory.

The ledger is kept in the log. At random, its cache is emptied or put back, or a report is
asked for. One that calls itself complete must have exactly the rows that have run and the tokens
that were sent. A period that was complete once must read the same ever after, unless the log was
lost and its backup had not closed that period. Then it must list that loss. After each booking,
`periods` judges a random report of a copy of the ledger.
"""

import shutil
from collections import Counter
from contextlib import closing
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

import msgspec
from msgspec.structs import replace

from ringserve.gateway.api.ids import parse_completion_id
from ringserve.gateway.instructions import Passed, Text
from ringserve.loader import ledger_view
from ringserve.loader.core import Loader as Core
from ringserve.log.holders import LOADER
from ringserve.log.writer import Append
from ringserve.proof.check.usage import rows_by_layer
from ringserve.proof.history import StageUsage, UsageReport
from ringserve.proof.simulator.agent import Agent
from ringserve.proof.simulator.gateway import Gateway
from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.proof.simulator.loader import Loader
from ringserve.proof.simulator.lone import Task
from ringserve.proof.simulator.periods import Periods, Report, key_of
from ringserve.proof.simulator.site import Site
from ringserve.proof.simulator.store import Store
from ringserve.proof.simulator.world import EPOCH_S, Process
from ringserve.protocol.control import Assignment
from ringserve.protocol.handshake import Hello
from ringserve.protocol.usage import NEVER, Delivery, Grouping, Line, Query, Sending
from ringserve.rows import Table
from ringserve.usage.booking import Arrival
from ringserve.usage.gaps import LOST
from ringserve.usage.history import History
from ringserve.usage.ledger import Ledger
from ringserve.usage.log import Disk
from ringserve.usage.record import Label, Record, reopened
from ringserve.usage.record_reader import new_record
from ringserve.usage.runs import read_accounts
from ringserve.usage.scribe import Scribe
from ringserve.usage.search import Collected, Search
from ringserve.usage.streams import Streams, path_of

TICK_S = 0.5
LOSS_CHANCE = 0.02
"""At each tick, of the cache. Half of the losses leave an old copy."""
SAVE_CHANCE = 0.3
ACCEPT_CHANCE = 0.1
SEGMENT_BYTES = 4096
GROUPINGS: tuple[tuple[Grouping, ...], ...] = (("stage",), ("day", "tenant"), ("request",))


@dataclass
class _Run:
    number: int
    role: str
    name: str
    scribe: Scribe
    streams: Streams
    records: dict[Label, tuple[Path, Record]] = field(default_factory=dict)
    assignment: Assignment | None = None
    is_stale: bool = False
    """The node has not yet read its booked positions from the current ledger."""
    ahead_s: float | None = None
    """The loader's clock less the node's, when they last had a link."""

    def now(self, node: Process) -> float:
        return 0 if self.ahead_s is None else node.clock + self.ahead_s


@dataclass
class Books:
    site: Site
    store: Store
    loaders: dict[str, Loader]
    gateways: dict[str, Gateway]
    _runs: dict[Process, _Run] = field(default_factory=dict)
    _agents: dict[str, Agent] = field(default_factory=dict)
    _boots: dict[str, int] = field(default_factory=dict)
    _final: dict[Query, tuple[int, Report]] = field(default_factory=dict)
    """Each final report, with the log's length when the report was confirmed."""
    _exports: dict[Query, Report] = field(default_factory=dict)
    """Final reports that the log has not yet confirmed."""
    _workers: set[int] = field(default_factory=set)
    """The incarnations of nodes that have served a client."""
    _now: float = EPOCH_S
    """Unix time on the leading loader's clock."""
    _copy: bytes = b""
    _core: Core | None = None
    """The leader whose ledger is open."""
    _saving_for: Core | None = None
    _reopened: dict[Query, list[Line]] = field(default_factory=dict)
    """Final reports whose confirmation was lost with the log."""
    _machines: set[str] = field(default_factory=set)
    """The machines that have a usage log."""
    _may_lack: bool = False
    """Some machine has lost its usage log, so reports may lack rows for good."""
    _sent: dict[tuple[int, int], Delivery] = field(default_factory=dict)
    """What each client was really sent, by the gateway's incarnation and the client's number."""

    def __post_init__(self) -> None:
        self._world = self.site.world
        self._random = Random(self._world.random.random())
        self._scratch = TemporaryDirectory(prefix="ringserve-books-", dir="/dev/shm")
        self._db = InMemory()
        self._periods = Periods(self._world)
        Process(self._world, "ledger").every(TICK_S, self._tick)
        self.store.on_loss.append(self._lost)
        self.site.usage.add = self._deliver
        self.site.usage.on_passed = self._pass
        self.site.usage.serves = self._serve
        self.site.usage.on_rows = self._record

    def close(self) -> None:
        for node in list(self._runs):
            self._end(node, silently=False)
        self._scratch.cleanup()

    def started(self, node: Agent | Gateway) -> _Run:
        if node not in self._runs:
            role, name = (
                ("agent", node.name) if isinstance(node, Agent) else ("gateway", node.machine)
            )
            folder = Path(self._scratch.name, node.machine)
            folder.mkdir(exist_ok=True)
            self._machines.add(node.machine)
            boot = b"%8d" % self._boots.get(node.machine, 0)
            disk = Disk(lambda _: boot, lambda _: None, SEGMENT_BYTES, folder, has_threads=False)
            scribe = Scribe(folder, role, name, node.incarnation, disk)
            streams = Streams(path_of(folder, node.incarnation))
            self._runs[node] = _Run(node.incarnation, role, name, scribe, streams, is_stale=True)
            node.on_death[partial(self._end, node)] = None
            if isinstance(node, Agent):
                self._agents[node.machine] = node
        return self._runs[node]

    def _end(self, node: Process, silently: bool) -> None:
        if run := self._runs.pop(node, None):
            run.records.clear()
            run.scribe.close()
            run.streams.close()
            if isinstance(node, Gateway) and silently:
                self.lose_records(node.machine)

    def lose_records(self, machine: str) -> None:
        """Lose a machine's unsynced usage records, and half of the time its whole usage log."""
        self._boots[machine] = self._boots.get(machine, 0) + 1
        folder = Path(self._scratch.name, machine)
        for path in list(folder.glob("ringserve-*")):
            path.unlink()
        if self._random.random() < 0.5:
            shutil.rmtree(folder, ignore_errors=True)
            self._may_lack = True

    def _deliver(self, node: Process, delivery: Delivery) -> None:
        assert isinstance(node, Agent | Gateway)
        run = self.started(node)
        if isinstance(node, Agent):
            self._follow(node)
        run.scribe.deliver(run.now(node), [delivery])

    def _serve(self, node: Process, gateway: Hello, since: float) -> None:
        self._runs[node].scribe.serves(gateway.incarnation, gateway.name, since)

    def _pass(self, node: Process, order: Passed | Text) -> None:
        assert isinstance(node, Gateway)
        run = self.started(node)
        self._workers.add(run.number)
        sending = run.number, order.client
        if isinstance(order, Text):
            run.streams.count(order.client, order.tokens)
            self._sent[sending] = replace(self._sent[sending], completion_tokens=order.tokens)
            self._periods.sent(run.name, self._sent[sending])
            return
        self._sent[sending] = order.delivery
        self._periods.sent(run.name, order.delivery)
        run.streams.put(order.client, order.delivery)
        if order.is_last:
            self._deliver(node, order.delivery)
            run.streams.free(run.streams.end(order.client))

    def _record(self, machine: str, label: Label, table: Table) -> None:
        agent = self._agents[machine]
        run = self._follow(agent)
        if label not in run.records:
            assert run.scribe.roster
            reader = new_record(run.scribe.roster, label)
            run.scribe.watch(0, reader)
            self._workers.add(run.number)
            run.records[label] = reader.path, Record(reopened(reader.mapping.fileno()))
        run.records[label][1].add(table)
        self._periods.ran(run.name, label.ring.generation, table)

    def _follow(self, agent: Agent) -> _Run:
        run = self._runs[agent]
        if agent.core.known and agent.core.known is not run.assignment:
            run.assignment = agent.core.known
            run.scribe.assigned(run.assignment)
        for label in [label for label in run.records if label.ring not in agent.pools]:
            run.scribe.close_record(run.records.pop(label)[0])
        return run

    def _round(self, node: Process, asked: float = 0) -> None:
        run = self._runs[node]
        scribe = run.scribe
        running = []
        if isinstance(node, Agent):
            self._follow(node)
        elif isinstance(node, Gateway):
            running = node.core.answers.deliveries()
            self._workers.update([run.number] if running else [])
        scribe.checkpoint(run.now(node), asked, running)
        for copy in scribe.copies.values():
            copy.update()
        scribe.confirm(scribe.log.sync())

    def _lost(self) -> None:
        for query, (length, report) in list(self._final.items()):
            if length > len(self.store.log):
                self._reopened[query] = report[0]
                del self._final[query]

    def _tick(self) -> None:
        draw = self._random.random() / LOSS_CHANCE
        if self._core and draw < 1 and self._saving_for is not self._core:
            self._world.reached["ledger rebuilt from the log"] += 1
            self._db, self._core = InMemory(self._random.choice([b"", self._copy])), None
        elif self._core and draw < 6:
            self._copy = self._db.image()
        self.tick(ask=self._random.random() < 0.2)

    def _open(self, loader: Loader) -> None:
        """Open a new leader's ledger. Its cache may be ahead of the log, behind it or foreign."""
        self._core, self._exports = loader.core, {}
        self._history = History(self._db, partial(loader.read, "usage"))
        while self._history.follow():
            pass
        Ledger(self._db).open(self._now)
        for run in self._runs.values():
            run.is_stale = True

    def tick(self, *, ask: bool) -> None:
        for gateway in self.gateways.values():
            if gateway.alive:
                self.started(gateway)
        if not (ask or self._random.random() < 0.3):
            return
        awake = [node for node in self._runs if not node.pauses]
        loader = self.loaders.get(self.store.turn.holder)
        core = loader.core if loader and loader.alive and not loader.pauses else None
        linked = []
        if loader and core and core.runs_known_at:
            linked = [node for node in awake if self._is_heard(node, loader, core)]
            self._now = core.unix_time(loader.clock)
            self._periods.note_clock(self._now)
        for node in linked:
            self._runs[node].ahead_s = self._now - node.clock
        for node in awake:
            self._round(node, self._now if ask and node in linked else 0)
        if loader and core and linked:
            if core is not self._core:
                self._open(loader)
            self._share(core)
            for node in linked:
                self._report(self._runs[node])
            if self._could_commit(loader, core):
                # A report closes its period, and only some may, or no late log would be read.
                with closing(InMemory(self._db.image())) as copy:
                    search = partial(self._search, db=copy)
                    self._periods.probe(self._now, sorted(core.state.live), search)
                if ask:
                    self._ask(core, {node.machine for node in linked} >= self._machines)
            is_due = self._exports or self._history.has_promise()
            if self._saving_for is not core and (is_due or self._random.random() < SAVE_CHANCE):
                self._saving_for = core
                loader.log.spawn(self._save(loader, core))

    def _could_commit(self, loader: Loader, core: Core) -> bool:
        """A real report waits for a commit, which shows that this loader still leads."""
        store = self.store
        is_sound = not (loader.log.away or LOADER in store.unsound())
        return is_sound and core.sure and core.term == store.state.term

    def _save(self, loader: Loader, core: Core) -> Task:
        """Commit the ledger's changes. Only then are reports final, and finished runs dropped."""
        history, finished = self._history, self._share(core)
        exports, self._exports = self._exports, {}
        if draft := history.draft():
            parts = [loader.log.submit(Append("usage", *part)) for part in draft.parts()]
            yield loader.log.confirming(parts[-1])
            first, last = parts[0].record, parts[-1].record
            if core is not self._core:
                return
            history.confirm(draft, first.index, last.index, last.digest)
        self._final = {
            query: (len(self.store.log), e) for query, e in exports.items()
        } | self._final
        core.drop_runs(finished)
        self._saving_for = None

    def _is_heard(self, node: Process, loader: Loader, core: Core) -> bool:
        run = self._runs[node]
        cuts = self.site.network.cuts
        ends = node.machine, loader.machine
        return run.number in core.state.runs and not (cuts.get(ends) or cuts.get(ends[::-1]))

    def _share(self, core: Core) -> list[int]:
        """Give the ledger the journal's state, and return the runs that it has finished with."""
        return Ledger(self._db).follow_journal(ledger_view.journaled(core.state), self._now)

    def _report(self, run: _Run) -> None:
        ledger = Ledger(self._db)
        scribe = run.scribe
        if run.is_stale:
            scribe.take(ledger.positions([*scribe.log.ends, run.number]))
            run.is_stale = False
        while scribe.log.owed(scribe.booked):
            (booked,) = ledger.book([Arrival(run.role, run.name, self._now, scribe.report())])
            scribe.take(booked)

    def _search(self, query: Query, db: InMemory | None = None) -> Report:
        search = Search(db or self._db, query, Collected(self._now))
        return [line for lines in search.steps() for line in lines], search.answer().gaps

    def _ask(self, core: Core, are_all_back: bool) -> None:
        world = self._world
        self._share(core)
        lines, gaps = self._search(Query())
        with self._db.transaction():
            accounts = read_accounts(self._db, self._workers)
        known = {number for number, each in accounts.items() if each.run.since < NEVER}
        may_miss = gaps and (self._may_lack or not are_all_back)
        world.require(self._workers <= known or may_miss, "nothing awaits a run that had work")
        world.reached["usage incomplete" if gaps else "usage complete"] += 1
        # Once every log has been read again, a loss of the store has cost nothing.
        is_rebuilt = are_all_back and not self._may_lack and all(g.cause == LOST for g in gaps)
        if not gaps or is_rebuilt:
            world.reached["usage rebuilt from the logs"] += bool(gaps)
            self._check_rows(lines)
            self._check_tokens()
        for gap in gaps:
            if not gap.accepted and self._random.random() < ACCEPT_CHANCE:
                world.reached["usage gap accepted"] += 1
                Ledger(self._db).accept(gap.id, self._now)
        since = self._now - self._random.choice([1, 3, 10, 1000])
        until = self._random.uniform(since, self._now)
        fresh = Query(self._random.choice(GROUPINGS), since=since, until=until)
        earlier = list(self._final | self._reopened)
        for query in fresh, *self._random.sample(earlier, min(2, len(earlier))):
            lines, gaps = report = self._search(query)
            if query in self._final:
                world.reached["closed period read again"] += 1
                was = self._final[query][1]
                world.require(report == was, f"{query} was {was}, and is now {report}")
            elif all(gap.accepted for gap in gaps):
                self._exports[query] = report
                if self._reopened.get(query, lines) != lines:
                    world.reached["export changed by a loss"] += 1
                    world.require(bool(gaps), f"{query} has changed, and lists no gap")

    def _check_rows(self, lines: list[Line]) -> None:
        report = UsageReport(0, 0, True, msgspec.convert(lines, tuple[StageUsage, ...]))
        every = (replace(each, rows=each.rows + each.repeated_rows) for each in report.stages)
        with_repeats, usage = replace(report, stages=tuple(every)), self.site.usage
        recomputed: Counter[int] = Counter()
        for line in self._search(Query(("request",)))[0]:
            if int(line["attempts"]) > 1 and (completion := parse_completion_id(str(line["id"]))):
                spared = usage.rows_of(completion.request, completion.generation) - int(
                    line["rows"]
                )
                recomputed[completion.generation] += min(spared, int(line["cached_tokens"]))
        for (generation, layer), rows in usage.ran().items():
            booked = rows_by_layer(report, generation).get(layer, 0)
            is_whole = rows_by_layer(with_repeats, generation).get(layer, 0) == usage.runs(
                generation, layer
            )
            self._world.require(
                is_whole and rows - recomputed[generation] <= booked <= rows,
                f"usage has {booked} of the {rows} rows of generation {generation}, layer {layer}",
            )
        hosts = {(line["generation"], line["host"]) for line in lines if line["rows"]}
        strangers = hosts - self.site.usage.hosts
        self._world.require(not strangers, f"usage has rows for {strangers}, which ran none")

    def _check_ids(self, lines: list[Line]) -> None:
        """A request has one line in a generation.

        A completion's id names its generation, so no two lines share one. A hash does not, so lines
        may share it, if each has exactly the rows that the request ran in that generation.
        """
        world = self._world
        uses = Counter(line["id"] for line in lines)
        seen = set()
        for line in lines:
            name, (request, generation) = str(line["id"]), key_of(line)
            completion = parse_completion_id(name)
            world.require((request, generation) not in seen, f"usage has two lines like {line}")
            seen.add((request, generation))
            if completion:
                is_own = completion.generation == generation
                world.require(is_own, f"{line} has another generation's id")
            elif uses[name] > 1:
                world.reached["unreported request in several generations"] += 1
                ran = self.site.usage.rows_of(request, generation)
                world.require(0 < ran == line["rows"], f"{line} shares its id, and ran {ran} rows")

    def _check_tokens(self) -> None:
        """Each request's line has the most that a client was sent, whatever was lost."""
        lines, _ = self._search(Query(("request",)))
        self._check_ids(lines)
        sent = list(self._sent.values())
        for gateway in self.gateways.values():
            sent += gateway.core.answers.deliveries() if gateway.alive else ()
        names = {each.completion_id for each in sent if each.completion_tokens}
        missing = names - {line["id"] for line in lines}
        self._world.require(not missing, f"usage has no line for {missing}")
        for line in lines:
            name = line["id"]
            own = [each for each in sent if each.completion_id == name and each.completion_tokens]
            most = max((each.completion_tokens for each in own), default=0)
            billed = int(line["completion_tokens"])
            is_whole = any(each.result == "completed" for each in own)
            cached, found = line["cached_tokens"], [each.cached_tokens for each in own] or [0]
            requests = {(each.request, each.generation) for each in own}
            is_resent = len({e.began for e in sent if (e.request, e.generation) in requests}) > 1
            first = [each.cached_tokens for each in own if each.sending is Sending.FIRST]
            exact = [e.cached_tokens for e in own if e.is_exact and e.sending is not Sending.RESENT]
            if exact:
                is_settled = cached == min(exact) == max(exact)
            elif first or not is_resent:
                is_settled = cached == min(first or found)
            else:  # What a resend found may include rows that the request itself had run.
                ran = max(map(self.site.usage.rows_before, own), default=0)
                is_settled = min(found) - ran <= int(cached) <= max(found)
            self._world.reached["tokens checked"] += 1
            self._world.require(
                billed == most and (line["result"] == "completed") == is_whole and is_settled,
                f"{own} is booked as {line}",
            )
            if is_whole:
                parts = (each.cached_by_choice for each in own)
                choices = max(len(each) for each in parts if isinstance(each, tuple))
                rows = int(line["prompt_tokens"]) - int(cached) + billed - choices
                self._world.require(line["rows"] == rows, f"{line} should have {rows} rows")
