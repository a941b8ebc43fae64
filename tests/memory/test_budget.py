"""An agent hands out only the room that its devices have, and splits it by need."""

from random import Random

from msgspec.structs import replace

from ringserve.backends.interface import Layout, Sizes
from ringserve.host.agent import instructions as do
from ringserve.host.keeper.holdings import StageId, StageNote, WeightsId
from ringserve.host.memory.device import Allocation, Device
from ringserve.host.memory.quotas import Cache, split
from ringserve.host.stage.messages import Resized
from ringserve.protocol.fence import RingId
from ringserve.protocol.ring import CacheSize, Need
from ringserve.rows import cache_blocks
from tests.safeguards.rig import EPOCH, LIMITS, RING, Follower, assignment

SIZES = Sizes(134, (30,), (1,))
"""Weights of 30, and a cache of 100 blocks beside the probes' 4."""


def keeping(blocks):
    """The bitmap of a cache of so many blocks."""
    return ((1 << 104) - (1 << 4 + blocks)).to_bytes(13, "little")


def add(device, generation, weights):
    stage = StageId(RingId(generation, 1, "east"), 0, WeightsId(weights, (0, 0)), "", 104)
    device.allocations.append(Allocation.of(stage, SIZES))
    return device.allocations[-1]


def resize(device, allocation, blocks):
    assert device.resize(allocation, keeping(blocks))
    allocation.resized()


def full_device(usable=lambda stage: None):
    device = Device(usable)
    old = add(device, 1, b"old")
    assert device.admit(old, 0, 0)
    resize(device, old, 100)
    return device, old


def test_new_weights_wait_until_the_old_stage_has_released_their_room():
    device, old = full_device()
    new = add(device, 2, b"new")
    assert not device.admit(new, 0, 1)
    assert device.quota(old)[0] == 4 + 66
    assert device.resize(old, keeping(66))
    assert not device.admit(new, 0, 2)
    old.resized()
    assert device.admit(new, 0, 3)
    assert device.weight_bytes + device.cache_bytes == 134


def test_a_cache_grows_only_by_what_another_has_released_and_gets_all_back_in_the_end():
    device, old = full_device()
    resize(device, old, 66)
    new = add(device, 2, b"new")
    assert not device.resize(old, keeping(67)), "that room is for the new weights"
    assert device.admit(new, 0, 1)
    resize(device, old, 60)
    assert not device.resize(new, keeping(7))
    resize(device, new, 6)
    new.leaving = True
    assert device.quota(old)[0] == 4 + 60
    device.ended(new)
    assert device.quota(old)[0] == 4 + 100


def test_a_stage_awaits_answers_only_if_their_end_will_make_its_room():
    device, old = full_device()
    new, too_large = add(device, 2, b"new"), add(device, 3, b"large")
    too_large.weight_bytes = 100
    for held in 66, 67:
        old.demand = (held,) * len(Need)
        assert device.answers_hold_room_of(new) == (held == 67)
        assert not device.answers_hold_room_of(too_large)


def test_equal_weights_need_no_room():
    notes = {}
    device, old = full_device(lambda stage: notes.get(stage.weights))
    notes[old.stage.weights] = StageNote(old.stage, Layout((), 30, 1), copy=old.copy)
    again = add(device, 3, b"old")
    assert not device.admit(again, 0, 1)
    assert device.quota(old)[0] == 4 + 96
    resize(device, old, 96)
    assert device.admit(again, 0, 2)
    assert device.weight_bytes == 30


def test_a_stage_waits_for_equal_weights_that_are_still_loading():
    device = Device(lambda stage: None)
    first, second = add(device, 1, b"same"), add(device, 3, b"same")
    assert device.admit(first, 0, 0)
    assert not device.admit(second, 0, 0)


def test_nothing_starts_beside_an_earlier_agents_memory_until_its_size_is_known():
    notes = {}
    device = Device(notes.get)
    old, new = add(device, 1, b"old"), add(device, 2, b"new")
    notes[old.stage] = StageNote(old.stage, Layout((), 30, 1), copy=(1, 0))
    assert device.admit(old, 0, 1)
    assert not device.admit(new, 0, 1)
    old.ready(None, lacks=34)
    assert device.admit(new, 0, 2)


def test_running_answers_come_before_prompts_and_young_blocks_before_old_ones():
    old, new = (
        Cache((30, 35, 35, 35, 40, 45, 90), 1, 100),
        Cache((5, 6, 16, 26, 30, 50, 50), 1, 100),
    )
    assert split(41, [old, new]) == [35, 6]
    assert split(61, [old, new]) == [35, 26]
    assert split(95, [old, new]) == [45, 50]
    assert split(1000, [old, new]) == [100, 100]


def test_quotas_never_exceed_the_room_and_leave_at_most_a_block_each():
    random = Random(1)
    for _ in range(500):
        caches = [
            Cache(tuple(sorted(random.sample(range(99), 7))), random.randint(1, 9), 100)
            for _ in range(random.randint(1, 3))
        ]
        quotas = split(room := random.randrange(1500), caches)
        pairs = list(zip(quotas, caches, strict=True))
        left = room - sum(quota * each.block_bytes for quota, each in pairs)
        assert left >= 0
        assert set(quotas) == {100} or left < sum(each.block_bytes for each in caches)


def test_a_heartbeat_says_that_a_stage_has_followed_only_once_it_has():
    host = Follower()
    size = CacheSize(EPOCH, 1, (), b"\xf0")
    assert not host.heartbeat(size=size).size.followed
    assert not host.heartbeat(size=size).size.followed
    assert len(host.take(do.ResizeCache)) == 1
    host.say(Resized())
    assert host.heartbeat(size=size).size.followed


def test_a_late_heartbeat_or_another_epochs_releases_nothing():
    host = Follower()
    host.heartbeat(size=CacheSize(EPOCH, 2, (), b""))
    for epoch, number in (EPOCH, 1), (EPOCH + 1, 3):
        host.heartbeat(size=CacheSize(epoch, number, (), b"\xf0"))
        assert not host.take(do.ResizeCache)


def awaiting_room(*, goes_round=False):
    host = Follower()
    host.stage.memory.ready(Layout((), 4000, 4), lacks=0)
    known = assignment(host.hosts, RING, RingId(8, 1, "east"), sequence=2)
    old, new = known.loads
    if goes_round:
        (new,) = assignment("h1 h2 h7", RingId(8, 1, "east")).loads
    sizes = Sizes(4000 + 4 * cache_blocks(LIMITS.cache_rows), (1000,) * 12, (1,) * 12)
    pin = replace(new.load.pin, digests={"weights": "other"}, sizes=sizes)
    new = replace(new, load=replace(new.load, pin=pin))
    host.call("assign", replace(known, loads=(old, new)))
    return host


def test_heartbeats_that_never_get_round_do_not_keep_a_rings_cache_from_new_weights():
    host = awaiting_room()
    down_since = host.now
    while not host.take(do.ResizeCache):
        assert host.now < down_since + LIMITS.hung_s + 1
        host.heartbeat(size=CacheSize(EPOCH, 1, (), None))
        host.tick()


def test_a_paused_ring_keeps_its_cache_as_long_beside_a_load_that_goes_round_a_host():
    host = awaiting_room(goes_round=True)
    down_since = host.now
    while not host.take(do.ResizeCache):
        assert host.now < down_since + LIMITS.hung_s + 1
        host.tick()
    assert host.now >= down_since + LIMITS.hung_s


def test_a_ring_that_stays_down_loses_its_cache_to_new_weights():
    host = awaiting_room()
    down_since = host.now
    while not host.take(do.ResizeCache):
        assert host.now < down_since + LIMITS.hung_s + 1
        host.tick()
    assert host.now >= down_since + LIMITS.hung_s
    assert not host.take(do.StartStage)
    host.say(Resized())
    assert [each.load.generation for each in host.take(do.StartStage)] == [8]


def test_a_pause_of_8_s_costs_no_cache_while_a_load_leaves_one_of_the_ring_s_hosts_out():
    host = awaiting_room(goes_round=True)
    end = host.now + 8
    while host.now < end:
        host.tick()
    assert not host.take(do.ResizeCache)
