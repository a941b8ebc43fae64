"""Whom a node asks, when it gives up, and what it prunes."""

import pytest

from ringserve.backends.interface import Pin
from ringserve.backends.inventory import Inventory, Piece
from ringserve.protocol.weights import Chunk, Route, Share, Shares
from ringserve.weights.choices import FINAL_S, Choices, Miss, Search, Stored, to_prune
from ringserve.weights.stock import Report, Stock
from tests.known.marks import known

URL = "s3://bucket/v7"
PIECES = Piece(0, 0, 10, "first", 0), Piece(0, 10, 10, "second", 1)
PIN = Pin("any", "", 2, 4, {}, inventory=Inventory((("file", 20),), ((0,), (1,)), PIECES))


def one_round(choices, miss, now=0.0):
    """Who was asked, and whether the failure is final."""
    search, asked = Search(PIECES[0]), []
    while supplier := choices.next_supplier(search, now):
        asked.append(supplier.name)
        choices.missed(search, supplier, miss, "", now, now)
    return asked, choices.round_failed(search, now)[0]


def at_depth_two():
    return Choices(Share(1, URL, PIN, frozenset([0]), {0: Route(2, ("b", "a"), ("d",))}, ("h",)))


def test_peers_are_asked_before_the_source():
    assert one_round(at_depth_two(), Miss.SILENT)[0] == ["b", "a", "d", "h", URL]


def test_a_host_behind_one_that_is_trying_goes_to_the_source_only_in_its_turn():
    choices = at_depth_two()
    assert [URL in one_round(choices, Miss.TRYING)[0] for _ in range(6)] == [False, False, True] * 2


def test_only_what_waiting_cannot_mend_becomes_final():
    for miss in Miss.LACKS, Miss.WRONG, Miss.SILENT:
        choices = at_depth_two()
        finals = [one_round(choices, miss, now)[1] for now in (0, FINAL_S / 2, FINAL_S)]
        assert finals == [False, False, miss is not Miss.SILENT]


def test_a_first_host_tells_of_its_failure_before_the_second_has_lost_patience():
    first, second = (Choices(Share(1, URL, PIN, frozenset([0]), {0: Route(n)})) for n in (0, 1))
    search, now = Search(PIECES[0]), 1.0
    while (pause_s := first.round_failed(search, now)[1]) and not first.concerns_chain(search, now):
        now += pause_s
        assert now < second.patience_s(PIECES[0])
    assert now >= 1 + FINAL_S


def test_the_oldest_unneeded_weights_go_first():
    stored = [Stored(name, 10, at) for at, name in enumerate(["rollback", "a", "b", "c", "live"])]
    keep = {"rollback", "live"}
    assert to_prune(stored, keep, budget=30, short=0) == []
    assert to_prune(stored, keep, budget=15, short=0) == ["a", "b"]
    assert to_prune(stored, keep, budget=30, short=1) == ["a"]
    assert to_prune(stored, keep, budget=0, short=999) == ["a", "b", "c"]


@pytest.mark.parametrize(("kept", "then"), [({"old"}, {"old", "new"}), (set(), set())])
def test_a_halted_loaders_shares_take_nothing_from_what_runs(kept, then):
    stock = Stock()
    stock.assign(Shares((Share(1, URL, PIN, frozenset([0])),), keep=frozenset(kept)))
    stock.heard(Report(*stock.orders, folder="/depot", fetched=True))
    for number in -1, -2:
        share = Share(number, f"{URL}/new", PIN, frozenset([1]))
        stock.assign(Shares((share,), keep=frozenset(["new"]), besides=True))
        assert list(stock.orders.values()) == [number]
        assert (stock.folder(URL, PIN, [0]), stock.shares.keep) == ("/depot", then)


def test_layers_that_are_there_do_not_wait_for_those_that_are_added():
    stock = Stock()
    stock.assign(Shares((Share(1, URL, PIN, frozenset([0])),)))
    assert stock.folder(URL, PIN, [0]) is None
    [first] = stock.orders
    stock.heard(Report(first, folder="/depot", fetched=True))
    stock.assign(Shares((Share(1, URL, PIN, frozenset([0, 1])),)))
    stock.heard(Report(first, folder="/depot", fetched=True))
    assert (stock.folder(URL, PIN, [0]), stock.folder(URL, PIN, [1])) == ("/depot", None)
    stock.doubt(PIN)
    assert stock.folder(URL, PIN, [0]) is None


def pass_on(choices, host, bytes_per_s, *, was_whole=True, since=0):
    for second in range(since, since + 60):
        choices.paces.received(host, Chunk(bytes_per_s, 0, was_whole), second)


def test_a_host_turns_away_from_a_ring_s_host_that_passes_weights_on_very_slowly():
    pass_on(choices := at_depth_two(), "b", 1000)
    assert one_round(choices, Miss.SILENT)[0] == ["a", "b", "d", "h", URL]


@pytest.mark.parametrize(("bytes_per_s", "was_whole"), [(1000, False), (10**9, True)])
def test_a_host_that_keeps_up_or_is_fast_keeps_its_follower(bytes_per_s, was_whole):
    pass_on(choices := at_depth_two(), "b", bytes_per_s, was_whole=was_whole)
    assert choices.next_supplier(Search(PIECES[0]), 60).name == "b"


def test_a_host_goes_back_to_a_slow_one_if_the_other_is_slower():
    pass_on(choices := at_depth_two(), "b", 1000)
    pass_on(choices, "a", 500, since=60)
    assert choices.next_supplier(Search(PIECES[0]), 120).name == "b"


@pytest.mark.parametrize("miss", Miss)
def test_a_slow_host_is_asked_before_any_origin_and_first_once_the_other_has_failed(miss):
    pass_on(choices := at_depth_two(), "b", 1000)
    search = Search(PIECES[0])
    choices.missed(search, choices.next_supplier(search, 60), miss, "", 60, 60)
    assert choices.next_supplier(search, 60).name == "b"
    assert choices.next_supplier(Search(PIECES[0]), 60).name == "b"


@known("a host that has missed once is never timed again")
def test_one_broken_link_does_not_send_a_host_back_to_a_slow_one_for_good():
    pass_on(choices := at_depth_two(), "b", 1000)
    search = Search(PIECES[0])
    choices.missed(search, choices.next_supplier(search, 60), Miss.SILENT, "", 60, 60)
    pass_on(choices, "b", 1000, since=60)
    assert choices.next_supplier(Search(PIECES[0]), 3600).name == "a"
