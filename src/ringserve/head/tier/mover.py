"""When blocks spill to the host tier, and when they come back.

- Blocks spill soon after they are computed, and stay on the device too. So the device's cache can
  evict, preempt and lend at any moment, with no copy to wait for.
- A session that starts gets blocks for its spilled prefix as for new rows. Until the fetch is back
  they count as rows in flight, so they are not freed, and no later row of the session leaves.
- Transfers return in order, so one that was passed is lost, and has failed. Those that an epoch
  takes with it are sent again. A failed block and all after it are computed again.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from ringserve.head.cache import KvCache
from ringserve.head.session import Session
from ringserve.head.tier.index import Index
from ringserve.protocol.fence import RingId
from ringserve.protocol.tier import (
    MAX_MOVES,
    MOVE,
    NO_LABELS,
    Direction,
    Labels,
    Moves,
    TierRoom,
    TierUse,
    Transfer,
)
from ringserve.rows import BLOCK_ROWS, tenant_id

SPILL_BLOCKS = 128
"""A running session spills whenever it has so many new blocks, and the rest when it stops."""
MAX_TRANSFERS = 128
"""With so many under way, nothing more spills. Fetches are bounded by the device's blocks."""
MOST_DROPPED = 8 * MAX_MOVES
"""In one tick."""


class Piece(NamedTuple):
    """Consecutive blocks of one session, by their indexes."""

    session: Session
    start: int
    end: int


@dataclass(slots=True)
class _Order:
    direction: Direction
    moves: bytes = b""
    pieces: list[Piece] = field(default_factory=list)
    number: int = 0


class Mover:
    def __init__(self, cache: KvCache) -> None:
        self.index = Index()
        self._authors = cache.authors
        self._spilled = self._fetched = self._failed = 0
        self.is_due = False
        """Whether `take_transfers` has some that should wait no longer."""
        self.is_handed_over = False
        """A newer head has the places, so this one only finishes its fetches."""
        self._is_surveyed = False
        self._unsent: deque[_Order] = deque()
        self._away: deque[_Order] = deque()
        self._number = 0
        self._serial = 0
        self._ticked_at_number = 0

    @property
    def fetching(self) -> set[Session]:
        fetches = (e for e in (*self._away, *self._unsent) if e.direction is Direction.FETCH)
        return {piece.session for order in fetches for piece in order.pieces}

    @property
    def use(self) -> TierUse:
        blocks = self.index.blocks, self.index.quota, self._spilled, self._fetched, self._failed
        return TierUse(*(each * BLOCK_ROWS for each in blocks))

    @property
    def _may_order(self) -> bool:
        return not self.is_handed_over and len(self._away) + len(self._unsent) < MAX_TRANSFERS

    def surveyed(self, room: TierRoom, labels: Callable[[], Labels]) -> None:
        """A stage loses its tier whole or not at all, and the others' copies are then of no use."""
        if not self._is_surveyed:
            self._serial = self.index.restore(labels() if room.least_held else NO_LABELS, room.used)
        elif not room.least_held:
            self.index.clear()
        self._is_surveyed = True

    def spilled_blocks(self, session: Session) -> int:
        return self.index.length(session.digest, session.reusable_rows // BLOCK_ROWS)

    def spill(self, session: Session) -> None:
        """Have copies made of the session's whole blocks that have none."""
        session.spilled_blocks = session.shared_blocks
        if not (self.index.quota and self._may_order) or session.request.flex:
            return
        tenant = tenant_id(session.request.tenant)
        goes_on, session.has_spilled = session.has_spilled, True
        if run := self.index.extend(session.digest, session.shared_blocks, tenant, goes_on=goes_on):
            self._serial = (self._serial + 1) % 2**32
            piece = Piece(session, run.start, run.end)
            moves = _moves(piece, run.places, self._serial, tenant)
            authors = self._authors[moves["block"]]
            moves["label"]["author"] = np.asarray(self.index.authors)[moves["place"]] = authors
            self._order(Direction.SPILL, piece, moves)

    def fetch(self, session: Session) -> None:
        """Bring back what follows the cached prefix of a session that has just got its blocks."""
        start, most = session.shared_blocks, session.reusable_rows // BLOCK_ROWS
        places = self.index.places(session.digest, start, most)
        session.spilled_blocks, session.has_spilled = start + len(places), False
        if places:
            piece = Piece(session, start, session.spilled_blocks)
            moves = _moves(piece, places, session.serial)
            authors = np.asarray(self.index.authors)[moves["place"]]
            moves["label"]["author"] = self._authors[moves["block"]] = authors
            self._order(Direction.FETCH, piece, moves)
            session.sent, session.lane = piece.end * BLOCK_ROWS, None
            self.is_due = True

    def _order(self, direction: Direction, piece: Piece, moves: Moves) -> None:
        session, start, end = piece
        unsent = self._unsent
        while start < end:
            is_alike = unsent and unsent[-1].direction is direction
            room = MAX_MOVES - len(unsent[-1].moves) // MOVE.itemsize if is_alike else 0
            if not room:
                unsent.append(_Order(direction))
            count = min(room or MAX_MOVES, end - start)
            unsent[-1].moves += moves[:count].tobytes()
            unsent[-1].pieces.append(Piece(session, start, start + count))
            moves, start = moves[count:], start + count

    def tick(self) -> None:
        dropped = self.index.shrink(MOST_DROPPED if self._may_order else 0)
        for start in range(0, len(dropped), MAX_MOVES):
            moves = np.zeros(min(MAX_MOVES, len(dropped) - start), MOVE)
            moves["place"] = dropped[start : start + MAX_MOVES]
            self._unsent.append(_Order(Direction.DROP, moves.tobytes()))
        is_slow = self._away and self._away[0].number <= self._ticked_at_number
        self.is_due = bool(self._unsent or is_slow)
        self._ticked_at_number = self._number

    def take_transfers(self, ring: RingId, epoch: int) -> list[Transfer]:
        """With nothing to send, it is an empty one, which shows whether earlier ones were lost."""
        transfers = []
        for order in self._unsent or [_Order(Direction.DROP)]:
            order.number = self._number = self._number + 1
            transfers.append(Transfer(ring, epoch, order.number, order.direction, order.moves))
        self._away += self._unsent
        self._unsent.clear()
        self.is_due = False
        return transfers

    def end_epoch(self) -> None:
        self._unsent, self._away = self._away + self._unsent, deque()
        self.is_due = bool(self._unsent)

    def returned(self, transfer: Transfer) -> list[tuple[Piece, int]]:
        """Return each piece of a fetch that is now over, and the end of its sound blocks."""
        fetched = []
        while self._away and self._away[0].number <= transfer.number:
            order = self._away.popleft()
            failed = transfer.failed if order.number == transfer.number else range(MAX_MOVES)
            at = 0
            for piece in order.pieces:
                count = piece.end - piece.start
                sound = min(count, next((each - at for each in failed if each >= at), count))
                at += count
                if order.direction is Direction.FETCH:
                    fetched.append((piece, piece.start + sound))
                    self._fetched += sound
                    # A copy whose spill has failed meanwhile says nothing of the host's memory.
                    believed = self.index.length(piece.session.digest, piece.end)
                    self._failed += max(0, believed - piece.start - sound)
                else:
                    self._spilled += sound
                if sound < count:
                    self.index.forget(piece.session.digest, piece.start + sound)
        return fetched


def _moves(piece: Piece, places: ArrayLike, serial: int, tenant: int = 0) -> Moves:
    session, start, end = piece
    digests = np.frombuffer(b"".join(session.digests(start - 1, end)), "<u8").reshape(-1, 2)
    moves = np.zeros(end - start, MOVE)
    moves["place"], moves["block"] = places, session.blocks[start:end]
    moves["parent"][0] = session.blocks[start - 1] if start else 0
    moves["parent"][1:] = moves["block"][:-1]
    labels = moves["label"]
    labels["digest"], labels["parent_digest"] = digests[1:], digests[:-1, 0]
    labels["tenant"], labels["serial"], labels["index"] = tenant, serial, np.arange(start, end)
    return moves
