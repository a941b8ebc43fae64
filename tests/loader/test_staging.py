"""Which hosts are told to read weights ahead, and what waits for them, on the core alone."""

import pytest
from msgspec.structs import replace

from ringserve.backends.inventory import Inventory, Piece
from ringserve.loader.rollout import fetching
from ringserve.protocol.control import Staged
from ringserve.protocol.operator import Amend, Drain, Promote, Replace, Save, Settled, Wait
from ringserve.protocol.plan.schema import Limits
from tests.loader.scenes import always, begin, lose
from tests.loader.world import PIN, World, placement, plan

EAST = {"east": "h1 h1 h2 h3"}
SLICES = ((0, 2), (3, 5), (6, 8), (9, 11))


def loaded(standby="h7"):
    world = World("h1 h2 h3 h7 h8")
    assert world.load(plan("a", EAST, standby)).generation == 1
    return world


def staged(world, host):
    return {each.load.generation: each.slices for each in world[host].known.staging}


def mirrors(world):
    loads = (each for each in world["h1"].known.loads if each.mirrored_to)
    return {each.load.generation: " ".join(each.mirrored_to["east"]) for each in loads}


def test_each_idle_standby_stages_the_whole_ring_and_has_a_mirror():
    world = loaded("h9 h7 h8")
    assert staged(world, "h7") == staged(world, "h8") == {1: SLICES}
    assert staged(world, "h1") == {}
    assert mirrors(world) == {1: "h7 h8"}
    assert "h7" in world["h1"].known.addresses and "h1" in world["h7"].known.addresses
    world.ask(Replace("h2", "h7"))
    assert (staged(world, "h7"), mirrors(world)) == ({}, {1: "h8"})
    world.ask(Drain(("h8",)))
    assert (staged(world, "h8"), mirrors(world)) == ({}, {})


def test_a_host_that_was_given_up_stages_and_has_a_mirror_as_soon_as_it_is_back():
    world = loaded()
    world["h2"].up = False
    world.run(10)
    assert mirrors(world) == {}
    world["h2"].up = True
    world.run(2)
    assert world.status().rings[0].standby == ()
    assert (staged(world, "h2"), mirrors(world)) == ({1: SLICES}, {1: "h2"})


def test_an_amendment_turns_the_mirror_off():
    world = loaded()
    world.ask(Amend(replace(plan("a", EAST, "h7"), limits=Limits(mirror_rows=0)), PIN))
    world.run(1)
    assert (staged(world, "h7"), mirrors(world)) == ({1: SLICES}, {})


def test_a_standby_covers_both_generations_of_a_change_and_never_a_third():
    world = loaded()
    always(world, lambda: len(staged(world, "h7")) <= 2)
    world["g1"].busy = True
    world.load(plan("b", EAST, "h7"), share=0.05)
    assert list(staged(world, "h7").items()) == [(1, SLICES), (2, SLICES)]
    world.ask(Promote(2))
    world.run(5)
    assert world.states() == {1: "draining", 2: "serving"}
    assert list(staged(world, "h7")) == [2, 1], "what serves is read first"
    assert mirrors(world) == {1: "h7", 2: "h7"}
    begin(world, plan("c", EAST, "h7"))
    assert list(staged(world, "h7")) == [2, 3]
    world["g1"].busy = False
    assert world.ask(Wait(3)) == Settled(3)
    assert staged(world, "h7") == {3: SLICES}


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
@pytest.mark.parametrize("host", ["h2", "h7"])
def test_nothing_that_serves_is_disturbed_until_hosts_and_standbys_have_staged(host, strategy):
    world = loaded()
    world[host].slow_models.add("b")
    waiting = world.begin(Wait(world.save(plan("b", EAST, "h7", strategy=strategy)).generation))
    assert world.answer(waiting, 30) is None
    assert world.routes() == {(1, "east")} and world.placed() == placement(1, plan("a", EAST))
    assert "reading the weights on" in world.progress[-1] and host in world.progress[-1]
    world[host].slow_models.clear()
    assert world.answer(waiting, 2) == Settled(2)


def reading_standby(place_s=10):
    """A reload whose standby reports the one `Staged` in the list that is returned."""
    world = loaded()
    report = [Staged(2, 0, 4)]
    world["h7"].staged = lambda: report
    return (
        world,
        report,
        world.begin(Wait(world.save(plan("b", EAST, "h7", place_s=place_s)).generation)),
    )


def test_a_standby_is_waited_for_as_long_as_it_makes_progress():
    world, report, waiting = reading_standby()
    for ready in range(1, 5):
        assert world.answer(waiting, 8) is None
        report[0] = Staged(2, ready, 4)
    assert world.answer(waiting, 2) == Settled(2)


@pytest.mark.parametrize(
    ("fault", "within_s"), [("dead", 11), ("full", 2), ("hung", 11), ("starts over", 13)]
)
def test_a_hopeless_standby_holds_no_reload_up(fault, within_s):
    world, report, waiting = reading_standby()
    world.run(1)
    world["h7"].up = fault != "dead"
    if fault == "full":
        report[0] = Staged(2, 1, 4, "no memory")
    if fault == "starts over":
        world["h7"].staged = lambda: [Staged(2, int(world.now) % 3, 4)]
    assert isinstance(world.answer(waiting, within_s), Settled)
    assert world.routes() == {(2, "east")}


def test_a_standby_that_is_out_of_contact_for_a_moment_is_still_waited_for():
    world, report, waiting = reading_standby()
    world["h7"].up = False
    assert world.answer(waiting, 6) is None
    assert world.routes() == {(1, "east")}
    world["h7"].up, report[0] = True, Staged(2, 4, 4)
    assert world.answer(waiting, 3) == Settled(2)


def test_a_dead_standby_holds_a_reload_up_for_15_s_however_long_the_deadline_is():
    """The loader has 5 s more, to notice the silence and to finish the load."""
    world, _, waiting = reading_standby(place_s=600)
    world.run(1)
    world["h7"].up = False
    assert isinstance(world.answer(waiting, 15 + 5), Settled)
    assert world.routes() == {(2, "east")}


def test_a_standby_that_was_lost_long_before_holds_no_reload_up():
    world = loaded()
    world["h7"].up = False
    world.run(30)
    waiting = world.begin(Wait(world.save(plan("b", EAST, "h7")).generation))
    assert isinstance(world.answer(waiting, 2), Settled)


@pytest.mark.parametrize("case", ["first load", "rollback", "ring is down"])
def test_no_standby_is_waited_for_while_clients_would_lose_by_it(case):
    world = World("h1 h2 h3 h7 h8") if case == "first load" else loaded()
    if case == "rollback":
        world.load(plan("b", EAST, "h7"))
    world["h7"].slow_models.update("ab")
    if case == "ring is down":
        world["h2"].crashing_models.add("a")
        world.run(11)
    saved = world.roll_back() if case == "rollback" else world.save(plan("b", EAST, "h7"))
    world.run(2)
    assert world.routes() == {(saved.generation, "east")}


def test_the_old_ring_serves_until_a_swap_has_staged_its_weights():
    world = loaded("")
    world["h2"].slow_models.add("b")
    waiting = world.begin(Wait(world.save(plan("b", EAST, strategy="swap")).generation))
    assert world.answer(waiting, 30) is None
    assert world.routes() == {(1, "east")}
    assert (staged(world, "h1"), staged(world, "h2")) == ({2: SLICES[:2]}, {2: SLICES[2:3]})
    assert "reading the weights on host h2, 0 of 1 slices done" in world.progress[-1]
    world["h2"].slow_models.clear()
    assert world.answer(waiting, 2) == Settled(2)
    assert staged(world, "h1") == {}


def test_a_host_that_stages_too_slowly_fails_the_swap_by_name_and_costs_nothing():
    world = loaded("")
    world["h2"].slow_models.add("b")
    message = world.load(plan("b", EAST, strategy="swap")).message
    assert "60 s (reload.place_s" in message and "on host h2" in message
    assert world.routes() == {(1, "east")}
    assert staged(world, "h1") == {}


def test_a_swap_is_not_failed_by_what_a_host_said_before_it_heard_of_the_swap():
    world = World("h1 h2 h3 h7")
    world.load(plan("a", EAST, "h7", strategy="swap"))
    world["h7"].bad_models.add("a")
    world.run(2)
    world["h7"].up = False
    world["h7"].bad_models.clear()
    world.ask(Amend(plan("a", {"north": "h1 h1 h2 h7"}, strategy="swap"), PIN))
    waiting = world.begin(Wait(1))
    world.run(0.5)
    world["h7"].up = True
    assert isinstance(answer := world.answer(waiting), Settled), answer
    assert world.routes() == {(1, "north")}


def test_a_loader_that_has_lost_every_host_takes_no_weights_for_ready():
    world = loaded("")
    world["h2"].slow_models.add("b")
    world.save(plan("b", EAST))
    world.run(1)
    placed = world.placed()
    for is_cut in True, False:
        for node in world.nodes.values():
            node.cut_from_loader = is_cut
        world.run(15)
        assert world.placed() == placed


def test_a_standby_that_took_over_in_one_generation_stands_by_for_no_other_ring_of_another():
    world = World("h1 h2 h3 h4 h7")
    world.load(plan("a", {"west": "h3 h4"}, "h7"))
    world["g1"].busy = True
    world.save(plan("b", {"east": "h1 h2", "west": "h3 h4"}, "h7"))
    world.run(6)
    assert staged(world, "h7").keys() == {1, 2}
    lose(world, "h2", 5)
    assert (2, "east", "h7") in world.placed() and (1, "west", "h3") in world.placed()
    assert staged(world, "h7") == {}
    assert not any(ring.standby or ring.staged for ring in world.status().rings)


def test_a_host_is_told_to_fetch_all_that_it_stages_in_a_takeover_and_on_its_return(monkeypatch):
    monkeypatch.setattr(fetching, "lag", lambda *_: fetching.Lag())
    world = World("h1 h2 h3 h7")
    inventory = Inventory((("f", 1),), ((0,),), (Piece(0, 0, 1, "d", 0),))
    world.ask(Save(1, plan("a", EAST, "h7"), replace(PIN, inventory=inventory)))
    assert world.ask(Wait(1)) == Settled(1)

    def shares_cover_the_slices():
        for host, agent in world.core.fleet.agents.items():
            for each in agent.sent.staging if agent.sent else ():
                [share] = agent.shares.shares
                assert set(sum(each.slices, ())) <= (share.layers or set()), host

    world.observers.append(shares_cover_the_slices)
    lose(world, "h2", 10)
    world["h2"].up = True
    world.run(2)
    assert staged(world, "h2") == {1: SLICES}
