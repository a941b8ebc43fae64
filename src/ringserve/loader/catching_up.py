"""What a loader holds back while its journal may lack something that an absent node knows.

Silence does not show that nothing happened. A load that the journal has missed may have replaced
the live ones, so those take no new request until one of three things shows otherwise:

- Every known node has reported, or has been forgotten.
- A gateway has run on through the loss with a ring open, and the ring answers it or all the ring's
  hosts have reported. A later load would have had to fence that gateway or one of those hosts.
  After a promotion one host or every gateway will do: a synchronous replica has lost nothing, and
  a host that dies with the primary must need no operator.
- The operator loads or amends that plan.

Unloads, takeovers and new loads go on meanwhile. Keys are held back by `protocol.keys.Hold`.
"""

import math
from collections.abc import Iterator

from msgspec.structs import replace

from ringserve.errors import RingserveError
from ringserve.loader import lost_moves, records
from ringserve.loader.fleet import Fleet
from ringserve.loader.journal import Journal
from ringserve.loader.review import Review, listed
from ringserve.loader.state import LiveRing, State
from ringserve.protocol.control import Assignment, RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.keys import RETENTION_S, copy_to
from ringserve.protocol.operator import Problem


def unheard(state: State, fleet: Fleet) -> list[str]:
    hosts = (host for ring in state.rings() if ring.state.has_stages for host in ring.hosts)
    known = {*state.nodes(), *(("agent", host) for host in hosts)}
    return [
        f"{role} {name}" for role, name in sorted(known - fleet.heard.keys() - state.word_given)
    ]


def take_plan(journal: Journal) -> None:
    """The operator has said what is to serve, and where."""
    lost_moves.drop(journal)
    _vouch(journal)


def _vouch(journal: Journal) -> None:
    if journal.state.doubted:
        journal.write(records.Vouched())


def open_rings(known: Assignment | None, incarnation: int) -> frozenset[RingId]:
    """Those that this very process was given. One that was brought back in doubt is not open."""
    if known is None or all(run.number != incarnation for run in known.runs):
        return frozenset()
    return frozenset(
        assigned.load.ring_id(name)
        for assigned in known.loads
        for name in assigned.states.keys() - assigned.resting
    )


def oldest_in_use(known: Assignment | None) -> int:
    loads = known.loads if known else ()
    return min(
        (a.load.generation for a in loads if RingState.SERVING in a.states.values()), default=0
    )


def _has_a_witness(state: State, fleet: Fleet) -> bool:
    every_gateway = all(fleet.heard.get(("gateway", name)) for name in state.gateways)
    enough = any if state.promoted else all
    return any(
        (state.promoted and every_gateway)
        or enough(fleet.heard.get(("agent", host)) for host in ring.hosts)
        or (ring.id in gateway.healthy and not gateway.has(0))
        for gateway in fleet.gateways.values()
        for ring in state.rings()
        if ring.id in gateway.came_with
    )


def take_word(journal: Journal, role: records.NodeRole, name: str) -> None:
    """Stop waiting for a node's word on the last loss, also under later loaders."""
    state = journal.state
    recent = state.doubted or state.lost_at > journal.unix_time - RETENTION_S
    if state.lost_at and recent and (role, name) not in state.word_given:
        journal.write(records.WordGiven(role, name))


def advance(review: Review) -> None:
    """Call it last before assignments are made, so that no node hears of a doubtful number."""
    state = review.state
    journal = review.journal
    if may_lack_keys(review):
        # The assignment that follows makes every gateway look up to date to a later loader.
        for name, generation in review.fleet.first_knew.items():
            if name not in state.first_knew:
                journal.write(records.FirstKnew(name, generation))
    if any(ring.lost_move for ring in state.rings()):
        lost_moves.resume(review, unheard(state, review.fleet))
    moving = [
        (ring, ring.move)
        for ring in state.rings()
        if ring.move and ring.id.placement < int(state.live[ring.id.generation].missed_at)
    ]
    if not (moving or state.doubted):
        return
    all_heard = not unheard(state, review.fleet)
    if all_heard or state.doubted.isdisjoint(state.live) or _has_a_witness(state, review.fleet):
        _vouch(journal)
    for ring, move in () if all_heard else moving:
        # A move that the journal has missed may have used the next number.
        ahead = replace(ring.id, placement=int(journal.unix_time))
        journal.retire_placements(ahead, ring.ring.stage_hosts)
        journal.write(move)


def check_move(review: Review, rings: list[LiveRing], old: str) -> None:
    """Refuse to mend a ring that would still take no request. The lost host is not waited for."""
    absent = [name for name in unheard(review.state, review.fleet) if name != f"agent {old}"]
    if absent and any(ring.id.generation in review.state.doubted for ring in rings):
        raise RingserveError(f"nothing was changed, since {_doubt(absent)}")


def _doubt(absent: list[str]) -> str:
    return (
        "the journal is old and may lack a later load: it needs word from "
        f"{listed('node', absent)}; forget those that are gone, or load the plan that should serve"
    )


def may_lack_keys(review: Review) -> bool:
    return review.state.lost_at > max(0, review.journal.unix_time - RETENTION_S)


def sole_keepers(review: Review) -> list[str]:
    """The gateways that may have the only copy of a key which the store lost with its journal.

    A gateway in contact stands in for another if it has run for as long as that could bind keys.
    It may have been cut off before the loss, and lack the last of them. Those are bound again to
    the same load only while none serves that is newer than the oldest which it had in use.
    """
    state = review.state
    if not may_lack_keys(review):
        return []
    oldest_kept = review.journal.unix_time - RETENTION_S
    first = state.load(1)
    no_keys_before = max(oldest_kept, first.load.saved_at if first else 0)
    serving = [g for g, live in state.live.items() if live.within(RingState.SERVING)]
    newest = max(serving, default=0)
    # A synchronous replica has lost no key, so later loads need not wait.
    if state.promoted and not state.keys_owed:
        at_loss = {each.generation for each in state.kept() if each.missed_at == state.lost_at}
        newest = min(at_loss) if at_loss.intersection(serving) else 0
    fleet = review.fleet
    knew = fleet.first_knew | state.first_knew
    informed = (node for name, node in fleet.gateways.items() if knew[name] >= newest)
    runs = (state.runs.get(node.hello.incarnation) for node in informed)
    running_since = {run.name: run.since for run in runs if run}
    found = []
    for name in (name for name in state.gateways if ("gateway", name) not in state.word_given):
        own = (
            run.since for run in state.runs.values() if (run.role, run.name) == ("gateway", name)
        )
        needed_since = max(no_keys_before, min(own, default=0))
        copies = (running_since.get(other, math.inf) for other in copy_to(name, state.gateways))
        if min(copies, default=math.inf) > needed_since:
            found.append(name)
    return found


def problems(review: Review) -> Iterator[Problem]:
    state = review.state
    absent = unheard(state, review.fleet) if state.doubted else []
    if absent and (doubted := [str(g) for g in state.live if g in state.doubted]):
        text = f"no new request goes to {listed('generation', doubted)}, since {_doubt(absent)}"
        yield Problem("catching_up", text)
        serving = (ring for ring in state.rings() if ring.state == RingState.SERVING)
        if all(ring.id.generation in state.doubted for ring in serving):
            yield Problem("no_ring", "no ring can answer: the loader is catching up")
    if gateways := [g for g in sole_keepers(review) if ("gateway", g) not in review.fleet.heard]:
        yield Problem(
            "catching_up",
            "requests with a key of their own are refused, since the store may have lost keys: "
            f"it needs word from {listed('gateway', gateways)}; forget those that are gone",
        )
