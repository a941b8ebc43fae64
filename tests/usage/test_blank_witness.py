"""A node that has lost its assignment, but not its usage log, vouches for no lost journal."""

import pytest
from msgspec.structs import replace

from ringserve.proof.simulator.books import InMemory
from ringserve.protocol.usage import Run
from ringserve.usage import gaps
from tests.loader.world import World, plan
from tests.usage.books import NOW, Books
from tests.usage.model import part

LOST = "the journal was lost"


def test_the_journal_and_the_nodes_remember_which_runs_came_with_no_assignment():
    def flags():
        return {run.number: run.came_blank for run in world.core.state.runs.values()}

    world = World("h1", "g1")
    world["g1"].incarnation = 2
    world.load(plan("a", {"east": "h1"}))
    world["h1"].incarnation, world["g1"].incarnation, world["g1"].known = 3, 4, None
    world.restart()
    world.run(10)
    assert flags() == {1: True, 2: True, 3: False, 4: True}
    world.disk = []
    world.restart()
    world.run(10)
    assert flags() == {1: True, 2: True, 3: False, 4: True}


def test_a_copy_of_a_run_from_an_older_release_does_not_hide_that_it_came_blank():
    blank = Run(1, "agent", "h1", NOW, came_blank=True)
    older = Run(1, "agent", "h1", NOW, revised_at=NOW + 1)
    assert blank.merge(older).came_blank and older.merge(blank).came_blank


def after_a_loss(*nodes):
    """They ran all the while. h6 joined and served, and is away. The journal knows only them."""
    books = Books(InMemory(), nodes)
    remembered = dict(books.journal)
    books.checkpoint(10)
    books.begin("h6")
    books.report("h6", part("solo", 0, (1, 1, 0, 10, books.now)))
    books.checkpoint(20)
    books.silent.add("h6")
    books.journal = remembered
    books.now += 10
    books.lose_ledger(forgetting=True, journal_at=0)
    books.now += 1
    return books


def come_back(books, node, *, blank):
    old = books.runs[node]
    books.runs[node] = number = max(books.runs.values()) + 1
    run = books.journal[old]
    books.journal[number] = replace(run, number=number, since=books.now, came_blank=blank)
    books.share()
    books.report(node, through=books.now)
    books.share()


def is_vouched_for(books):
    return LOST not in books.gaps(since=NOW + 5, until=NOW + 25)


@pytest.mark.parametrize("node", ["g", "h1"])
@pytest.mark.parametrize("blank", [False, True])
def test_a_lost_journal_is_a_gap_if_its_only_witness_lost_its_assignment(node, blank):
    books = after_a_loss(node)
    come_back(books, node, blank=blank)
    assert is_vouched_for(books) != blank
    books.now += 1
    come_back(books, node, blank=False)
    assert is_vouched_for(books) != blank


@pytest.mark.parametrize("order", ["h1 g", "g h1"])
@pytest.mark.parametrize("blank", ["g", "h1"])
def test_a_host_does_not_vouch_for_what_only_a_gateway_knew(order, blank):
    books = after_a_loss("h1", "g")
    for node in order.split():
        come_back(books, node, blank=node == blank)
    assert is_vouched_for(books) == (blank == "h1")


def test_a_gateway_that_loses_its_assignment_after_it_has_vouched_opens_no_period():
    books = after_a_loss("h1", "g")
    come_back(books, "h1", blank=False)
    for blank in False, True:
        come_back(books, "g", blank=blank)
        assert is_vouched_for(books)
        books.now += 1


def test_a_report_of_a_later_period_vouches_for_no_lost_journal():
    books = after_a_loss("h1", "g")
    with books.db.transaction():
        gaps.close(books.db, books.now)  # As a complete report with `--since` does.
    come_back(books, "h1", blank=False)
    come_back(books, "g", blank=True)
    assert not is_vouched_for(books)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the hosts' word is withdrawn")
@pytest.mark.parametrize("until", [NOW + 25, NOW + 41])
def test_a_gateway_that_was_written_off_and_returns_blank_opens_no_exported_period(until):
    books = after_a_loss("h1", "g")
    books.silent.add("g")
    books.checkpoint()
    for gap in books.ask()[1].gaps:
        books.ledger.accept(gap.id, books.now)
    assert not books.gaps(until=until)
    books.now += 1
    books.restart("g", closing=True)
    number = books.runs["g"]
    books.journal[number] = replace(books.journal[number], came_blank=True)
    books.checkpoint()
    assert not books.gaps(until=until)
    assert (LOST in books.gaps()) == (until < NOW + 40)


@pytest.mark.xfail(strict=True, reason="the ledger cannot tell which memory a run came with")
def test_a_gateway_that_started_once_on_an_empty_folder_vouches_when_its_own_is_back():
    books = after_a_loss("h1", "g")
    come_back(books, "h1", blank=False)
    old = books.runs["g"]
    number = max(books.runs.values()) + 1
    books.runs["elsewhere"] = number
    books.journal[number] = replace(
        books.journal[old], number=number, since=books.now, came_blank=True
    )
    books.share()
    books.now += 1
    come_back(books, "g", blank=False)
    assert is_vouched_for(books)


@pytest.mark.parametrize(
    "fast_s",
    [
        0,
        pytest.param(
            6 * 3600, marks=pytest.mark.xfail(strict=True, reason="the loss keeps its future time")
        ),
    ],
)
def test_a_run_that_began_after_a_loss_does_not_vouch_for_it_under_any_clock(fast_s):
    books = Books(InMemory(), ["g"])
    remembered = dict(books.journal)
    books.checkpoint(2)
    books.silent.add("g")
    books.begin("h6")
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW + 10)))
    books.journal = remembered
    books.now = NOW + 40 + fast_s
    books.lose_ledger(forgetting=True, journal_at=0)
    books.now = NOW + 50
    books.ledger.follow_clock(lambda: books.now)
    books.restart("g", closing=True)
    books.share()
    assert not is_vouched_for(books)
