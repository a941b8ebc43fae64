"""Makes a request of an arrival, whose `Idempotency-Key` may be the id of an earlier completion."""

from random import Random

from msgspec.structs import replace

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.ids import (
    ID_BYTES,
    NO_LOAD,
    CompletionId,
    key_nonce,
    parse_completion_id,
)
from ringserve.gateway.api.layouts import holds_notes
from ringserve.gateway.api.streams import HEADER, bad_id, parse_event_id
from ringserve.gateway.conversation import recognise
from ringserve.gateway.copies import Scope, checked
from ringserve.gateway.grants import Grant
from ringserve.gateway.requests import Arrival, KeyState, Origin, Request


def resuming(arrival: Arrival, event_id: bytes, cluster_id: str = "") -> Arrival:
    """Return the arrival as a resend of the event's completion, which needs no store.

    This checks the client's copy, which takes about as long as parsing it did.
    """
    position = parse_event_id(event_id)
    completion, key = position.completion, arrival.key
    if not arrival.ask.event_ids:
        raise bad_id("needs a stream whose events have ids")
    if key and key != str(completion) and key_nonce(arrival.tenant, key) != completion.nonce:
        text = f"this {HEADER} is not from the answer to this Idempotency-Key"
        raise ApiError("idempotency_key_reused", text, param=HEADER)
    scope = Scope(cluster_id, arrival.tenant, completion.request, completion.load_id)
    copy = checked(scope, arrival.ask.copy) if arrival.keeps_copy else b""
    ask = replace(arrival.ask, holds_notes=holds_notes(arrival.ask, position))
    return replace(arrival, ask=ask, key=str(completion), position=position, copy=copy)


def make_request(now: float, arrival: Arrival, random: Random) -> tuple[Request, ApiError | None]:
    """Return the request, and its refusal if it cannot have the answer that it names."""
    key = arrival.key
    earlier = parse_completion_id(key) if key else None
    if earlier:
        # Safeguard: the usage key is the same for a resend
        nonce = earlier.nonce
    else:
        nonce = key_nonce(arrival.tenant, key) if key else random.randbytes(ID_BYTES)
    request = Request(
        arrival,
        now - arrival.waited_s,
        recognise(arrival.tenant, arrival.ask),
        nonce,
        arrival.ask.body_hash(arrival.ask.input_hash(arrival.tenant)),
        born=None,
        key_state=KeyState.UNKNOWN if key and not earlier else KeyState.NONE,
        fixed=earlier.generation if earlier else arrival.generation,
        origin=Origin(earlier.load_id) if earlier else None,
        token_at=now,
        grant=arrival.credential() or Grant(),
    )
    refusal = _refusal(request, earlier) if earlier else None
    if earlier and not refusal:
        request.rename(earlier.input_hash, earlier.born)
        request.cached = earlier.cached
    return request, refusal


def key_reused() -> ApiError:
    return ApiError(
        "idempotency_key_reused", "this Idempotency-Key was first used for a different request"
    )


def _refusal(request: Request, earlier: CompletionId) -> ApiError | None:
    if not request.is_body_of(earlier.input_hash, earlier.born):
        if request.arrival.position:
            text = f"this {HEADER} is from the answer to a different request"
            return ApiError("idempotency_key_reused", text, param=HEADER)
        return key_reused()
    if request.arrival.generation not in (None, earlier.generation):
        text = f"this Idempotency-Key is the id of an answer by generation {earlier.generation}"
        return ApiError("idempotency_key_reused", text)
    if earlier.load_id == NO_LOAD:
        text = "this completion id names no load, so the same answer cannot be promised"
        return ApiError("generation_retired", text)
    return None
