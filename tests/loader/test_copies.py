"""With every source deleted, the default rollback works, unless a warning has named the host."""

import pytest

from ringserve.loader.rollout import copies
from ringserve.protocol import operator as op
from tests.loader.disks import WithDisks
from tests.loader.scenes import PAIR, begin, lose, roll_back
from tests.loader.world import PIN, plan

CHANGES = {
    "replace": op.Replace("h2", "h3"),
    "amend": op.Amend(plan("b", {"east": "h1 h3"}), PIN),
    "load": op.Save(999, plan("b", {"east": "h1 h3"}), PIN),
}


@pytest.fixture
def world():
    world = WithDisks()
    for model in "ab":
        world.load(plan(model, PAIR))
        world.deleted.add(model)
    return world


def said(world, request):
    """All that the command prints, once it has ended."""
    answer = world.ask(request)
    if isinstance(answer, op.Done):
        return answer.note
    return " ".join(world.ask(op.Wait(answer.generation)).notes)


def notes(world):
    return " ".join(note.text for note in world.status().notes if note.kind == "rollback_uncopied")


@pytest.mark.parametrize("change", CHANGES)
def test_a_host_that_was_given_up_may_be_switched_off_once_the_command_has_ended(world, change):
    assert "rollback" not in said(world, CHANGES[change])
    lose(world, "h2")
    assert not world.lacking(roll_back(world).generation)


def test_the_copy_passes_from_one_replacement_to_the_next(world):
    for old, new in ("h2", "h3"), ("h3", "h4"):
        assert world.ask(op.Replace(old, new)) == op.Done()
        lose(world, old)
    assert not world.lacking(roll_back(world).generation)


def test_a_standby_that_is_added_later_gets_the_weights_for_a_rollback(world):
    world.ask(op.Amend(plan("b", PAIR, "h3"), PIN))
    world.run(5)
    lose(world, "h2", 20)
    assert not world.lacking(roll_back(world).generation)


@pytest.mark.parametrize("change", CHANGES)
def test_the_command_and_status_name_a_host_that_cannot_get_them(world, change):
    world.disks["h2"].pop(world.core.state.load(1).load.pin.inventory.digest())
    assert "generation 1, and there is no copy of that yet on host h3" in said(
        world, CHANGES[change]
    )
    assert "host h3" in notes(world)


def test_replace_waits_for_a_slow_copy(world):
    replacing = world.begin(op.Replace("h2", "h3"))
    while "h3" not in world.core.state.live[2].rings["east"].hosts:
        world.step()
    world.stalled.add("h3")
    assert world.answer(replacing, 30) is None and "host h3" in notes(world)
    world.stalled.clear()
    assert world.answer(replacing, 2) == op.Done() and not notes(world)


def test_a_late_copy_is_made_for_a_model_that_was_unloaded():
    world = WithDisks()
    world.full.add("h2")
    for model in "ab":
        world.load(plan(model, PAIR))
    world.ask(op.Unload(2))
    world.full.clear()
    world.run(2)
    world.deleted.update("ab")
    assert not world.lacking(roll_back(world).generation)


def test_status_says_when_the_weights_for_a_rollback_do_not_fit_in_a_message(world, monkeypatch):
    monkeypatch.setattr(copies, "MAX_PLANS_BYTES", 0)
    world.restart()
    assert "generation 1, which no further node can copy" in notes(world)
    told = world.stocks["h1"].shares
    assert [share.generation for share in told.shares] == [2] and len(told.keep) == 2


def test_a_load_names_the_standby_that_its_hosts_fetch_through(world):
    world.stalled.update(["h1", "h3"])
    begin(world, plan("c", PAIR, "h3"))
    assert "on host h1, by way of host h3" in world.status().progress


def test_the_hosts_of_a_queued_load_keep_its_credentials_through_a_restart_of_the_loader(world):
    world["h1"].slow_starts.add("c")
    begin(world, plan("c", PAIR))
    begin(world, plan("d", PAIR), next=True, private_url="https://user:secret@d")
    world.restart()
    world["h1"].slow_starts.clear()
    world.ask(op.Wait(4))
    urls = {name: stock.shares.shares[-1].private_url for name, stock in world.stocks.items()}
    assert {name for name, url in urls.items() if url} == {"h1", "h2"}


@pytest.mark.parametrize("later", ["join", "amendment", "load"])
def test_a_url_with_no_credentials_leaves_the_live_generation_its_own(world, later):
    secret, bare, same = "https://user:secret@d", "https://d", plan("d", PAIR)
    live = world.load(same, private_url=secret).generation
    if later == "amendment":
        world.ask(op.Amend(plan("d", PAIR, drain_s=9), PIN, private_url=bare))
    else:
        world["h1"].slow_starts.update("d" * (later == "load"))
        world.save(same, private_url=bare, force=later == "load")
    world.stalled.add("h3")
    world.ask(op.Replace("h2", "h3", wait=False))
    world.run(2)
    urls = {share.generation: share.private_url for share in world.stocks["h3"].shares.shares}
    assert urls[live] == secret
    assert later != "load" or "secret" not in urls[live + 1]
