"""What is kept, staged and parked."""

import pytest
from msgspec.structs import replace

from ringserve.backends.interface import Layout
from ringserve.host.keeper.holdings import SECOND_CRASH_S, Holdings, StageId, StageNote, WeightsId
from ringserve.host.keeper.staging import RETRY_S, Shelf, WeightsNote, to_park
from ringserve.host.stage.messages import Failed
from ringserve.proof.plans import ring
from ringserve.protocol.control import Load, Staged, Staging
from ringserve.protocol.fence import RingId
from tests.loader.world import PIN, plan

LAYOUT = Layout((4,), 1000, 10)
STAGE = StageId(RingId(7, 1234, "east"), 1, WeightsId.of(PIN, (2, 3)), "", 8)
ASSIGNED = {(STAGE.ring, STAGE.index)}
EAST = ring("east", "h1 h1 h1 h2", 12)
STAGING = Staging(Load(7, 1234, plan(), PIN), (EAST,), ((0, 2), (3, 5), (6, 8)))


def serving():
    holdings = Holdings(print)
    holdings.assign(ASSIGNED)
    holdings.ready(STAGE, "memory", LAYOUT, pid=5)
    return holdings


def test_memory_outlives_one_kill_but_not_a_failure_or_a_second_kill_soon_after():
    holdings = serving()
    for now in (100, 100 + SECOND_CRASH_S):
        holdings.ended(STAGE, by_itself=False, now=now)
        assert holdings.claim(STAGE).memory == "memory"
    holdings.ended(STAGE, by_itself=False, now=101 + SECOND_CRASH_S)
    assert holdings.claim(STAGE) is None
    holdings = serving()
    holdings.ended(STAGE, by_itself=True, now=100)
    assert holdings.claim(STAGE) is None


def test_a_stage_that_is_no_longer_assigned_keeps_nothing_even_if_it_is_ready_late():
    holdings = serving()
    assert list(holdings.kept) == [STAGE]
    holdings.assign(set())
    holdings.ready(STAGE, "memory", LAYOUT, pid=5)
    assert not holdings.kept


def test_a_start_with_another_size_frees_the_old_memory():
    holdings = serving()
    holdings.ended(STAGE, by_itself=False, now=100)
    assert holdings.claim(replace(STAGE, blocks=9)) is None
    assert not holdings.kept


def test_an_orphan_that_differs_in_anything_is_killed():
    for other in (
        replace(STAGE, ring=RingId(7, 99, "east")),
        replace(STAGE, index=2),
        replace(STAGE, weights=WeightsId.of(PIN, (2, 4))),
        replace(STAGE, weights=WeightsId.of(replace(PIN, arithmetic="other"), (2, 3))),
        replace(STAGE, device="cuda:1"),
        replace(STAGE, blocks=9),
    ):
        killed = []
        holdings = Holdings(killed.append)
        holdings.inherit(StageNote(other, LAYOUT, pid=5), "orphan")
        assert holdings.claim(STAGE) is None
        holdings.assign(ASSIGNED)
        assert killed == ["orphan"] and not holdings.kept


def test_an_orphan_is_kept_until_an_assignment_does_not_claim_it():
    killed = []
    holdings = Holdings(killed.append)
    holdings.inherit(StageNote(STAGE, LAYOUT, pid=5), "claimed")
    holdings.inherit(StageNote(replace(STAGE, index=2), LAYOUT, pid=6), "left")
    holdings.claim(STAGE)
    assert killed == []
    holdings.assign(ASSIGNED)
    assert killed == ["left"] and list(holdings.kept) == [STAGE]


def test_inherited_weights_are_kept_until_an_assignment_does_not_want_them():
    for staging, host_bytes in ([], 0), ([STAGING], 1000):
        shelf = Shelf()
        shelf.inherit(WeightsNote(WeightsId.of(PIN, (0, 2)), LAYOUT), "memory")
        assert shelf.host_bytes == 1000
        shelf.assign(staging)
        assert shelf.host_bytes == host_bytes


def test_slices_are_read_two_at_a_time_and_a_failure_is_reported_and_tried_later():
    shelf = Shelf()
    shelf.assign([STAGING])
    first, second = shelf.next_read(0), shelf.next_read(0)
    assert shelf.next_read(0) is None
    shelf.read_ended(first, Failed("other bytes", bad_model=True), 1)
    third = shelf.next_read(1)
    for weights in (second, third):
        shelf.read_ended(weights, (LAYOUT, "memory"), 2)
    assert shelf.status == (Staged(7, 2, 3, "other bytes", True, 2 * LAYOUT.weight_bytes),)
    assert shelf.next_read(2) is None
    assert shelf.next_read(1 + RETRY_S) == first
    shelf.read_ended(first, (LAYOUT, "memory"), 12)
    assert (shelf.status, shelf.host_bytes) == ((Staged(7, 3, 3, ready_bytes=3000),), 3000)
    shelf.assign([])
    assert (shelf.status, shelf.host_bytes) == ((), 0)


@pytest.mark.parametrize(
    "change",
    [{"generation": 8, "load_id": 99}, {"plan": replace(STAGING.load.plan, model="elsewhere")}],
)
@pytest.mark.parametrize("ends_late", [False, True])
def test_a_failed_read_is_not_held_against_a_later_load_of_the_same_weights(change, ends_late):
    earlier = replace(STAGING, slices=((0, 2),))
    later = replace(earlier, load=replace(earlier.load, **change))
    shelf = Shelf()
    shelf.assign([earlier])
    weights = shelf.next_read(0)
    if ends_late:
        shelf.assign([later])
    shelf.read_ended(weights, Failed("other bytes", bad_model=True), 1)
    shelf.assign([later])
    assert shelf.status == (Staged(later.load.generation, 0, 1),)
    assert shelf.next_read(1) == weights
    shelf.read_ended(weights, Failed("still other bytes", bad_model=True), 2)
    shelf.assign([later])
    assert shelf.status == (Staged(later.load.generation, 0, 1, "still other bytes", True),)
    assert shelf.next_read(2) is None


def test_a_process_is_parked_for_each_device_that_may_need_one():
    slots = [("east", 0), ("east", 1), ("east", 2)]
    assert to_park("h1", slots[:1] * 2, []) == 1
    assert to_park("h1", slots, []) == 2
    assert to_park("h1", slots, [STAGING]) == 3
    assert to_park("h2", [("east", 3)], [STAGING]) == 1
    assert to_park("spare", [], [STAGING]) == 3
    assert to_park("spare", [], [STAGING, STAGING]) == 6, "a takeover in a reload starts both"


def test_weights_that_one_stage_finds_damaged_serve_no_other_start():
    holdings = serving()
    other = replace(STAGE, ring=RingId(8, 99, "east"))
    holdings.assign({*ASSIGNED, (other.ring, other.index)})
    holdings.ready(other, "the same weights", LAYOUT, pid=6)
    holdings.doubt(STAGE, (0, 0))
    holdings.ended(STAGE, by_itself=True, now=100)
    assert holdings.usable(STAGE) is None
