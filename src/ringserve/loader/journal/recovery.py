"""What a loader does while it cannot trust its log: `unload`, `forget`, and `recover`.

Recovery keeps the loads of the log that survives, or none. From the nodes it takes only what
`marks.merge` always does. It moves every number past the Unix time, where no lost commit can have
used it.
"""

import zlib
from collections.abc import Iterator
from itertools import takewhile

from msgspec import msgpack
from msgspec.structs import replace

from ringserve.loader import models
from ringserve.loader.failover import moves, standbys
from ringserve.loader.fleet import Node
from ringserve.loader.journal import generations, lost_changes, records
from ringserve.loader.journal import intent as intents
from ringserve.loader.journal.intent import Intent
from ringserve.loader.journal.records import NodeRole
from ringserve.loader.journal.state import State
from ringserve.loader.review import Review, listed
from ringserve.loader.rollout import loads
from ringserve.loader.status.symptoms import NO_GATEWAY
from ringserve.protocol import operator
from ringserve.protocol.control import Load
from ringserve.protocol.plan.schema import Plan
from ringserve.system.errors import RingserveError

SEQUENCES_PER_S = 1000
"""An upper bound on entries a second, so that a recovery can skip past every lost one."""
KEPT_NOTHING = "kept no generation"
NOT_HALTED = "the store is not halted, so there is nothing to recover"


def unload(review: Review, request: operator.Unload) -> operator.Unloaded | operator.Progress:
    """`unload` while halted. No assignment is sent, so a node confirms by joining again."""
    generation = request.generation
    if not review.state.tombstones.covers_generation(generation):
        guard(review, request, generation)
    # This may not be the latest log, in which the generation may still be a way back.
    loads.unload(review, replace(request, if_generation=None, must_note=True))

    def has_obeyed(node: Node) -> bool:
        knows = node.known is not None and node.known.tombstones.covers_generation(generation)
        return knows and all(ring.generation != generation for ring, _ in node.stages)

    fleet = review.fleet
    late = [node.name for node in fleet.joined() if node.known and not has_obeyed(node)]
    if late and not review.request.passed("unload", loads.UNLOAD_WAIT_S):
        return operator.Progress(f"waiting for {listed('node', late)}")
    hosts = _roster(review, "agent") - {
        name for name, node in fleet.agents.items() if has_obeyed(node)
    }
    return operator.Unloaded(generation, tuple(sorted(hosts)))


def forget(review: Review, request: operator.Forget) -> operator.Done:
    """`forget` while halted or without copies. It takes even a host that a ring uses."""
    role, name = request.role, request.name
    guard(review, request)
    if name in review.fleet.nodes[role]:
        if f"{role} {name}" in review.fleet.awaited_copies:  # It runs on an emptied disk.
            return operator.Done(f"{role} {name} stays enrolled, and its copy is given up")
        raise RingserveError(f"{role} {name} is connected; stop it first")
    if name not in (_roster(review, role) if review.state.halted else review.state.roster(role)):
        return operator.Done(f"no {role} named {name} is known")
    if name in review.state.roster(role):
        review.journal.write(records.NodeLeft(role, name))
    generations.note(review, request, "forget", None, f"{role} {name}")
    return operator.Done()


def repeat(review: Review, event: operator.Event) -> None:
    """Make an `unload` or a `forget` that a loader took before it had its log."""
    state = review.state
    if event in state.events:
        return
    if event.generation:
        loads.retire(review, event.generation)
    for role, name in state.nodes():
        if (event.action, event.detail) == ("forget", f"{role} {name}"):
            review.journal.write(records.NodeLeft(role, name))
    review.journal.write(records.Noted(event))


def known_loads(review: Review, rows: tuple[operator.LoadRow, ...]) -> tuple[operator.LoadRow, ...]:
    """The journal's rows for `status`, and those of the loads that only nodes know."""
    found = {row.generation: row for row in rows}
    for load in [each for each in _later(review) if each.generation not in found]:
        found[load.generation] = operator.LoadRow(
            load.generation, "serving", load.plan.name, load.plan.model, load.share,
            saved_at=load.saved_at, by=load.by, reason=load.reason,
        )  # fmt: skip
    return tuple(found[generation] for generation in sorted(found))


def outage(review: Review) -> Iterator[operator.Problem]:
    """Report an outage from the nodes' statuses alone, since the journal may lack their rings."""
    gateways = review.fleet.gateways.values()
    reports = (report for node in review.fleet.agents.values() for report in node.reports.values())
    if any(report.healthy for report in reports):
        if not gateways:
            yield NO_GATEWAY
        return
    has_rings = any(node.known for node in gateways)
    if has_rings and all(node.news is not None and not node.healthy for node in gateways):
        yield operator.Problem("no_ring", "no gateway has a ring that answers")


def guard(review: Review, change: operator.Change, of_generation: int = 0) -> None:
    """Check `if_generation` against the nodes' loads too, since the journal may be old."""
    if change.if_generation is not None:
        found = [*(live.load for live in review.state.live.values()), *_later(review)]
        names = {load.generation: load.plan.name for load in found}
        newest = max((n for n in names if names.get(of_generation) in (None, names[n])), default=0)
        if change.if_generation != newest:
            live = f"the newest live generation is {newest}" if newest else "no generation is live"
            raise RingserveError(f"{live}, not {change.if_generation}; nothing was changed")
    models.guard(review.state, replace(change, if_generation=None))


def _later(review: Review) -> list[Load]:
    """The loads of which nodes hold a live ring that the journal lacks."""
    state = review.state
    own = {ring.id.unplaced for ring in state.rings()}
    held = (each.load for node in review.fleet.joined() if node.known for each in node.known.loads)
    found = {
        load.generation: load
        for load in held
        for ring in map(load.ring_id, (each.name for each in load.plan.rings))
        if ring.unplaced not in own and not state.tombstones.covers_ring(ring.generation, ring.ring)
    }
    return [found[generation] for generation in sorted(found)]


def _check_plan(review: Review, plan: Plan, offered: operator.Offer) -> None:
    """Raise what would keep the plan from serving after the recovery."""
    if not review.undrained(plan).rings:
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


def _roster(review: Review, role: NodeRole) -> set[str]:
    """The nodes that the journal or the newest gateway knows, less those forgotten in the halt."""
    state = review.state
    held = (node.known for node in review.fleet.gateways.values() if node.known)
    newest = max(held, key=lambda known: (known.term, known.sequence), default=None)
    names = () if not newest else newest.agents if role == "agent" else newest.gateways
    return (set(names) - _forgotten_in_halt(state, role)) | state.roster(role).keys()


def _forgotten_in_halt(state: State, role: NodeRole) -> set[str]:
    in_halt = takewhile(lambda event: event.action != "halt", reversed(state.events))
    nodes = (event.detail.partition(" ") for event in in_halt if event.action == "forget")
    return {name for its_role, _, name in nodes if its_role == role}


def offer(review: Review, request: operator.GetOffer | operator.Recover) -> operator.Offer:
    state = review.state
    if not state.halted:
        raise RingserveError(NOT_HALTED)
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
    kept = tuple(live.load for live in state.live.values())
    version = zlib.crc32(msgpack.encode([(load.generation, load.load_id) for load in kept]))
    later = tuple(load.generation for load in _later(review))
    lost = lost_changes.described(state, (n.known for n in review.fleet.joined() if n.known))
    nodes = named["gateway"], named["agent"], tuple(absent)
    served = {live.lineage for live in state.live.values() if live.load.share is None}
    alone = tuple(live.generation for live in state.live.values() if live.lineage not in served)
    latest = review.fleet.latest_log
    return operator.Offer(state.halted, version, kept, *nodes, later, lost, latest, alone)


def check(review: Review, request: operator.Recover) -> operator.Offer:
    """Raise what would make the recovery other than the operator expects, and change nothing."""
    offered = offer(review, request)
    guard(review, request)
    gone = set() if request.absent is None else set(offered.absent).difference(request.absent)
    if holders := ", ".join(sorted(gone.intersection(review.fleet.awaited_copies))):
        raise RingserveError(
            f"the log's copies on {holders} have gone out of reach since `recover` began, and are "
            "not given up; start those nodes, and run it again"
        )
    if offered.log and offered.log < request.log:
        raise RingserveError(
            "nothing was changed, since the log that was offered has gone out of reach; start the "
            "machine that has it, and run `recover` again"
        )
    if request.plan:
        _check_plan(review, request.plan, offered)
    if request.start_empty:
        return offered
    if offered.version != request.version:
        raise RingserveError("the loads to keep have changed; run `recover` again")
    if offered.later:
        numbers = listed("generation", list(map(str, offered.later)))
        raise RingserveError(
            f"nothing was changed, since nodes hold {numbers}, with rings that the journal lacks "
            "and a recovery would stop: name a plan with --plan, or unload that"
        )
    if lost := [each for each in offered.lost_changes if each not in request.taken_back]:
        raise RingserveError(
            f"nothing was changed, since a recovery would take back what nodes remember: "
            f"{'; '.join(lost)}. Pass --take-back and then repeat those changes, or name a plan "
            "with --plan"
        )
    fleet = review.fleet
    doubted = sorted(f"{role} {n}" for role, n in fleet.unsigned if n not in fleet.nodes[role])
    if len(doubted) > sum(node.known is not None for node in fleet.joined()):
        raise RingserveError(
            f"nothing was changed, since this loader cannot verify the memory of "
            f"{listed('node', doubted)}, which may know of later changes: name a plan with --plan"
        )
    return offered


def recover(review: Review, request: operator.Recover, loader: str, term: int) -> None:
    journal, state = review.journal, review.state
    offered = check(review, request)
    now = int(journal.unix_time)
    gateways = {*_roster(review, "gateway"), *_forgotten_in_halt(state, "gateway")}
    dropped = tuple(sorted(gateways.difference(offered.gateways)))
    names = offered.gateways, offered.agents, dropped
    taken_over = _taken_over(review, request)
    agents = _roster(review, "agent") | _forgotten_in_halt(state, "agent")
    recovery = records.Recovery(journal.unix_time, *names, not agents.issubset(offered.agents))
    journal.write(recovery, after=now * SEQUENCES_PER_S)
    first_free = max(state.highest_generation, now) + 1
    journal.write(records.NumbersRaised(0, first_free, forgiven_term=term - 1))
    journal.term = term
    journal.write(records.TermBegan(loader, term, 0))
    kept = [] if request.start_empty else [load.generation for load in offered.loads]
    for low, high in zip([0, *kept], [*kept, first_free], strict=True):
        journal.retire_generations(low + 1, high - 1)
    _drop_ways_back(review, start_empty=request.start_empty)
    for ring in list(state.rings()):
        if ring.move:  # A lost commit may have called it off.
            moves.fail(review, ring, ring.move, "the log was recovered")
    for host in list(state.given_up):  # The operator may since have switched these off.
        standbys.dismiss(review, host)
    for joined in taken_over:
        journal.write(joined)
    _enrol(review, "gateway", offered.gateways)
    _enrol(review, "agent", offered.agents)
    what = f"kept {listed('generation', list(map(str, kept)))}" if kept else KEPT_NOTHING
    generations.note(review, request, "recover", None, what + condition(request.if_generation))


def _taken_over(review: Review, request: operator.Recover) -> list[records.NodeJoined]:
    """A gateway that is new to this journal may have the name of one that lost commits enrolled.

    Its join is then noted again, as that of a stranger, so that the former machine is awaited.
    """
    state = review.state
    held = (node.known.gateways for node in review.fleet.gateways.values() if node.known)
    old = _forgotten_in_halt(state, "gateway").union(request.old_gateways, *held)
    return [
        records.NodeJoined("gateway", name, address, True, state.sources["gateway", name])
        for name, address in sorted(state.gateways.items())
        if name in state.gateways_new & old
    ]


def _drop_ways_back(review: Review, *, start_empty: bool) -> None:
    """Clear the default of `rollback`, since lost commits may have rejected those weights."""
    for lineage, intent in list(review.state.intents.items()):
        cleared = replace(intent, previous=0, fell_back=False)
        kept = Intent(floor=intent.floor) if start_empty else cleared
        if kept.good and not kept.want and kept.good.generation not in review.state.live:
            kept = intents.unload(kept, kept.good.generation)
        review.journal.intend(lineage, kept)


def condition(if_generation: int | None) -> str:
    """The suffix of a recovery's event, by which the command recognises its own repeat."""
    return "" if if_generation is None else f", with --if-generation {if_generation}"


def _enrol(review: Review, role: NodeRole, names: tuple[str, ...]) -> None:
    """Make these the role's nodes. Later loads must fence even a gateway that is absent now."""
    roster = review.state.roster(role)
    for name in sorted(roster.keys() - set(names)):
        review.journal.write(records.NodeLeft(role, name))
    for name in names:
        if name not in roster:
            review.journal.write(records.NodeJoined(role, name, ""))


def renumber_moves(review: Review) -> None:
    """A lost move may have used a ring's next placement, so its first move since skips ahead.

    Call it last before assignments are made, so that no node hears of the doubtful number.
    """
    state = review.state
    recovered_at = int(state.recovered_at)
    for ring in list(state.rings()):
        is_older = ring.id.generation <= recovered_at
        if (move := ring.move) and is_older and ring.id.placement < recovered_at:
            ahead = replace(ring.id, placement=max(recovered_at, int(review.journal.unix_time)))
            review.journal.retire_placements(ahead, ring.ring.stage_hosts)
            review.journal.write(move)
