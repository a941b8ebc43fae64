"""What a loader does while it cannot trust its store: `unload`, `forget`, and `recover`.

Recovery asks the operator, and merges nothing but tombstones. It takes one signed assignment whole,
adds the later loads that only hosts know, and moves every number past the Unix time, where no lost
commit can have used it.
"""

import zlib
from collections.abc import Iterator, Mapping
from itertools import takewhile

from msgspec import msgpack
from msgspec.structs import replace

from ringserve.loader import (
    adoption,
    generations,
    host_loads,
    loads,
    marks,
    models,
    moves,
    records,
    standbys,
)
from ringserve.loader.fleet import CLEAR_MEMORY, Node
from ringserve.loader.live import LiveRing
from ringserve.loader.records import NodeRole
from ringserve.loader.review import Review, listed
from ringserve.loader.state import State
from ringserve.loader.symptoms import NO_GATEWAY
from ringserve.protocol import operator
from ringserve.protocol.control import AssignedLoad, Assignment, Load
from ringserve.protocol.fence import RingId, Tombstones
from ringserve.protocol.keys import RETENTION_S
from ringserve.protocol.marks import Mark
from ringserve.protocol.plan.schema import Plan
from ringserve.system.errors import RingserveError

SEQUENCES_PER_S = 1000
"""No journal gains entries faster than this for long."""
UNKNOWN_SOURCE = "unknown"
"""No link has it, so a machine that joins by that name with an empty disk counts as a new one."""
KEPT_NOTHING = "kept no generation"
NOT_HALTED = "the store is not halted, so there is nothing to recover"


def unload(review: Review, request: operator.Unload) -> operator.Unloaded | operator.Progress:
    """No assignment leaves, so a node confirms by joining again with the tombstone."""
    generation = request.generation
    if review.state.halted:
        if not review.state.tombstones.covers_generation(generation):
            _guard(review, request, generation)
        request = replace(request, if_generation=None)
    loads.unload(review, request)
    # A generation that has ended may be a way back in the assignment that `recover` takes.
    if review.state.halted and generation not in adoption.unloaded(review.state):
        generations.note(review, request, "unload", generation)

    def has_obeyed(node: Node) -> bool:
        knows = node.known is not None and node.known.tombstones.covers_generation(generation)
        return knows and all(ring.generation != generation for ring, _ in node.stages)

    fleet = review.fleet
    late = [node.name for node in fleet.joined() if node.known and not has_obeyed(node)]
    if late and review.waited("unload", generation) < loads.UNLOAD_WAIT_S:
        return operator.Progress(f"waiting for {listed('node', late)}")
    hosts = {*review.state.agents, *_roster(review, "agent")}
    hosts -= {name for name, node in fleet.agents.items() if has_obeyed(node)}
    return operator.Unloaded(generation, tuple(sorted(hosts)))


def forget(review: Review, request: operator.Forget) -> operator.Done:
    """Even a host that a ring uses, since no ring can move until the loader stops waiting."""
    role, name = request.role, request.name
    _guard(review, request)
    if name in review.fleet.nodes[role]:
        raise RingserveError(f"{role} {name} is connected; stop it first")
    if name not in _roster(review, role):
        return operator.Done(f"no {role} named {name} is known")
    if name in review.state.roster(role):
        review.journal.write(records.NodeLeft(role, name))
    generations.note(review, request, "forget", None, f"{role} {name}")
    return operator.Done()


def known_loads(review: Review, rows: tuple[operator.LoadRow, ...]) -> tuple[operator.LoadRow, ...]:
    """The journal's rows for `status`, and those of the live loads that it has lost."""
    newest = _newest(review)
    found = {row.generation: row for row in rows}
    for live in adoption.standing_of(newest[1]).live if newest else ():
        if not review.state.tombstones.covers_generation(live.generation):
            found[live.generation] = live.row()
    return tuple(found[generation] for generation in sorted(found))


def outage(review: Review) -> Iterator[operator.Problem]:
    """By the nodes' word alone, since a halted journal may lack the rings that serve."""
    gateways = review.fleet.gateways.values()
    reports = (report for node in review.fleet.agents.values() for report in node.reports.values())
    if any(report.healthy for report in reports):
        if not gateways:
            yield NO_GATEWAY
        return
    has_rings = any(node.known or node.claims_more for node in gateways)
    if has_rings and all(node.news is not None and not node.healthy for node in gateways):
        yield operator.Problem("no_ring", "no gateway has a ring that answers")


def _guard(review: Review, change: operator.Change, of_generation: int = 0) -> None:
    """A halted journal may be old, so `if_generation` is judged by what the nodes hold."""
    if review.state.halted and change.if_generation is not None:
        offered = offer(review, operator.GetOffer())
        names = {load.generation: load.plan.name for load in (*_held(review), *offered.loads)}
        live = [*offered.later, *(load.generation for load in offered.loads)]
        newest = max((n for n in live if names.get(of_generation) in (None, names[n])), default=0)
        if change.if_generation != newest:
            found = f"the newest live generation is {newest}" if newest else "no generation is live"
            raise RingserveError(f"{found}, not {change.if_generation}; nothing was changed")
        change = replace(change, if_generation=None)
    models.guard(review.state, change)


def _held(review: Review) -> list[Load]:
    return [each.load for node in review.fleet.joined() if node.known for each in node.known.loads]


def _check_plan(review: Review, plan: Plan, offered: operator.Offer) -> None:
    """Raise what would keep the plan from serving after the recovery."""
    loads.check_store(review)
    newest = _newest(review)
    kept = adoption.standing_of(newest[1]) if newest else review.state
    after = State(resting_hosts=kept.resting_hosts, resting_rings=kept.resting_rings)
    rings = (LiveRing(RingId(0, 0, r.name), r, r.hosts, plan.name, 0) for r in plan.rings)
    if all(map(after.rests, rings)):
        raise RingserveError(
            "nothing was changed, since every ring of the plan is drained for maintenance; "
            "name a plan with another ring, or recover without one and `undrain`"
        )
    # A gateway that is turned away is let in once the recovery has retired all that it remembers.
    is_turned_away = any(role == "gateway" for role, _ in review.fleet.unsigned)
    if offered.gateways and not (review.fleet.gateways or is_turned_away):
        raise RingserveError(
            f"nothing was changed, since {listed('gateway', list(offered.gateways))} cannot be "
            "reached to try the plan; start one, or correct the list with --gateways"
        )


def _newest(review: Review) -> tuple[str, Assignment] | None:
    """The gateway with the newest assignment, and that assignment, unless the journal has it."""
    held = [(name, node.known) for name, node in review.fleet.gateways.items() if node.known]
    newest = max(held, key=lambda each: (each[1].term, each[1].sequence), default=None)
    if newest and marks.lacking(review.state, Mark(newest[1].term, newest[1].sequence)):
        return newest
    return None


def _known_to_hosts(review: Review) -> list[AssignedLoad]:
    """The loads that were saved after all that the journal and the gateways know."""
    state, newest = review.state, _newest(review)
    after = max(state.highest_generation, newest[1].highest_generation if newest else 0)
    return list(host_loads.pieced_together(_lost_memories(review), after, state.tombstones))


def _lost_memories(review: Review) -> list[Assignment]:
    held = (node.known for node in review.fleet.agents.values() if node.known)
    return [each for each in held if marks.lacking(review.state, Mark(each.term, each.sequence))]


def _later_memories(review: Review) -> list[Assignment]:
    """The hosts' assignments that neither the journal nor a gateway has caught up with."""
    newest = _newest(review)
    after = (newest[1].term, newest[1].sequence) if newest else (0, 0)
    return [each for each in _lost_memories(review) if (each.term, each.sequence) > after]


def _roster(review: Review, role: NodeRole) -> tuple[str, ...]:
    """The journal's and the newest gateway's, but for those forgotten during the halt."""
    state = review.state
    names: set[str] = set()
    stopped = [*state.gateways_stopped.items()]
    if newest := _newest(review):
        names.update(newest[1].agents if role == "agent" else newest[1].gateways)
        stopped += adoption.standing_of(newest[1]).gateways_stopped.items()
    if role == "gateway":
        names.update(name for name, at in stopped if at > review.journal.unix_time - RETENTION_S)
    return tuple(sorted((names - _forgotten_in_halt(state, role)) | state.roster(role).keys()))


def _forgotten_in_halt(state: State, role: NodeRole) -> set[str]:
    in_halt = takewhile(lambda event: event.action != "halt", reversed(state.events))
    nodes = (event.detail.partition(" ") for event in in_halt if event.action == "forget")
    return {name for its_role, _, name in nodes if its_role == role}


def offer(review: Review, request: operator.GetOffer | operator.Recover) -> operator.Offer:
    state = review.state
    if not state.halted:
        raise RingserveError(NOT_HALTED)
    source, found = "", [live.load for live in state.live.values()]
    version = 0, 0
    if newest := _newest(review):
        source, known = newest
        found = [live.load for live in adoption.standing_of(known).live]
        version = known.term, known.sequence
    memories, recorded = _later_memories(review), found
    found = [replace(e, share=None) if host_loads.was_promoted(memories, e) else e for e in found]
    found += map(host_loads.planned, _known_to_hosts(review))
    if found != recorded:
        version = version[0], -1 - zlib.crc32(msgpack.encode((version, found)))
    named: dict[NodeRole, tuple[str, ...]] = {}
    absent = []
    choices: tuple[tuple[NodeRole, tuple[str, ...] | None], ...] = (
        ("gateway", request.gateways),
        ("agent", request.agents),
    )
    for role, names in choices:
        present = review.fleet.nodes[role].keys()
        named[role] = tuple(
            sorted({*(_roster(review, role) if names is None else names), *present})
        )
        absent += [f"{role} {name}" for name in named[role] if name not in present]

    def is_live(load: Load) -> bool:
        return not state.tombstones.covers_generation(load.generation)

    held = _held(review)
    ids = {load.load_id for load in found}
    later = {load.generation for load in held if load.load_id not in ids and is_live(load)}
    return operator.Offer(
        state.halted, source, version, tuple(filter(is_live, found)),
        named["gateway"], named["agent"], tuple(absent), tuple(sorted(later)),
    )  # fmt: skip


def check_unproven(
    review: Review, request: operator.Recover, said: Mapping[tuple[NodeRole, str], Tombstones]
) -> None:
    """Only the operator can tell a witness whose key has been dropped from a forger."""
    if request.start_empty:
        return
    fleet, offered = review.fleet, offer(review, request)
    for load in offered.loads:
        for (role, name), retired in said.items():
            if retired.covers_generation(load.generation) and name in review.state.roster(role):
                raise RingserveError(
                    f"nothing was changed, since {role} {name} says that generation "
                    f"{load.generation} was retired, under a key that this loader lacks: unload "
                    "that generation, or `forget` that node if it is wrong"
                )
    doubted = [f"{role} {name}" for role, name in fleet.unsigned if name not in fleet.nodes[role]]
    doubted += (f"{n.role} {n.name}" for n in fleet.joined() if n.claims_more and not n.known)
    if len(doubted) > sum(node.known is not None for node in fleet.joined()):
        raise RingserveError(
            f"nothing was changed, since this loader cannot verify the memory of "
            f"{listed('node', sorted(doubted))}, as after two rotations: stop each, "
            f"{CLEAR_MEMORY}; then name what is to run with --plan"
        )


def recover(
    review: Review, request: operator.Recover, loader: str, term: int, *, hosts_know_more: bool
) -> None:
    journal, state = review.journal, review.state
    offered = offer(review, request)
    _guard(review, request)
    if request.plan:
        _check_plan(review, request.plan, offered)
    if not request.start_empty:
        if offered.version != request.version:
            raise RingserveError("the nodes in contact have changed; run `recover` again")
        if offered.later:
            numbers = listed("generation", list(map(str, offered.later)))
            raise RingserveError(
                f"nothing was changed, since hosts hold {numbers}, which it would "
                "stop: start a node that knows more, unload that, or name a plan with --plan"
            )
    newest = _newest(review)
    of_hosts = [] if request.start_empty else _known_to_hosts(review)
    if of_hosts and not offered.gateways:
        raise RingserveError(
            "nothing was changed, since hosts do not know which gateways use their loads: start "
            "one, or name them all with --gateways"
        )
    memories = _later_memories(review)
    known = [node.known for node in review.fleet.joined() if node.known]
    is_stale = bool(offered.absent) or hosts_know_more
    addresses = _addresses(state, known)
    now = int(journal.unix_time)
    journal.term = term
    after = max([now * SEQUENCES_PER_S, *(each.sequence for each in known)])
    gateways = {*_roster(review, "gateway"), *_forgotten_in_halt(state, "gateway")}
    dropped = tuple(sorted(gateways.difference(offered.gateways)))
    journal.write(
        records.Recovery(journal.unix_time, offered.gateways, offered.agents, dropped), after=after
    )
    journal.write(records.TermBegan(loader, journal.term))
    kept = [] if request.start_empty else [load.generation for load in offered.loads]
    highest = max([state.highest_generation, *(each.highest_generation for each in known)])
    first_free = max(highest, now) + 1
    for low, high in zip([0, *kept], [*kept, first_free], strict=True):
        journal.retire_generations(low + 1, high - 1)
    journal.write(records.NumbersRaised(highest, first_free))
    if newest:
        adoption.adopt(journal, newest[1])
        for name in sorted(set(newest[1].gateways) - set(offered.gateways)):
            journal.write(records.NodeLeft("gateway", name, former=True))  # For the adopted rings.
    host_loads.catch_up(journal, memories)
    for whole in of_hosts:
        host_loads.adopt(journal, whole)
    adoption.drop_doubts(journal, start_empty=request.start_empty)
    _end_moves_to_absent_hosts(review)
    if is_stale:  # The operator may since have replaced these hosts, to switch them off.
        for host in list(state.given_up):
            standbys.dismiss(review, host)
    _enrol(review, "gateway", offered.gateways)
    _enrol(review, "agent", offered.agents)
    absent = {host for ring in state.rings() for host in ring.hosts} - review.fleet.agents.keys()
    for name, address in addresses.items():
        if name in absent and state.agents.get(name, address) != address:
            journal.write(records.NodeJoined("agent", name, address, source=UNKNOWN_SOURCE))
    source = f"gateway {offered.source}" if offered.source else "the journal"
    source += " and the hosts" if of_hosts else ""
    what = f"kept {listed('generation', list(map(str, kept)))} from {source}" if kept else ""
    detail = (what or KEPT_NOTHING) + condition(request.if_generation)
    generations.note(review, request, "recover", None, detail)


def condition(if_generation: int | None) -> str:
    """How a recovery's entry in the history ends, by which a repeat of it is known."""
    return "" if if_generation is None else f", with --if-generation {if_generation}"


def _end_moves_to_absent_hosts(review: Review) -> None:
    """A lost commit has most likely given those up. Other moves go on: see `renumber_moves`."""
    for ring in list(review.state.rings()):
        if ring.move and (absent := review.fleet.silent(ring.substitutions().values())):
            moves.fail(review, ring, ring.move, f"no contact with {listed('host', absent)}")


def _addresses(state: State, known: list[Assignment]) -> dict[str, str]:
    """Where the nodes reach hosts, if they know better than the journal. Their links must last."""
    found: dict[str, str] = {}
    for each in sorted(known, key=lambda each: (each.term, each.sequence)):
        is_news = marks.lacking(state, Mark(each.term, each.sequence))
        found |= {h: at for h, at in each.addresses.items() if is_news or not state.agents.get(h)}
    return found


def _enrol(review: Review, role: NodeRole, names: tuple[str, ...]) -> None:
    """An absent gateway may still answer from old rings, so later loads must fence it."""
    roster = review.state.roster(role)
    for name in sorted(roster.keys() - set(names)):
        review.journal.write(records.NodeLeft(role, name))
    for name in names:
        if name not in roster or (role == "gateway" and name in review.state.gateways_away):
            review.journal.write(records.NodeJoined(role, name, roster.get(name, "")))


def renumber_moves(review: Review) -> None:
    """A lost move may have used a ring's next placement, so its first move since skips ahead.

    Call it last before assignments are made, so that no node hears of the doubtful number.
    """
    state = review.state
    recovered_at = int(state.recoveries[-1].at) if state.recoveries else 0
    for ring in list(state.rings()):
        is_older = ring.id.generation <= recovered_at
        if (move := ring.move) and is_older and ring.id.placement < recovered_at:
            ahead = replace(ring.id, placement=max(recovered_at, int(review.journal.unix_time)))
            review.journal.retire_placements(ahead, ring.ring.stage_hosts)
            review.journal.write(move)
