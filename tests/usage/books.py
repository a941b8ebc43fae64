"""A real ledger, with made-up nodes and a made-up journal."""

from collections import Counter, defaultdict

from msgspec.structs import replace

from ringserve.protocol.usage import Closed, Delivery, Entry, Query, Report, Run
from ringserve.usage.booking import Arrival
from ringserve.usage.ledger import Ledger
from ringserve.usage.log import LENGTH, pack
from ringserve.usage.search import Collected, Search
from ringserve.usage.tables import TABLES
from tests.usage.model import RINGS, part, request_id, ring_id

NOW = 1_800_000_000.0  # On the hour.
NODES = (*(f"h{n}" for n in range(1, 7)), "g")


def ended(number, result, tenant="acme", began=NOW, tokens=3, cached=0):
    counts = (8, cached, tokens) if tokens else (0, 0, 0)
    return Delivery(request_id(number), 1, tenant, began, result, *counts, f"cmpl-{number}")


class Books:
    """The hosts of `RINGS` and the gateway g. What a silent node logs waits until it is not."""

    def __init__(self, db, nodes=NODES):
        self.db, self.ledger, self.now = db, Ledger(db), NOW
        self.journal, self.runs, self.silent = {}, {}, set()
        self.positions = Counter()
        self._logs, self._unsent = defaultdict(list), defaultdict(list)
        for node in nodes:
            self.begin(node)
            self.report(node, rings=tuple((ring_id(name), RINGS[name]) for name in RINGS))

    def begin(self, node):
        self.runs[node] = number = max(self.runs.values(), default=0) + 1
        self.journal[number] = Run(number, role_of(node), node, self.now)
        self.share()

    def leave(self, node):
        run = self.journal[self.runs[node]]
        self.journal[run.number] = replace(run, idle_since=self.now, revised_at=self.now)
        self.share()

    def share(self):
        news, dropped = self.ledger.share_runs(self.journal, self.now)
        self.journal |= {run.number: run for run in news}
        for number in dropped:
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
            self.ledger.book([replace_time(each, self.now) for each in self._unsent.pop(node)])

    def checkpoint(self, later_s=0):
        self.now += later_s
        for node in self.runs.keys() - self.silent:
            self.report(node, through=self.now)
        self.share()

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

    def lose_ledger(self, *, forgetting=False, **journal):
        """`forgetting`: the journal learns nothing from it first."""
        if not forgetting:
            self.share()
        with self.db.transaction():
            for table in TABLES:
                self.db.execute(f"DROP TABLE usage_{table}")
        self.ledger.open(self.now, has_a_past=True, **journal)
        self.share()
        self.resend()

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

    def ask(self, by="stage", **fields):
        work = Search(self.db, Query(tuple(by.split()), **fields), Collected(self.now, {1: 0}))
        return [line for lines in work.steps() for line in lines], work.answer()

    def export(self, by, **fields):
        """The lines and gaps of all pages."""
        lines, gaps, export, after = [], [], None, None
        while after or not export:
            query = Query(tuple(by.split()), after=after, **fields)
            work = Search(self.db, query, None if after else Collected(self.now, {1: 0}), export)
            lines += (line for some in work.steps() for line in some)
            gaps += work.answer().gaps
            export, after = work.export, work.answer().more
        return lines, gaps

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


def replace_time(arrival, at):
    return Arrival(arrival.role, arrival.node, at, arrival.report)


def role_of(node):
    return "gateway" if node in ("g", "g2") else "agent"
