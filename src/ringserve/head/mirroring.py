"""Which blocks the head has copied to each standby, and how fast.

- A row's cache, over all layers, is many times the row itself, so one link cannot carry it all. A
  copy is worth what its rows cost to compute, for as long as they will be needed. The sessions with
  the highest worth go first, each from its start: long answers, and above all long contexts.
- A copy is useless without those before it, so a context gives up its places from its end.
- The standby's link is taken to be as fast as the ring's slowest. Copies use only what the ring's
  own rows, and its earlier standbys, leave of each host's link.
  They cost CPU time too, so they stop as the ring nears its capacity.
- Nothing is acknowledged. Once a copy may have been lost, all are made again.
"""

import bisect
from collections import OrderedDict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from ringserve.head.cache import KvCache
from ringserve.head.session import Session
from ringserve.protocol.mirror import MAX_ORDER_BLOCKS, PLACED, Copy
from ringserve.rows import BLOCK_ROWS

STANDBY_SHARE = 0.92
"""The most of the standby's link that copies fill."""
HOST_SHARE = 0.6
"""Copies stop where they and the ring's rows would fill more of a host's link than this."""
EASY_RING = 0.75
FULL_RING = 0.9
"""Copies slow down to nothing between these shares of the ring's room for prefill."""
UNTIMED_BYTES_PER_S = 125e6
"""For a ring that has no link to time."""
LEAST_PERIOD_S = 0.2
MOST_PERIOD_S = 0.5
LIKELY_TOKENS = 256
"""What an answer that may end at any token is taken to have left."""
LATER_TOKENS_PER_ROW = 0.02
"""A conversation that has grown long is likely to go on, by so many tokens for each row."""
KEEP_S = 90.0
"""An unused copy this old gives up its place, since all that the image holds delays a takeover."""


class Room(NamedTuple):
    """What the ring leaves for copies."""

    places: int
    """How many blocks the standby may hold."""
    link_bytes_per_s: float
    link_use: float
    ring_use: float
    recompute_s: Callable[[int, int], float]
    """What the positions from one to another cost."""


@dataclass(slots=True)
class _Held:
    place: int
    writer: int
    """Equal rows that were fetched or computed again have a new stamp, and need a new copy."""
    used_at: float = 0


class Mirrors:
    """One account for each standby, so that one which is dead or slow holds no other up."""

    def __init__(self, cache: KvCache) -> None:
        self._cache = cache
        self._mirrors: dict[str, Mirror] = {}

    def share(self, sessions: Collection[Session]) -> float:
        return max((each.share(sessions) for each in self._mirrors.values()), default=0)

    def answered(self, answers: Iterable[Copy]) -> None:
        for answer in answers:
            if mirror := self._mirrors.get(answer.standby):
                mirror.answered(answer)

    def orders(
        self, standbys: Sequence[str], sessions: Collection[Session], room: Room, now: float
    ) -> tuple[Copy, ...]:
        self._mirrors = {
            host: self._mirrors.get(host) or Mirror(self._cache, host) for host in standbys
        }
        orders = []
        for mirror in self._mirrors.values():
            orders.append(mirror.order(sessions, room, now))
            room = room._replace(link_use=room.link_use + mirror.link_use)
        return tuple(filter(None, orders))


class Mirror:
    """The head's account of what one standby holds. It lasts as long as one prefix cache."""

    def __init__(self, cache: KvCache, standby: str) -> None:
        self.link_use = 0.0
        """The share of a host's link that its copies may take."""
        self._standby = standby
        self._cache = cache
        self._held: OrderedDict[int, _Held] = OrderedDict()
        """By block, least recently used first, and a child before its parent."""
        self._copied: dict[int, int] = {}
        """By the `serial` of a session: how many of its blocks, from the first, are held."""
        self._blocks: Mapping[int, Sequence[int]] = {}
        """Likewise, its blocks. The session itself forgets them when it ends."""
        self._answer = Copy(standby, 0, ready=False)
        self._orders = 0
        self._ordered_at = 0.0
        self._credit = 0.0

    def share(self, sessions: Collection[Session]) -> float:
        """How much of these sessions' cache the standby holds."""
        blocks = sum(session.shared_blocks for session in sessions)
        copied = sum(self._copied.get(session.serial, 0) for session in sessions if session.started)
        return copied / blocks if blocks else 0

    def answered(self, answer: Copy) -> None:
        before = self._answer
        if (answer.number, answer.fingerprint) != (before.number + 1, before.fingerprint):
            self._copied.clear()
            for held in self._held.values():
                held.writer = -1
        self._answer = answer

    def order(self, sessions: Collection[Session], room: Room, now: float) -> Copy | None:
        """The next order, if one is due."""
        period_s = min(now - self._ordered_at, MOST_PERIOD_S)
        if 0 <= period_s < LEAST_PERIOD_S:
            return None
        self._ordered_at = now
        self._orders += 1
        if len(self._held) > room.places:  # `mirror_rows` was lowered.
            self._copied.clear()
            kept = (each for each in self._held.items() if each[1].place < room.places)
            self._held = OrderedDict(kept)
        started = [session for session in sessions if session.started]
        self._follow(started)
        answer = self._answer
        if not (answer.ready and answer.host_bytes):
            self.link_use = 0
            return Copy(self._standby, self._orders)
        spare = max(0, HOST_SHARE - room.link_use)
        share = min(STANDBY_SHARE / answer.ring_bytes, spare / answer.host_bytes)
        share *= np.interp(room.ring_use, (EASY_RING, FULL_RING), (1, 0))
        self.link_use = share * answer.host_bytes
        blocks_per_s = share * (room.link_bytes_per_s or UNTIMED_BYTES_PER_S)
        self._credit = self._credit % 1 + max(0, blocks_per_s * period_s)
        chosen = self._choose(started, room, min(int(self._credit), MAX_ORDER_BLOCKS))
        return Copy(self._standby, self._orders, np.array(chosen, PLACED).tobytes(), period_s)

    def _follow(self, started: list[Session]) -> None:
        """The copies of sessions that have ended begin to age."""
        before, self._blocks = self._blocks, {each.serial: each.blocks for each in started}
        ended: dict[int, None] = {}
        for serial, count in reversed(self._copied.items()):
            if serial not in self._blocks:
                blocks = before[serial]  # A shared prefix is walked only once.
                start = bisect.bisect_left(blocks, True, 0, count, key=lambda at: at not in ended)
                ended |= dict.fromkeys(blocks[start:count])
        for block in reversed(ended):
            self._touch(block)
        self._copied = {serial: self._copied.get(serial, 0) for serial in self._blocks}

    def _choose(self, started: list[Session], room: Room, most: int) -> list[tuple[int, int]]:
        copied = self._copied

        def worth(session: Session) -> tuple[float, float]:
            """Of each row that the standby lacks. Among equals, the newest has longest to live."""
            start, end = copied[session.serial] * BLOCK_ROWS, session.shared_blocks * BLOCK_ROWS
            row_s = room.recompute_s(start, end) / (end - start)
            return row_s * _tokens_left(session), session.opened_at

        behind = (each for each in started if copied[each.serial] < each.shared_blocks)
        chosen: list[tuple[int, int]] = []
        walked: set[int] = set()
        """Blocks that are held with all before them. So a shared prefix is walked only once."""
        for session in sorted(behind, key=worth, reverse=True):
            # Once the order is full, a session is walked only to find what an earlier turn left.
            if len(chosen) == most and session.blocks[copied[session.serial]] not in self._held:
                continue
            copied[session.serial] = bisect.bisect_left(
                session.blocks,
                True,
                copied[session.serial],
                session.shared_blocks,
                key=lambda block: block not in walked,
            )
            for index in range(copied[session.serial], session.shared_blocks):
                block = session.blocks[index]
                held, writer = self._held.get(block), self._cache.writers[block]
                if held is None or held.writer != writer:
                    if len(chosen) == most:
                        break
                    place = held.place if held else self._free_place(room.places)
                    if place is None:
                        most = len(chosen)
                        break
                    self._held[block] = _Held(place, writer)
                    self._touch(block)
                    chosen.append((block, place))
                walked.add(block)
                copied[session.serial] = index + 1
        return chosen

    def _touch(self, block: int) -> None:
        self._held[block].used_at = self._ordered_at
        self._held.move_to_end(block)

    def _free_place(self, places: int) -> int | None:
        has_room = len(self._held) < places
        for _ in range(min(len(self._held), MAX_ORDER_BLOCKS)):
            block, oldest = next(iter(self._held.items()))
            if has_room and self._ordered_at < oldest.used_at + KEEP_S:
                break
            if not self._cache.is_used(block, oldest.writer):
                return self._held.pop(block).place
            self._touch(block)
        return len(self._held) if has_room else None


def _tokens_left(session: Session) -> float:
    """What its answer and its conversation's later ones will probably still make."""
    options = session.request.options
    made = session.ending.count
    sure = options.max_tokens if options.ignore_eos else options.min_tokens
    own = max(sure - made, min(options.max_tokens - made, LIKELY_TOKENS))
    return own + LATER_TOKENS_PER_ROW * len(session.tokens)
