"""When to stop waiting for the answers on a ring that takes no new requests.

- An answer that makes progress is waited for, unless the plan sets `drain_s`.
- A ring that completes no row is waited for until its requests have timed out, and for as long
  again as a standby may need to load.
- A gateway that is out of contact does not know of the drain, and could keep the ring busy for
  ever. So what it alone may still run gets `UNHEARD_S`, unless the head says that it has closed,
  or has handed over.
- Each gateway keeps a broken ring for the streams that may wait at the others. Only the loader can
  tell that none has any. It tells them so, and they end the drain, since one may just have got one.
- A loader that hears no node at all may be the one that is cut off, so it counts no time.
"""

import math

from ringserve.loader.journal import records
from ringserve.loader.journal.live import LiveRing
from ringserve.loader.journal.state import State
from ringserve.loader.review import Review
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId

UNHEARD_S = 180.0
DESERTED_S = 5.0
"""A client that has left one gateway has this long to turn up at another."""


def note_absences(review: Review) -> None:
    """Tell later loaders which gateways have gone and are owed no tokens, so that none waits."""
    state = review.state
    fleet = review.fleet
    if not fleet.joined():
        return
    for name in sorted(state.gateways.keys() - fleet.gateways.keys() - state.gateways_away):
        heard = ("gateway", name) in fleet.heard
        busy_at = review.left_busy.get(name, -math.inf if heard else review.started_at)
        limits = (live.load.plan.limits for live in state.live.values())
        if review.now - busy_at >= max((each.stall_s for each in limits), default=0):
            source = state.sources.get(("gateway", name), "")
            address = state.gateways[name]
            review.journal.write(records.NodeJoined("gateway", name, address, False, source, True))


def note_idle_rings(review: Review) -> None:
    """From then on a drained ring's hosts may be switched off, and no standby takes over."""
    state = review.state
    resting = (ring for ring in state.rings() if not ring.idle and state.rests(ring))
    idle = [ring.id for ring in resting if review.idle(ring, state.rested_at)]
    if idle:
        review.journal.write(records.RingsIdle(tuple((at.generation, at.ring) for at in idle)))


def deserted(review: Review) -> tuple[RingId, ...]:
    """The broken draining rings for which no request waits at any gateway."""
    gateways = review.fleet.gateways
    if not gateways or review.state.gateways.keys() - gateways.keys():
        return ()
    return tuple(
        ring.id
        for ring in review.state.rings()
        if ring.state == RingState.DRAINING
        and not (ring.move or ring.outgoing or review.fleet.healthy(ring))
        and all(ring.id in each.unused or ring.id in each.drained for each in gateways.values())
        and review.waited("deserted", ring.id) >= DESERTED_S
    )


def is_stuck(review: Review, ring: LiveRing) -> bool:
    """Ask in every review of the drain, since the answer depends on what earlier ones saw."""
    if not review.fleet.joined():
        return False
    if ring.outgoing:
        return False  # Its answers run on the placement before, which is watched by itself.
    load = review.state.live[ring.id.generation].load
    gateways = review.fleet.gateways
    busy = [gateway for gateway in gateways.values() if ring.id not in gateway.drained]
    silent = review.state.gateways.keys() - gateways.keys()
    report = review.fleet.report(ring)
    unheard = silent and not busy and not (report and (report.closed or handed_over(review, ring)))
    if unheard and review.waited("unheard", ring.id) >= UNHEARD_S:
        return True
    # A stage without a lease shows that no row gets round, whatever the head and a gateway do.
    may_run = silent and all(stage.state == "ready" for stage in review.fleet.stages(ring) if stage)
    if not report and (may_run or any(ring.id in gateway.healthy for gateway in busy)):
        return False  # Only the loader may have lost the head. A gateway ends what stalls.
    still_s = review.waited("still", ring.id, report.rows_done if report else None)
    return still_s >= load.plan.limits.stall_s + 2 * load.pin.load_s


def handed_over(review: Review, ring: LiveRing) -> bool:
    """Whether this is an outgoing placement whose head has heard so, and takes no more requests."""
    in_force = review.state.live[ring.id.generation].rings[ring.id.ring]
    head = review.fleet.agents.get(ring.ring.head)
    report = review.fleet.report(ring)  # A head whose disk is dead confirms no assignment.
    has_heard = (head and head.has(ring.sequence)) or (report and report.handed_over)
    return in_force.outgoing is ring and bool(has_heard)


def limit_s(state: State, ring: LiveRing) -> float:
    """The hard limit of its model's wanted plan. A canary has its own, until a load follows it."""
    live, intent = state.live[ring.id.generation], state.intent(ring)
    ruling = intent.newest if live.held else intent.want
    is_older = live.held and ruling and ruling.generation < live.generation
    plan = ruling.plan if ruling and not is_older else live.load.plan
    return plan.reload.drain_limit_s


def is_overdue(review: Review, ring: LiveRing) -> bool:
    """For a draining ring or an outgoing placement."""
    return review.drained_s(ring) >= limit_s(review.state, ring) or is_stuck(review, ring)
