"""`recover` on the core alone: what it offers, what it takes, and the numbers afterwards."""

import re

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from ringserve.host.keeper.holdings import ORPHAN_S
from ringserve.protocol import operator as op
from ringserve.protocol.signing import Signer
from tests.loader.losses import LOSSES, ON_H1, loaded
from tests.loader.scenes import never_starts, pass_hours, serving
from tests.loader.world import PIN, UNIX_TIME, Node, World, placement, plan, why


def live(world):
    return {g: state for g, state in world.states().items() if state != "retired"}


def test_recovery_keeps_the_loads_of_a_backup_and_disturbs_no_stage():
    world, _ = loaded(gateways="g1 g2")
    world.load(plan("b"))
    world["g1"].up = False
    world.load(plan("c"))
    world["g1"].up = True
    seen = set()
    world.observers.append(lambda: seen.add(frozenset(world.placed())))
    world.restore_latest()
    offer = world.ask(op.GetOffer())
    assert [(load.generation, load.plan) for load in offer.loads] == [(3, plan("c"))]
    assert (offer.gateways, offer.agents) == (("g1", "g2"), ("h1", "h2", "h3", "h4"))
    assert world.recover() == op.Done()
    world.restart()
    assert (live(world), world.problems()) == ({3: "serving"}, {})
    assert world.routes() == {(3, "east"), (3, "west")}
    assert seen == {frozenset(placement(3, plan("c")))}
    assert world.save(plan("c")) == op.Saved(3, joined=True)
    assert world.replayed() == world.core.state


def test_no_number_from_before_a_recovery_is_used_again(lose):
    world, copy = loaded()
    world.load(plan("b"))
    lose(world, copy)
    world.recover_anyhow()
    generation = world.load(plan("c")).generation
    assert generation > UNIX_TIME
    assert world["g1"].known.tombstones.generations == ((1, generation - 1),)
    assert world.load(plan("d")) == op.Settled(generation + 1)


def test_a_burst_of_loads_between_two_lost_journals_repeats_no_number():
    world, generations = World("", ""), []
    for _ in range(2):
        world.lose_journal()
        world.recover()
        generations += (world.save(plan("a"), force=True).generation for _ in range(10))
    assert generations == sorted(set(generations))


def test_a_recovery_under_a_slow_clock_passes_what_a_fast_one_gave_out():
    world, _ = loaded()
    world.clock_error_s = 10**6
    world.lose_journal()
    world.recover_anyhow()
    fast = world.load(plan("b")).generation
    world["h4"].up = False
    world.clock_error_s = 0
    world.lose_journal()
    world.recover_anyhow()
    assert world.load(plan("c", {"east": "h1 h2"})).generation > fast
    world["h4"].up = True
    assert "halted" not in world.problems()


def test_a_backup_is_halted_although_it_lacks_nothing_and_keeps_what_no_node_has_heard():
    world, _ = loaded()
    world.set_up(False, *world.nodes)
    world.ask(op.Unload(1))
    world.set_up(True, *world.nodes)
    world.restore(world.backup())
    offer = world.ask(op.GetOffer())
    assert offer.loads == ()
    world.recover()
    assert world.placed() == set()


def test_a_store_that_is_not_halted_is_not_recovered():
    world, _ = loaded()
    assert "not halted" in why(world.ask(op.GetOffer()))
    assert "not halted" in why(world.ask(op.Recover(start_empty=True)))
    assert live(world) == {1: "serving"}


@pytest.mark.parametrize("lands", [False, True])
def test_a_recovery_is_made_once_if_its_loader_crashes(lands):
    world, _ = loaded()
    world.restore_latest()
    version = world.ask(op.GetOffer()).version
    world.crash_at = 1, lands
    assert world.ask(op.Recover(version, change_id=7)) == op.Done()
    assert (world.crashes, len(world.core.state.recoveries)) == (1, 1)
    assert live(world) == {1: "serving"}


@pytest.fixture
def behind():
    """Only h2 and g2 know that generation 2 has replaced 1, and they are away."""
    world, copy = loaded(ON_H1, "h1 h2", "g1 g2")
    world.set_up(False, "h1", "g1")
    world.run(4)
    world.ask(op.Forget("gateway", "g1"))
    world.load(plan("b", {"east": "h2"}))
    assert live(world) == {2: "serving"}
    for node in world.nodes.values():
        node.up = not node.up
    world.restore(copy)
    return world


def test_the_operator_is_shown_who_is_absent_and_confirms_only_what_was_shown(behind):
    offer = behind.ask(op.GetOffer())
    assert [load.generation for load in offer.loads] == [1]
    assert offer.absent == ("gateway g2", "agent h2")
    behind.set_up(True, "h2", "g2")
    assert "have changed" in why(behind.ask(op.Recover(offer.version)))
    assert "nodes hold generation 2" in why(behind.recover())
    assert (2, "east", "h2") in behind.placed()


@pytest.mark.parametrize("lose", LOSSES.values(), ids=LOSSES)
def test_a_load_that_only_hosts_know_is_not_stopped_unless_the_operator_says_so(lose):
    world = only_hosts_know(lose, lambda world: world.set_up(False, "h3"))
    assert "nodes hold generation 2" in why(world.recover())
    assert world.placed() == {(2, "east", "h2")}
    assert world.recover(start_empty=True) == op.Done()
    assert world.placed() == set()


def only_hosts_know(lose, then=lambda _: None, **options):
    """The gateway's disk goes back with the store's."""
    world, copy = loaded(ON_H1)
    disk = world["g1"].known, world["g1"].mark
    world.load(plan("b", {"east": "h2", "west": "h3"}), **options)
    then(world)
    world.run(5)
    world["g1"].known, world["g1"].mark = disk
    lose(world, copy)
    return world


def test_nodes_that_return_after_a_recovery_halt_nothing_and_bring_only_tombstones(behind):
    assert behind.recover() == op.Done()
    behind.set_up(True, "h2", "g2")
    behind.run(1)
    assert behind.core.sure
    assert behind.placed() == behind.routes() == set(), "1 was retired, and 2 was not confirmed"


def test_a_load_is_not_complete_while_an_absent_gateway_may_use_the_old_ring(lose):
    world, copy = loaded(ON_H1, "h1 h2")
    world.nodes["g2"] = Node("gateway", "g2", incarnation=2)
    world.run(1)
    world.set_up(False, "h1", "g2")
    lose(world, copy)
    world.recover_anyhow()
    assert world.core.state.recoveries[-1].gateways == ("g1", "g2")
    assert "needs word from gateway g2" in why(world.load(plan("b", {"east": "h2"})))


@pytest.mark.parametrize("returns", [False, True])
def test_a_load_is_not_complete_while_an_absent_gateway_may_use_a_lost_one(returns):
    world, copy = loaded(ON_H1, "h1 h2", "g1 g2")
    disks = {name: (world[name].known, world[name].mark) for name in ("h1", "g1")}
    world.load(plan("b", {"east": "h2"}))
    world.set_up(False, "h2", "g2")
    for name, disk in disks.items():
        world[name].known, world[name].mark = disk
    world.restore(copy)
    assert world.recover() == op.Done()
    assert "needs word from gateway g2" in why(world.load(new := plan("c", {"east": "h1"})))
    world.set_up(True, "g2") if returns else world.ask(op.Forget("gateway", "g2"))
    world.run(2) if returns else pass_hours(world, 25)
    assert isinstance(world.load(new), op.Settled)
    world["g2"].up = False
    world.restart()
    world["h2"].up = True
    assert isinstance(world.load(plan("d", {"east": "h1"})), op.Settled)


def test_a_gateway_that_has_obeyed_a_recovery_is_not_awaited_by_the_next_leader():
    world, copy = loaded(gateways="g1 g2")
    world.restore(copy)
    assert world.recover() == op.Done()
    world.run(2)
    world["g2"].up = False
    world.restart()
    assert isinstance(world.load(plan("b")), op.Settled)


@pytest.mark.parametrize("when", ["in the halt", "by its list", "afterwards"])
def test_the_lease_of_a_gateway_that_a_recovery_forgets_is_waited_out(when):
    world, copy = loaded(ON_H1, "h1", "g1 g2")
    world["g2"].up = False
    world.restore(copy)
    world.run(5)
    if when == "in the halt":
        world.ask(op.Forget("gateway", "g2"))
    assert world.recover(gateways=("g1",) if when == "by its list" else None) == op.Done()
    if when == "afterwards":
        world.ask(op.Forget("gateway", "g2"))
    for hours in 24, 1:
        assert "needs word from gateway g2" in why(world.load(new := plan("b", {"east": "h1"})))
        pass_hours(world, hours)
    assert isinstance(world.load(new), op.Settled)


def test_the_operator_may_name_other_nodes_than_the_roster():
    world, _ = loaded(gateways="g1 g2")
    world.set_up(False, "g2", "h4")
    world.lose_journal()
    world.recover(start_empty=True, gateways=("g7",), agents=())
    [recovery] = world.core.state.recoveries
    assert (recovery.gateways, recovery.agents) == (("g1", "g7"), ("h1", "h2", "h3"))
    assert [row.name for row in world.status().nodes] == ["h1", "h2", "h3", "g1", "g7"]


def test_a_load_on_a_copy_that_went_unnoticed_is_not_stopped_unasked():
    world, copy = loaded(ON_H1, "h1 h2", "g1 g2")
    disks = {name: (world[name].known, world[name].mark) for name in ("h1", "h2", "g1")}
    for _ in range(3):
        world.restart()
    assert world.load(plan("b", {"east": "h1"})).generation == 2
    for name, disk in disks.items():
        world[name].known, world[name].mark = disk
    world["g2"].up, world.memo = False, None
    world.put_back(copy)
    assert world.load(plan("c", {"east": "h2"})).generation == 2
    world["g2"].up = True
    assert "nodes hold generation 2" in why(world.recover())


def test_a_host_that_returns_after_a_new_plan_loses_what_it_ran():
    world, _ = loaded(plan("a", {"east": "h1 h2"}))
    world.set_up(False, "h1", "h2")
    world["g1"].known = None
    world.lose_journal()
    world.recover(start_empty=True)
    generation = world.load(new := plan("b", {"west": "h3 h4"})).generation
    world.set_up(True, "h1", "h2")
    world.run(0.2)
    assert world.placed() == placement(generation, new)


def test_an_unload_that_only_one_host_has_heard_is_not_undone(lose):
    world, copy = loaded()
    world.set_up(False, "h1", "h2", "h3", "g1")
    world.ask(op.Unload(1))
    world.set_up(True, *world.nodes)
    lose(world, copy)
    assert world.ask(op.GetOffer()).loads == ()
    world.recover()
    assert world.placed() == world.routes() == set()


def test_an_unload_that_no_node_has_heard_is_the_operator_s_to_repeat():
    world, copy = loaded()
    world.set_up(False, *world.nodes)
    world.ask(op.Unload(1))
    world.set_up(True, *world.nodes)
    world.restore(copy)
    assert [load.generation for load in world.ask(op.GetOffer()).loads] == [1]
    world.ask(op.Unload(1))
    world.recover()
    assert world.placed() == world.routes() == set()


def test_a_canary_stays_held_and_a_promotion_made():
    world, _ = loaded()
    world.load(plan("b"), share=0.1)
    world.restore_latest()
    world.recover()
    assert world.ask(op.Wait(2)) == op.Settled(2, held=True)
    world["g1"].busy = True
    world.ask(op.Promote(2))
    world.restore_latest()
    world.recover()
    world["g1"].busy = False
    assert world.ask(op.Wait(2)) == op.Settled(2)
    assert world.placed() == placement(2, plan("b"))


def test_a_reload_goes_on_where_it_was():
    world, _ = loaded()
    world["h4"].slow_starts.add("b")
    world.save(plan("b"))
    world.run(1)
    world.restore_latest()
    world.recover()
    world["h4"].slow_starts.clear()
    assert world.ask(op.Wait(2)) == op.Settled(2)
    assert world.placed() == placement(2, plan("b"))


def test_a_load_stays_superseded():
    world = World("h1 h2")
    world.run(1)
    world["h1"].slow_models.add("a")
    world["h2"].slow_models.add("b")
    world.save(plan("a", {"east": "h1"}))
    world.run(1)
    world.save(new := plan("b", {"east": "h2"}))
    world.run(1)
    world.restore_latest()
    world.recover()
    for host in "h1", "h2":
        world[host].slow_models.clear()
    assert world.ask(op.Wait(2)) == op.Settled(2)
    assert world.placed() == placement(2, new)


def test_a_rollback_has_no_default_after_a_recovery(lose):
    world, copy = loaded()
    world.load(plan("b"))
    lose(world, copy)
    world.recover_anyhow()
    assert getattr(world.ask(op.GetLoad("previous")), "load", None) is None


def test_a_swap_that_fails_after_a_recovery_restores_the_weights_that_served_before_it():
    world, _ = loaded(ON_H1)
    world.load(plan("b", {"east": "h1"}))
    world.load(plan("x", {"east": "h1"}), share=0.1)
    world.ask(op.Abort(3))
    world.restore_latest()
    world.recover()
    world["h1"].crashing_models.add("z")
    why(world.load(plan("z", {"east": "h1"}, strategy="swap")))
    world.run(3)
    assert list(world["h1"].running().values()) == ["b"]


def test_weights_that_a_load_had_replaced_do_not_return_after_a_recovery_when_a_swap_fails():
    world, _ = loaded(ON_H1)
    world.load(plan("b", {"east": "h1"}))
    world["h1"].slow_starts.add("c")
    world.save(plan("c", {"east": "h1"}, strategy="swap"))
    world.run(1)
    world.restore_latest()
    world.recover()
    assert list(world["h1"].running().values()) == ["c"]
    world["h1"].crashing_models.add("c")
    seen = set()
    world.observers.append(lambda: seen.update(world["h1"].running().values()))
    world.run(10)
    assert seen - {"c"} == {"b"}


def test_weights_that_are_unloaded_during_a_halt_are_no_way_back_afterwards():
    world, _ = loaded(ON_H1)
    world["h1"].slow_starts.add("b")
    world.save(plan("b", {"east": "h1"}, strategy="swap"))
    world.run(1)
    world.restore_latest()
    assert world.ask(op.Unload(1)) == op.Unloaded(1)
    world.recover()
    world["h1"].crashing_models.add("b")
    world.run(10)
    assert "a" not in world["h1"].running().values()


def test_weights_that_were_rolled_back_do_not_return_after_a_recovery():
    world, _ = loaded(ON_H1)
    world.load(plan("b", {"east": "h1"}, strategy="swap"))
    world["h1"].crashing_models.add("a")
    world.roll_back()
    world.run(3)
    world.restore_latest()
    world.recover()
    seen = set()
    world.observers.append(lambda: seen.update(world["h1"].running().values()))
    world["h1"].bad_models.add("c")
    why(world.load(plan("c", {"east": "h1"}, strategy="swap")))
    world["h1"].crashing_models.clear()
    world.run(200)
    assert seen - {"c"} == {"a"}


@pytest.mark.parametrize("draining", [False, True])
def test_an_amendment_that_fails_after_a_recovery_is_undone(draining):
    world, _ = loaded(plan("a", {"east": "h1"}, strategy="swap"))
    world["h2"].slow_starts.add("a")
    world["g1"].busy = draining
    world.ask(op.Amend(plan("a", {"west": "h1 h2"}, strategy="swap"), PIN))
    world.run(3)
    world.restore_latest()
    world.recover()
    world["g1"].busy = False
    world["h2"].crashing_models.add("a")
    world.run(200)
    assert [(ring.ring, ring.healthy) for ring in world.status().rings] == [("east", True)]


def test_every_model_is_recovered():
    world, _ = loaded(ON_H1)
    world.load(replace(plan("b", {"east": "h2"}), name="other"))
    world.restore_latest()
    assert [load.plan.name for load in world.ask(op.GetOffer()).loads] == ["m", "other"]
    world.recover()
    world.run(10)
    assert world.placed() == {(1, "east", "h1"), (2, "east", "h2")}


def test_drains_undrains_and_amendments_are_as_the_backup_had_them():
    world, _ = loaded(plan("a", standby="old"), "h1 h2 h3 h4 old new")
    world.ask(op.Drain(("h1",)))
    world.ask(op.Undrain(("h1",)))
    world.ask(op.Amend(plan("a", standby="new"), PIN))
    world.ask(op.Drain(("h3",)))
    world.run(1)
    world.restore_latest()
    world.recover()
    rings = [(ring.drained, ring.standby) for ring in world.status().rings]
    assert rings == [(False, ("new",)), (True, ("new",))]


def test_a_gateway_that_returns_with_an_old_drain_does_not_undo_a_later_undrain():
    world, _ = loaded(gateways="g1 g2")
    world.ask(op.Drain(rings=("east",)))
    world["g2"].up = False
    world.restore_latest()
    world.recover()
    world.ask(op.Undrain(rings=("east",)))
    world["g2"].up = True
    world.run(1)
    assert not any(ring.drained for ring in world.status().rings)


def test_a_host_that_joined_after_the_copy_and_is_away_can_be_drained(lose):
    world, copy = loaded(ON_H1, "h1")
    world.nodes["h2"] = Node("agent", "h2", incarnation=2)
    world.run(1)
    world["h2"].up = False
    lose(world, copy)
    world.recover_anyhow()
    assert isinstance(world.ask(op.Drain(("h2",))), op.Done)
    assert "no host h3" in why(world.ask(op.Drain(("h3",))))


@pytest.mark.parametrize("is_latest", [False, True])
@pytest.mark.parametrize("draining", [False, True])
def test_a_move_that_was_made_stays_made(is_latest, draining):
    world, copy = loaded(plan("a", {"east": "h1 h2"}))
    world["h1"].busy = draining
    world.ask(op.Replace("h2", "h3", wait=False))
    world.run(3)
    world.restore(world.backup() if is_latest else copy)
    assert world.recover() == op.Done()
    world["h1"].busy = False
    world.run(5)
    assert world.placed() == {(1, "east", "h1"), (1, "east", "h3")}
    [current] = world["h3"].running()
    assert world["h2"].known.tombstones.covers(replace(current, placement=0))


def test_a_move_that_had_only_begun_leaves_a_whole_ring_and_can_be_asked_for_again():
    world, _ = loaded(ON_H1, "h1 h2")
    world["h2"].slow_starts.add("a")
    world.ask(op.Replace("h1", "h2", wait=False))
    world.run(1)
    world.restore_latest()
    world.recover()
    world["h2"].slow_starts.clear()
    world.run(10)
    assert len(world.placed()) == 1 and world.problems() == {}
    assert isinstance(world.ask(op.Replace("h1", "h2")), op.Done)
    assert world.placed() == {(1, "east", "h2")}


def test_a_backup_s_move_that_was_called_off_since_is_not_made():
    world, _ = loaded(ON_H1, "h1 h2")
    world["h2"].slow_starts.add("a")
    world.ask(op.Replace("h1", "h2", wait=False))
    world.run(1)
    copy = world.backup()
    world.run(25)
    world.restore(copy)
    world["h2"].slow_starts.clear()
    world.recover()
    world.run(10)
    assert world.placed() == {(1, "east", "h1")}


def test_a_move_after_a_recovery_does_not_use_the_number_of_one_that_was_lost():
    world, copy = loaded(ON_H1, "h1 h2 h3", "g1 g2")
    world.set_up(False, "h1", "h3", "g1")
    world.run(4)
    assert isinstance(world.ask(op.Replace("h1", "h2")), op.Done)
    world.run(1)
    world.set_up(False, "h2", "g2")
    world.set_up(True, "h3", "g1")
    world.restore(copy)
    world.recover()
    assert isinstance(world.ask(op.Replace("h1", "h3")), op.Done)
    [lost], [made] = world["h2"].running(), world["h3"].running()
    assert made.placement > lost.placement
    world.set_up(True, "h2", "g2")
    world.run(1)
    assert world.placed() == {(1, "east", "h3")}


def test_a_standby_takes_over_with_no_operator_when_a_host_is_lost_with_the_leader():
    world, _ = loaded(plan("a", {"east": "h1 h2"}, "h3"), "h1 h2 h3", "g1 g2")
    world.set_up(False, "h2", "g2")
    world.restart()
    world.run(20)
    assert world.placed() == {(1, "east", "h1"), (1, "east", "h3")}


def test_the_history_is_what_the_store_kept():
    world, _ = loaded()
    world.load(plan("b"))
    copy = world.backup()
    world.load(plan("c"))
    world.load(plan("d"))
    world.restore(copy)
    world.recover_anyhow()
    assert [row.generation for row in world.ask(op.GetHistory()).loads] == [1, 2]


@pytest.mark.parametrize("role, name", [("gateway", "g2"), ("agent", "h4")])
def test_a_node_that_is_forgotten_during_a_halt_stays_forgotten(lose, role, name):
    world, copy = loaded(ON_H1, gateways="g1 g2")
    world.load(plan("b", {"east": "h1"}))
    world[name].up = False
    lose(world, copy)
    assert world.ask(op.GetOffer()).absent == (f"{role} {name}",)
    assert world.ask(op.Forget(role, name)) == op.Done()
    world.restart()
    assert world.ask(op.GetOffer()).absent == ()
    world.recover_anyhow()
    assert name not in [row.name for row in world.status().nodes]


def test_a_node_that_was_forgotten_before_the_copy_and_came_back_is_recovered():
    world, _ = loaded(ON_H1, gateways="g1 g2")
    world["g2"].up = False
    world.run(4)
    assert world.ask(op.Forget("gateway", "g2")) == op.Done()
    copy = world.backup()
    world["g2"].up = True
    world.load(plan("b", {"east": "h1"}))
    world["g2"].up = False
    world.restore(copy)
    assert world.ask(op.GetOffer()).absent == ("gateway g2",)


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
@pytest.mark.parametrize("gateway", ["wiped", "on an old disk"])
def test_a_recovery_that_showed_nothing_loaded_starts_nothing(strategy, gateway):
    world, _ = loaded(ON_H1)
    world["h1"].slow_starts.add("b")
    world.save(plan("b", {"east": "h1"}, strategy=strategy))
    world.run(3)
    copy, disk = world.backup(), world["g1"].known
    world["h1"].slow_starts.clear()
    world.run(3)
    for generation in 1, 2:
        world.ask(op.Unload(generation))
    world["g1"].known = None if gateway == "wiped" else disk
    world.restore(copy)
    assert world.ask(op.GetOffer()).loads == ()
    world.recover()
    world.run(3)
    assert world.placed() == set()


def test_weights_whose_unload_only_hosts_have_heard_are_no_way_back():
    world, _ = loaded(ON_H1)
    world["h2"].slow_starts.add("b")
    world.save(plan("b", {"east": "h2"}, place_s=60))
    world.run(3)
    copy = world.backup()
    world.ask(op.Unload(1))
    world["g1"].known = None
    world.restore(copy)
    assert [load.generation for load in world.ask(op.GetOffer()).loads] == [2]
    world.recover()
    world.run(90)
    assert world.placed() == set()


def test_recovery_does_not_resume_a_swap_that_had_failed():
    world, _ = loaded()
    world["h4"].unfit_models.add("b")
    assert "no such device" in why(world.load(plan("b", strategy="swap")))
    world["h4"].unfit_models.clear()
    world.run(3)
    before = world.placed()
    world.restore_latest()
    never_starts(world, "b")
    assert world.recover() == op.Done()
    world.run(10)
    assert world.placed() == before and {model for model, *_ in serving(world)} == {"a"}


@pytest.mark.parametrize("change", ["load", "swap", "rollback"])
def test_weights_that_a_lost_change_had_replaced_do_not_return(lose, change):
    world, _ = loaded(ON_H1)
    world.load(plan("b", {"east": "h1"}))
    copy = world.backup()
    if change == "rollback":
        world.roll_back()
    else:
        world.save(plan("c", {"east": "h1"}, strategy="swap" if change == "swap" else "overlap"))
    world.run(3)
    lose(world, copy)
    never_starts(world, "b")
    world.recover_anyhow()
    world["h1"].bad_models.add("z")
    why(world.load(plan("z", {"east": "h1"}, strategy="swap")))
    world.run(30)
    assert world.placed() == set()


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_recovery_makes_no_spare_of_a_host_that_may_have_been_replaced(is_replaced):
    world = World()
    first = plan("a", {"east": "h1 h2"}, standby="h3")
    world.load(replace(first, limits=replace(first.limits, spare_after_s=2)))
    world["h2"].up = False
    world.run(10)
    copy = world.backup()
    if is_replaced:
        assert world.ask(op.Replace("h2", "h3", wait=False)) == op.Done()
    world.restore(copy)
    world["h2"].up = True
    assert world.recover() == op.Done()
    world.run(20)
    assert world.status().rings[0].standby == ()


def test_a_condition_during_a_halt_is_judged_by_what_is_live():
    world, copy = loaded()
    world.load(plan("b"))
    world.restore(copy)
    world.run(3)
    assert [row.generation for row in world.status().loads if row.state == "serving"] == [2]
    assert "is 2, not 1" in why(world.recover(if_generation=1, start_empty=True))
    assert "is 2, not 0" in why(world.ask(op.Forget("agent", "h9", if_generation=0)))
    assert "is 2, not 0" in why(world.ask(op.Unload(2, if_generation=0)))
    assert world.recover(if_generation=2, start_empty=True) == op.Done()


@pytest.mark.parametrize("cause", ["drained", "gateway"])
def test_a_recovery_stops_nothing_for_a_plan_that_could_not_serve(cause):
    world, _ = loaded()
    if cause == "drained":
        world.ask(op.Drain(hosts=("h1",)))
    placed = world.placed()
    world["g1"].up = cause != "gateway"
    world.restore_latest()
    only_east = plan("b", {"east": "h1 h2"})
    assert cause in why(world.recover(gateways=("g1",), start_empty=True, plan=only_east))
    assert "halted" in world.problems() and world.placed() == placed


@pytest.mark.parametrize("absent", ["h1", "h2"])
def test_a_recovery_keeps_the_address_of_a_host_that_only_the_loader_cannot_reach(absent):
    def addresses():
        return {name: node.known.addresses for name, node in world.nodes.items()}

    world, copy = loaded()
    before = addresses()
    world[absent].up = False
    world.restore(copy)
    assert world.recover() == op.Done()
    world.run(1)
    assert addresses() == before


def after_unheard_rotations():
    world, _ = loaded()
    world.load(plan("b"))
    world.signer = Signer(Ed25519PrivateKey.generate())
    world.lose_journal()
    return world


def test_rotations_before_a_recovery_stop_no_load_unasked():
    world = after_unheard_rotations()
    placed = world.placed()
    assert "--plan" in why(world.recover())
    assert world.placed() == placed
    assert world.recover(start_empty=True) == op.Done()
    world.run(6)
    assert world.load(plan("c")).generation > 2


def test_a_gateway_that_is_turned_away_does_not_hold_up_a_recovery_with_a_plan():
    world = after_unheard_rotations()
    assert world.recover(start_empty=True, plan=plan("b"), gateways=("g1",)) == op.Done()
    world.run(6)
    assert "g1" in world.core.fleet.gateways


def test_a_halted_loader_says_when_no_ring_answers():
    world, _ = loaded()
    world.lose_journal()
    world.run(3)
    assert list(world.problems()) == ["halted"]
    world.set_up(False, "h1", "h2", "h3", "h4")
    world.run(6)
    assert "no_ring" in world.problems()


def test_a_halted_loader_says_when_no_gateway_is_connected():
    world, _ = loaded()
    world["g1"].up = False
    world.lose_journal()
    world.run(3)
    assert list(world.problems()) == ["halted", "no_gateway"]


def test_a_ring_that_a_lost_amendment_added_is_not_stopped_unasked():
    world, copy = loaded(ON_H1)
    world.ask(op.Amend(plan("a", {"west": "h2"}), PIN))
    world.run(10)
    world.restore(copy)
    assert "nodes hold generation 1" in why(world.recover())
    assert world.placed() == {(1, "west", "h2")}


@pytest.mark.parametrize("share", [0, None])
def test_a_load_that_has_taken_over_since_the_backup_serves_on(share):
    """A promotion is the operator's to repeat, and `status` says so."""
    world, _ = loaded(ON_H1)
    world.save(second := plan("b", {"east": "h2"}), share=share)
    copy = world.backup()
    world.load(second, share=share)
    world.ask(op.Promote(2))
    world.run(5)
    world.restore(copy)
    assert world.recover(taken_back=world.ask(op.GetOffer()).lost_changes) == op.Done()
    for seconds in 1, 90:
        world.run(seconds)
        assert world.placed() == {(2, "east", "h2")} and world.routes() == {(2, "east")}
    if share is not None:
        assert "promote it" in world.problems()["no_ring"]
        world.ask(op.Promote(2))
    assert world.ask(op.Wait(2)) == op.Settled(2) and world.problems() == {}


def test_a_ring_that_was_removed_since_the_backup_starts_again_only_under_a_new_name():
    world, copy = loaded(plan("a", {"east": "h1", "west": "h2"}))
    world.ask(op.Amend(ON_H1, PIN))
    world.run(10)
    world.restore(copy)
    assert world.recover(taken_back=world.ask(op.GetOffer()).lost_changes) == op.Done()
    world.run(10)
    assert world.placed() == {(1, "east", "h1"), (1, "west~2", "h2")}
    world.ask(op.Amend(ON_H1, PIN))
    world.run(10)
    assert world.placed() == {(1, "east", "h1")}


def test_the_advice_on_unsigned_news_outlasts_a_keeper_s_memo():
    world = after_unheard_rotations()
    world.run(3)
    [seconds] = re.findall(r"start it (\d+) s later", world.problems()["unsigned_news"])
    assert int(seconds) > ORPHAN_S
