"""A trainer ships weights faster than they reload, and undoes nobody's work by mistake."""

from itertools import count

import pytest
from msgspec.structs import replace

from ringserve.protocol import operator as op
from tests.loader.scenes import EAST, PAIR, TWO, Answering, begin, loaded, lose, roll_back, serving
from tests.loader.world import PIN, World, plan, why


def labels(world):
    return {row.generation: row.label for row in world.status().loads}


def weights(world):
    return {model for model, *_ in serving(world)}


def with_a_slow_load(**reload):
    """Generation 2 is under way until h1 no longer starts its stages slowly."""
    world = loaded("a", PAIR)
    world["h1"].slow_starts.add("b")
    begin(world, plan("b", PAIR, **reload))
    return world


def test_until_serving_waits_for_every_gateway_in_contact_and_not_for_the_drain():
    world = with_a_slow_load()
    world["g1"].busy = world["h1"].busy = True
    early, late = (world.begin(op.Wait(2, until=until)) for until in ("serving", "complete"))
    assert world.answer(early, 5) is None
    world["h1"].slow_starts.clear()
    assert world.answer(early, 2) == op.Settled(2)
    assert world.routes() == {(2, "east")} and world.answer(late, 20) is None


@pytest.mark.parametrize("then", ["load", "rollback", "unload"])
def test_a_load_that_served_succeeds_though_it_is_superseded_but_not_if_it_is_rejected(then):
    world = loaded("a", PAIR)
    world["g1"].busy = world["h1"].busy = True
    waiting = world.begin(op.Wait(begin(world, plan("b", PAIR)).generation))
    if then == "load":
        world.save(plan("c", PAIR))
        assert world.answer(waiting, 2) == op.Settled(2, superseded_by=3)
    else:
        world.roll_back() if then == "rollback" else world.ask(op.Unload(2))
        assert isinstance(world.answer(waiting, 10), op.Failure)


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
@pytest.mark.parametrize("restarts", [False, True])
def test_with_next_the_load_under_way_serves_and_then_only_the_newest(strategy, restarts):
    world = with_a_slow_load(strategy=strategy)
    for model in "cd":
        begin(world, plan(model, PAIR, strategy=strategy), next=True)
    waiting = [world.begin(op.Wait(number)) for number in (2, 3, 4)]
    if restarts:
        world.restart()
    assert "superseded by generation 4" in why(world.answer(waiting[1], 10))
    assert world.save(plan("d", PAIR, strategy=strategy), next=True) == op.Saved(4, joined=True)
    assert world.states()[4] == "placing" and "d" not in world["h1"].running().values()
    world["h1"].slow_starts.clear()
    assert world.answer(waiting[0]).generation == 2
    assert world.answer(waiting[2]) == op.Settled(4) and weights(world) == {"d"}
    roll_back(world)
    assert weights(world) == {"b"}


def test_the_next_load_starts_when_the_one_before_it_fails():
    world = with_a_slow_load(place_s=10)
    assert world.load(plan("c", PAIR), next=True) == op.Settled(3)
    assert world.states()[2] == "failed"


@pytest.mark.parametrize("command", ["unload", "rollback", "load"])
def test_a_load_that_waits_never_starts_after_a_later_command(command):
    world = with_a_slow_load()
    begin(world, plan("c", PAIR), next=True)
    assert "is next" in why(world.ask(op.Amend(plan("b", PAIR, "h3"), PIN)))
    if command == "load":
        world.save(plan("d", PAIR))
    else:
        world.roll_back() if command == "rollback" else world.ask(op.Unload(3))
    world["h1"].slow_starts.clear()
    world.run(10)
    assert weights(world) == {{"unload": "b", "rollback": "a", "load": "d"}[command]}
    assert world.states()[3] == "retired"


def test_the_same_load_without_next_waits_no_longer():
    world = with_a_slow_load()
    begin(world, plan("c", PAIR), next=True)
    assert world.load(plan("c", PAIR)) == op.Settled(3)
    assert "superseded" in why(world.ask(op.Wait(2)))


def test_weights_keep_advancing_when_checkpoints_come_faster_than_a_reload():
    """A checkpoint comes every 30 s, and its stages start 40 s after they are placed."""
    world, placed_at, served = loaded("a", PAIR), {}, set()
    for second in range(300):
        if second % 30 == 0 and second < 200:
            world["h1"].slow_starts.add(model := f"step {second}")
            world.save(plan(model, PAIR), next=True)
        for each in world["h1"].running().values():
            if second - placed_at.setdefault(each, second) >= 40:
                world["h1"].slow_starts.discard(each)
        world.run(1)
        served |= weights(world)
    assert weights(world) == {"step 180"} and len(served) >= 6


@pytest.mark.parametrize("rings", [EAST, TWO])
def test_a_load_says_that_a_long_answer_holds_its_room_and_for_how_long(rings):
    class Long(Answering):
        def _stages_and_reports(self, node):
            stages, reports = super()._stages_and_reports(node)
            left = {1: round((400 - self.now) * 10), 2: 5000}
            figures = ({"tokens_left": left.get(r.ring.generation, 0)} for r in reports)
            pairs = zip(reports, figures, strict=True)
            return stages, tuple(replace(r, lap_s=0.1, **each) for r, each in pairs)

    world = Long()
    world.load(plan("a", rings))
    world["g1"].busy = world["h1"].busy = world["h2"].busy = True
    for model in "bc":
        begin(world, plan(model, rings))
    world.run(100)
    status = world.status()
    assert "no room until the answers end on generation 1" in status.progress
    assert status.loads[-1].progress.left_s == pytest.approx(400 - world.now, abs=2)


def test_a_label_follows_its_weights_through_plans_rollbacks_and_failures():
    world = loaded("a", PAIR)
    world.load(plan("b", PAIR), label="step 2")
    assert world.save(plan("b", PAIR)).joined and world.save(plan("b", PAIR), label="step 2").joined
    world.load(plan("b", PAIR, "h3"))
    world.load(plan("c", PAIR), label="step 4")
    roll_back(world)
    world["h1"].crashing_models.add("z")
    world.load(plan("z", PAIR, strategy="swap"))
    world.restart()
    two = "step 2"
    assert labels(world) == {1: "", 2: two, 3: two, 4: "step 4", 5: two, 6: "", 7: two}


@pytest.mark.parametrize("label", ["a\r\nSet-Cookie: b", " a", "é", "\0", "a" * 129])
def test_a_label_that_no_header_can_hold_is_refused(label):
    world = loaded("a")
    assert "printable ASCII" in why(world.save(plan("b", EAST), label=label))
    assert world.states() == {1: "serving"}


@pytest.mark.parametrize("share", [None, 0.1])
def test_only_a_forced_load_withdraws_a_canary(share):
    world = loaded("a")
    world.load(plan("b", EAST), share=0.25)
    assert "withdraw the canary, generation 2" in why(world.save(plan("c", EAST), share=share))
    assert world.states() == {1: "serving", 2: "serving"}
    assert world.load(plan("c", EAST), share=share, force=True).generation == 3


def test_only_a_forced_load_drops_a_ring_that_an_amendment_added():
    world = loaded("a")
    world.ask(op.Amend(plan("a", TWO), PIN))
    world.load(plan("b", TWO))
    roll_back(world)
    world.restart()
    assert "drop ring west" in why(world.save(plan("c", EAST)))
    assert world.load(plan("c", EAST), force=True) == op.Settled(4)
    world.load(plan("d", TWO))
    assert world.load(plan("e", EAST)) == op.Settled(6)


def test_a_comparison_says_whether_an_amendment_would_do_and_what_a_load_would_undo():
    world = loaded("a")
    world.ask(op.Amend(plan("a", TWO), PIN))
    world.run(2)

    def compared(new):
        pin = replace(PIN, digests={"weights": new.model})
        found = world.ask(op.GetLoad("newest", compared=(new, pin)))
        return found.amends, found.undoes

    assert compared(plan("a", TWO, drain_s=9)) == (True, "")
    assert compared(plan("b", EAST)) == (False, "drop ring west, which an amendment added")


@pytest.mark.parametrize("standby", ["h3", ""])
def test_a_load_that_waited_follows_a_takeover_only_to_a_standby_that_it_names(standby):
    world = World()
    world.load(plan("a", PAIR, "h3"))
    world["h1"].slow_starts.add("b")
    begin(world, plan("b", PAIR, "h3"))
    waiting = world.begin(op.Wait(begin(world, plan("c", PAIR, standby), next=True).generation))
    lose(world, "h2", 20)
    world["h1"].slow_starts.clear()
    if standby:
        assert world.answer(waiting).generation == 3 and serving(world) == {("c", "h1", "h3")}
    else:
        assert "names host h2" in why(world.answer(waiting)) and weights(world) == {"b"}


def test_a_load_of_which_only_some_rings_served_has_not_succeeded():
    world = loaded("a", TWO)
    world["h2"].slow_starts.add("b")
    waiting = world.begin(op.Wait(begin(world, plan("b", TWO, rings_at_a_time=1)).generation))
    assert weights(world) == {"a", "b"}
    world.save(plan("c", TWO))
    assert "superseded by generation 3" in why(world.answer(waiting))


def test_the_next_load_does_not_wait_for_a_rollback_that_has_ended_unserved():
    world = loaded("ab")
    world["h1"].slow_starts.update("ac")
    roll_back(world)
    assert world.load(plan("c", EAST, place_s=5)).restores == 5
    waiting = world.begin(op.Wait(begin(world, plan("d", EAST), next=True).generation))
    world.ask(op.Unload(5))
    assert world.answer(waiting) == op.Settled(6)


def test_a_replace_that_has_nothing_to_move_still_moves_a_waiting_load_off_the_old_host():
    world = with_a_slow_load()
    assert world.ask(op.Replace("h2", "h3")) == op.Done()
    waiting = world.begin(op.Wait(begin(world, plan("c", PAIR), next=True).generation))
    assert world.ask(op.Replace("h2", "h3")) == op.Done()
    world["h1"].slow_starts.clear()
    world.run(5)
    assert not world["h2"].running() and world.answer(waiting) == op.Settled(3)


def test_a_load_that_waits_puts_no_stage_on_a_host_that_was_replaced_meanwhile():
    world = with_a_slow_load()
    waiting = world.begin(op.Wait(begin(world, plan("c", PAIR), next=True).generation))
    assert world.ask(op.Replace("h2", "h3")) == op.Done()
    world["h1"].slow_starts.clear()
    assert world.answer(waiting) == op.Settled(3)
    assert serving(world) == {("c", "h1", "h3")} and not world["h2"].running()


def test_a_change_of_precision_that_the_plan_does_not_ask_for_is_noted_or_refused():
    def save(model, arithmetic, **settings):
        pin = replace(PIN, backend="llama", arithmetic=arithmetic, digests={"weights": model})
        return world.ask(op.Save(next(ids), replace(plan(model, EAST), settings=settings), pin))

    world, ids = World(), count(1)
    assert save("a", "probe") == op.Saved(1)
    assert 'write precision = "float32"' in why(save("a", "probe, bfloat16 probe"))
    assert save("b", "probe, bfloat16 probe", precision="bfloat16") == op.Saved(2)
    assert "changes from bfloat16 to float32" in save("c", "probe").notes[0]
