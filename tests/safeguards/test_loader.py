"""The loader's checks, each alone: in a whole recovery, one usually does another's work."""

import pytest
from msgspec.structs import replace

from ringserve.loader.core import QUIET_S, Commit, Loader, Send
from ringserve.loader.fleet import Node
from ringserve.loader.journal.journal import Journal
from ringserve.loader.journal.records import Entry, NodeJoined
from ringserve.loader.journal.state import State
from ringserve.loader.rollout.retirement import witnesses
from ringserve.proof.plans import ring
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.marks import TERM_STEP
from ringserve.protocol.operator import (
    Amend,
    Failure,
    Rollback,
    Saved,
    Settled,
    Unload,
    Unloaded,
    Wait,
)
from ringserve.protocol.plan.schema import Limits
from tests.loader.world import PIN, SIGNER, UNIX_TIME, World, plan


@pytest.fixture
def world():
    world = World()
    world.load(plan("a"))
    return world


def test_the_journal_takes_no_ring_back(world):
    journal = Journal(world.replayed(), world.term, UNIX_TIME)
    journal.move(journal.state.rings(), RingState.PLACING)
    assert not journal.unsaved


def test_a_recovery_passes_the_numbers_of_a_node_that_is_absent(world):
    for _ in range(3):
        world.restart()
        world.load(plan("a"), force=True)
    absent = world["h4"].known
    world.set_up(False, *world.nodes)
    world.lose_journal()
    world.recover()
    assert world.term > absent.term + 10 * TERM_STEP
    assert world.core.state.sequence > absent.sequence
    assert world.core.state.next_generation > absent.highest_generation


def test_unload_names_a_host_that_this_leader_has_not_heard(world):
    world["h4"].up = False
    world.restart()
    assert world.ask(Unload(2)) == Unloaded(2, ("h4",))


def test_the_journal_forgets_no_tombstone(world):
    for generation in 5, 9:
        world.ask(Unload(generation))
    assert world.replayed().tombstones.covers(RingId(5, 1, "east"))


def test_a_new_leader_commands_nothing_while_a_node_may_still_know_better(world):
    before = world["h1"].known
    world["h4"].up = False
    world.restart()
    world.run(QUIET_S)
    assert world["h1"].known == before
    world.run(10)
    assert world["h1"].known.term > before.term


def test_a_second_process_is_refused_a_name_in_use(world):
    assert world.core.objection(world.now, replace(world.hello(world["h1"]), incarnation=2))


@pytest.mark.parametrize("what", ["weights", "context", "stages"])
def test_an_amendment_cannot_change_the(world, what):
    amendment = {
        "weights": Amend(plan("a"), replace(PIN, digests={"embed": "other"})),
        "context": Amend(replace(plan("a"), limits=Limits(context_tokens=5)), PIN),
        "stages": Amend(replace(plan("a"), rings=(ring("east", "h1 h2", [5, 7]),)), PIN),
    }[what]
    refusal = world.ask(amendment)
    assert isinstance(refusal, Failure) and f"cannot change the {what}" in refusal.message


def cut_off_during_a_reload(*nodes):
    """A ring on h1 and h2 that once had a lease of 10 s is replaced, unknown to these nodes."""
    world = World(gateways="g1 g2")
    old = plan("a", {"east": "h1 h2"})
    world.load(replace(old, limits=Limits(lease_s=10)))
    assert world.ask(Amend(old, PIN)) == Saved(1)
    for node in nodes:
        world[node].up = False
    waiting = world.begin(Wait(world.save(plan("b", {"east": "h3 h4"}, drain_s=5)).generation))
    while 1 not in world.core.state.past:
        world.step()
    return world, waiting


def test_a_load_waits_out_the_longest_lease_that_a_cut_off_gateways_ring_has_had():
    world, waiting = cut_off_during_a_reload("g2", "h1")
    assert world.answer(waiting, within_s=19) is None
    assert isinstance(world.answer(waiting), Settled)


def test_a_load_waits_for_word_if_a_gateway_and_all_of_a_ring_are_cut_off():
    world, waiting = cut_off_during_a_reload("g2", "h1", "h2")
    assert world.answer(waiting, within_s=40) is None


def test_a_sequence_from_before_this_link_confirms_nothing(world):
    sent = replace(world["h1"].known, sequence=50)
    node = Node(1, "agent", world.hello(world["h1"]), 0, sent=sent, first_sent=50, sequence=40)
    assert not node.has(30)
    node.sequence = 50
    assert node.has(30)


def test_nothing_is_sent_until_its_commit_has_returned():
    core = Loader("l", SIGNER, State(), 0, 0, UNIX_TIME)
    core.tick(9)
    core.committed(9, 1)
    core.out.clear()
    core.operator_asked(0, 1, Unload(5))
    core.tick(10)
    assert [type(order) for order in core.out] == [Commit]
    core.committed(10, 2)
    assert core.out[1:] == [Send(1, Unloaded(5))]


def test_a_recovery_retires_even_the_generations_that_the_journal_never_knew():
    world = World()
    world.lose_journal()
    world.recover()
    assert world["g1"].known.tombstones.covers_generation(UNIX_TIME)


def test_a_complete_load_retires_even_the_generations_that_the_journal_never_knew():
    world = World()
    generation = world.load(plan("a"), at_least=50).generation
    assert world["g1"].known.tombstones.generations == ((1, generation - 1),)


def test_a_host_whose_name_has_moved_is_no_witness(world):
    state = world.replayed()
    state.apply(Entry(state.sequence + 1, UNIX_TIME, NodeJoined("agent", "h1", "elsewhere:1")))
    assert witnesses(state.live[1].rings["east"]) == ["h2"]


def test_a_load_waits_for_word_if_only_a_new_machine_has_the_fence():
    world, waiting = cut_off_during_a_reload("g2", "h1", "h2")
    world["h1"].port, world["h1"].up = 2, True
    assert world.answer(waiting, within_s=40) is None


def test_the_first_assignment_with_a_load_has_its_rings_under_way(world):
    """The load is a rollback, which waits for no staging."""
    gateway = world["g1"]
    world.load(plan("b"))
    world.begin(Rollback(99))
    while gateway.known.highest_generation < 3:
        world.step()
    assert world.routes(RingState.PLACING) == {(3, "east"), (3, "west")}
