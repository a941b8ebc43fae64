"""A draining ring is kept for every stream that is promised an answer or a resume."""

import pytest
from msgspec.structs import replace

from ringserve.host.keeper.holdings import ORPHAN_S
from ringserve.loader.rollout.drains import REJOIN_S
from ringserve.protocol.control import Leave
from ringserve.protocol.sessions import HOLD_S, RingReport
from tests.gateway.rig import DRAINING, END, IDLE, SERVING, Rig, load
from tests.loader.scenes import PAIR, STALL_S, Answering, begin, lose
from tests.loader.world import World, plan

OTHERS_STREAMS = {"running": 2, "tokens_left": 3000}


class Holding(Answering):
    """The heads of generation 1 hold a stream that its client may resume."""

    holder = 1

    def _stages_and_reports(self, node):
        stages, reports = super()._stages_and_reports(node)
        return stages, tuple(
            replace(r, drained=r.drained and r.ring.generation != self.holder) for r in reports
        )


def draining(world):
    world.load(plan("a", PAIR))
    world["g1"].busy = world["h1"].busy = True
    world.save(plan("b", {"east": "h1 h3"}))
    world.run(5)
    assert world.states() == {1: "draining", 2: "serving"}
    return world


def crash(world, name):
    world.hang_up(name)
    world[name].up = False


def test_a_drain_waits_for_a_crashed_agent_while_its_stages_keep_their_caches():
    world = draining(Answering("h1 h2 h3"))
    crash(world, "h2")
    world.run(ORPHAN_S - 5)
    assert world.states()[1] == "draining"
    world.run(10)
    assert world.states()[1] != "draining"


@pytest.mark.parametrize("streams_wait", [True, False])
def test_a_swap_waits_for_an_agent_that_crashed_just_before_its_drain(streams_wait):
    world = Answering("h1 h2 h3")
    world.load(plan("a", PAIR))
    world["g1"].busy = streams_wait
    crash(world, "h2")
    world.run(9)
    world.save(plan("b", {"east": "h1 h3"}, strategy="swap"))
    for seconds in 1, ORPHAN_S - 15:
        world.run(seconds)
        assert world.states()[1] == ("draining" if streams_wait else "retired")
    world.run(10)
    assert world.states() == {1: "retired", 2: "serving"}


def test_a_drain_keeps_the_finished_streams_of_its_only_gateway_for_their_resumes():
    world = draining(Holding("h1 h2 h3"))
    crash(world, "g1")
    world["h1"].busy = False
    world.run(HOLD_S - 5)
    assert world.states()[1] == "draining"


def test_a_drain_keeps_the_streams_that_its_only_gateway_left_when_it_stopped():
    world = draining(Holding("h1 h2 h3"))
    world.core.node_said(world.now, world["g1"].link, Leave())
    crash(world, "g1")
    world["h1"].busy = False
    world.run(HOLD_S - 5)
    assert world.states()[1] == "draining"


def test_a_swap_waits_for_a_silent_gateway_just_while_the_head_holds_its_streams():
    world = Holding("h1 h2", "g1 g2")
    world.load(plan("a", PAIR))
    world["g2"].up = False
    world.save(plan("b", PAIR, strategy="swap"))
    world.run(HOLD_S - 5)
    assert world.states()[1] == "draining"
    world.holder = None
    world.run(10)
    assert world.states()[1] == "retired"


@pytest.mark.parametrize("head_works", [False, True])
def test_a_silent_gateway_and_head_are_waited_for_in_a_swap_only_if_the_ring_works(head_works):
    world = Answering("h1 h2 h3", "g1 g2")
    world.load(plan("a", PAIR))
    for name in "g2", "h1":
        world[name].cut_from_loader, world[name].up = True, head_works
    world.run(9)
    world.save(plan("b", {"east": "h3 h2"}, strategy="swap"))
    for seconds in 5, STALL_S:
        world.run(seconds)
        assert world.states()[1] == ("draining" if head_works else "retired")


def idle_gateway_in_a_drain():
    """Return it, and the id of an answer of generation 1, whose ring runs others' streams."""
    rig = Rig(load(1, a=SERVING))
    first = rig.ask("Hi")
    rig.give(rig.opens.pop(), 0, finish=END)
    rig.report(1, "a", **OTHERS_STREAMS)
    rig.assign(load(1, a=DRAINING), load(2, b=SERVING))
    rig.wait(11)
    return rig, str(first.heading.id)


@pytest.mark.parametrize("blip", ["pause", "reset"])
def test_a_draining_ring_takes_resends_again_after_a_blip(blip):
    rig, key = idle_gateway_in_a_drain()
    if blip == "pause":
        rig.report(1, "a", healthy=False, intact=True, **OTHERS_STREAMS)
        rig.wait(4)
    else:
        rig.call("head_lost", "a")
        rig.call("head_linked", "a")
    rig.report(1, "a", **OTHERS_STREAMS)
    rig.wait(2)
    assert rig.ask("Hi", key=key).code is None
    assert [each.ring.generation for each in rig.opens] == [1]


def test_a_draining_ring_takes_resends_at_every_gateway_after_a_live_move():
    rig, key = idle_gateway_in_a_drain()
    before = load(1, a=DRAINING)
    moved = replace(before.load, placements={"a": 1})
    new = moved.ring_id("a")
    rig.reports[new] = RingReport(new, rig.now, True, **IDLE)
    after = replace(before, load=moved, outgoing={"a": before.load.plan.rings[0]})
    rig.assign(after, load(2, b=SERVING))
    rig.report(1, "a", handed_over=True, **OTHERS_STREAMS)
    rig.wait(6)
    rig.ask("Hi", key=key)
    rig.wait(2)
    assert [each.ring for each in rig.opens] == [new]


@pytest.mark.parametrize("other", ["idle", "waiting", "silent"])
def test_a_broken_ring_is_given_up_only_on_the_word_of_every_gateway(other):
    world = draining(Answering("h1 h2 h3", "g1 g2"))
    world["h2"].up = world["g1"].busy = False
    world["g2"].busy = other == "waiting"
    world["g2"].up = other != "silent"
    world.run(REJOIN_S - 1)
    assert world.states()[1] == "draining"
    world.run(15)
    assert world.states()[1] == ("retired" if other == "idle" else "draining")


def test_an_overlap_with_no_room_waits_for_an_agent_that_crashed_just_before_its_drain():
    world = World("h1 h2 h3")
    world.load(plan("a", {"east": "h1 h2"}))
    world["g1"].busy = world["h1"].busy = True
    begin(world, plan("b", {"east": "h1 h3"}))
    world.hang_up("h3")
    lose(world, "h3")
    begin(world, plan("c", {"east": "h1 h2"}))
    world.run(10)
    assert world.states()[2] == "draining"


def test_a_swap_round_a_lost_head_does_not_wait_for_a_gateway_that_was_lost_too():
    world = World("h1 h2 h3", "g1 g2")
    world.load(plan("a", PAIR))
    world.set_up(False, "g2", "h1")
    world.run(9)
    begin(world, plan("b", {"east": "h3 h2"}, strategy="swap"))
    world.run(STALL_S / 2)
    assert world.states()[2] == "serving"


def test_a_swap_s_new_ring_gets_its_standby_as_soon_as_the_old_answers_there_have_ended():
    world = Answering("h1 h2")
    world.load(plan("a", {"east": "h1"}))
    world["g1"].busy = world["h1"].busy = True
    begin(world, plan("b", {"east": "h2"}, "h1", strategy="swap"))
    lose(world, "h2", 60)
    assert world.states()[1] == "draining"
    world["g1"].busy = world["h1"].busy = False
    world.run(3)
    assert list(world["h1"].running().values()) == ["b"]


def test_heads_wait_for_cut_streams_unless_the_model_is_down_until_they_leave():
    def lingers():
        return [each.load.generation for each in world["h2"].known.loads if each.lingers]

    world = draining(Answering("h1 h2 h3"))
    assert lingers() == [1]
    begin(world, plan("c", PAIR))
    assert lingers() == [1]
    world = Answering("h1 h2")
    world.load(plan("a", PAIR))
    world["g1"].busy = world["h1"].busy = True
    begin(world, plan("b", PAIR, strategy="swap"))
    assert world.states()[1] == "draining" and lingers() == []
