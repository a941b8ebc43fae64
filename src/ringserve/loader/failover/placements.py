"""The operator's requests that move stages, and what earlier moves mean for a new plan.

A plan file outlives the moves that were made since it was written. So a plan that names a replaced
host never puts stages there in silence: the answer says so, or the plan is refused.
"""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from ringserve.loader import models
from ringserve.loader.failover import moves
from ringserve.loader.failover.standbys import dismiss
from ringserve.loader.journal import intent as intents
from ringserve.loader.journal import records
from ringserve.loader.journal.generations import note
from ringserve.loader.journal.live import LiveRing
from ringserve.loader.review import STOP_S, Review, listed, placement_s, trouble
from ringserve.loader.rollout import copies, order
from ringserve.protocol import operator
from ringserve.protocol.control import RingState
from ringserve.protocol.operator import Change, Done, Progress
from ringserve.protocol.plan.schema import Plan
from ringserve.system.errors import RingserveError


def as_placed(review: Review, lineage: int, plan: Plan) -> tuple[Plan, tuple[str, ...]]:
    """The plan as it would be placed, and what the operator must be told about its hosts."""
    replaced = review.state.replaced
    own_hosts = {host for ring in review.state.rings(lineage) for host in ring.hosts}
    busy = review.state.resting_hosts | (review.state.hosts_of_others(lineage) - own_hosts)
    planned = {host for ring in plan.rings for host in ring.hosts}
    notes = {}
    rings = []
    latest = {each.name: each for each in review.state.rings(lineage)}
    for ring in plan.rings:
        # A host that only an earlier generation has left is no lost one.
        in_use = now.hosts if (now := latest.get(ring.name)) and now.served else ()
        claimed = {replaced.get(host) for host in ring.hosts if host not in in_use}
        unclaimed = [h for h in in_use + ring.standby if h in ring.standby and h not in claimed]
        substitutions: dict[str, str] = {}
        for old in (host for host in ring.hosts if host in replaced and host not in in_use):
            new = replaced[old]
            # A host of the plan may have come back as the standby, and then taken these stages.
            named = unclaimed if new in planned else {new}.intersection(ring.standby)
            if new in substitutions.values():  # It took over from both, so another has stages too.
                named = [host for host in unclaimed if host in in_use]
            taken = {*ring.hosts, *substitutions.values(), *busy}
            standby = next((host for host in named if host not in taken), None)
            if old in review.fleet.agents and not (standby and old in review.state.given_up):
                notes[old] = f"host {old}, which {new} had replaced, gets stages again"
            elif standby:
                why = "was given up" if old in review.fleet.agents else "is still silent"
                notes[old] = f"host {old} {why}, so standby {standby} takes its stages"
                substitutions[old] = standby
            else:
                raise RingserveError(
                    f"ring {ring.name} names host {old}, which {new} has replaced, and which is "
                    "still silent; edit the plan, or pass --keep-hosts to use today's hosts "
                    "(if you did, the move has only just ended: run the command again)"
                )
        rings.append(ring.placed_on([substitutions.get(host, host) for host in ring.stage_hosts]))
    return replace(plan, rings=tuple(rings)), tuple(notes.values())


def stranded_answers(review: Review, lineage: int, plan: Plan) -> tuple[str, ...]:
    """Warn of answers that wait for a lost host. A move saves them, and a load does not."""
    planned = {host for ring in plan.rings for host in ring.hosts}
    serving = [ring for ring in review.state.rings(lineage) if ring.state == RingState.SERVING]
    broken = {ring.id.generation for ring in serving} - {
        ring.id.generation for ring in serving if ring.move or review.fleet.healthy(ring)
    }
    lost = {
        host
        for ring in serving
        if ring.id.generation in broken
        for host in review.missed_hosts(ring)
    }
    return tuple(
        f"answers that wait for host {host} will fail, unless `ringserve replace {host} "
        "--with HOST` moves its stages too"
        for host in sorted(lost - planned)
    )


def check_new_hosts(
    review: Review, ring: LiveRing, hosts: tuple[str, ...], *, with_all: bool = False
) -> None:
    for old, host in ring.ring.substitutions(hosts).items():
        if host not in review.fleet.agents:
            raise RingserveError(f"{review.why_silent(host)}; nothing was changed")
        if not review.fits_moved(ring, old, host, with_all=with_all):
            raise RingserveError(
                f"host {host} has no room for {ring.id} until its other stages of that model have "
                "stopped; nothing was changed"
            )
    if drained := moves.drained_target(review, ring, hosts):
        raise RingserveError(f"{drained}; nothing was changed")
    if ring.outgoing:
        raise RingserveError(f"{ring.id} is still finishing its last move; nothing was changed")
    check_no_other_move(ring, hosts)


def check_no_other_move(ring: LiveRing, hosts: tuple[str, ...]) -> None:
    if ring.move and not ring.move.automatic and ring.move.hosts != hosts:
        under_way = moves.described_move(ring, ring.move)
        raise RingserveError(f"a move of {under_way} is under way; nothing was changed")


def begin(review: Review, change: Change, ring: LiveRing, hosts: tuple[str, ...]) -> None:
    replaces = isinstance(change, operator.Replace)
    if ring.move is None or ring.move.automatic or replaces > ring.move.replaces:
        at = ring.id
        move = records.MoveBegan(at.generation, at.ring, hosts, False, change.by, change.reason)
        review.journal.write(replace(move, replaces=replaces))


def follow(
    review: Review, unmoved: list[LiveRing], among: Iterable[LiveRing], moved: Sequence[str] = ()
) -> Progress | None:
    """Say what an operator's moves wait for, or raise the reason why one was called off."""
    for ring in unmoved:
        if ring.move is None or ring.move.automatic:
            why = ring.called_off or "another change has come between; run the command again"
            others = "; other rings' moves go on" if any(each.move for each in unmoved) else ""
            others += f"; already moved: {listed('ring', moved)}" if moved else ""
            raise RingserveError(f"{ring.id} did not move: {why}{others}")
    for ring in unmoved:
        return Progress(f"{ring.id}: {review.move_progress.get(ring.id, 'moving')}")
    for ring in among:
        if ring.outgoing:
            return Progress(f"{ring.id} is in force; earlier answers finish on the old hosts")
    return None


def replace_host(review: Review, request: operator.Replace, begun: bool) -> Done | Progress:
    state = review.state
    old = request.old
    new = request.new
    arriving = [ring for ring in state.rings() if old in ring.substitutions().values()]
    unmoved = [ring for ring in state.rings() if old in ring.hosts] + arriving
    # Once a ring has moved, the freed host may come back into it at once, as its standby.
    hosts_now = {ring.id.unplaced: ring.ring.stage_hosts for ring in unmoved}
    concerned = review.request.first("hosts", hosts_now)
    at_first = hosts_now | concerned
    unmoved = [ring for ring in unmoved if at_first[ring.id.unplaced] == ring.ring.stage_hosts]
    if not begun:
        models.guard(state, request)
        if old == new:
            raise RingserveError(f"host {old} cannot replace itself")
        if arriving:
            under_way = moves.described(arriving[0].substitutions())
            raise RingserveError(f"{arriving[0].id} is moving {under_way}; nothing was changed")
        if not unmoved and state.replaced.get(old) != new:
            instead = f"; {state.replaced[old]} has replaced it" if old in state.replaced else ""
            raise RingserveError(f"no live ring uses host {old}{instead}")
        targets = [
            (ring, tuple(new if host == old else host for host in ring.ring.stage_hosts))
            for ring in unmoved
        ]
        for ring, hosts in targets:
            check_new_hosts(review, ring, hosts, with_all=True)
            if not request.beside:
                plan = state.live[ring.id.generation].load.plan
                plan = replace(plan, rings=(ring.ring.placed_on(hosts),))
                models.check_hosts(state, plan, ring.lineage, "pass --beside to serve both there")
        for ring, hosts in targets:
            begin(review, request, ring, hosts)
        if old in state.given_up:
            dismiss(review, old)
        for lineage in dict.fromkeys(ring.lineage for ring in unmoved):
            order.note(review, lineage, request, "hosts")
    if not unmoved and (concerned or not begun):  # A load may have been queued since the move.
        for lineage, intent in state.intents.items():
            review.journal.intend(lineage, intents.after_replace(intent, {old: new}))
    if not request.wait:
        return Done()
    leaving = (ring for ring in state.rings() if old in ring.all_hosts)
    moved = [r.name for r in state.rings() if r.id.unplaced in concerned and old not in r.hosts]
    if progress := follow(review, unmoved, leaving, moved):
        return progress
    for ring in state.rings():
        if new in ring.hosts and ring.state >= RingState.SERVING and not review.fleet.healthy(ring):
            load = state.live[ring.id.generation].load
            why = f"{ring.id} has moved, but does not answer yet: {trouble(review.fleet, ring)}"
            if review.request.passed("health", placement_s(load.plan, load.pin)):
                raise RingserveError(why)
            return Progress(why)
    stopping = old in state.leftovers and old in review.fleet.agents
    if stopping and not review.request.passed("stop", STOP_S):
        return Progress(f"waiting for {listed('host', [old])} to stop its stages")
    unconfirmed = f"not yet confirmed by {old}: its stages serve nothing, and stop at next contact"
    if waiting := review.routed(state.retired_at):
        return waiting
    lineages = {ring.lineage for ring in state.rings() if new in ring.hosts}
    if waiting := copies.awaited(review, lineages):
        return waiting
    if concerned and not any(ring.id.unplaced in concerned for ring in state.rings()):
        # No move may have been recorded, though the model's ways back now name the new host.
        note(review, request, "replace", None, f"{old} by {new}, in rings that have ended since")
    remarks = [unconfirmed] if old in state.leftovers else []
    return Done("; ".join((*remarks, *copies.warnings(review, lineages))))
