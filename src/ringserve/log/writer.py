"""The leader's appends, for one term. It gathers them into commits, which a store carries out."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import NoReturn

from ringserve.log.errors import FullError, StoreError
from ringserve.log.records import MAX_PAYLOAD_BYTES, PAGE_BYTES, Outline, Record, Stream
from ringserve.protocol.position import Position

BULK: tuple[Stream, ...] = "keys", "usage"
"""These streams are refused at a bound, and the others go ahead of them."""
MAX_UNCONFIRMED_BYTES = 64 << 20
KEPT_FREE_BYTES = 1 << 20
"""Keys and usage must leave this much of a disk free, after being written twice."""
RELEASE_BYTES = 100
"""A record this small passes any bound if it releases others, so that a full log can shrink."""
OVERHEAD_BYTES = 256
"""Counted for each record, so that small ones are bounded too."""


def _future() -> asyncio.Future[Record]:
    future: asyncio.Future[Record] = asyncio.get_running_loop().create_future()
    future.add_done_callback(lambda done: done.cancelled() or done.exception())  # It may be unused.
    return future


@dataclass(eq=False)
class Append:
    stream: Stream
    payload: bytes
    release: int = 0
    recovered_at: int = 0
    record: Record = field(default_factory=Record)

    def follow(self, last: Record, outline: Outline) -> list[Record]:
        """Make its records, in the outline's last term. A new era keeps the holders."""
        own, records = outline.own[-1], []
        if self.recovered_at:
            era = max(self.recovered_at, last.era + 1)
            records.append(last := last.followed_by(own.term, "log", own.payload, era=era))
        self.record = last.followed_by(own.term, self.stream, self.payload, self.release)
        return [*records, self.record]

    def is_within(self, index: int) -> bool:
        return 0 < self.record.index <= index


@dataclass(eq=False)
class Pending(Append):
    """Cancelling a wait for it does not withdraw it."""

    saved: asyncio.Future[Record] = field(default_factory=_future)
    """The record is synced on the loader's own disk."""
    confirmed: asyncio.Future[Record] = field(default_factory=_future)

    @property
    def size(self) -> int:
        return len(self.payload) + OVERHEAD_BYTES


class Writer:
    def __init__(self, outline: Outline, prove: Callable[[], Awaitable[None]]) -> None:
        """The last of the outline's own records is of this term, and is confirmed."""
        self.outline = outline
        self.term = outline.own[-1].term
        self.position = outline.own[-1].position
        """Of the newest confirmed record."""
        self.inherited = min(r.index for r in outline.own if r.term == self.term) - 1
        """The last index before this term."""
        self.lost = False
        """An operator let this term start without copies that may have had confirmed records."""
        self.cold_at = 0
        """The Unix time of the replicated store's last cold start that may follow a restore."""
        self.away: tuple[str, ...] = ()
        """The absent holders, while they are so many that nothing can be confirmed."""
        self.needs_node = False
        """Confirm nothing from the loader's disk alone, since that may be its first image."""
        self.is_converting = False
        """The journal's records are still those of an earlier release's store, and more follow."""
        self.full = ""
        """Why the store refuses keys and usage, if it does."""
        self.free_bytes = 1 << 60
        """The least room on the disks that a commit needs."""
        self.wake: Callable[[], None] = lambda: None
        """Tells the store that there is something to `take`."""
        self._prove = prove
        self._urgent: deque[Pending] = deque()
        self._bulk: deque[Pending] = deque()
        self._unsaved: deque[Pending] = deque()
        self._unconfirmed: deque[Pending] = deque()
        self._bulk_bytes = 0
        self._journaled = asyncio.Event()
        self._journaled.set()
        self._last_urgent: Pending | None = None
        self._error: StoreError | None = None
        self._ended = asyncio.Event()

    async def append(self, stream: Stream, payload: bytes, release: int = 0) -> Record:
        """Return the record once it is confirmed."""
        return await self.submit(stream, payload, release).confirmed

    def submit(
        self, stream: Stream, payload: bytes, release: int = 0, recovered_at: int = 0
    ) -> Pending:
        """Append now. Each stream's records keep the order of these calls.

        `release` declares the stream's records before that index obsolete. It never reaches this
        record, so a larger number releases exactly those before it. With `recovered_at`, a Unix
        time, a new era begins in the same commit.
        """
        if self._error:
            raise self._error
        if len(payload) > MAX_PAYLOAD_BYTES:
            raise FullError(f"a record may have at most {MAX_PAYLOAD_BYTES >> 20} MiB")
        pending = Pending(stream, payload, release, recovered_at)
        if stream not in BULK:
            self._urgent.append(pending)
            self._last_urgent = pending
            self._journaled.clear()
        elif (why := self._refusal(pending)) and not (release and len(payload) < RELEASE_BYTES):
            raise FullError(why)
        else:
            self._bulk.append(pending)
            self._bulk_bytes += pending.size
        self.wake()
        return pending

    def _refusal(self, pending: Pending) -> str:
        waiting = self._bulk_bytes + pending.size
        if waiting > MAX_UNCONFIRMED_BYTES:
            return "too many keys and too much usage await confirmation"
        if 2 * waiting + KEPT_FREE_BYTES > self.free_bytes:
            return "the log's disks are full"
        return self.full

    async def prove(self) -> None:
        """Return once the journal's appends are confirmed, and the lead held after this call."""
        proof = asyncio.ensure_future(self._journal_and_proof())
        ended = asyncio.ensure_future(self._ended.wait())
        try:
            await asyncio.wait([proof, ended], return_when=asyncio.FIRST_COMPLETED)
            if proof.done():
                proof.result()
            if self._error:
                raise self._error
        finally:
            proof.cancel()
            ended.cancel()

    async def _journal_and_proof(self) -> None:
        await self._journaled.wait()
        await self._prove()

    async def ended(self) -> NoReturn:
        """Raise the error that ends the term."""
        await self._ended.wait()
        assert self._error
        raise self._error

    # The rest is for the store.

    def take(self, after: Record) -> list[Record]:
        """The next commit's records, chained to the log's last one."""
        records, size = [], 0
        queue = self._urgent or self._bulk
        while queue and size < PAGE_BYTES:
            pending = queue.popleft()
            records += pending.follow(after, self.outline)
            after = pending.record
            size += pending.size
            self._unsaved.append(pending)
            self._unconfirmed.append(pending)
        return records

    def saved(self, index: int) -> None:
        while self._unsaved and self._unsaved[0].is_within(index):
            pending = self._unsaved.popleft()
            if not pending.saved.done():
                pending.saved.set_result(pending.record)

    def confirmed(self, position: Position) -> None:
        """Call it once the loader's own copy has that record too."""
        self.position = position
        self.outline.last = max(self.outline.last, position.index)
        self.saved(position.index)
        while self._unconfirmed and self._unconfirmed[0].is_within(position.index):
            pending = self._unconfirmed.popleft()
            self._bulk_bytes -= pending.size * (pending.stream in BULK)
            if not pending.confirmed.done():
                pending.confirmed.set_result(pending.record)
            if pending is self._last_urgent:
                self._journaled.set()

    def end(self, error: StoreError) -> None:
        self._error = self._error or error
        self._ended.set()
        for queue in self._urgent, self._bulk, self._unconfirmed:
            while queue:
                pending = queue.popleft()
                for future in pending.saved, pending.confirmed:
                    if not future.done():
                        future.set_exception(error)
