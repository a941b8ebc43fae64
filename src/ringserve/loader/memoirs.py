"""What the nodes remember of the past, for a journal that is old or lost.

Every node remembers which loads were unloaded, since a tombstone does not say why a load ended.
Gateways also keep the history, the ended loads' plans and the hosts that were given up, in bytes
that only a loader reads. Such a plan is loaded only by number, since the history may have gaps.
"""

import zlib
from collections.abc import Iterable
from typing import TypeVar

from msgspec import msgpack

from ringserve.loader import records
from ringserve.loader.journal import Journal
from ringserve.loader.state import KEPT_EVENTS, State
from ringserve.protocol.control import Assignment

PART_BYTES = 256 << 10
"""For each part of a memoir. The newest are kept."""

Item = TypeVar("Item")


class Writer:
    """Encodes the memoir only when it has changed."""

    def __init__(self) -> None:
        self._of: object = None
        self._memoir = b""

    def memoir(self, state: State) -> bytes:
        lengths = len(state.past), len(state.recalled), len(state.events)
        of = lengths, state.events[-1:], _given_up(state)
        if of != self._of:
            self._of = of
            self._memoir = zlib.compress(msgpack.encode(_past(state)), 1)
        return self._memoir


def _past(state: State) -> records.Recalled:
    rows = state.recalled | {generation: past.row for generation, past in state.past.items()}
    whole = (load.last_whole() for load in state.recent.values())
    plans = state.recalled_plans | {load.generation: load for load, lacks in whole if not lacks}
    return records.Recalled(
        loads=_newest(rows[generation] for generation in sorted(rows)),
        plans=_newest(plans[generation] for generation in sorted(plans)),
        events=_newest(state.events),
        given_up=_newest(_given_up(state)),
    )


def _given_up(state: State) -> list[tuple[str, str, str]]:
    return [(host, state.replaced[host], why) for host, why in state.given_up.items()]


def _newest(items: Iterable[Item]) -> tuple[Item, ...]:
    kept = []
    room = PART_BYTES
    for item in reversed(list(items)):
        room -= len(msgpack.encode(item))
        if room < 0:
            break
        kept.append(item)
    return tuple(reversed(kept))


def unloaded(state: State) -> tuple[int, ...]:
    return tuple(load.generation for load in state.kept() if load.unloaded)


def recall(journal: Journal, known: Assignment) -> None:
    """Call it once the node's tombstones and loads are merged."""
    state = journal.state
    past = records.Recalled()
    if known.memoir:
        past = msgpack.decode(zlib.decompress(known.memoir), type=records.Recalled)
    rows = tuple(row for row in past.loads if not state.lists(row.generation))
    new = {row.generation for row in rows}
    held = set(state.events)
    dropped_until = state.events[0].at if len(state.events) == KEPT_EVENTS else 0
    # A memory that lacks a move or a load may be from before the host was put to use again.
    current = known.tombstones == state.tombstones and all(
        generation <= known.highest_generation for generation in (*state.live, *state.past)
    )
    taken = {*state.given_up, *(h for ring in state.rings() if ring.served for h in ring.hosts)}
    news = records.Recalled(
        given_up=tuple(each for each in past.given_up if current and each[0] not in taken),
        unloaded=tuple(g for g in known.unloaded if (kept := state.load(g)) and not kept.unloaded),
        loads=rows,
        plans=tuple(load for load in past.plans if load.generation in new),
        events=tuple(e for e in past.events if e not in held and e.at > dropped_until),
    )
    if news != records.Recalled():
        journal.write(news)
