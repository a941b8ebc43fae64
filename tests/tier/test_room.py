"""Tiers share their host's memory, and tenants share a tier."""

from hashlib import blake2b
from random import Random

from ringserve.head.tier import index as indexes
from ringserve.head.tier.index import Index
from ringserve.host.memory.tiers import COUNTED_BYTES, Holding, HostMemory, grant, held_bytes
from ringserve.host.stage.messages import TierSize

TESSALY = TierSize(375_000, 524_288, 23_200_000_000, is_counted=True)


def fill(tiers, memory, most_bytes, growing):
    """Each tier follows its grant, and those that grow do so first."""
    for _ in range(40):
        grant(tiers, memory)
        for tier in growing:
            tier.may_hold(10**9)
        assert held_bytes(tiers) <= most_bytes
        for tier in tiers:
            tier.held = min(tier.held, tier.granted)


def test_a_new_generation_takes_half_the_hosts_room_as_the_old_one_gives_it_up():
    old, new = ([Holding(TESSALY), Holding(TESSALY)] for _ in range(2))
    room = COUNTED_BYTES - 100_000_000_000
    memory = HostMemory(staged_bytes=lambda: 100_000_000_000)
    fill(old, memory, room, old)
    assert [each.held for each in old] == [375_000] * 2
    fill(old + new, memory, room, old + new)
    assert all(abs(each.held - room / 4 / TESSALY.block_bytes) < 5 for each in old + new)


def test_real_tiers_leave_room_for_a_reload_and_give_way_to_other_programs():
    tiers = [Holding(TierSize(10_000, 10, reserved_bytes=1000)) for _ in range(2)]
    others = 2000
    memory = HostMemory(lambda: (10_000 - others - held_bytes(tiers), 10_000))
    fill(tiers, memory, 5000, tiers)
    assert held_bytes(tiers) == 5000
    others = 9000
    fill(tiers, memory, 5000, tiers)
    assert held_bytes(tiers) == 0


def sequence(name):
    return lambda at: blake2b(f"{name} {at}".encode(), digest_size=16).digest()


def index_of(quota):
    index = Index()
    index.quota = quota
    return index


def test_a_flood_leaves_another_tenant_half_of_its_even_share():
    index = index_of(4000)
    index.extend(sequence("quiet"), 3000, 1)
    for number in range(500):
        index.extend(sequence(number), 50, 2)
    assert index.length(sequence("quiet"), 3000) == 1000
    assert index.by_tenant[2] == 3000


def test_short_prompts_do_not_grow_the_index_without_end(monkeypatch):
    monkeypatch.setattr(indexes, "MAX_RUNS", 100)
    index = index_of(4000)
    for number in range(500):
        index.extend(sequence(number), 1, number)
    assert index.blocks == 100
    assert index.length(sequence(499), 1)


def test_an_index_gives_each_block_the_place_that_it_was_last_spilled_to():
    random, index, contents = Random(1), index_of(60), {}
    for _ in range(3000):
        path = "".join(random.choices("aaaab", k=random.randrange(1, 30)))
        digests = [sequence(path[: at + 1])(0) for at in range(len(path))].__getitem__
        match random.randrange(8):
            case 0:
                index.forget(digests, random.randrange(len(path)))
            case 1:
                index.quota = random.randrange(80)
                contents |= dict.fromkeys(index.shrink(20))
            case _:
                if run := index.extend(digests, len(path), path[0] == "a"):
                    spilled = map(digests, range(run.start, run.end))
                    contents.update(zip(run.places, spilled, strict=True))
        start, end = random.randrange(len(path)), index.length(digests, len(path))
        found = [contents[place] for place in index.places(digests, start, len(path))]
        assert found == list(map(digests, range(start, end)))
        index.check_invariants()
