"""Stages move between hosts, by `replace`, by an amendment and to a standby, on the core alone."""

from itertools import count

import pytest

from ringserve.host.keeper.holdings import ORPHAN_S
from ringserve.protocol import operator as op
from ringserve.protocol.control import AgentStatus
from tests.loader.scenes import (
    FOUR_STAGES,
    TWO,
    in_force,
    loaded,
    lose,
    moves,
    serving,
    with_standbys,
)
from tests.loader.world import PIN, World, plan, why


def test_a_ring_that_waits_does_not_move_to_a_host_without_its_weights():
    world = loaded("a", TWO)
    world.load(plan("b", TWO, rings_at_a_time=1), share=0.05)
    world["h3"].bad_models |= {"a", "b"}
    assert "bad bytes" in why(world.ask(op.Replace("h2", "h3")))
    world.ask(op.Promote(2))
    assert world.ask(op.Wait(2)) == op.Settled(2)
    assert serving(world) == {("b", "h1"), ("b", "h2")}


def test_a_move_is_called_off_if_a_link_fails_while_the_new_host_loads():
    world = loaded("a", {"east": "h1 h2"}, place_s=10)
    world["h3"].slow_starts.add("a")
    replacing = world.begin(op.Replace("h2", "h3"))
    world.run(2)
    world["h1"].unreachable.add("h3")
    world.run(2)
    world["h3"].slow_starts.clear()
    why(world.answer(replacing))
    assert world.placed() >= {(1, "east", "h1"), (1, "east", "h2")}


@pytest.fixture
def world():
    return with_standbys()


@pytest.mark.parametrize(("host", "hosts"), [("h2", "h1 h7 h7 h3"), ("h1", "h7 h2 h2 h3")])
def test_the_first_standby_takes_a_lost_hosts_stages(world, host, hosts):
    lose(world, host, 1)
    assert f"moving from {host} to h7" in world.problems()["ring_moving"]
    world.run(1)
    assert in_force(world) == (1, hosts)
    assert moves(world) == [f"ring east from {host} to h7, as placement 1"]
    assert [(row.healthy, row.placement) for row in world.status().rings] == [(True, 1)]
    assert world["g1"].recovering == ()


def test_a_host_that_wakes_late_is_stale_and_changes_nothing(world):
    lose(world, "h2", 20)
    [stale] = world["h2"].running()
    assert all(world[name].known.tombstones.covers(stale) for name in ("h1", "h3", "h7", "g1"))
    world["h2"].up = True
    world.run(2)
    assert in_force(world) == (1, "h1 h7 h7 h3")
    assert world.problems() == {}


@pytest.mark.parametrize(("pause_s", "loads_slowly"), [(1.2, False), (30, True)])
def test_a_pause_that_ends_before_the_standby_is_ready_costs_no_move(world, pause_s, loads_slowly):
    if loads_slowly:
        world["h7"].slow_models.add("a")
    lose(world, "h2", pause_s)
    world["h2"].up = True
    world.run(2)
    world["h7"].slow_models.clear()
    world.run(10)
    assert in_force(world) == (0, "h1 h2 h2 h3")
    assert not list(world["h7"].rings())


def test_a_host_that_returns_late_without_its_stages_does_not_stop_the_move(world):
    world["h7"].slow_models.add("a")
    lose(world, "h2", 10)
    world["h2"].slow_models.add("a")
    world["h2"].up = True
    world.run(2)
    world["h7"].slow_models.clear()
    world.run(1)
    assert in_force(world) == (1, "h1 h7 h7 h3")


def test_a_flapping_host_costs_one_move(world):
    for _ in range(8):
        lose(world, "h2", 1.1)
        world["h2"].up = True
        world.run(6)
    assert in_force(world) == (1, "h1 h7 h7 h3")
    assert len(moves(world)) == 1


@pytest.mark.parametrize("host", ["h1", "h2"])
def test_a_host_that_only_the_loader_misses_keeps_its_stages(world, host):
    world[host].cut_from_loader = True
    world.run(60)
    assert in_force(world) == (0, "h1 h2 h2 h3")


def test_streams_are_told_to_wait_while_the_standby_loads(world):
    world["h7"].slow_models.add("a")
    lose(world, "h2", 5)
    assert [ring.generation for ring in world["g1"].recovering] == [1]


def test_a_host_whose_stages_cannot_start_again_is_lost(world):
    world["h3"].crashing_models.add("a")
    world.run(7)
    assert in_force(world) == (1, "h1 h2 h2 h7")


def test_a_drained_host_may_be_switched_off(world):
    world.ask(op.Drain(hosts=("h2",), force=True))
    lose(world, "h2", 60)
    assert moves(world) == []


@pytest.mark.parametrize("fault", ["dies", "crashes", "is drained"])
def test_the_next_standby_takes_over_from_one_that(world, fault):
    world["h7"].slow_models.add("a")
    lose(world, "h2", 5)
    if fault == "dies":
        world["h7"].up = False
    elif fault == "crashes":
        world["h7"].crashing_models.add("a")
    else:
        world.ask(op.Drain(hosts=("h7",)))
    world.run(6)
    assert in_force(world) == (1, "h1 h8 h8 h3")
    assert ("standby_unfit" in world.problems()) == (fault != "is drained")


def test_a_standby_that_is_lost_in_its_turn_is_replaced_and_used_again_only_in_need(world):
    lose(world, "h2")
    lose(world, "h7")
    assert in_force(world) == (2, "h1 h8 h8 h3")
    lose(world, "h3", 30)
    assert in_force(world) == (2, "h1 h8 h8 h3")
    assert world["g1"].recovering == ()
    world["h7"].up = True
    world.run(2)
    assert in_force(world) == (3, "h1 h8 h8 h7")


@pytest.mark.parametrize(
    ("standby", "expected"), [("h7 h8", (1, "h7 h2 h2 h8")), ("h7", (0, "h1 h2 h2 h3"))]
)
def test_two_lost_hosts_move_together_or_not_at_all(standby, expected):
    world = with_standbys(standby)
    world["h1"].up = False
    lose(world, "h3", 20)
    assert in_force(world) == expected


def test_a_standby_stands_in_for_one_host_in_all_its_rings():
    world = with_standbys("h7", {"east": "h1 h2", "west": "h2 h3", "north": "h8"})
    lose(world, "h2")
    lose(world, "h8", 20)
    found = [in_force(world, ring=name) for name in ("east", "west", "north")]
    assert found == [(1, "h1 h7"), (1, "h7 h3"), (0, "h8")]


def test_a_standby_with_other_weights_fails_the_load_and_a_silent_one_is_named(world):
    world["h8"].bad_models.add("b")
    assert "on standby h8: bad bytes" in why(world.load(plan("b", FOUR_STAGES, "h7 h8")))
    assert world.routes() == {(1, "east")}
    lose(world, "h8", 4)
    notes = world.load(plan("b", FOUR_STAGES, "h7 h8")).notes
    assert notes == ("standby h8 has not verified the weights yet",)
    assert world.problems() == {
        "standby_unfit": "standby h8 could not take over: no contact with host h8"
    }


@pytest.mark.parametrize(("node", "host"), [("h7", "h3"), ("h2", "h7"), ("g1", "h7")])
def test_a_standbys_broken_link_is_named_before_it_is_needed(node, host):
    world = with_standbys("")
    world[node].unreachable.add(host)
    spared = plan("b", FOUR_STAGES, "h7")
    words = f"{node} cannot reach host {host} at {host}:1"
    assert words in world.ask(op.CheckHosts(spared, PIN)).errors["h7"]
    assert words in world.load(spared).notes[0]
    assert words in world.problems()["standby_unfit"]
    world[node].unreachable.clear()
    world.run(11)
    assert world.problems() == {}


def test_replace_lets_running_answers_finish_on_the_old_host(world):
    world["h1"].busy = True
    world["h7"].slow_models.add("a")
    replacing = world.begin(op.Replace("h2", "h7", by="ada"))
    assert world.answer(replacing, 10) is None
    assert "loading the stages on host h7" in world.progress[-1]
    assert in_force(world) == (0, "h1 h2 h2 h3")
    world["h7"].slow_models.clear()
    for _ in range(2):
        assert world.answer(replacing, 10) is None
        assert in_force(world) == (1, "h1 h7 h7 h3")
        assert list(world["h2"].placements("outgoing"))
        assert not world["h2"].known.tombstones.moves
        world.restart()
    world["h1"].busy = False
    assert world.answer(replacing, 5) == op.Done()
    assert not list(world["h2"].rings())
    assert world["h2"].known.tombstones.moves


def test_replace_can_be_repeated_and_undone_and_the_standby_is_then_free_again(world):
    for old, new in ("h2", "h7"), ("h2", "h7"), ("h7", "h2"):
        assert world.ask(op.Replace(old, new)) == op.Done()
    assert in_force(world) == (2, "h1 h2 h2 h3")
    lose(world, "h3")
    assert in_force(world) == (3, "h1 h2 h2 h7")


@pytest.mark.parametrize(
    ("node", "fault", "value", "words"),
    [
        ("h7", "bad_models", "a", "stage 0 on host h7 failed: bad bytes"),
        ("h3", "unreachable", "h7", "host h3 cannot reach host h7 at h7:1"),
        ("g1", "unreachable", "h7", "gateway g1 cannot reach host h7 at h7:1"),
    ],
)
def test_a_replace_that_would_break_the_ring_is_called_off(world, node, fault, value, words):
    getattr(world[node], fault).add(value)
    assert words in why(world.ask(op.Replace("h1", "h7")))
    assert in_force(world) == (0, "h1 h2 h2 h3")
    assert not list(world["h7"].rings())
    assert words in moves(world)[0]


@pytest.mark.parametrize(
    ("old", "new", "words"),
    [
        ("h2", "h9", "no agent has joined as host h9"),
        ("h8", "h7", "no live ring uses host h8"),
        ("h2", "h2", "cannot replace itself"),
    ],
)
def test_a_mistaken_replace_writes_nothing(world, old, new, words):
    written = list(world.disk)
    assert words in why(world.ask(op.Replace(old, new)))
    assert world.disk == written


def test_a_host_that_stages_are_moving_to_is_not_reported_as_emptied():
    world = with_standbys("", {"east": "h1", "west": "h2"})
    world["h2"].slow_models.add("a")
    world.ask(op.Replace("h1", "h2", wait=False))
    assert "is moving from h1 to h2" in why(world.ask(op.Replace("h2", "h7")))


@pytest.mark.parametrize("ending", ["called off", "redirected"])
def test_unload_names_a_silent_standby_that_had_begun_to_load(ending):
    world = with_standbys("h7" if ending == "called off" else "h7 h8")
    world["h7"].slow_models.add("a")
    lose(world, "h2", 5)
    lose(world, "h7", 8)
    assert world.ask(op.Unload(1)) == op.Unloaded(1, ("h2", "h7"))


def test_an_amendment_moves_the_stages_whose_host_it_changes():
    world = with_standbys("")
    lose(world, "h2")
    amendment = op.Amend(plan("a", {"east": "h1 h7 h8 h3"}), PIN)
    assert world.ask(amendment) == op.Saved(1)
    assert world.ask(op.Wait(1)).unconfirmed_hosts == ("h2",)
    assert in_force(world) == (1, "h1 h7 h8 h3")
    assert world.ask(amendment) == op.Saved(1, joined=True)


def test_a_later_load_does_not_walk_back_onto_a_replaced_host_in_silence():
    world = with_standbys("")
    lose(world, "h2")
    assert "not yet confirmed by h2" in world.ask(op.Replace("h2", "h7")).note
    words = "names host h2, which h7 has replaced, and which is still silent"
    assert words in why(world.save(plan("b", FOUR_STAGES)))
    assert "run the command again" in why(world.save(plan("b", FOUR_STAGES)))
    assert words in why(world.ask(op.Amend(plan("a", FOUR_STAGES), PIN)))
    assert words in world.ask(op.CheckHosts(plan("b", FOUR_STAGES), PIN)).refusal
    world["h2"].up = True
    world.run(1)
    assert world.save(plan("b", FOUR_STAGES)).notes == (
        "host h2, which h7 had replaced, gets stages again",
    )
    assert world.ask(op.Wait(2)) == op.Settled(2)
    assert world.save(plan("c", FOUR_STAGES)).notes == ()


def test_the_same_plan_file_stays_on_the_standby_while_its_host_is_silent(world):
    lose(world, "h2")
    assert world.save(plan("a", FOUR_STAGES, "h7 h8")).joined
    saved = world.save(plan("b", FOUR_STAGES, "h7 h8"))
    assert saved.notes == ("host h2 is still silent, so standby h7 takes its stages",)
    assert world.ask(op.Wait(2)) == op.Settled(2, unconfirmed_hosts=("h2",))
    assert in_force(world, 2) == (0, "h1 h7 h7 h3")
    assert world.ask(op.GetLoad("previous")).load.plan.rings[0].hosts == ("h1", "h7", "h3")


@pytest.mark.parametrize("strategy", ["overlap", "swap"])
@pytest.mark.parametrize("after_s", [0, 0.1, 0.2, 2])
def test_a_host_that_is_lost_during_a_reload_moves_in_both_generations(world, strategy, after_s):
    world["g1"].busy = True
    waiting = world.begin(
        op.Wait(world.save(plan("b", FOUR_STAGES, "h7", strategy=strategy)).generation)
    )
    world.run(after_s)
    lose(world, "h2", 12)
    assert in_force(world, 1) == (1, "h1 h7 h7 h3")
    world["g1"].busy = False
    assert world.answer(waiting).notes == ("stages of ring east have moved from h2 to h7",)
    assert in_force(world, 2) == (1, "h1 h7 h7 h3")


def stop(world, host):
    last_word = AgentStatus(world.now, 0, (), (), stopping=True)
    world.core.node_said(world.now, world[host].link, last_word)
    world.hang_up(host)


@pytest.mark.parametrize(
    ("strategy", "crashes"), [("overlap", False), ("swap", False), ("swap", True)]
)
def test_a_ring_that_has_lost_a_host_for_good_is_not_drained(strategy, crashes):
    world = with_standbys("")
    world["g1"].busy = not crashes  # A crashed agent may return to streams that wait for it.
    world.hang_up("h2") if crashes else stop(world, "h2")
    lose(world, "h2")
    began = world.now
    settled = world.load(plan("a", {"east": "h1 h7 h7 h3"}, strategy=strategy))
    assert settled == op.Settled(2, unconfirmed_hosts=("h2",))
    assert world.now - began < 1


def test_a_load_round_a_crashed_host_serves_at_once_and_ends_when_its_stages_would():
    world = with_standbys("")
    world["g1"].busy = True
    world.hang_up("h2")
    crashed_at = world.now
    lose(world, "h2")
    waiting = world.begin(op.Wait(world.save(plan("a", {"east": "h1 h7 h7 h3"})).generation))
    world.run(1)
    assert world.routes() == {(2, "east")}
    left_s = crashed_at + ORPHAN_S + 1 - world.now
    assert world.answer(waiting, left_s) == op.Settled(2, unconfirmed_hosts=("h2",))


@pytest.mark.parametrize(
    ("hosts", "end"), [("h1 h2 h3", stop), ("h1 h2 h3", World.hang_up), ("h1 h7 h3", None)]
)
def test_a_drain_waits_for_a_host_that_the_new_ring_needs_or_that_may_be_paused(hosts, end):
    world = with_standbys("")
    world["g1"].busy = True
    world.save(plan("b", {"east": hosts}))
    world.run(2)
    if end:
        end(world, "h2")
    lose(world, "h2", 30)
    assert world.states() == {1: "draining", 2: "serving"}


def test_an_edited_plan_says_how_to_save_the_answers_that_wait_and_that_works():
    world = with_standbys("")
    world["g1"].busy = True
    world["h7"].slow_models.add("b")
    world.hang_up("h2")
    lose(world, "h2")
    [warning] = world.save(plan("b", {"east": "h1 h7 h7 h3"})).warnings
    assert "`ringserve replace h2 --with HOST`" in warning
    world.ask(op.Replace("h2", "h7"))
    world["h7"].slow_models.clear()
    world.run(10)
    assert world.states() == {1: "draining", 2: "serving"}
    assert in_force(world, 1) == (1, "h1 h7 h7 h3")


def test_resets_of_a_hosts_link_to_the_loader_are_no_flaps():
    world = with_standbys("h7", {"east": "h1"})
    written = list(world.disk)
    for _ in range(5):
        world.hang_up("h1")
        lose(world, "h1", 0.3)
        world["h1"].up = True
        world.run(2)
    assert world.disk == written


def test_a_replaced_host_and_a_cut_off_gateway_hold_a_load_back():
    world = with_standbys("h7", {"east": "h1"}, gateways="g1 g2")
    world["g2"].up = False
    lose(world, "h1")
    failure = world.load(plan("b", {"east": "h7"}, drain_s=1))
    assert why(failure).endswith("may still answer: it needs word from gateway g2")


@pytest.mark.parametrize("lands", [False, True])
@pytest.mark.parametrize("kind", ["standby", "replace", "amend", "reload"])
def test_a_move_is_made_once_whichever_journal_write_kills_the_loader(kind, lands):
    for write in count(1):
        world = with_standbys()
        world.crash_at = write, lands
        if kind == "replace":
            assert world.ask(op.Replace("h2", "h7")) == op.Done()
        elif kind == "amend":
            world.ask(op.Amend(plan("a", {"east": "h1 h7 h7 h3"}, "h7 h8"), PIN))
        elif kind == "reload":
            world["h2"].up = False
            assert isinstance(world.load(plan("b", FOUR_STAGES, "h7 h8")), op.Settled)
        else:
            lose(world, "h2", 15)
        world.run(3)
        generation = world.status().loads[-1].generation
        placement, hosts = in_force(world, generation)
        assert hosts == "h1 h7 h7 h3"
        assert placement == 1 or (generation > 1 and placement == 0)
        assert world.replayed() == world.core.state
        if not world.crashes:
            break
    assert write > 2


def test_a_standby_in_use_in_one_generation_takes_no_second_host_in_another():
    world = World("h1 h2 h3 h4 h7")
    world.load(plan("a", {"west": "h3 h4"}, "h7"))
    world.run(6)
    world["g1"].busy = True
    world.save(plan("b", {"east": "h1 h2"}, "h7"))
    world.run(6)
    for host in "h2", "h4":
        world[host].up = False
        world.run(10)
    assert {each[:2] for each in world.placed() if each[2] == "h7"} == {(2, "east")}


def test_two_generations_do_not_move_together_onto_a_third():
    world = World()
    world.load(plan("a", {"east": "h1 h2"}))
    world["g1"].busy = world["h1"].busy = True
    world.save(plan("b", {"east": "h1 h2"}))
    world.run(2)
    world.load(plan("c", {"east": "h3 h4"}), share=0.1)
    assert world.states() == {1: "draining", 2: "serving", 3: "serving"}
    assert "no room" in why(world.ask(op.Replace("h2", "h4", wait=False)))


def test_a_failed_load_brings_no_ring_back_to_a_host_that_was_replaced_meanwhile():
    world = World("h1 h2 h3 h4 h5")
    world.run(1)
    world.set_up(False, "h3")
    world.load(plan("a", dead_rings=1))
    world["h1"].slow_starts = {"b"}
    world.save(plan("b", {"east": "h1 h2", "west": "h3 h5"}, dead_rings=1))
    assert isinstance(world.ask(op.Replace("h3", "h4")), op.Done)
    assert isinstance(world.ask(op.Wait(2)), op.Failure)
    world.set_up(True, "h3")
    world.run(20)
    assert "h3" not in {host for _, _, host in world.placed()}


def test_nor_a_ring_that_was_retired_before_its_own_move_was_made():
    world, rings = World("h1 h2 h3"), {"east": "h1 h2"}
    world.load(plan("a", rings))
    world["h1"].slow_models = {"b"}
    world["h3"].slow_starts = {"a"}
    world.save(plan("b", rings, strategy="swap"))
    replacing = world.begin(op.Replace("h2", "h3"))
    world.run(2)
    world["h1"].slow_models, world["h1"].slow_starts = set(), {"b"}
    world.run(5)
    world["h3"].slow_starts, world["h1"].crashing_models = set(), {"b"}
    assert isinstance(world.answer(replacing), op.Done)
    world.run(20)
    assert world.placed() == {(3, "east", "h1"), (3, "east", "h3")}


@pytest.mark.parametrize(("host", "waits"), [("h1", True), ("h3", True), ("h2", False)])
def test_a_drain_outlasts_the_silence_only_of_a_host_that_stays(host, waits):
    world = with_standbys("")
    world["h1"].busy = world["g1"].busy = True
    world.begin(op.Replace("h2", "h7"))
    world.run(5)
    assert in_force(world) == (1, "h1 h7 h7 h3")
    lose(world, host, 4)
    world[host].up = True
    world.run(3)
    assert bool(list(world["h3"].placements("outgoing"))) == waits
