"""A stolen credential reaches no further than its node was assigned.

A loader's earlier key can only retire or halt, through a node that has not been heard since.
"""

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
from ringserve.protocol.fence import Move, Tombstones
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


def unload_that_only_the_gateway_hears(world):
    """The loader's disk and its machine's memory are then lost."""
    world.run(1)
    world.set_up(False, "h1", "h2")
    world.holders_away = True
    world.restart()
    assert not world.ask(Unload(1)).has_copy
    assert world["g1"].known.tombstones.covers_generation(1)
    world.holders_away, world.pending, world.memo = False, [], None
    world.set_up(True, "h1", "h2")


@pytest.mark.parametrize("before", [0, 3, 4, 5])
@pytest.mark.parametrize("after", [0, 1, 2, 3, 4, 5, 6, 3 * 40])
def test_no_rotations_undo_an_unload_that_only_a_gateway_heard(folder, before, after):
    world = World("h1 h2", signer=rotated(folder, before))
    world.load(plan("a", {"east": "h1 h2"}))
    unload_that_only_the_gateway_hears(world)
    world.signer = rotated(folder, after)
    world.restart()
    world.observers.append(lambda: sent.extend(n.sent for n in world.core.fleet.joined()))
    sent = []
    world.run(6)
    assert not world.placed() and not any(each and each.loads for each in sent)
    assert list(world.problems()) == ["nothing_loaded"]


def test_a_witness_is_believed_however_long_the_others_have_had_later_keys(folder):
    world = World("h1 h2", signer=credentials.signer(folder))
    world.load(plan("a", {"east": "h1 h2"}))
    unload_that_only_the_gateway_hears(world)
    world.set_up(False, "g1")
    for _ in range(3):
        world.signer = rotated(folder)
        world.restart()
        world.run(6)
    assert world.placed()
    world.set_up(True, "g1")
    world.run(6)
    assert not world.placed() and list(world.problems()) == ["nothing_loaded"]


def test_an_unload_by_a_loader_that_is_a_step_behind_outlasts_the_rotation(folder):
    world = World("h1 h2", signer=rotated(folder))
    world.load(plan("a", {"east": "h1 h2"}))
    world.signer = rotated(folder, 1)
    world.core.sign_with(rotated(folder, 1))
    unload_that_only_the_gateway_hears(world)
    world.signer = rotated(folder, 1)
    world.restart()
    world.run(6)
    assert not world.placed()


def test_the_keys_that_release_0_10_kept_in_its_file_are_believed(folder):
    keys = [rotated(folder).signers[0] for _ in range(3)]
    path = folder.folder / "credentials" / "loader.pem"
    certificate, end, rest = path.read_text().partition("-----END CERTIFICATE-----\n")
    former = rest[rest.index("-----BEGIN PUBLIC KEY-----") :]
    path.write_text(f"{certificate}{end}dropped key {keys[0].hex()}\n{former}")
    assert credentials.signer(folder).earlier == tuple(keys[:2])
    assert (signer := rotated(folder)).earlier == tuple(keys) and len(signer.signers) == 1


@pytest.mark.parametrize("steps", [3, 4, 6])
@pytest.mark.parametrize("lie", ["tombstone", "plan"])
def test_an_earlier_key_moves_no_stage_to_a_thief(folder, steps, lie):
    world = World("h1 h2 h3", signer=(leaked := credentials.signer(folder)))
    world.load(plan("a", {"east": "h1 h2"}))
    placed, known = world.placed(), world["g1"].known
    if lie == "tombstone":
        moves = frozenset({Move(1, "east", 1, ("h3", "h2"))})
        known = replace(known, tombstones=Tombstones(moves=moves))
    else:
        [assigned] = known.loads
        load = replace(assigned.load, plan=plan("a", {"east": "h3 h2"}), placements={"east": 1})
        known = replace(known, loads=(replace(assigned, load=load),))
    world["h3"].known = leaked.sign(replace(known, seal=None))
    world.signer = rotated(folder, steps)
    world.restart()
    world.run(6)
    [ring] = world.core.state.rings()
    assert (ring.id.placement, ring.ring.stage_hosts) == (0, ("h1", "h2"))
    assert placed <= world.placed()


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
    world.core.sign_with(world.signer)
    world.run(1)
    thief.known = leaked.sign(replace(thief.known, tombstones=Tombstones(((1, 1),))))
    world.restore_latest()
    world.recover()
    assert world.states() == {1: "serving"}


@pytest.mark.parametrize("steps", [0, 1, 2, 3, 6])
def test_a_mark_shows_that_every_copy_went_back_after_any_rotations(folder, steps):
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
    assert "halted" in world.problems() and not world.placed()


@pytest.mark.parametrize("steps", [3, 4, 6])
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
    del stored["file_checksum"]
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


@pytest.mark.parametrize("later_steps", [0, 1, 3])
def test_a_revoked_key_retires_nothing_even_under_a_name_that_was_never_heard(folder, later_steps):
    world = World(signer=(leaked := credentials.signer(folder)))
    world.load(plan("a"))
    thief = world["h2"]
    thief.known = leaked.sign(replace(thief.known, tombstones=Tombstones(((1, 2**53),))))
    thief.mark = leaked.mark(replace(thief.mark, index=2**53))
    rotated(folder, 6)
    assert (credentials.revoke(folder), credentials.revoke(folder)) == (2, 0)
    world.signer = rotated(folder, later_steps)
    world.restart()
    world.run(6)
    assert world.core.sure and 1 in world.core.state.live
    assert world.core.state.next_generation < 2**53


def test_keys_are_revoked_only_after_a_rotation_and_with_every_node_in_contact(cluster):
    cluster.up(cluster.plan(ring("east", "h1", 12)), "--spare-hosts", "h2,h3,h4")
    cluster.run("credentials", "rotate")
    assert "finish it first" in cluster.run("credentials", "revoke", check=False).stderr
    cluster.run("credentials", "rotate", "--all")
    cluster.kill("h2", whole_host=True)
    wait_for(
        lambda: not all(n["connected"] for n in cluster.json("status")["nodes"]),
        "the loader to miss h2",
    )
    assert "agent h2 is away" in cluster.run("credentials", "revoke", check=False).stderr
    assert credentials.signer(Cluster(cluster.folder)).earlier
    cluster.restart("h2")
    wait_for(lambda: not cluster.run("credentials", "revoke", check=False).returncode, "all nodes")
    assert not credentials.signer(Cluster(cluster.folder)).earlier
    cluster.restart("loader")
    assert cluster.json("load", cluster.plan(ring("east", "h1", 12), model=cluster.model(2)))
