"""A host that was given up comes back as a standby only of plans that had it."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from ringserve.loader.journal.intent import edit
from ringserve.loader.journal.records import Entry, Intended
from ringserve.protocol import operator as op
from ringserve.protocol.plan.diff import on_running_hosts
from ringserve.protocol.plan.schema import Limits
from tests.loader.scenes import in_force, loaded, lose, pause, with_standbys
from tests.loader.world import PIN, World, plan


@pytest.mark.parametrize("keeps_hosts", [False, True])
def test_a_host_that_only_an_earlier_plan_named_gets_no_stages(keeps_hosts):
    world = with_standbys("h7", {"east": "h1 h2"})
    lose(world, "h2")
    world.load(plan("b", {"east": "h1 h3"}, "h7"))
    world.run(5)
    lose(world, "h3")
    assert in_force(world, 2) == (1, "h1 h7")
    if keeps_hosts:
        today = world.ask(op.GetLoad("today")).load.plan
        world.load(on_running_hosts(plan("c", {"east": "h1 h3"}, "h7"), today))
    world["h2"].up = True
    world.run(70)
    lose(world, "h1", 20)
    assert not world["h2"].running()


def test_a_load_keeps_its_hosts_if_an_unload_ends_a_replace_at_that_moment():
    world = loaded("a", {"east": "h1 h2"})
    world["h3"].slow_starts.add("a")
    world.begin(op.Replace("h2", "h3"))
    world.run(1)
    written = plan("b", {"east": "h1 h2"})
    saving = world.begin(op.Save(77, written, PIN))
    world.begin(op.Unload(1))
    world.answer(saving)
    assert world.ask(op.Wait(2, plan=written)) == op.Settled(2)
    assert in_force(world, 2) == (0, "h1 h2")


@pytest.mark.parametrize("amends", [False, True])
def test_keep_hosts_keeps_a_spare_whose_stages_a_plan_gave_to_another_standby(amends):
    rings = {"east": "h1 h2 h3"}
    world = with_standbys("h7", rings)
    pause(world, "h3", 20)
    world.run(70)
    lose(world, "h1", 20)
    world.ask(op.Amend(plan("a", rings, "h7"), PIN)) if amends else world.load(
        plan("b", rings, "h7")
    )
    world.run(10)
    today = world.ask(op.GetLoad("today")).load.plan
    assert today.rings[0].hosts == ("h7", "h2", "h3")
    last = world.load(on_running_hosts(plan("c", rings, "h7"), today)).generation
    world["h1"].up = True
    world.run(70)
    lose(world, "h2", 20)
    assert in_force(world, last) == (1, "h7 h1 h3")


def test_a_replace_after_keep_hosts_leaves_the_recovered_host_a_spare():
    rings = {"east": "h1 h2"}
    world = with_standbys("h3", rings)
    pause(world, "h2", 20)
    world.run(70)
    today = world.ask(op.GetLoad("today")).load.plan
    world.load(on_running_hosts(plan("b", rings, "h3"), today))
    assert world.ask(op.Replace("h3", "h7")) == op.Done()
    lose(world, "h3")
    lose(world, "h1", 20)
    assert in_force(world, 2) == (2, "h2 h7")


def test_a_plan_loads_though_one_standby_was_the_last_to_relieve_both_its_lost_hosts():
    rings = {"east": "h1 h2"}
    world = with_standbys("h7 h8", rings)
    lose(world, "h1", 20)
    lose(world, "h2", 20)
    world["h1"].up = True
    world.run(70)
    today = world.ask(op.GetLoad("today")).load.plan
    world.load(on_running_hosts(plan("b", rings, "h7 h8"), today))
    pause(world, "h8", 20)
    lose(world, "h1", 20)
    assert in_force(world, 2) == (2, "h7 h8")
    assert isinstance(world.load(plan("c", rings, "h7 h8")), op.Settled)
    assert sorted(in_force(world, 3)[1].split()) == ["h7", "h8"]


@pytest.mark.parametrize("then", ["nothing", "load", "keep hosts", "load what is shown"])
def test_a_returned_host_stands_by_for_every_ring_that_shared_its_stand_in(then):
    world = World("h1 h2 h3 h4 h5")
    world.load(plan("a", {"east": "h1 h2", "west": "h3 h4"}, "h5"))
    pause(world, "h2", 20)
    world.run(70)
    assert in_force(world) == (1, "h1 h5") and not world["h2"].running()
    new = plan("b", {"east": "h1 h2", "west": "h3 h4"}, "h5")
    today = world.ask(op.GetLoad("today")).load.plan
    loads = {"load": new, "keep hosts": on_running_hosts(new, today)}
    if then != "nothing":
        assert world.load(loads.get(then, today), force=True).generation == 2
    lose(world, "h4", 70)
    assert [each.ring for each in world["h2"].running()] == ["west"]


def test_a_host_that_recovers_after_a_load_gets_no_stage_of_a_ring_that_does_not_name_it():
    world = World("h1 h2 h3 h4")
    world.load(plan("a", {"east": "h2 h4"}, "h1"))
    lose(world, "h2", 20)
    assert in_force(world) == (1, "h1 h4")
    world.load(plan("b", {"east": "h1 h3"}, "h1"))
    assert in_force(world, 2) == (0, "h1 h3")
    lose(world, "h3")
    world["h2"].up = True
    world.run(140)
    assert not world["h2"].running()


def test_a_returned_host_stands_by_for_another_model_that_shared_its_stand_in():
    world = World("h1 h2 h3")
    world.load(plan("a", {"east": "h1"}, "h3"))
    world.load(replace(plan("z", {"west": "h2"}, "h3"), name="other"), beside=True)
    pause(world, "h1", 20)
    world.run(70)
    lose(world, "h2", 20)
    assert list(world["h1"].running().values()) == ["z"]


@pytest.mark.parametrize("amends", [False, True])
def test_with_no_automatic_spares_a_plan_that_names_the_host_lets_it_back_in(amends):
    def manual(hosts, standby):
        return replace(plan("a", {"east": hosts}, standby), limits=Limits(spare_after_s=0))

    world = World()
    world.load(manual("h1 h2", "h3"))
    pause(world, "h2", 20)
    world.run(70)
    assert world.status().rings[0].standby == ()
    named = manual("h1 h3", "h2")
    world.ask(op.Amend(named, PIN)) if amends else world.load(named, force=True)
    world.run(5)
    assert world.status().rings[0].standby == ("h2",)


def test_a_spare_that_0_11_0_added_to_the_plan_in_force_stays_one():
    world = with_standbys("h7", {"east": "h1 h2"})
    lose(world, "h2")
    written = plan("b", {"east": "h1 h7"}, "h7")
    world.load(plan("b", {"east": "h1 h7"}, "h7 h2"))

    def as_then(entry):
        entry = msgpack.decode(entry, type=Entry)
        if isinstance(record := entry.record, Intended):
            old = edit(
                record.intent, lambda t: replace(t, written=written) if t.release == 2 else t
            )
            entry = replace(entry, record=replace(record, intent=old))
        return msgpack.encode(entry)

    world.put_back(map(as_then, world.disk))
    assert world.core.state.intents[1].want.written == written
    world["h2"].up = True
    world.run(70)
    assert world.status().rings[0].standby == ("h2",)


def test_a_replaced_host_is_no_standby_for_standing_in_elsewhere():
    world = World("h1 h2 h3 h4")
    world.load(plan("a", {"east": "h1 h2"}))
    assert world.ask(op.Replace("h2", "h3")) == op.Done()
    world.load(replace(plan("z", {"west": "h4"}, "h2"), name="other"), beside=True)
    lose(world, "h4", 20)
    assert list(world["h2"].running().values()) == ["z"]
    assert world.core.state.live[1].rings["east"].ring.standby == ()


def test_nor_for_standing_in_within_another_generation_of_its_ring():
    world = World("h1 h2 h3")
    world.load(plan("a", {"east": "h1 h2"}, "h2"))
    world.load(plan("b", {"east": "h1 h2"}), share=0.5)
    assert world.ask(op.Replace("h2", "h3")) == op.Done()
    lose(world, "h1", 20)
    assert set(world["h2"].running().values()) == {"a"}
    assert world.core.state.live[2].rings["east"].ring.standby == ()


def test_a_stand_in_of_another_generation_is_no_spare_while_its_own_ring_still_uses_it():
    world = World("h1 h2 h3")
    world.load(plan("a", {"west": "h2"}, "h1"))
    world.load(plan("b", {"east": "h1", "west": "h2"}, "h3"), share=0.5)
    world.set_up(False, "h3")
    lose(world, "h2", 20)
    on_h1 = {(each.generation, each.ring) for each in world["h1"].running()}
    assert on_h1 == {(1, "west"), (2, "east")}


def test_a_host_that_was_replaced_in_another_model_is_no_spare_for_standing_in():
    world = World("h1 h2 h3 h4 h5")
    world.load(plan("a", {"west": "h3"}, "h2"))
    world.load(plan("b", {"west": "h3"}, "h5"), share=0.5)
    world.load(replace(plan("z", {"east": "h2"}, "h5"), name="other"), beside=True)
    assert world.ask(op.Replace("h2", "h4")) == op.Done()
    world.set_up(False, "h5")
    lose(world, "h3", 20)
    assert set(world["h2"].running().values()) == {"a"}
