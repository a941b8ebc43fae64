"""Keeps a loader's own copy of the log up to date, from etcd's tail or from another loader."""

import logging
from collections.abc import Sequence
from functools import partial

from ringserve.log.errors import DeposedError, StoreError
from ringserve.log.etcd import peers, tail
from ringserve.log.etcd.requests import Etcd
from ringserve.log.etcd.tail import Head
from ringserve.log.reader import Reader
from ringserve.log.records import ZEROS, Indexes, Latest, Record
from ringserve.log.start import LAST_WORD_S
from ringserve.protocol.handshake import Identity
from ringserve.system.worker import Worker

LACKS_COMMITS = "etcd lacks commits that a loader has; run `ringserve recover`"
NO_PEER = (
    "the log's older records are only on other loaders; start those, or if their disks are lost "
    "run `ringserve recover`"
)

log = logging.getLogger(__name__)


class Follower:
    def __init__(self, identity: Identity, reader: Reader, etcd: Etcd, worker: Worker) -> None:
        """`worker` is the thread that owns `etcd`."""
        self._identity, self._reader, self._etcd, self._worker = identity, reader, etcd, worker
        self._last: Record | None = None
        """None if it must be read again."""

    async def last(self) -> Record:
        self._last = self._last or await self._reader.call(self._reader.copy.last_record)
        return self._last

    async def mend(self) -> None:
        if self._reader.copy.damage:
            self._last = None
            await self._reader.mend()

    async def catch_up(self, head: Head) -> str:
        """Reach at least the end of `head`, or return why that cannot be done."""
        await self.mend()
        last, goal = await self.last(), head.end.position
        step = tail.next_step(last.position, head)
        if step == "peer":
            async with peers.in_reach(self._identity) as others:
                peer = next((p for p in others if p.outline.has(head.base.position)), None)
                if not peer:
                    return NO_PEER
                step = "tail" if peer.outline.has(last.position) else "diverged"
                if step == "tail":
                    await self._copy_from(peer)
        while step == "tail" and (last := await self.last()).index < goal.index:
            records = await self._worker.call(partial(self._etcd.records_after, last.index))
            if records[0].previous != last.digest:
                step = "diverged"
            else:
                await self.add(records)
        if step != "diverged":
            return ""
        if goal.era <= last.era:
            return LACKS_COMMITS
        await self._empty()  # An operator has recovered the store without this copy.
        return await self.catch_up(head)

    async def compare_with_peers(self, head: Head) -> str:
        """Check that no other loader has a later log, as it would if etcd's disks went back."""
        end = head.end.position
        async with peers.in_reach(self._identity) as others:
            is_behind = any(peer.outline.rank > (end.era, end.term, end.index) for peer in others)
        if is_behind and await self._worker.call(self._etcd.read_head) != head:
            raise DeposedError("another loader has taken over")
        return LACKS_COMMITS * is_behind

    async def latest(self, others: Sequence[peers.Peer]) -> Latest:
        last = await self.last()
        own = Latest((last.era, last.term, last.index), is_own=True)
        return max([own, *(Latest(peer.outline.rank, is_own=False) for peer in others)])

    async def take_latest(self) -> None:
        """Make the own copy the latest among the loaders in reach. The rest is then given up."""
        own = await self._reader.outline()
        async with peers.in_reach(self._identity, LAST_WORD_S) as others:
            latest = max(others, key=lambda peer: peer.outline.rank, default=None)
            if latest and latest.outline.rank > own.rank:
                if not latest.outline.has((await self.last()).position):
                    await self._empty()
                await self._copy_from(latest)

    async def _copy_from(self, peer: peers.Peer) -> None:
        log.info("copying the log from loader %s", peer.name)
        while (last := await self.last()).index < peer.outline.last:
            records, floors = await peer.records_after(last.index)
            pairs = zip([last, *records], records, strict=False)
            if not (records and all(one.may_precede(other, floors) for one, other in pairs)):
                raise StoreError(f"the copy of loader {peer.name} does not continue this one")
            await self.add(records, floors)

    async def add(self, records: Sequence[Record], floors: Indexes = ZEROS) -> None:
        """Continue the copy with confirmed records. They may skip what `floors` release."""
        after, self._last = (await self.last()).index, None
        await self._reader.call(partial(self._reader.copy.add_confirmed, after, records, floors))
        self._last = records[-1]

    async def _empty(self) -> None:
        self._last, path = None, await self._reader.call(self._reader.copy.set_aside)
        log.warning("this loader's copy of the log is outdated, and is moved to %s", path)
