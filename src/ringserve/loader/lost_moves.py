"""Begins an operator's move again, which the journal had lost and the nodes remember.

Each begin and each call-off is a `MoveOrder`, and the latest for a ring holds. A memory may be from
before the move ended, so it waits for word from the hosts that the ring would have afterwards.
"""

from ringserve.loader import records
from ringserve.loader.journal import Journal
from ringserve.loader.review import Review, listed, placement_s
from ringserve.protocol.control import AssignedLoad, MoveOrder
from ringserve.protocol.operator import Event


def recall(journal: Journal, assigned: AssignedLoad) -> None:
    """Call it once the node's placements are merged."""
    state = journal.state
    live = state.live[assigned.load.generation]

    def is_news(order: MoveOrder) -> bool:
        ring = live.rings[order.ring.ring]
        applies = not order.hosts or (order.ring == ring.id and live.generation in state.doubted)
        return applies and (ring.order is None or order.at > ring.order.at)

    if news := tuple(filter(is_news, assigned.move_orders)):
        journal.write(records.Recalled(moves=news))


def resume(review: Review, unheard: list[str]) -> None:
    for ring in review.state.rings():
        if not (order := ring.lost_move):
            continue
        generation = ring.id.generation
        leaving = {f"agent {host}" for host in ring.hosts if host not in order.hosts}
        if generation in review.state.doubted and not leaving.issuperset(unheard):
            continue
        load = review.state.live[generation].load
        absent = sorted({host for host in order.hosts if ("agent", host) not in review.fleet.heard})
        if not absent:
            who = order.by, order.reason
            move = records.MoveBegan(generation, ring.id.ring, order.hosts, False, *who, order.at)
            review.journal.write(move)
        elif review.waited("lost move", ring.id) >= placement_s(load.plan, load.pin):
            _call_off(review.journal, order, f"no contact with {listed('host', absent)}")


def drop(journal: Journal) -> None:
    for ring in journal.state.rings():
        if order := ring.lost_move:
            _call_off(journal, order, "a plan has been given since")


def _call_off(journal: Journal, order: MoveOrder, why: str) -> None:
    ring = order.ring
    called_off = MoveOrder(ring, (), max(journal.unix_time, order.at + 0.001))
    journal.write(records.Recalled(moves=(called_off,)))
    detail = f"ring {ring.ring}, whose move the journal had lost: {why}"
    event = Event(journal.unix_time, "move failed", ring.generation, detail, order.by, order.reason)
    journal.write(records.Noted(event))
