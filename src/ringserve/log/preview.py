"""Reads the journal of a node's copy while a start awaits other copies, and writes to no disk.

An operator must see what survives before giving up the copies that are away.
"""

from ringserve.log.disk import Fetch
from ringserve.log.peers import Peer, Peers
from ringserve.log.records import STREAMS, Record
from ringserve.log.seals import BrokenSealError

_JOURNAL = STREAMS.index("journal")


class Preview:
    def __init__(self, peers: Peers, source: Peer) -> None:
        self.source = source
        self.records: list[Record] = []
        self.is_done = False
        self.failure = ""
        self._peers = peers
        self._after = max(0, source.extent.floors[_JOURNAL] - 1)
        self._last = self._after

    def step(self, now: float) -> None:
        """Call it before anything else asks the source."""
        source, peers = self.source, self._peers
        if peers.get(source.name) is not source or not (source.outline and source.extent.is_whole):
            self.failure = f"{source.name} has stopped sending its copy"
        if source.request or self.failure or self.is_done:
            return
        if source.page is not None and source.fetched == Fetch(self._after, "journal"):
            page, source.page = source.page, None
            try:
                self._take(peers.records(source, page))
            except BrokenSealError:
                source.disbelieve()
                self.failure = f"the copy of {source.name} is damaged"
        if not (self.is_done or self.failure):
            peers.send(source, Fetch(self._after, "journal"), now)

    def _take(self, records: list[Record]) -> None:
        """A node of release 0.14.0 sends the records of every stream."""
        self.is_done = not records
        for record in records:
            if record.lasts[_JOURNAL] > self._last:
                raise BrokenSealError("a record of the journal is missing")
            self._after = record.index
            if record.stream == "journal":
                self._last = record.index
                self.records.append(record)
