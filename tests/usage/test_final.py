"""A period that was complete once never changes, whatever is logged, delayed or lost later."""

from collections import Counter
from contextlib import closing
from itertools import pairwise
from unittest.mock import patch

import numpy as np
from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, invariant, rule

from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.protocol.usage import RANGE
from ringserve.usage import booking
from ringserve.usage.accounting import RANKED
from ringserve.usage.gaps import LOST
from tests.usage.books import NOW, Books, ended
from tests.usage.model import RINGS, part

NODES = st.sampled_from(["h1", "h3", "h4", "g"])
AGES = st.sampled_from([0, 1, 400, 5000, 90_000])
"""Enough to cross an hour, a day, and the span past which a request is filed twice."""
GROUPINGS = ("stage", "day tenant", "request")


class Periods(RuleBasedStateMachine):
    def __init__(self):
        super().__init__()
        self.few_attempts = patch.object(booking, "MAX_ATTEMPTS", 2)
        self.few_attempts.start()
        self.books = Books(InMemory(), ["h1", "h3", "h4", "g"])
        self.attempts, self.final, self.copy = {}, {}, (None, {})
        self.reopened, self.cache = {}, b""

    def teardown(self):
        self.few_attempts.stop()
        with closing(self.books.db):
            self.books.silent.clear()
            self.books.checkpoint(1)
            self.is_final()
            self.periods_add_up()

    @rule(session=st.integers(1, 6), host=NODES, stage=st.integers(0, 2), rows=st.integers(1, 9))
    def run_rows(self, session, host, stage, rows):
        began = self.attempts.setdefault(session, self.books.now)
        name, start = sorted(RINGS)[session % 2 * 2], session // 3
        self.books.report(
            host, part(name, stage, (session // 6, session, start, start + rows, began))
        )

    @rule(request=st.integers(0, 1), node=NODES, age=AGES, result=st.sampled_from(RANKED),
          tokens=st.integers(0, 5), cached=st.integers(0, 3))  # fmt: skip
    def deliver(self, request, node, age, result, tokens, cached):
        began = self.books.now - age
        self.books.deliver(ended(request, result, "acme", began, tokens, cached), node=node)

    @rule(node=NODES, later_s=AGES)
    def one_checkpoint(self, node, later_s):
        self.books.now += later_s
        self.books.report(node, through=self.books.now)

    @rule(node=NODES)
    def fall_silent_or_return(self, node):
        self.books.silent ^= {node}

    @rule(host=st.sampled_from(["h1", "h3", "h4"]))
    def lose_a_host_from_its_ring(self, host):
        self.books.silent.add(host)
        self.books.now += 1
        self.books.leave(host)

    @rule(node=NODES)
    def crash(self, node):
        self.books.now += 1
        self.books.restart(node, closing=True)

    @rule(host=st.sampled_from(["h1", "h3", "h4"]), whole=st.booleans(), parts=st.integers(1, 2))
    def restart_with_rows_left_behind(self, host, whole, parts):
        left = []
        for _ in range(parts):
            session = len(self.attempts) + 7
            began = self.attempts[session] = self.books.now
            left.append(part("east", 0, (session, session, 0, 5, began)))
        self.books.now += 1
        self.books.restart(host, closing=whole, left=left)

    @rule()
    def accept_every_gap(self):
        for gap in self.books.ask()[1].gaps:
            self.books.ledger.accept(gap.id, self.books.now)

    @rule()
    def back_up(self):
        self.copy = self.books.backup(), dict(self.final)

    @rule()
    def copy_the_cache(self):
        self.cache = self.books.db.image()

    @rule(has_old_cache=st.booleans())
    def change_leader(self, has_old_cache):
        self.books.change_leader(self.cache * has_old_cache)

    @rule(is_restored=st.booleans())
    def rebuild_the_ledger(self, is_restored):
        self.lose_ledger(is_restored)
        self.books.silent.clear()
        self.books.checkpoint()

    def lose_ledger(self, is_restored):
        image, final = self.copy if is_restored else (None, {})
        self.reopened |= self.final
        self.final = dict(final)
        self.books.now += 1
        self.books.lose_ledger(image)

    @rule(later_s=AGES, length=AGES, age=AGES, by=st.sampled_from(GROUPINGS))
    def export(self, later_s, length, age, by):
        self.books.checkpoint(later_s)
        until = self.books.now - age
        lines, answer = self.books.ask(by, since=until - length - 1, until=until)
        if all(gap.accepted for gap in answer.gaps):
            self.final.setdefault((by, answer.since, until), (lines, answer.gaps))

    @invariant()
    def is_final(self):
        for (by, since, until), report in self.final.items():
            assert self.books.export(by, since=since, until=until) == report
        for (by, since, until), (lines, _) in self.reopened.items():
            again, gaps = self.books.export(by, since=since, until=until)
            assert again == lines or any(gap.cause == LOST or not gap.accepted for gap in gaps)

    def periods_add_up(self):
        def sums(**period):
            counts = Counter()
            for line in self.books.ask("generation", **period)[0]:
                counts.update(line | {"generation": 0, "model": 0})
            return counts

        edges = sorted({NOW - 10**6, self.books.now + 1, *(until for *_, until in self.final)})
        total = Counter()
        for since, until in pairwise(edges):
            total.update(sums(since=since, until=until))
        assert +total == +sums() and not -total


TestPeriods = Periods.TestCase
TestPeriods.settings = settings(
    max_examples=150, stateful_step_count=40, deadline=None, derandomize=True
)


class PeriodsWithLostLogs(Periods):
    """A new ledger may get only the start of a log. A period is then the same, or has a gap."""

    def __init__(self):
        super().__init__()
        self.through = Counter()
        self.report, self.books.report = self.books.report, self.report_if_possible

    def report_if_possible(self, node, *parts, **fields):
        """A host that has left its rings gets no work, so no report waits for any of its log.

        It may still log what it had done before.
        """
        run = self.books.journal[self.books.runs[node]]
        began = [each.began for each in fields.get("deliveries", ())]
        began += (at for each in parts for at in np.frombuffer(each.ranges, RANGE)["began"])
        if not began or max(self.through[run.number], *began) <= run.idle_since:
            self.report(node, *parts, **fields)
            self.through[run.number] = fields.get("through", self.through[run.number])

    @rule(node=NODES, host=st.sampled_from(["h1", "h3", "h4"]), accept=st.booleans())
    def report_after_a_cut(self, node, host, accept):
        self.lose_a_host_from_its_ring(host)
        self.run_rows(len(self.attempts) % 6 + 1, host, 0, 3)
        self.one_checkpoint(node, 1)
        if accept:
            self.accept_every_gap()
        self.export(5, 0, 0, "stage")
        self.books.now += 1
        self.books.silent.clear()
        self.books.checkpoint()
        self.export(1, 1, 0, "stage")

    @rule(node=NODES, entries=st.integers(0, 4), is_restored=st.booleans())
    def lose_the_ledger_and_the_end_of_a_log(self, node, entries, is_restored):
        self.lose_ledger(is_restored)
        self.books.send_only(node, entries)
        self.books.silent = {node}
        self.books.checkpoint()


TestPeriodsWithLostLogs = PeriodsWithLostLogs.TestCase
TestPeriodsWithLostLogs.settings = TestPeriods.settings


def test_a_period_that_has_not_begun_is_not_complete():
    with closing(InMemory()) as db:
        books = Books(db)
        books.checkpoint(10)
        assert books.gaps(since=books.now) == ""
        assert books.gaps(since=books.now + 60) == "the period has not ended"
