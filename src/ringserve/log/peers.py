"""What a loader knows of each disk that it can reach, its own among them.

Each disk has at most one request under way, so commits gather while it syncs.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from ringserve.log.disk import (
    Answer,
    Ask,
    Extent,
    Failed,
    Fetch,
    Holding,
    Page,
    Request,
    Room,
    Stored,
    Write,
)
from ringserve.log.holders import LOADER
from ringserve.log.records import Outline, Record, Row
from ringserve.log.seals import BrokenSealError, Seals

AWAY_S = 1.0
"""A disk that takes this long to answer counts as away."""
SLOWEST_BYTES_PER_S = 8 << 20
RETRY_S = 0.25


@dataclass(eq=False)
class Peer:
    """One link to a node, or the loader's own disk."""

    name: str
    machine: str
    place: str = ""
    said: Extent | None = None
    """The extent as the disk last reported or stored it, or None if that is unknown."""
    extent: Extent = field(default_factory=Extent)
    """The same extent, or an empty one if the copy is damaged or its seal is not trusted."""
    outline: Outline | None = None
    """The outline that it last reported, or None if rows have been written since."""
    room: Room = field(default_factory=Room)
    page: list[Row] | None = None
    """Its answer to a `Fetch`, until that is used."""
    fetched: Fetch | None = None
    request: Request | None = None
    sent_at: float = -math.inf
    due_at: float = math.inf
    answered_at: float = -math.inf
    failure: str = ""
    """Why its last write or question failed."""
    failed_at: float = -math.inf
    is_leaving: bool = False
    is_damaged: bool = False
    is_unbroken: bool = False
    """It has said that its disk never went back under its present process."""

    def is_prompt(self, now: float) -> bool:
        return self.said is not None and now < self.due_at

    def disbelieve(self) -> None:
        """Take its disk for an empty one, until it is filled again."""
        self.extent, self.outline, self.is_damaged = Extent(), Outline(), True


class Peers(dict[str, Peer]):
    def __init__(self, seals: Seals, machine: str) -> None:
        super().__init__({LOADER: Peer(LOADER, machine)})
        self.seals = seals
        self.out: list[tuple[str, Request]] = []
        self.forgotten: set[str] = set()
        self.has_backup = False
        """A backup has been restored to the loader's disk, and no term has begun since."""
        self.knew_better: set[str] = set()
        """The nodes that have ended the last term by showing a later log."""
        self.enrolled: frozenset[str] | None = None
        """The nodes that may become holders. None stands for all."""

    def doubted(self, holders: Iterable[str]) -> set[str]:
        return {name for name in holders if not (name in self and self[name].is_unbroken)}

    def admits(self, name: str, place: str, now: float) -> bool:
        """A name's former machine does not take the link of its present one."""
        linked = self.get(name)
        return not any(
            (seat.holder, seat.place) == (name, linked.place) and place in seat.former
            for seat in self[LOADER].extent.seats
            if linked and linked.is_prompt(now)
        )

    def link(self, name: str, machine: str, now: float, place: str = "") -> None:
        self[name] = Peer(name, machine, place)
        self.ask(self[name], now)

    def ask(self, peer: Peer, now: float) -> None:
        if not peer.request and now >= peer.failed_at + RETRY_S:
            self.send(peer, Ask(), now)

    def write(
        self, peer: Peer, extent: Extent, after: int, rows: Sequence[Row], now: float
    ) -> None:
        if extent != peer.said or not self.seals.is_current(extent):
            extent = self.seals.extent(extent)
        self._write(peer, extent, after, rows, now)

    def prepare(self, extent: Extent, after: int, rows: Sequence[Row], now: float) -> None:
        """Write to the own disk in a start. Its seal stays, since that says when it last led."""
        self._write(self[LOADER], extent, after, rows, now)

    def _write(
        self, peer: Peer, extent: Extent, after: int, rows: Sequence[Row], now: float
    ) -> None:
        assert peer.said is not None
        if rows or after < peer.said.last:
            peer.outline = None
        sealed = list(rows if peer.name == LOADER else map(self.seals.row, rows))
        self.send(peer, Write(peer.said, extent, after, sealed), now)
        peer.due_at += sum(len(row.body) for row in rows) / SLOWEST_BYTES_PER_S

    def promise(self, peer: Peer, term: int, now: float) -> None:
        write = self.prepare if peer.name == LOADER else partial(self.write, peer)
        write(replace(peer.extent, promised=term), peer.extent.last, (), now)

    def send(self, peer: Peer, request: Request, now: float) -> None:
        peer.request, peer.sent_at, peer.due_at, peer.page = request, now, now + AWAY_S, None
        peer.fetched = request if isinstance(request, Fetch) else None
        self.out.append((peer.name, request))

    def answered(self, peer: Peer, answer: Answer, now: float) -> None:
        request, peer.request, peer.due_at = peer.request, None, math.inf
        peer.answered_at = now
        match answer:
            case Stored() if isinstance(request, Write):
                peer.said = peer.extent = request.extent
                peer.room, peer.is_damaged = answer.room, False
                peer.failure = ""
            case Holding():
                self._hear(peer, answer)
            case Page(rows):
                peer.page = rows
            case Failed(why):
                peer.said, peer.outline, peer.failure, peer.failed_at = None, None, why, now

    def _hear(self, peer: Peer, holding: Holding) -> None:
        is_still_damaged = peer.is_damaged and peer.said == holding.extent
        peer.said = peer.extent = holding.extent
        peer.room, peer.is_damaged, peer.is_unbroken = holding.room, False, not holding.went_back
        try:
            if peer.name != LOADER:
                self.seals.check(holding.extent)
            peer.outline = Outline(self.records(peer, holding.own), holding.extent.last)
        except BrokenSealError:
            is_still_damaged = True
        if is_still_damaged or not (peer.outline and peer.outline.is_chained()):
            peer.disbelieve()

    def records(self, peer: Peer, rows: Sequence[Row]) -> list[Record]:
        return [row.record() if peer.name == LOADER else self.seals.record(row) for row in rows]

    def doubt(self, peer: Peer, own: Outline) -> None:
        """Distrust a later log that is sealed only under a key which a rotation has ended."""
        is_later = peer.outline and peer.outline.rank > own.rank
        if is_later and self.seals.has_outlived(peer.extent, self[LOADER].extent):
            peer.disbelieve()
