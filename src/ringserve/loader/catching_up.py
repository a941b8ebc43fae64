"""What a loader holds back while its journal may lack something that an absent node knows.

Silence does not show that nothing happened. A load that the journal has missed may have replaced
the live ones, so those take no new request until one of three things shows otherwise:

- Every known node has reported, or has been forgotten.
- A ring answers a gateway that this loader has not yet commanded. No load is complete while an
  older ring can do that, so none is missing. A cluster that ran on through the loss loses nothing.
- The operator loads that plan again.

Commands, moves and new loads go on meanwhile. Keys are held back by `protocol.keys.Hold`.
"""

from collections.abc import Iterator

from msgspec.structs import replace

from ringserve.loader import records
from ringserve.loader.fleet import Fleet, Node
from ringserve.loader.journal import Journal
from ringserve.loader.review import Review, listed
from ringserve.loader.state import State
from ringserve.protocol.control import Assignment, RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.keys import RETENTION_S
from ringserve.protocol.operator import Problem


def unheard(state: State, fleet: Fleet) -> list[str]:
    hosts = (host for ring in state.rings() if ring.state.has_stages for host in ring.hosts)
    known = {*state.nodes(), *(("agent", host) for host in hosts)}
    return [f"{role} {name}" for role, name in sorted(known - fleet.heard.keys())]


def vouch(journal: Journal) -> None:
    if journal.state.doubted:
        journal.write(records.Vouched())


def open_rings(known: Assignment | None) -> frozenset[RingId]:
    """A ring that a loader has brought back in doubt is not among them, and shows nothing."""
    return frozenset(
        assigned.load.ring_id(name)
        for assigned in (known.loads if known else ())
        for name in assigned.states.keys() - assigned.resting
    )


def hear_gateway(journal: Journal, gateway: Node) -> None:
    if journal.state.doubted and not gateway.has(0):
        answering = gateway.healthy & gateway.came_with
        if any(ring.id in answering for ring in journal.state.rings()):
            vouch(journal)


def advance(review: Review) -> None:
    """Call it last before assignments are made, so that no node hears of a doubtful number."""
    state = review.state
    journal = review.journal
    moving = [
        (ring, ring.move)
        for ring in state.rings()
        if ring.move and ring.id.placement < int(state.live[ring.id.generation].missed_at)
    ]
    if not (moving or state.doubted):
        return
    all_heard = not unheard(state, review.fleet)
    if all_heard or state.doubted.isdisjoint(state.live):
        vouch(journal)
    for ring, move in () if all_heard else moving:
        # A move that the journal has missed may have used the next number.
        ahead = replace(ring.id, placement=int(journal.unix_time))
        journal.retire_placements(ahead, ring.ring.stage_hosts)
        journal.write(move)


def may_lack_keys(state: State, unix_time: float) -> bool:
    """Whether a key that the store lost with its journal may still have its day."""
    return bool(state.lost_at) and unix_time < state.lost_at + RETENTION_S


def problems(review: Review) -> Iterator[Problem]:
    state = review.state
    absent = unheard(state, review.fleet) if state.doubted else []
    if absent and (doubted := [str(g) for g in state.live if g in state.doubted]):
        yield Problem(
            "catching_up",
            f"no new request goes to {listed('generation', doubted)}, since the journal is old "
            f"and may lack a later load: it needs word from {listed('node', absent)}; "
            "forget those that are gone, or load the plan that should serve",
        )
        serving = (ring for ring in state.rings() if ring.state == RingState.SERVING)
        if all(ring.id.generation in state.doubted for ring in serving):
            yield Problem("no_ring", "no ring can answer: the loader is catching up")
    gateways = [name for name in state.gateways if ("gateway", name) not in review.fleet.heard]
    if gateways and may_lack_keys(state, review.journal.unix_time):
        yield Problem(
            "catching_up",
            "requests with a key of their own are refused, since the store may have lost keys: "
            f"it needs word from {listed('gateway', gateways)}; forget those that are gone",
        )
