"""Numbers and saves a new generation, whether an operator or the loader asks for it."""

import zlib

from msgspec import msgpack

from ringserve import __version__
from ringserve.backends.interface import Pin
from ringserve.loader import models
from ringserve.loader.journal import records
from ringserve.loader.journal.intent import Target
from ringserve.loader.journal.state import State
from ringserve.loader.review import Review
from ringserve.protocol.control import Load
from ringserve.protocol.operator import Change, Event
from ringserve.protocol.plan.schema import Plan
from ringserve.system.errors import RingserveError

LARGEST = 2**53
"""The limit of generations. They stay exact in any JSON reader."""
MAX_LIVE_LOADS = 16
"""Of one model."""
MAX_MODELS = 64
MAX_PLANS_BYTES = 14 << 20
"""A gateway's assignment has every live plan. A message has at most 16 MiB."""
PACKED_COPIES = 12
"""The most copies of one plan in an assignment's packed seal."""


def note(
    review: Review, change: Change, action: str, generation: int | None, detail: str = ""
) -> None:
    event = Event(review.journal.unix_time, action, generation, detail, change.by, change.reason)
    review.journal.write(records.Noted(event))


def next_number(state: State, at_least: int = 0) -> int:
    generation = max(state.next_generation, at_least)
    for first, last in state.tombstones.generations:
        # Safeguard: a retired number is skipped
        if first <= generation <= last:
            generation = last + 1
    if generation > LARGEST:
        raise RingserveError(f"generation {generation} is over the limit of {LARGEST}")
    return generation


def check_limits(state: State, lineage: int, plan: Plan, pin: Pin) -> None:
    """Refuse a new load that could not be journaled or assigned beside the live ones."""
    if sum(live.lineage == lineage for live in state.live.values()) >= MAX_LIVE_LOADS:
        raise RingserveError(f"{MAX_LIVE_LOADS} generations are live already; unload one first")
    if len({lineage, *models.live(state).values()}) > MAX_MODELS:
        raise RingserveError(f"{MAX_MODELS} models are live already; unload one first")
    loads = [(live.load.plan, live.load.pin) for live in state.live.values()]
    plans, pins = map(msgpack.encode, zip(*loads, (plan, pin), strict=True))
    packed = PACKED_COPIES * len(zlib.compress(plans, 1)) + 2 * len(zlib.compress(pins, 1))
    if len(plans) + len(pins) + packed > MAX_PLANS_BYTES:
        raise RingserveError(
            f"with the live ones, the plans would take over {MAX_PLANS_BYTES >> 20} MiB in a "
            "message; wait for a drain to end, or unload a generation"
        )


def save(
    review: Review,
    change: Change,
    lineage: int,
    target: Target,
    load_id: int,
    pin: Pin,
    *,
    share: float | None = None,
    rolls_back: int = 0,
    notes: tuple[str, ...] = (),
    label: str = "",
) -> None:
    """Journal a new generation. It starts only once the caller names it in an intent."""
    releases = {gateway.hello.software for gateway in review.fleet.gateways.values()}
    load = Load(
        target.generation, load_id, target.plan, pin, share, review.journal.unix_time,
        change.by, change.reason, rolls_back, follows=models.newest(review.state, lineage),
        label=label, is_sealed=share is not None and releases <= {__version__},
    )  # fmt: skip
    review.journal.write(records.LoadSaved(load, target, lineage))
    note(review, change, "load", target.generation, "; ".join((target.plan.model, *notes)))
