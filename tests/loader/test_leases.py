"""A load is complete only once no gateway that has missed it can still admit a request."""

import pytest

from ringserve.protocol.lease import LEASE_S
from ringserve.protocol.operator import Done, Forget, Settled, Wait
from tests.loader.scenes import cut_off, pass_hours
from tests.loader.world import Node, World, plan, why


@pytest.fixture
def world():
    """Generation 2 serves, while g1 and all of generation 1 are cut off together."""
    world = World("h1 h2", "g1 g2")
    world.load(plan("a", {"east": "h1"}))
    cut_off(world, "g1 h1")
    world.run(4)
    world.save(plan("b", {"east": "h2"}))
    while not world.core.state.unsilenced:
        world.run(1)
    return world


def is_complete(world, generation=2):
    return world.core.state.live[generation].complete


@pytest.mark.parametrize("event", ["none", "forget", "new machine"])
def test_a_load_completes_by_itself_once_a_cut_off_gateway_s_lease_has_ended(world, event):
    stale, began = world["g1"], world.now
    assert began + LEASE_S - 600 < stale.lease_until < began + LEASE_S
    if event == "forget":
        world.ask(Forget("gateway", "g1"))
    elif event == "new machine":
        world.nodes["g1"] = Node("gateway", "g1", incarnation=2, port=2)
    while not is_complete(world):
        assert world.now < began + LEASE_S + 3600
        pass_hours(world, 1 / 6)
    assert world.now > stale.lease_until + 600
    assert world.ask(Wait(2)) == Settled(2, unconfirmed_hosts=("h1",))


def test_the_wait_outlasts_leaders_and_no_step_of_their_clocks_shortens_it(world):
    for step_s in 2 * LEASE_S, -9 * LEASE_S:
        pass_hours(world, 11)
        world.clock_error_s += step_s
        world.restart()
        world.run(30)
        assert not is_complete(world)
    pass_hours(world, 3)
    assert is_complete(world)


def test_a_ring_that_is_retired_later_gets_a_whole_day_of_its_own(world):
    pass_hours(world, 12)
    world.nodes["h3"] = Node("agent", "h3")
    cut_off(world, "h2")
    world.run(4)
    assert "complete by itself within 1" in why(world.load(plan("c", {"east": "h3"})))
    pass_hours(world, 23)
    assert not is_complete(world, 3)
    pass_hours(world, 2)
    assert is_complete(world, 3)


def test_a_load_that_waits_to_become_complete_blocks_no_later_load_or_rollback(world):
    assert "the new weights serve" in why(world.ask(Wait(2)))
    world.save(plan("c", {"east": "h2"}))
    world.run(10)
    assert world.states()[3] == "serving" and set(world["h2"].running().values()) == {"c"}
    world.roll_back()
    world.run(10)
    assert world.states()[4] == "serving" and set(world["h2"].running().values()) == {"b"}
    assert not is_complete(world, 4)
    cut_off(world, "h1", is_cut=False)
    world.run(10)
    assert world.ask(Wait(4)) == Settled(4)


@pytest.mark.parametrize("who", ["the gateway", "a new machine"])
def test_only_the_forgotten_gateway_itself_can_confirm(world, who):
    world.ask(Forget("gateway", "g1"))
    cut_off(world, "g1", is_cut=False)
    if who == "a new machine":
        world.nodes["g1"] = Node("gateway", "g1", incarnation=2, port=2)
    world.run(30)
    assert is_complete(world) == (who == "the gateway")


@pytest.mark.parametrize("when", ["in the halt", "after it"])
def test_a_new_machine_cannot_confirm_a_recovery_for_the_gateway_before_it(when):
    world = World("h1", "g1 g2")
    world.load(plan("a", {"east": "h1"}))
    copy = world.backup()
    cut_off(world, "g2")
    world.restore(copy)
    new_machine = Node("gateway", "g2", incarnation=2, port=2)
    if when == "in the halt":
        world.nodes["g2"] = new_machine
    world.run(5)
    assert world.recover() == Done()
    world.nodes["g2"] = new_machine
    assert "g2 (its former machine)" in why(world.load(new := plan("d", {"east": "h1"})))
    pass_hours(world, 25)
    assert isinstance(world.load(new), Settled)


@pytest.mark.parametrize("backup", ["none", "before the gateway", "before the load"])
@pytest.mark.parametrize(
    "event", ["joins in the halt", "joins and is away", "joins once forgotten"]
)
def test_a_new_machine_cannot_confirm_for_a_gateway_whose_rings_the_log_has_lost(backup, event):
    world = World("h1 h2", "g1")
    copies = {"none": []}
    world.run(1)
    copies["before the gateway"] = world.backup()
    world.nodes["g2"] = stale = Node("gateway", "g2")
    world.run(1)
    copies["before the load"] = world.backup()
    world.load(plan("a", {"east": "h2"}))
    cut_off(world, "g2 h2")
    world.restore(copies[backup])
    new_machine = Node("gateway", "g2", incarnation=2, port=2)
    if event == "joins once forgotten":
        world.ask(Forget("gateway", "g2"))
    else:
        world.nodes["g2"] = new_machine
        world.run(5)
        new_machine.up = event == "joins in the halt"
    world.run(5)
    world.recover_anyhow()
    world.nodes["g2"], new_machine.up = new_machine, True
    answer = world.load(new := plan("d", {"east": "h1"}))
    assert stale.lease_until > world.now and "g2 (its former machine)" in why(answer)
    pass_hours(world, 25)
    assert isinstance(world.load(new), Settled)


@pytest.mark.parametrize("named", [(), ("g1",)])
def test_if_no_gateway_remembers_a_name_only_the_operator_can_say_that_it_is_old(named):
    world = World("h1 h2")
    world.load(plan("a", {"east": "h2"}))
    cut_off(world, "h2")
    world.nodes["g1"] = Node("gateway", "g1", incarnation=2, port=2)
    world.lose_journal()
    assert world.recover(start_empty=True, gateways=("g1",), old_gateways=named) == Done()
    assert isinstance(world.load(plan("d", {"east": "h1"})), Settled) == (not named)


def test_a_halted_loader_renews_no_lease_and_says_so():
    world = World("h1")
    world.load(plan("a", {"east": "h1"}))
    pass_hours(world, 1)
    world.run(5)
    assert not world.problems()
    world.lose_journal()
    pass_hours(world, 2)
    assert "g1 admits requests for only 22.0 more hours" in world.problems()["lease_ending"]


def test_with_no_confirmed_commit_only_enrolled_gateways_get_the_rest_of_the_day():
    world = World("h1")
    world.load(plan("a", {"east": "h1"}))
    world.holders_away, ends_at = True, world.now + LEASE_S
    pass_hours(world, 1)
    world.hang_up("g1")
    world["g1"].incarnation, world["g1"].lease_until = 2, 0
    world.nodes["g2"] = Node("gateway", "g2")
    world.run(5)
    assert ends_at - 1 < world["g1"].lease_until <= ends_at and not world["g2"].lease_until
    assert "lease_ending" in world.problems()
    world.holders_away = False
    world.run(2)
    assert world["g2"].lease_until > ends_at and not world.problems()


@pytest.mark.parametrize("event", ["forget", "new machine"])
@pytest.mark.parametrize("hours", [12, 25])
def test_a_gateway_that_left_a_day_ago_holds_up_no_load_when_a_ring_is_lost(event, hours):
    world = World("h1 h2", "g1 g2")
    world.load(plan("a", {"east": "h1"}))
    cut_off(world, "g1")
    stale = world["g1"]
    world.run(4)
    if event == "forget":
        assert world.ask(Forget("gateway", "g1")) == Done()
    else:
        world.nodes["g1"] = Node("gateway", "g1", incarnation=2, port=2)
    pass_hours(world, hours)
    cut_off(world, "h1")
    assert isinstance(world.load(plan("b", {"east": "h2"})), Settled) == (hours == 25)
    while not is_complete(world):
        pass_hours(world, 1 / 6)
    assert stale.lease_until + 600 < world.now < stale.lease_until + 7200
