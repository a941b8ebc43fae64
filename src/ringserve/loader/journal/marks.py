"""What a leader learns about its log from the nodes that join.

The log repairs an old disk by itself. A mark shows the loss that it cannot repair, that of most
copies. The journal records where each term ended, so a mark is in the log if its term is there and
reaches that far. A leader that cannot find a mark halts.

A node may be the only witness of what an earlier key signed. So the leader believes that key from
each node until the log has heard the node under a later one, but lets it only retire or halt.
"""

import random

from msgspec.structs import replace

from ringserve.loader.fleet import Fleet, Node
from ringserve.loader.journal import intent as intents
from ringserve.loader.journal import records
from ringserve.loader.journal.journal import Journal
from ringserve.loader.journal.state import State
from ringserve.log.holders import LOADER
from ringserve.protocol.control import BY_LOADER, Assignment, RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.marks import TERM_STEP, Mark, next_term
from ringserve.protocol.operator import Event, Problem
from ringserve.protocol.plan.schema import Ring
from ringserve.protocol.signing import Signer

LACKS = "the log lacks commits that"
LATE_HOLDERS = Problem(
    "awaiting_copies",
    "the loader's disk is from before any node had a copy of the log, and no node has shown a copy "
    "of the later one; start the other nodes, or recover only if every copy is destroyed",
)


def lacks(state: State, mark: Mark) -> bool:
    return mark.term > state.forgiven_term and mark.index > state.term_ends.get(mark.term, -1)


class Marks:
    """One leader's check that its log has lost no commit. Make it before the term begins."""

    def __init__(self, journal: Journal, chance: random.Random) -> None:
        """Make it before the leader's term begins."""
        self._journal = journal
        self._chance = chance
        self._highest_term = 0
        self._earlier_runs = set(journal.state.runs)
        self._is_vouched = not journal.state.term_ends
        self._has_lost_copies = False
        self.may_be_old = False
        """A mark shows a later log, whose holders may yet come. So this one must choose none."""

    def check(self, mark: Mark, who: str) -> None:
        """Take a mark that a loader has signed."""
        self._highest_term = max(self._highest_term, mark.term)
        # Safeguard: a mark that the log lacks halts the loader
        if lacks(self._journal.state, mark):
            halt(self._journal, f"{LACKS} {who} has seen")
            self.may_be_old = not self._has_lost_copies

    def recall(
        self, memo: Mark | None, cold_at: int, *, lost_copies: bool = False, shared: bool = False
    ) -> None:
        """Take the last mark in this machine's memory, which no old disk can bring back.

        On a `shared` store, another loader may have led since. The mark then vouches for nothing.
        Nor do the nodes, if the replicated store has started cold since the numbers last jumped.
        """
        is_behind = memo is not None and lacks(self._journal.state, memo)
        self._is_vouched |= memo is not None and not (is_behind or shared)
        self._has_lost_copies = lost_copies
        if lost_copies or is_behind or cold_at >= self._journal.state.next_generation:
            self._earlier_runs = set()  # Nodes that ran on may have missed what was lost.

    def awaits_holders(self, fleet: Fleet) -> bool:
        """Whether the log lacks a mark but was never on a node, so holders may yet come."""
        is_behind = self._journal.state.halted.startswith(LACKS) and not self._has_lost_copies
        return is_behind and fleet.holders == (LOADER,)

    def is_vouched(self, fleet: Fleet) -> bool:
        """False if every copy may have gone back together, which no mark could show.

        A node that ran on may have missed a commit, but most of the copy holders cannot have.
        The replicated store has none, and its members must have run on instead: see `recall`.
        """
        ran_on = {f"{node.role} {node.name}" for node in filter(self._has_run_on, fleet.joined())}
        holders = set(fleet.holders) - {LOADER}
        witnesses = holders & ran_on - fleet.doubted_holders
        are_enough = 2 * len(witnesses) > len(holders) if holders else bool(ran_on)
        return self._is_vouched or are_enough

    def _has_run_on(self, node: Node) -> bool:
        """Whether the node's process is from before this term, and had an assignment then."""
        run = node.hello.incarnation
        joined_at = self._journal.state.runs_joined_at.get(run, 0)
        return run in self._earlier_runs and bool(node.known and node.known.sequence >= joined_at)

    def term_of_recovery(self) -> int:
        journal = self._journal
        passed = max(journal.term, self._highest_term, int(journal.unix_time) * TERM_STEP)
        return next_term(passed, self._chance)


def merge(journal: Journal, known: Assignment) -> None:
    """Take a node's signed assignment, which may be from commits that were never confirmed."""
    state = journal.state
    # The node reports its sequence number until it has ours, and that must confirm nothing.
    is_ahead = known.term != journal.term and known.sequence >= state.sequence
    if is_ahead or known.highest_generation > state.highest_generation:
        journal.write(records.NumbersRaised(known.highest_generation, 0), after=known.sequence)
    for live in list(state.live.values()):
        # A tombstone does not say why a load was retired, so the load counts as unloaded.
        if known.tombstones.covers_generation(live.generation):
            if not state.halted and (state.is_wanted(live) or state.is_queued(live)):
                detail = "a node remembered that it was unloaded or replaced"
                event = Event(journal.unix_time, "retire", live.generation, detail, BY_LOADER)
                journal.write(records.Noted(event))
            journal.intend(live.lineage, intents.unload(state.intent(live), live.generation))
    journal.retire(known.tombstones)
    for assigned in known.loads:
        for theirs in assigned.load.plan.rings:
            _merge_ring(journal, assigned.load.ring_id(theirs.name), theirs, assigned.states)


def only_retiring(known: Assignment) -> Assignment:
    """Leave out what could start a stage or open a ring. A move names the hosts to start on."""
    return replace(known, loads=(), tombstones=replace(known.tombstones, moves=frozenset()))


def end_earlier_keys(journal: Journal, fleet: Fleet, signer: Signer) -> None:
    """Journal the nodes that have joined under the present keys, which ends the earlier ones."""
    if signer.earlier:
        signers, heard = signer.signers, journal.state.heard_under
        names = ((node.role, node.name) for node in fleet.joined())
        if nodes := tuple(name for name in names if heard.get(name) != signers):
            journal.write(records.NodesHeard(signers, nodes))


def _merge_ring(journal: Journal, at: RingId, theirs: Ring, states: dict[str, RingState]) -> None:
    """Take the node's state and placement of a ring if they are higher, since both only rise."""
    live = journal.state.live.get(at.generation)
    ring = live.rings.get(at.ring) if live else None
    if not ring or ring.id.unplaced != at.unplaced or ring.state == RingState.RETIRED:
        return
    if at.placement > ring.id.placement:
        journal.retire_placements(at, theirs.stage_hosts)
    elif at == ring.id and at.placement and theirs.stage_hosts != ring.ring.stage_hosts:
        journal.retire_placements(ring.next_id, ring.ring.stage_hosts)  # Two moves had one number.
    journal.move([ring], min(states[at.ring], RingState.SERVING))
    journal.move([ring], states[at.ring])


def halt(journal: Journal, why: str) -> None:
    if not journal.state.halted:
        journal.write(records.Halted(why))
        journal.write(records.Noted(Event(journal.unix_time, "halt", detail=why)))


def halted(state: State) -> Problem:
    return Problem(
        "halted",
        f"the loader is halted, since {state.halted}: what runs serves on, but nothing starts or "
        "moves; start every node, since one may have a later log, and if the halt stays, run "
        "`ringserve recover`",
    )
