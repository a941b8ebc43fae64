"""A real ledger, with made-up nodes and a made-up journal."""

import itertools
from collections import Counter, defaultdict

from msgspec.structs import replace

from ringserve.migrate.ledger import payloads
from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.protocol.usage import RESEND_S, Closed, Delivery, Entry, Query, Report, Run
from ringserve.usage.booking import Arrival
from ringserve.usage.gaps import LOST
from ringserve.usage.history import History
from ringserve.usage.ledger import Journaled, Ledger
from ringserve.usage.log import LENGTH, pack
from ringserve.usage.search import Collected, Search
from ringserve.usage.tables import transaction, update
from tests.usage.model import RINGS, part, request_id, ring_id
from tests.usage.stream import UsageStream

NOW = 1_800_000_000.0  # On the hour.
GATEWAYS = "g", "g2"
NODES = (*(f"h{n}" for n in range(1, 7)), "g")


def ended(number, result, tenant="acme", began=NOW, tokens=3, cached=0, born=0):
    counts = (8, cached, tokens) if tokens else (0, 0, 0)
    return Delivery(
        request_id(number), 1, tenant, began, result, *counts, f"cmpl-{number}", born or began
    )


class Books:
    """The hosts of `RINGS` and the gateway g. What a silent node logs waits until it is not."""

    judges_anew = False
    """As for a closed period that nobody has yet asked for in just that way."""

    def __init__(self, db, nodes=NODES):
        self.db, self.ledger, self.now = db, Ledger(db), NOW
        self.journal, self.runs, self.silent = {}, {}, set()
        self.positions, self.named = Counter(), ()
        self.generations, self.recovered, self.horizon = {1: ("m", 0)}, 0, 0
        self._logs, self._unsent = defaultdict(list), defaultdict(list)
        self.stream = UsageStream()
        for node in nodes:
            self.begin(node)
            self.report(node, rings=tuple((ring_id(name), RINGS[name]) for name in RINGS))

    def begin(self, node):
        self.runs[node] = number = max(self.runs.values(), default=0) + 1
        self.journal[number] = Run(number, role_of(node), node, self.now, revised_at=self.now)
        self.share()

    def leave(self, node):
        run = self.journal[self.runs[node]]
        self.journal[run.number] = replace(run, idle_since=self.now, revised_at=self.now)
        self.share()

    def share(self):
        journaled = Journaled(self.journal, self.generations, self.recovered, self.named)
        for number in self.ledger.follow_journal(journaled, self.now):
            if number not in self.runs.values():
                self.stream.save(self.db)
                del self.journal[number]

    def arrival(self, node, *parts, skip=0, **fields):
        run = self.runs[node]
        after = self.positions[run]
        packed = pack(Entry(self.now, parts=parts, **fields))
        self.positions[run] += skip + LENGTH.size + len(packed)
        report = Report(run, after, after + skip, self.positions[run], [packed])
        return Arrival(role_of(node), node, self.now, report)

    def report(self, node, *parts, **fields):
        arrival = self.arrival(node, *parts, **fields)
        self._logs[node].append(arrival)
        self._unsent[node].append(arrival)
        if node not in self.silent:
            unsent = [replace_time(each, self.now) for each in self._unsent.pop(node)]
            self.ledger.book(unsent)

    def checkpoint(self, later_s=0, running=()):
        """The gateways have these requests under way, and confirm the horizon but for them."""
        self.now += later_s
        horizon = min([self.horizon, self.now - RESEND_S, *(each.born for each in running)])
        for node in sorted(self.runs.keys() - self.silent):
            own = {"deliveries": running, "horizon": horizon} if node in GATEWAYS else {}
            self.report(node, through=self.now, **own)
        self.share()

    def expire(self, running=()):
        """Take the horizon through all its steps, as far as the nodes let it."""
        for _ in range(3):
            self.horizon = self.ledger.advance(self.now)
            self.checkpoint(running=running)
        while self.ledger.expire():
            pass

    def pass_minutes(self, minutes, *running):
        """Other requests keep the ledger over its limit."""
        self.ledger.keep(1)
        for _ in range(minutes):
            self.answer(int(self.now), "other")
            self.checkpoint(60, running)
            self.expire(running)

    def pass_days(self, days):
        for _ in range(days):
            self.answer(int(self.now), "other")
            self.checkpoint(86_400)
            self.expire()

    def restart(self, node, *, closing=None, left=()):
        """`closing` is whether the old run was whole, or None if its log is gone.

        `left` is the parts that it had run and not logged.
        """
        old = self.runs[node]
        self.begin(node)
        self.silent.discard(node)
        for each in left:
            self.report(node, each, left_by=old)
        closed = (
            () if closing is None else (Closed(old, self.positions[old], closing, not closing),)
        )
        self.report(node, through=self.now, closed=closed)

    def lose_ledger(self, backup=None):
        """Every copy of the log is lost. An operator recovers, with this backup or with none."""
        self.stream = UsageStream(backup)
        self.recovered += 1
        self.change_leader()

    def backup(self):
        self.stream.save(self.db)
        return self.stream.records[:]

    def change_leader(self, cache=b""):
        """What the last one had not logged is gone, and the nodes send it again."""
        self.db = self.ledger._db = self.stream.new_leader(cache)
        self.share()
        self.resend()

    def lose_logs(self):
        """Every node starts again on an empty disk."""
        self._logs.clear()
        for node in list(self.runs):
            self.restart(node)

    def resend(self):
        self._unsent = defaultdict(list, {node: log[:] for node, log in self._logs.items()})

    def send_only(self, node, entries):
        self.ledger.book([replace_time(each, self.now) for each in self._logs[node][:entries]])

    def deliver(self, *deliveries, node="g"):
        self.report(node, deliveries=deliveries)

    def answer(self, number, tenant="acme"):
        """A whole request on east, with 10 rows."""
        self.report("h1", part("east", 3, (number, number, 0, 10, self.now), tenant=tenant))
        self.deliver(ended(number, "completed", tenant, began=self.now))

    def send(self, session, born=0):
        """One sending of acme's request 1, with 10 rows."""
        self.report("h6", part("solo", 0, (1, session, 0, 10, self.now)))
        self.deliver(ended(1, "completed", began=self.now, born=born))

    def ask(self, by="stage", *, is_sure=True, **fields):
        if self.judges_anew:
            with self.db.transaction():
                self.db.execute("DELETE FROM usage_final")
        work = Search(self.db, Query(tuple(by.split()), **fields), Collected(self.now, is_sure))
        found = [line for lines in work.steps() for line in lines]
        if History(self.db, self.stream.read).has_promise():
            self.stream.save(self.db)
        return found, work.answer()

    def export(self, by, **fields):
        lines, answer = self.ask(by, **fields)
        return lines, answer.gaps

    def bill(self, **period):
        lines = self.ask("tenant", tenant="acme", **period)[0]
        return [(each["rows"], each["completion_tokens"], each["completed"]) for each in lines]

    def close_past_gaps(self, until):
        """As releases before 0.15.0 did, when a period that no gap touched was read."""
        with transaction(self.db):
            update(self.db, closed=until)

    def accept_all(self):
        for gap in self.ask(every_gap=True)[1].gaps:
            self.ledger.accept(gap.id, self.now)

    def accept_loss(self):
        (gap,) = (gap for gap in self.ask()[1].gaps if gap.cause == LOST and not gap.accepted)
        self.ledger.accept(gap.id, self.now)

    def head(self):
        with transaction(self.db) as head:
            return head

    def rows(self, **fields):
        return sum(line["rows"] for line in self.ask(by="generation", **fields)[0])

    def gaps(self, **fields):
        return " ".join(gap.cause for gap in self.ask(**fields)[1].gaps if not gap.accepted)

    def only_gap(self):
        gaps = self.ask()[1].gaps
        assert len(gaps) == 1
        return gaps[0]

    def size(self, table):
        with self.db.transaction():
            return self.db.execute(f"SELECT COUNT(*) FROM usage_{table}")[0][0]


def in_each_order(books, *facts):
    """Book them on a copy of the ledger for each order, one by one and all at once."""
    image, positions, log = books.db.image(), books.positions.copy(), books.stream.records[:]
    for order in itertools.permutations(facts):
        for is_at_once in False, True:
            books.db = books.ledger._db = InMemory(image)
            books.positions, books.stream = positions.copy(), UsageStream(log)
            arrivals = [books.arrival(node, *parts, deliveries=word) for node, parts, word in order]
            for batch in [arrivals] if is_at_once else [[each] for each in arrivals]:
                books.ledger.book(batch)
            books.checkpoint(1)
            yield


def replace_time(arrival, at):
    return Arrival(arrival.role, arrival.node, at, arrival.report)


def role_of(node):
    return "gateway" if node in GATEWAYS else "agent"


class OldTables:
    """What the conversion is given."""

    def __init__(self, db):
        self.has_table, self.rows = db.has_table, db.execute


def converted(old, now=NOW):
    """Books on the log that this old store becomes."""
    books = Books(InMemory(), nodes=())
    books.stream = UsageStream()
    with old.transaction():
        for payload in payloads(OldTables(old), now):
            books.stream.append(payload)
    books.change_leader()
    return books


def restore(db, folder):
    """Run a dump of a ledger that an earlier release wrote."""
    script = (folder / "ledger.sql").read_text()
    if not db.path:
        script = script.replace("X'", "'\\x")
    with db.transaction():
        for statement in script.split(";\n")[1:-2]:
            db.execute(statement)
    return db
