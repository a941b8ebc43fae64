"""A stolen credential reaches no further than its node was assigned, nor past a rotation."""

import json
from base64 import b64encode

import msgspec
import pytest
from msgspec.structs import replace

from ringserve.backends.inventory import Inventory, Piece
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.protocol import credentials
from ringserve.protocol.cluster import Cluster, Settings
from ringserve.protocol.control import Assignment
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.operator import Save, Unload
from ringserve.protocol.signing import is_granted
from tests.cli.clients import answered_by
from tests.loader.world import PIN, World, plan


@pytest.fixture
def folder(tmp_path):
    credentials.issue(tmp_path)
    Settings("id", ("127.0.0.1:1",)).write(tmp_path)
    return Cluster(tmp_path)


def rotated(folder, steps=3):
    for _ in range(steps):
        credentials.rotate(folder)
    return credentials.signer(folder)


@pytest.mark.parametrize("steps", [3, 4])
def test_after_a_rotation_with_no_loader_a_leaked_key_retires_nothing(folder, steps):
    world = World(signer=(leaked := credentials.signer(folder)))
    world.load(plan("a"))
    world.signer = rotated(folder, steps)
    world["h2"].known = leaked.sign(
        replace(world["h2"].known, tombstones=Tombstones(((1, 2**53),)))
    )
    world.restart()
    assert world.states() == {1: "serving"}


def test_after_one_rotation_a_leaked_loader_s_key_halts_nothing(folder):
    world = World(signer=(leaked := credentials.signer(folder)))
    world.load(plan("a"))
    world.core.sign_with(signer := rotated(folder))
    world.run(2)
    world.signer, thief = signer, world["h2"]
    thief.known = leaked.sign(replace(thief.known, sequence=2**53))
    thief.mark = leaked.mark(replace(thief.mark, index=2**53))
    world.restart()
    world.run(6)
    assert world.core.sure


def test_after_one_rotation_a_leaked_loader_s_key_misleads_no_recovery(folder):
    world = World(signer=(leaked := credentials.signer(folder)))
    world.load(plan("a"))
    world.signer, thief = rotated(folder), world["h2"]
    thief.known = leaked.sign(replace(thief.known, tombstones=Tombstones(((1, 1),))))
    world.restore_latest()
    world.recover()
    assert world.states() == {1: "serving"}


@pytest.mark.parametrize("steps", [0, 1, 2, 3, 6])
def test_a_mark_shows_that_every_copy_went_back_until_a_rotation_drops_its_key(folder, steps):
    world = World("h1 h2", signer=credentials.signer(folder))
    world.load(plan("a", {"east": "h1 h2"}))
    copy = world.backup()
    world.set_up(False, "h1", "h2")
    world.ask(Unload(1))
    world.signer = rotated(folder, steps)
    world.put_back(copy)
    world.run(6)
    world.set_up(True, "h1", "h2")
    world.run(6)
    if steps < 3:
        assert "halted" in world.problems() and not world.placed()
    else:
        assert "gateway g1" in world.problems()["unsigned_news"]


@pytest.mark.parametrize("steps", [3, 4])
@pytest.mark.parametrize("is_restored", [False, True])
def test_after_one_rotation_a_leaked_loader_s_key_retires_nothing(folder, steps, is_restored):
    world = World(signer=(leaked := credentials.signer(folder)))
    world.load(plan("a"))
    world.signer, thief = rotated(folder, steps), world["h2"]
    world.core.sign_with(world.signer)
    world.run(1)
    thief.known = leaked.sign(replace(thief.known, tombstones=Tombstones(((1, 2**53),))))
    world.restore(world.backup()) if is_restored else world.restart()
    world.run(6)
    if is_restored:
        world.recover()
    assert world.core.sure and world.states() == {1: "serving"}


@pytest.mark.parametrize("steps", [0, 3])
@pytest.mark.parametrize("part", ["term", "index"])
def test_marks_that_most_nodes_forge_halt_no_sound_store(folder, part, steps):
    world = World("h1 h2 h3 h4", "g1", credentials.signer(folder))
    world.load(plan("a"))
    for name in "h1", "h2", "h3":
        world[name].mark = replace(world[name].mark, **{part: 2**53})
    world.signer = rotated(folder, steps)
    world.restart()
    world.run(10)
    assert "halted" not in world.problems()


def test_a_leaked_key_retires_nothing_on_a_running_cluster(cluster):
    cluster.up(cluster.plan(ring("east", "h1", 12)), "--spare-hosts", "h2")
    leaked = credentials.signer(folder := Cluster(cluster.folder))
    cluster.kill("loader")
    key = b64encode(rotated(folder).signers[0]).decode()
    cluster.restart("loader")
    path = cluster.node("h2").state_dir / "assignment.json"
    wait_for(lambda: json.loads(path.read_text())["known"]["signers"] == [key], "the new key")
    for name in "loader", "h2":
        cluster.kill(name)
    stored = json.loads(path.read_text())
    known = replace(
        msgspec.convert(stored["known"], Assignment, str_keys=True),
        tombstones=Tombstones(((1, 1),)),
    )
    path.write_bytes(msgspec.json.encode(stored | {"known": leaked.sign(known)}))
    for name in "h2", "loader":
        cluster.restart(name)
    wait_for(lambda: "unsigned_news" in cluster.problems() or not cluster.stages(), "h2's news")
    assert answered_by(cluster) == 1


def test_a_node_is_granted_its_own_layers_and_only_their_hosts_get_a_url_s_password(folder):
    def told():
        return {node.name: node.shares.shares[0] for node in world.core.fleet.joined()}

    world = World("h1 h2", signer=credentials.signer(folder))
    pin = replace(PIN, inventory=Inventory((("f", 1),), ((0,),), (Piece(0, 0, 1, "d", 0),)))
    world.ask(Save(1, plan("a", {"east": "h1"}), pin, private_url="https://me:zebra@127.0.0.1/a"))
    assert {name for name, share in told().items() if "zebra" in repr(share)} == {"h1"}
    assert {name for name, share in told().items() if share.grant.layers} == {"h1"}
    old = told()["h1"].grant
    world.core.sign_with(rotated(folder))
    world.run(1)
    assert is_granted(told()["h2"].signers, "agent", "h1", told()["h1"].grant)
    assert not is_granted(told()["h2"].signers, "agent", "h1", old)
