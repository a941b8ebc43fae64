"""An old journal that ends at an awkward moment goes on as its operator meant it to."""

import lzma
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from ringserve.backends.features import RULES
from ringserve.backends.interface import Pin
from ringserve.loader.journal import stored
from ringserve.loader.journal.state import State
from ringserve.migrate.journal import payloads
from ringserve.protocol import operator as op
from ringserve.protocol.state_file import StateFile
from ringserve.system.errors import RingserveError
from tests.loader.world import UNIX_TIME, World, plan, why

WRITTEN = Path(__file__).with_name("written")
JOURNALS = msgspec.msgpack.decode(lzma.decompress((WRITTEN / "journals.msgpack.xz").read_bytes()))
"""See `write_journals.py`. Each began with loads of a and b, unless it has a second model."""
RECOVERED = msgspec.msgpack.decode(lzma.decompress((WRITTEN / "format-6.msgpack.xz").read_bytes()))
"""See `write_format_6.py`."""
PIN = Pin("stand-in", "1", 12, 8, {}, can_slow=True)
LOAD_ID = 2**40
"""No old load has it."""
BOTH = {"east": ("h1", "h2"), "west": ("h3", "h4")}


def converted(entries, version=5, term=1):
    with closing(sqlite3.connect(":memory:")) as database:
        database.execute("CREATE TABLE leader AS SELECT ? AS format, ? AS term", (version, term))
        database.execute("CREATE TABLE journal (sequence, entry)")
        database.executemany("INSERT INTO journal VALUES (?, ?)", enumerate(entries, 1))
        return converted_from(database)


def converted_from(database):
    old = SimpleNamespace(execute=lambda sql: database.execute(sql).fetchall())
    pages = map(stored.decode, payloads(old, UNIX_TIME + 100))
    return [msgspec.msgpack.encode(entry) for page in pages for entry in page]


def upgraded(entries):
    world = World("h1 h2 h3 h4 h5")
    world.put_back(converted(JOURNALS[entries] if isinstance(entries, str) else entries))
    return world


def at_rest(world):
    """The weights that serve, each with its rings' hosts."""
    world.run(10)
    status = world.status()
    assert all(ring.state == "serving" for ring in status.rings)
    weights = {load.generation: load.model for load in status.loads}
    found = {}
    for row in status.stages:
        rings = found.setdefault(weights[row.generation], {})
        rings[row.ring] = (*rings.get(row.ring, ()), row.host)
    return found


def rolled_back(world, **options):
    saved = world.ask(op.Rollback(LOAD_ID, **options))
    assert isinstance(saved, op.Saved), saved
    return set(at_rest(world))


@pytest.mark.parametrize(
    ("case", "serving", "way_back"),
    [
        ("load_under_way", {"c": BOTH}, "b"),
        ("load_that_has_taken_over", {"c": BOTH}, "b"),
        ("swap_half_done", {"c": BOTH}, "b"),
        ("swap_that_failed_half_way", {"b": BOTH | {"north": ("h5",)}}, "b"),
        ("swap_that_left_nothing", {"b": {"east": BOTH["east"]}}, "b"),
        ("rollback_under_way", {"a": BOTH}, "a"),
        ("rollback_that_failed", {"b": BOTH}, "a"),
        ("load_over_a_rollback_under_way", {"c": BOTH}, "a"),
        ("unloaded", {}, "a"),
        ("canary", {"b": BOTH, "c": BOTH}, "b"),
        ("amendment_under_way", {"b": {"west": BOTH["west"]}}, "a"),
        ("ring_removed", {"b": {"east": BOTH["east"]}}, "a"),
        ("move_begun", {"b": BOTH | {"east": ("h1", "h5")}}, "a"),
        ("move_handed_over", {"b": BOTH | {"east": ("h1", "h5")}}, "a"),
        ("host_given_up", {"b": BOTH | {"east": ("h1", "h5")}}, "a"),
        ("superseded_after_it_took_over", {"b": {"east": BOTH["east"]}}, "a"),
        ("second_model", {"b": BOTH}, "a"),
        ("second_model_under_way", {"b": BOTH}, "a"),
    ],
)
def test_what_was_under_way_is_finished_and_can_be_rolled_back(case, serving, way_back):
    world = upgraded(case)
    assert at_rest(world) == serving
    assert rolled_back(world) == {way_back}


@pytest.mark.parametrize(
    ("case", "left"),
    [
        ("load_under_way", {"b": BOTH}),
        ("swap_half_done", {"b": BOTH}),
        ("load_over_a_rollback_under_way", {"a": BOTH}),
        ("load_after_an_unload", {}),
    ],
)
def test_a_load_that_fails_afterwards_leads_to_no_rejected_or_unloaded_weights(case, left):
    world = upgraded(case)
    world["h3"].crashing_models.add("c")
    assert at_rest(world) == left


def test_an_amendment_that_fails_afterwards_is_undone():
    world = upgraded("amendment_under_way")
    world["h3"].crashing_models.add("b")
    assert at_rest(world) == {"b": {"east": BOTH["east"]}}


def test_a_ring_that_was_removed_for_good_can_return():
    world = upgraded("ring_removed")
    assert isinstance(world.ask(op.Amend(plan("b"), PIN)), op.Saved)
    assert at_rest(world) == {"b": BOTH}


def test_the_ring_that_was_left_after_an_unloaded_rollback_serves_on():
    assert at_rest(upgraded("rollback_unloaded_part_way"))["b"]["west"] == BOTH["west"]


def test_a_canary_keeps_its_share_and_can_be_promoted():
    world = upgraded("canary")
    assert [load.share for load in world.status().loads] == [None, None, 0.25]
    world.ask(op.Promote(3))
    assert at_rest(world) == {"c": BOTH}
    assert rolled_back(world) == {"b"}


def test_the_way_back_from_before_a_canary_is_kept():
    world = upgraded("canary")
    world.ask(op.Abort(3))
    assert rolled_back(world) == {"a"}


def test_a_drained_host_stays_drained_and_may_be_off():
    world = upgraded("host_drained")
    world["h3"].up = False
    world.run(10)
    assert {ring.ring: ring.drained for ring in world.status().rings} == {"east": 0, "west": 1}


def test_the_plan_as_written_is_still_the_running_one_after_a_takeover():
    assert upgraded("host_given_up").ask(op.Save(LOAD_ID, plan("b", standby="h5"), PIN)).joined


def test_a_model_that_a_second_one_replaced_stays_ended():
    world = upgraded("second_model")
    assert world.ask(op.GetLoad("newest")).models == ("other",)
    assert "--beside" in why(world.ask(op.Save(LOAD_ID, plan("a"), PIN)))
    world.ask(op.Save(LOAD_ID, plan("a", {"north": "h5"}), PIN))
    assert at_rest(world) == {"a": {"north": ("h5",)}, "b": BOTH}


def test_a_journal_that_was_still_in_doubt_starts_halted():
    world = upgraded("lost_and_in_doubt")
    assert "halted" in world.problems()
    assert world.placed() == set()
    assert world.recover() == op.Done()
    assert at_rest(world) == {"b": BOTH}


def test_a_lost_journal_that_had_caught_up_serves_and_reuses_no_number():
    world = upgraded("lost_and_caught_up")
    assert at_rest(world) == {"b": BOTH}
    assert "name a generation" in why(world.ask(op.Rollback(LOAD_ID)))
    assert world.ask(op.Save(LOAD_ID, plan("c"), PIN)).generation >= UNIX_TIME


@pytest.mark.parametrize("release", ["0.5.0", "0.6.0", "325b3d3"])
def test_weights_that_an_earlier_release_rolled_back_are_not_the_way_back(release):
    """Each loaded a and b, rolled back, and loaded c while b still drained. Each then chose b."""
    entries = (WRITTEN / f"rolled-back-{release}.msgpack").read_bytes()
    world = upgraded(msgspec.msgpack.decode(entries))
    assert set(at_rest(world)) == {"c"}
    assert rolled_back(world) == {"a"}


def test_a_journal_in_the_first_format_with_every_kind_of_record_opens():
    world = upgraded(msgspec.msgpack.decode((WRITTEN / "format-1.msgpack").read_bytes()))
    state = world.replayed()
    assert [past.row.state for past in state.past.values()] == ["retired", "failed"]
    assert [live.row().state for live in state.live.values()] == ["serving"]


def test_what_0_4_0_stored_opens_whole_and_can_move(tmp_path):
    world = World("h1 h2 h3 h4 h5")
    for name, node in world.nodes.items():
        node.known = StateFile(WRITTEN / "0.4.0" / name, "c").read()
    copy = shutil.copy(WRITTEN / "0.4.0" / "journal.sqlite", tmp_path)
    with closing(sqlite3.connect(copy)) as database:
        world.put_back(converted_from(database))
    assert at_rest(world) == {"b": BOTH}
    running = world.ask(op.GetLoad("newest")).load
    assert (running.plan.rings, running.plan.reload.drain_s) == (plan("b").rings, 180)
    assert running.pin.rules == RULES and running.rolls_back == 2
    assert world.ask(op.Save(LOAD_ID, running.plan, running.pin)).joined
    assert world.ask(op.Replace("h2", "h5")) == op.Done()


@pytest.mark.parametrize("case", RECOVERED)
def test_a_journal_that_0_10_0_had_recovered_gives_the_same_state_and_serves(case):
    term, entries, state = RECOVERED[case]
    world = World("h1 h2 h3 h4 h5", "g1 g2")
    world.put_back(converted(entries, 6, term))
    then, now = msgspec.msgpack.decode(state, type=State), world.replayed()
    for ring in now._every_ring():
        ring.dismissed = frozenset()  # 0.10.0's state had no such field.
    now.written_at = 0  # Nor this one.
    assert now == replace(then, sequence=then.sequence + 1, forgiven_term=term)
    assert set(at_rest(world)) == {"b", "c"} and world.term > term


@pytest.mark.parametrize("version", [5, 6])
def test_a_damaged_old_entry_is_named(version):
    entries = [*(JOURNALS["canary"] if version == 5 else RECOVERED["backup"][1])]
    entries[4] = (
        entries[4][:-3] if version == 5 else entries[4].replace(b"sequence\x05", b"sequence\x04")
    )
    with pytest.raises(RingserveError, match="entry 5 of the old journal is damaged"):
        converted(entries, version)
