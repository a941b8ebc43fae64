"""One term of a loader on a lone store: it copies records to the holders, and replaces those.

A record goes to the loader's own disk, and then to the holders. Once most of them have a record of
this term, it and all before it are confirmed. A holder is replaced in three steps: fill another
node, confirm a record that names both groups, and confirm one that names only the new.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from itertools import islice

from msgspec.structs import replace

from ringserve.log.disk import Answer, Extent, Failed, Fetch, Holding, Page, Stored
from ringserve.log.errors import DeposedError, StoreError
from ringserve.log.holders import LOADER, WANTED, Holders, choose, with_loader
from ringserve.log.peers import Peer, Peers
from ringserve.log.records import PAGE_BYTES, Record, Row, capped
from ringserve.log.seats import TAKEN, Seat
from ringserve.log.start import Started
from ringserve.protocol.position import Position

HEARTBEAT_S = 0.25
GRACE_S = 2.0
"""A new leader replaces no holder that may only be slow to dial."""
SHUNNED_S = 30.0
"""A node whose disk has failed is the last choice for this long."""
SPARE_BYTES = 32 << 20
"""A node is chosen only with this much room beyond the log."""
KEPT_ROWS = 256
"""So many confirmed rows stay in memory for a holder that lags, within `KEPT_BYTES`."""
KEPT_BYTES = 8 << 20


@dataclass
class _Progress:
    """Of one peer, since it last said how it stands."""

    peer: Peer
    shared: int
    """Its copy equals the log up to here."""
    fill_to: int
    """The log's end when the peer was heard. It counts only once it is filled that far."""
    heard_in: int
    """The round of proof that began then."""
    is_alien: bool
    """Its copy is of a history that an operator gave up."""
    sent_in: int = 0
    proved: int = 0
    page: list[Row] | None = None
    """The next rows for this peer, as read from the loader's disk."""


class Lead:
    """Its methods raise `StoreError` when the term is over."""

    def __init__(self, peers: Peers, started: Started, now: float) -> None:
        self._peers = peers
        self._own = own = peers[LOADER]
        self.term = started.term
        self.outline = started.outline
        self._last = started.last
        witness = own.extent.witness
        self.confirmed = witness if self.outline.has(witness) else Position()
        self._floors = own.extent.floors
        self._unconfirmed: deque[Record] = deque()
        """This term's records. As in Raft, counting copies confirms none of an earlier term."""
        self._recent: deque[Row] = deque()
        """The log's last rows, with no gap."""
        self._recent_bytes = 0
        self.take: Callable[[Record], list[Record]] = lambda last: []
        """Gives the records that are to follow."""
        self._round = 1
        self._progress = {LOADER: _Progress(own, started.last.index, 0, 0, is_alien=False)}
        self._reading_for: _Progress | None = None
        self._began = self._now = now
        self._seats = {seat.holder: seat for seat in own.extent.seats}
        self._target: frozenset[str] = frozenset()
        self.holders = Holders.of(self.outline.own[-1])
        if started.new_era:
            survivors = (name for name, peer in peers.items() if peer.extent.promised == self.term)
            self._name([with_loader(self.holders.named.intersection(survivors))], started.new_era)
        else:
            self._name(list(self.holders.groups))
        self.first = self._last.index
        self.is_lost = bool(started.new_era)
        for peer in peers.values():
            if peer.outline and peer is not own:
                self._hear(peer)

    @property
    def saved(self) -> int:
        return self._progress[LOADER].shared

    @property
    def proved(self) -> int:
        return self.holders.reached(lambda name: each.proved if (each := self._whole(name)) else 0)

    @property
    def is_on_a_node(self) -> bool:
        """Whether what is confirmed would outlive the loader's disk."""
        return Holders.of(self.outline.at(self.confirmed.index)).named != {LOADER}

    @property
    def free_bytes(self) -> int:
        """The least free room on the loader's disk and on the disks of most holders."""
        peers = self._peers
        most = self.holders.reached(lambda name: peers.get(name, self._own).room.free)
        return min(most, self._own.room.free)

    def begin_proof(self) -> int:
        """Once `proved` reaches this number, the lead is known to have held after this call."""
        self._round += 1
        return self._round

    def absent(self, now: float) -> tuple[str, ...]:
        return tuple(sorted(name for name in self.holders.named if not self._is_up(name, now)))

    def away(self, now: float) -> tuple[str, ...]:
        """The absent holders, if nothing can be confirmed without some of them."""
        absent = self.absent(now)
        return () if self.holders.reached(lambda name: name not in absent) else absent

    def may_leave(self, name: str, now: float) -> bool:
        """Whether a node that is stopping has handed over its copy, or cannot."""
        is_free = name not in self.holders.named and self._is_settled
        return is_free or name in self._target or bool(self.away(now))

    def answered(self, peer: Peer, answer: Answer) -> None:
        """Call it after `Peers.answered`, and then `step`."""
        progress = self._progress.get(peer.name)
        if isinstance(answer, Stored):
            if progress and progress.peer is peer and progress.sent_in:
                progress.shared, progress.proved = peer.extent.last, progress.sent_in
                progress.is_alien = False
        elif isinstance(answer, Page):
            if peer is self._own and self._reading_for:
                self._reading_for.page = answer.rows
        elif peer is self._own:
            if isinstance(answer, Holding):
                raise DeposedError("another loader has taken over, or the store was put back")
            raise StoreError(peer.failure)
        elif isinstance(answer, Holding):
            self._hear(peer)
        else:
            self._progress.pop(peer.name, None)

    def _hear(self, peer: Peer) -> None:
        self._peers.doubt(peer, self.outline)
        extent, outline = peer.extent, peer.outline
        assert outline
        is_newer = extent.is_whole and outline.own[-1].era > self._last.era
        if is_newer or self.outline.lacks(extent.witness):
            self._peers.knew_better = {peer.name}
            raise DeposedError(f"{peer.name} knows a later log")
        if extent.promised > self.term:
            raise DeposedError(f"{peer.name} has promised a later term")
        is_alien = not self.outline.has(extent.witness)
        shared = 0 if is_alien else self.outline.shared_with(outline)
        if (seat := self._seats.get(peer.name)) and seat.bars(peer.place, shared):
            self._progress.pop(peer.name, None)
            self._peers.answered(peer, Failed(TAKEN), self._now)
            return
        if peer.failure == TAKEN:
            peer.failure = ""
        heard_in = self.begin_proof() if peer.name in self._fed() else 0
        self._progress[peer.name] = _Progress(peer, shared, self._last.index, heard_in, is_alien)

    def step(self, now: float) -> None:
        """Call it after every event."""
        self._now = now
        self._confirm()
        if len(self.holders.groups) > 1 and self._is_named:
            self._name([self.holders.groups[-1]])
        for name in self._fed():
            if progress := self._current(name):
                self._seat(progress.peer)
                self._feed(progress, now)
        self._feed_own(now)

    def _seat(self, peer: Peer) -> None:
        seat = self._seats.get(peer.name, Seat(peer.name, peer.place))
        if peer.place:
            is_same = seat.place == peer.place
            self._seats[peer.name] = seat if is_same else seat.moved(peer.place, self._last.index)

    def review(self, now: float) -> None:
        """Call it now and then, before `step`. It looks at every node."""
        peers, named = self._peers, self.holders.named
        self._progress = {name: each for name in peers if (each := self._current(name))}
        peers.forgotten &= set(self.absent(now))
        if not self.holders.reached(lambda name: name not in peers.forgotten):
            self._name([with_loader(named - peers.forgotten)], self._last.era + 1)
        target = self._choose(now)
        for name in sorted(target.difference(self._fed())):
            if progress := self._current(name):
                progress.fill_to, progress.heard_in = self._last.index, self.begin_proof()
        self._target = target
        if self._is_settled:
            self._seats = {name: self._seats[name] for name in self._fed() if name in self._seats}
        is_ready = all(map(self._is_filled, target - self.holders.named))
        if self._is_settled and target != self.holders.named and is_ready and not self.away(now):
            # A loader that alone held the log may return on that disk, and start with no node.
            era = self._last.era + (self.holders.named == {LOADER})
            self._name([self.holders.named, target], era)
        for name, peer in peers.items():
            if not self._current(name):
                peers.ask(peer, now)
            elif self._is_settled and name not in self._fed() and peer is not self._own:
                self._release(peer, now)

    def _release(self, peer: Peer, now: float) -> None:
        if peer.said and peer.said.last and not peer.request:
            # New progress, so that no page which was read for the copy is written after it.
            self._progress[peer.name] = _Progress(peer, 0, 0, 0, is_alien=False, sent_in=1)
            self._peers.write(peer, Extent(promised=self.term, witness=self._witness), 0, (), now)

    def _choose(self, now: float) -> frozenset[str]:
        peers, named = self._peers, self.holders.named - {LOADER}
        nodes = peers.keys() - {LOADER} if peers.enrolled is None else peers.enrolled | named
        # PostgreSQL's tables have no size that a node could go by, but the holders' copies do.
        held = (peers[name].room.used for name in named if name in peers)
        needed = (self._own.room.used or max(held, default=0)) + SPARE_BYTES
        able = {
            name: peer.machine
            for name in nodes
            if (peer := peers.get(name))
            and peer.is_prompt(now)
            and not peer.is_leaving
            and peer.room.free + peer.room.used >= needed
        }
        if now < self._began + GRACE_S and named - peers.keys() - peers.forgotten:
            return self.holders.groups[-1]
        shunned = {name for name in able if now < peers[name].failed_at + SHUNNED_S}
        chosen = choose(able, self._own.machine, [named, self._target], shunned)
        barred = {name for name in named if name in peers and peers[name].failure == TAKEN}
        rest = named - peers.forgotten - barred - set(chosen)
        kept = sorted(rest, key=lambda name: (not self._is_up(name, now), name))
        room = WANTED - len(chosen) - (LOADER in self.holders.named)
        return with_loader(chosen + kept[: max(0, room)])

    def _name(self, groups: list[frozenset[str]], era: int = 0) -> None:
        self.holders = Holders(tuple(groups))
        self._add([self._last.followed_by(self.term, "log", self.holders.payload(), era=era)])

    def _add(self, records: list[Record]) -> None:
        for record in records:
            self._last = record
            self.outline.add(record)
            self._unconfirmed.append(record)
            self._recent.append(row := record.row())
            self._recent_bytes += len(row.body)

    def _confirm(self) -> None:
        index = self.holders.reached(lambda name: each.shared if (each := self._whole(name)) else 0)
        while self._unconfirmed and self._unconfirmed[0].index <= index:
            record = self._unconfirmed.popleft()
            self.confirmed = record.position
            self._floors = capped(record.index, self._floors, record.floors)
        recent = self._recent
        while len(recent) > KEPT_ROWS or self._recent_bytes > KEPT_BYTES:
            if recent[0].index > index:
                break
            self._recent_bytes -= len(recent.popleft().body)

    def _feed_own(self, now: float) -> None:
        """Commits and pages for peers that lag take turns on the loader's disk."""
        own = self._progress[LOADER]
        if own.peer.request:
            return
        has_read, self._reading_for = self._reading_for, None
        lagging = [each for each in map(self._current, self._fed()) if each and self._lags(each)]
        if has_read or not lagging:
            if own.shared == self._last.index:
                self._add(self.take(self._last))
            self._feed(own, now)
        if lagging and not own.peer.request:
            self._reading_for = max(lagging, key=lambda each: each.shared)
            self._peers.send(own.peer, Fetch(self._reading_for.shared), now)

    def _lags(self, progress: _Progress) -> bool:
        """Whether it waits for rows that only the loader's disk has."""
        is_free = not progress.peer.request and not progress.page
        return is_free and progress.shared < self._last.index - len(self._recent)

    def _feed(self, progress: _Progress, now: float) -> None:
        peer = progress.peer
        if peer.request or self._lags(progress):
            return
        upto = self._last.index if peer is self._own else self.saved
        rows, progress.page = progress.page or self._recent_rows(progress.shared, upto), None
        last = rows[-1].index if rows else progress.shared
        kept = Extent() if progress.is_alien else peer.extent
        is_filled = last >= progress.fill_to and self._progress[LOADER].proved >= progress.heard_in
        witness = max(kept.witness, self._witness)
        extent = replace(
            kept,
            last=last,
            confirmed=min(witness.index, last),
            floors=capped(last, kept.floors, self._floors),
            is_whole=kept.is_whole or is_filled,
            promised=self.term,
            witness=witness,
            seats=tuple(self._seats.values()) if peer is self._own else (),
        )
        if not rows and last < kept.last:
            return  # Its own tail goes only for a record of this log.
        is_news = rows or extent.is_whole != kept.is_whole or progress.sent_in < self._round
        if is_news or now >= peer.sent_at + (0 if self._awaits_word(peer) else HEARTBEAT_S):
            progress.sent_in = self._round
            self._peers.write(peer, extent, progress.shared, rows, now)

    def _awaits_word(self, peer: Peer) -> bool:
        """Whether the loader's copy lags in `confirmed`, which is what other processes read."""
        is_quiet = not self._unconfirmed
        return peer is self._own and is_quiet and peer.extent.confirmed < self.confirmed.index

    def _recent_rows(self, after: int, upto: int) -> list[Row]:
        rows, size = [], 0
        first = after - self._last.index + len(self._recent)
        for row in islice(self._recent, first, max(first, first + upto - after)):
            if size >= PAGE_BYTES:
                break
            rows.append(row)
            size += len(row.body)
        return rows

    def _fed(self) -> list[str]:
        return sorted((self.holders.named | self._target) - {LOADER})

    def _current(self, name: str) -> _Progress | None:
        progress = self._progress.get(name)
        return progress if progress and progress.peer is self._peers.get(name) else None

    def _whole(self, name: str) -> _Progress | None:
        progress = self._current(name)
        is_whole = progress and progress.peer.extent.is_whole and not progress.is_alien
        return progress if is_whole else None

    def _is_up(self, name: str, now: float) -> bool:
        progress = self._whole(name)
        return bool(progress and (name == LOADER or progress.peer.is_prompt(now)))

    def _is_filled(self, name: str) -> bool:
        progress = self._whole(name)
        return bool(progress and progress.shared >= progress.fill_to)

    @property
    def _witness(self) -> Position:
        """The confirmed position, with no digest, by which a host could guess at a record."""
        return replace(self.confirmed, digest=b"")

    @property
    def _is_named(self) -> bool:
        return self.confirmed.index >= self.outline.own[-1].index

    @property
    def _is_settled(self) -> bool:
        return self._is_named and len(self.holders.groups) == 1
