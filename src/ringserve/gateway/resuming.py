"""Finds the head that may still hold a stream which its client has resumed.

That head is asked first, even if its ring takes no resends any more, since the answer runs there
already. So is the head of a broken ring, while it speaks: another ring then replays the stream
from its transcript. If it holds nothing, the request is routed as any resend is, and computed
again.
"""

from hashlib import blake2b

from msgspec import msgpack
from msgspec.structs import replace

from ringserve.gateway.requests import Draft, Request
from ringserve.gateway.rings import GOES_ON_S, Rings, RingView
from ringserve.protocol.control import RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.sessions import HOLD_S

REPLY_S = 0.5
"""How long the head of a broken ring has to hand a stream over."""
PLACEMENTS_TRIED = 16
"""A resumed stream is known as one until its ring has moved this many times."""


def mark_of(rings: Rings, ring: RingId, request: Request) -> int:
    """Return the tag by which an event id names the ring of a request. No client can forge it."""
    fact = msgpack.encode((rings.cluster_id, ring, request.arrival.tenant, request.id))
    return int.from_bytes(blake2b(fact, digest_size=4).digest())


def holder(now: float, rings: Rings, request: Request) -> RingView | None:
    position = request.arrival.position
    if position is None or request.session:  # Only its first session may be a `Resume`.
        return None
    generation = rings.generations.get(position.completion.generation)
    if generation is None or generation.load.load_id != position.completion.load_id:
        return None
    named = (view for view in generation.rings if mark_of(rings, view.id, request) == position.ring)
    return next((view for view in named if _can_resume(now, view)), None)


def awaits_holder(now: float, request: Request) -> bool:
    has_asked = request.arrival.position and request.ring and request.attempts == 1
    return bool(has_asked) and not request.made and now < request.offered_at + REPLY_S


def is_true_resume(rings: Rings, request: Request) -> bool:
    """Whether its event id shows that a ring of its generation has begun this very request."""
    position = request.arrival.position
    generation = position and rings.generations.get(position.completion.generation)
    if not (position and generation):
        return False
    known = *(view.id for view in generation.rings), *generation.broken
    placements = {replace(ring, placement=n) for ring in known for n in _up_to(ring.placement)}
    return any(position.ring == mark_of(rings, ring, request) for ring in placements)


def _up_to(placement: int) -> set[int]:
    """The newest numbers and the first, since after `recover` they skip to the Unix time."""
    numbers = range(placement + 1)
    return {*numbers[:PLACEMENTS_TRIED], *numbers[-PLACEMENTS_TRIED:]}


def follows_loss(now: float, rings: Rings, request: Request) -> bool:
    """Whether this resumes a stream that may have lost its ring along with its gateway.

    A client can keep old ids, so this holds only while real streams could still be coming back.
    """
    position = request.arrival.position
    generation = position and rings.generations.get(position.completion.generation)
    if not (position and generation):
        return False
    lost = (ring for ring, at in generation.broken.items() if now < at + 2 * HOLD_S)
    return any(position.ring == mark_of(rings, ring, request) for ring in lost)


def catches_up(request: Request, draft: Draft) -> bool:
    """Skip the newest token, which the client has. Return whether sending may now begin."""
    position = request.arrival.position
    assert position
    if request.made <= position.start:
        draft.text.take_notes()
    if request.made == position.start:
        draft.known = "".join(draft.unsent)
        draft.unsent.clear()
    return request.made == position.end and bool(position.events or not draft.finish)


def _can_resume(now: float, view: RingView) -> bool:
    generation = view.generation
    speaks = view.healthy or now < view.reported_at + GOES_ON_S
    is_up = speaks and view.state >= RingState.SERVING and generation.tokenizer is not None
    return is_up and not generation.rejected
