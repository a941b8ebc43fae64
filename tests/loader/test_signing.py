"""A loader believes only what a loader has signed, on the core alone."""

import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from ringserve.loader.journal.records import Entry, RunsNoted
from ringserve.protocol import credentials, signing
from ringserve.protocol.cluster import Cluster, Settings
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId, Tombstones
from ringserve.protocol.operator import Done, Unload
from tests.loader.world import World, placement, plan

THIEF = signing.Signer(Ed25519PrivateKey.generate())


def with_load(known, states=None, **changes):
    [assigned] = known.loads
    changed = replace(assigned, load=replace(assigned.load, **changes))
    return replace(known, loads=(replace(changed, states=states or assigned.states),))


LIES = {
    "load": lambda known: replace(with_load(known, generation=9), highest_generation=9),
    "amendment": lambda known: with_load(known, share=0.0),
    "state": lambda known: with_load(known, {"east": RingState.DRAINING}),
    "retirement": lambda known: replace(known, tombstones=Tombstones(((1, 2**53),))),
    "numbers": lambda known: replace(known, term=2**53, highest_generation=2**53),
}
DISGUISES = {
    "edited": lambda lie: lie,
    "unsigned": lambda lie: replace(lie, seal=None),
    "resealed": THIEF.sign,
    "noticed": lambda lie: replace(THIEF.sign(lie), seal=lie.seal),
}


@pytest.fixture
def cluster(tmp_path):
    credentials.issue(tmp_path)
    Settings("id", ("127.0.0.1:1",)).write(tmp_path)
    return Cluster(tmp_path)


@pytest.fixture
def world(cluster):
    world = World(signer=credentials.signer(cluster))
    world.load(plan("a"))
    return world


def rotate(cluster):
    while credentials.rotate(cluster) != "finish":
        pass
    return credentials.signer(cluster)


@pytest.mark.parametrize("disguise", DISGUISES)
@pytest.mark.parametrize("lie", LIES)
def test_a_false_memory_changes_nothing(world, lie, disguise):
    written, term = list(world.disk), world.term
    world["h1"].known, world["h1"].link = DISGUISES[disguise](LIES[lie](world["h1"].known)), None
    world["h1"].incarnation += 1
    world.run(10)
    records = [
        msgspec.msgpack.decode(entry, type=Entry).record for entry in world.disk[len(written) :]
    ]
    assert all(isinstance(record, RunsNoted) for record in records), "only the new process is news"
    assert world.term == term


@pytest.mark.parametrize("journal", ["kept", "lost"])
def test_a_node_whose_news_is_not_signed_is_named_and_left_as_it_is(world, journal):
    lie = world["h1"].known = LIES["retirement"](world["h1"].known)
    world.restart() if journal == "kept" else world.restore_latest()
    problems = {problem.kind: problem.text for problem in world.status().problems}
    assert problems.get("unsigned_news", "").startswith("agent h1 remembers changes")
    if journal == "lost":
        assert world.recover() == Done()
    assert world["h1"].known is lie
    world["h1"].known = None
    world.run(10)
    assert world.placed() == placement(1, plan("a"))
    assert "unsigned_news" not in [problem.kind for problem in world.status().problems]


def test_a_retirement_that_a_node_heard_from_a_peer_reaches_an_old_journal(world):
    copy, before = world.backup(), {n: world[n].known for n in world.nodes}
    world.ask(Unload(1))
    refusal = signing.refusal(world["h2"].known, RingId(1, 0, "east"))
    for name, known in before.items():
        world[name].mark = None
        world[name].known = signing.convinced(known, refusal) if name == "h1" else known
    world.put_back(copy)
    assert world.states() == {1: "retired"}


def test_a_backup_is_recovered_after_any_number_of_rotations(world, cluster):
    for _ in range(3):
        world.core.sign_with(rotate(cluster))
        world.run(1)
    world.signer = rotate(cluster)  # No node hears of the last one.
    world.restore_latest()
    assert world.recover() == Done()
    assert world.states() == {1: "serving"}


def test_a_standby_that_is_one_step_behind_believes_the_leader(world, cluster):
    credentials.rotate(cluster)
    world.signer = credentials.signer(cluster)
    credentials.rotate(cluster)
    world.core.sign_with(credentials.signer(cluster))
    world.run(1)
    world.restore_latest()
    assert world.recover() == Done()
    assert world.states() == {1: "serving"}


def test_after_two_rotations_a_key_signs_nothing_but_its_old_memories_do_no_harm(world, cluster):
    stolen, old = world.signer, world["h1"].known
    rotate(cluster)
    world.signer = rotate(cluster)
    world.set_up(False, "h1")
    world.restart()
    world.run(3)  # The loader hears h2 under the new key.
    world.set_up(True, "h1")
    assert world["h1"].known == old
    world["h2"].known = stolen.sign(LIES["retirement"](old))
    world.restart()
    assert world.states() == {1: "serving"} and "halted" not in world.problems()
    world.run(1)
    assert world["h1"].known.term > old.term
