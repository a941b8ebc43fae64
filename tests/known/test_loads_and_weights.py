"""A load serves the whole release that was meant, and soon."""

import pickle

import pytest
from safetensors.numpy import load_file, save

from ringserve.backends.folder import WEIGHTS
from ringserve.loader.rollout import copies
from ringserve.protocol import operator as op
from ringserve.protocol.plan.values import PlanError
from ringserve.weights.pinning import read_plan
from tests.backends.models import tiny_model
from tests.known.marks import given, known
from tests.loader.disks import WithDisks
from tests.loader.scenes import PAIR, Answering, begin, cut_off, lose, roll_back
from tests.loader.world import Node, World, plan
from tests.weights import releases
from tests.weights.releases import release, upload

plan_file = releases.plan
ON_H1, ON_H2 = plan("a", {"east": "h1"}), plan("b", {"east": "h2"})


def is_refused(path, before=None):
    try:
        read_plan(path, earlier=lambda _: before and before.inventory)
    except PlanError:
        return True
    return False


@known("half an upload has the same bytes as a release that changes only those files")
@pytest.mark.parametrize("new", ["model-1.safetensors", "config.json"])
def test_a_folder_with_no_manifest_that_is_half_overwritten_is_refused(tmp_path, plan_file, new):
    path = plan_file(folder := release(tmp_path / "v1"))
    before = read_plan(path)[1] if new == "config.json" else None
    upload(release(tmp_path / "v2", seed=1, rope_theta=5e5), folder, new)
    assert is_refused(path, before)


@known("a pickle is not opened, and a trainer's checkpoint is another state of the model")
@pytest.mark.parametrize("file", ["pytorch_model.bin", "checkpoint-9/v_head.safetensors"])
def test_an_unused_head_in_a_pickle_or_a_checkpoint_folder_is_refused(tmp_path, plan_file, file):
    tensors = load_file((folder := tiny_model(tmp_path / "v1")) / WEIGHTS)
    head = {"v_head.weight": tensors["model.norm.weight"].copy()}
    given(not is_refused(plan_file(folder)))
    (spare := folder / file).parent.mkdir(exist_ok=True)
    spare.write_bytes(pickle.dumps(tensors | head) if spare.suffix == ".bin" else save(head))
    assert is_refused(plan_file(folder))


@known("only the end of the gateway's lease shows that it is not just cut off")
def test_a_load_completes_once_a_gateway_that_was_lost_with_its_ring_is_forgotten():
    world = World("h1 h2", "g1 g2")
    world.load(ON_H1)
    cut_off(world, "g2 h1")
    world.run(4)
    given(world.ask(op.Forget("gateway", "g2")) == op.Done())
    assert isinstance(world.load(ON_H2), op.Settled)


@known("running answers come before a ring that needs their room")
def test_a_swap_s_new_ring_takes_its_standby_from_a_long_drain():
    world = Answering("h1 h2")
    world.load(ON_H1)
    world["g1"].busy = world["h1"].busy = True
    begin(world, plan("b", {"east": "h2"}, "h1", strategy="swap"))
    lose(world, "h2", 60)
    assert "b" in world["h1"].running().values()


@known("every list of tensors that a node needs travels in one message")
def test_a_rollback_s_weights_are_copied_however_long_the_lists_of_tensors_are(monkeypatch):
    monkeypatch.setattr(copies, "MAX_PLANS_BYTES", 0)
    world = WithDisks()
    for model in "ab":
        world.load(plan(model, PAIR))
        world.deleted.add(model)
    given(isinstance(world.ask(op.Replace("h2", "h3")), op.Done))
    lose(world, "h2")
    assert not world.lacking(roll_back(world).generation)


@known("the gateway and the hosts may all be clones, whose originals still run")
def test_a_load_completes_after_a_power_cut_that_gave_every_host_a_new_address():
    world = World("h1 h2")
    world.load(ON_H1)
    world.set_up(False, "g1", "h1")
    world.run(4)
    world.nodes["g1"] = Node("gateway", "g1", world["g1"].known, incarnation=2)
    world.nodes["h1"] = Node("agent", "h1", world["h1"].known, incarnation=2, port=2)
    world.run(5)
    assert isinstance(world.load(ON_H2), op.Settled)


@known("only a host in contact can show that an earlier boot has lost the ring")
def test_a_load_completes_after_a_reboot_while_a_drained_ring_s_hosts_are_off():
    world, rings = World("h1 h2"), {"east": "h1", "west": "h2"}
    world.load(plan("a", rings))
    world.set_up(False, "g1")
    world.run(4)
    world.nodes["g1"] = Node("gateway", "g1", world["g1"].known, incarnation=2)
    world.run(1)
    given(isinstance(world.ask(op.Drain(rings=("west",))), op.Done))
    world["h2"].up = False
    assert isinstance(world.load(plan("b", rings)), op.Settled)


@known("only the hosts that the last move has left are remembered")
def test_a_load_completes_after_a_reboot_and_two_moves_in_the_first_host_s_absence():
    world = World("h1 h2 h3")
    world.load(ON_H1)
    world.set_up(False, "g1", "h1")
    world.run(4)
    world.nodes["g1"] = Node("gateway", "g1", world["g1"].known, incarnation=2)
    world.run(1)
    for old, new in ("h1", "h2"), ("h2", "h3"):
        given(isinstance(world.ask(op.Replace(old, new)), op.Done))
    world.set_up(True, "h1")
    world.run(5)
    assert isinstance(world.load(ON_H2), op.Settled)
