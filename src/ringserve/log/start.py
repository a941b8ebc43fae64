"""How a loader on a lone store begins a term, whatever has become of its own disk.

It takes the latest log among its own and those of all nodes that it hears. Most of that log's
holders must have a copy, and promise a higher term. Any confirmed record is then in that log, and
no earlier loader can confirm another. The loader's own copy is made equal to it.
"""

from dataclasses import dataclass
from random import Random

from msgspec.structs import replace

from ringserve.log.disk import Extent, Fetch
from ringserve.log.errors import StoreError
from ringserve.log.holders import LOADER, Holders
from ringserve.log.peers import Peer, Peers
from ringserve.log.records import Latest, Outline, Record, capped, next_era, next_term
from ringserve.log.seals import BrokenSealError

ASK_AGAIN_S = 1.0
STALLED_S = 2.0
"""A node whose answer is this late counts as unheard. Its witness still counts."""
LAST_WORD_S = 20.0
"""The same once an operator has given up the copies that are unheard."""


@dataclass(frozen=True)
class Started:
    term: int
    last: Record
    """The own copy ends with it."""
    outline: Outline
    new_era: int = 0
    """Set if an operator has given up copies that may have had confirmed records."""


class Start:
    def __init__(self, peers: Peers, chance: Random, unix_time: float) -> None:
        self._peers = peers
        self._chance = chance
        self._unix_time = unix_time
        self._term = 0
        self._last = Record()
        """Where the own copy and the latest log part."""
        self.gives_up = False
        """An operator's consent. It holds for this start, and for `latest` or a later log."""
        self.awaited: tuple[str, ...] = ()
        """The nodes to start or to forget. With no log in reach, it names the loader's disk."""
        self.witnesses: tuple[str, ...] = ()
        """Those of them that know of a confirmed record which no copy in reach has."""
        self.source: Peer | None = None
        """The disk in reach that has the latest log, until the start gives up or goes on."""
        self.latest = Latest()
        self._seen = Latest().rank, LOADER
        """The latest log that has been in reach, and whose it is."""
        own = peers[LOADER]
        own.outline, own.failure = None, ""

    @property
    def has_backup(self) -> bool:
        """Then a node that no log in reach names may have a later one."""
        return self._peers.has_backup

    def step(self, now: float) -> Started | None:
        """Call it after every event, and now and then. Raises `StoreError` for the own disk."""
        peers = self._peers
        own = peers[LOADER]
        if own.failure:
            raise StoreError(own.failure)
        for peer in peers.values():
            is_stale = self.awaited and now > peer.answered_at + ASK_AGAIN_S
            if not peer.outline or (is_stale and (peer is own or peer.extent.last)):
                peers.ask(peer, now)
            elif own.outline:
                peers.doubt(peer, own.outline)
        if not own.outline:
            return None
        patience_s = LAST_WORD_S if self.gives_up else STALLED_S
        heard = {
            name: peer
            for name, peer in peers.items()
            if peer.outline and (peer is own or peer.is_prompt(now - patience_s))
        }
        copies = [peer for peer in heard.values() if peer.extent.is_whole]
        source = max(copies, key=lambda peer: (_outline(peer).rank, peer is own), default=None)
        best = _outline(source) if source else Outline()
        self.gives_up &= best.rank >= self.latest.rank
        holders = Holders.of(best.own[-1])
        witnesses = {name for name, peer in peers.items() if best.lacks(peer.extent.witness)}
        if holders.named == {LOADER}:  # It needs no node, so it could start before any has dialled.
            witnesses |= peers.knew_better - heard.keys()
        self.witnesses = tuple(sorted(witnesses))
        self.awaited = self._awaited(holders, heard, witnesses) if source else (LOADER,)
        if source and best.rank >= self._seen[0]:
            self._seen = best.rank, source.name
        elif not self.awaited and (witnesses or self._unheard(holders, heard)):
            # A `forget` of other nodes gives up nothing that this one has shown.
            self.awaited = tuple({self._seen[1]} - peers.forgotten)
        if self.awaited and not self.gives_up:
            self.source, self.latest = source, Latest(best.rank, source in (None, own))
            return None
        highest = max(best.own[-1].term, *(peer.extent.promised for peer in peers.values()))
        if highest > self._term or not self._term:
            self._term = next_term(highest, self._chance)
        for name, peer in heard.items():
            is_asked = peer is own or peer.extent.is_whole or name in holders.named
            if is_asked and peer.extent.promised < self._term and not peer.request:
                peers.promise(peer, self._term, now)
        bound = {name: peer for name, peer in heard.items() if peer.extent.promised == self._term}
        is_bound = self.gives_up or not self._awaited(holders, bound, set())
        if not (is_bound and LOADER in bound and (not source or source.name in bound)):
            return None
        if not self._catch_up(source or Peer("", ""), best, now):
            return None
        new_era = 0
        if self.gives_up or witnesses or self._unheard(holders, bound):
            eras = (peer.extent.witness.era for peer in peers.values())
            least = max(int(self._unix_time), 1 + max(best.own[-1].era, *eras))
            new_era = next_era(least, by_consent=self.gives_up)
        peers.knew_better = set()
        return Started(self._term, self._last, Outline(best.own[1:], best.last), new_era)

    def _unheard(self, holders: Holders, heard: dict[str, Peer]) -> set[str]:
        copies = {name for name, peer in heard.items() if peer.extent.is_whole}
        return holders.unheard(copies, heard.keys() | self._peers.forgotten)

    def _awaited(
        self, holders: Holders, heard: dict[str, Peer], witnesses: set[str]
    ) -> tuple[str, ...]:
        unheard = self._unheard(holders, heard)
        # A log that names only the loader's disk may have gone on there, whatever a node has of it.
        unheard = unheard - {LOADER} or unheard
        # With a backup, only `recover` may give up nodes that nobody has named.
        forgotten = set() if self.has_backup else self._peers.forgotten
        # With most holders destroyed, a survivor may well know of records that it never got.
        is_lost = unheard and unheard <= forgotten
        return () if is_lost else tuple(sorted((unheard | witnesses) - forgotten))

    def _catch_up(self, source: Peer, best: Outline, now: float) -> bool:
        """Take a step to make the own copy equal to the source's, and say whether it is."""
        peers = self._peers
        own = peers[LOADER]
        if own.request or source.request:
            return False
        shared = best.last if own is source else best.shared_with(_outline(own))
        is_alien = own.extent.confirmed > shared or not best.has(own.extent.witness)
        if own is not source and is_alien:
            shared = 0  # It may have dropped records that the source's log has not released.
        if not shared:
            self._last = Record()
        if self._last.index != shared or not best.has(self._last.position):
            page, own.page = own.page, None
            if not page or page[0].index != shared:
                peers.send(own, Fetch(shared - 1), now)
                return False
            self._last = page[0].record()
        if own.extent.is_whole and own.extent.last == shared == best.last:
            return True
        records: list[Record] = []
        if shared < best.last and not (records := self._next_page(source, best, now)):
            return False
        self._last = records[-1] if records else self._last
        kept = own.extent if shared else Extent(promised=self._term)
        last = self._last.index
        witness = max(kept.witness, source.extent.witness)
        extent = replace(
            kept,
            last=last,
            confirmed=min(witness.index, last),
            floors=capped(last, kept.floors, source.extent.floors),
            is_whole=kept.is_whole or last == best.last,
            witness=witness,
        )
        peers.prepare(extent, shared, [record.row() for record in records], now)
        return False

    def _next_page(self, source: Peer, best: Outline, now: float) -> list[Record]:
        page, source.page = source.page, None
        request = Fetch(self._last.index)
        if page is None or source.fetched != request:
            self._peers.send(source, request, now)
            return []
        try:
            records = self._peers.records(source, page)
        except BrokenSealError:
            records = []
        if not records or not all(
            before.may_precede(record, source.extent.floors) and best.fits(record)
            for before, record in zip([self._last, *records], records, strict=False)
        ):
            source.disbelieve()
            return []
        return records


def _outline(peer: Peer) -> Outline:
    assert peer.outline
    return peer.outline
