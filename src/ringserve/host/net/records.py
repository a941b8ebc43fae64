"""What one link sends next, and where its other end puts it. There is no I/O here.

This decides for whole batches. `outbox.h` cuts them into records, and orders those by these rules.

- Decode goes first. Prefill leaves only while no decode batch waits, and only as much as will have
  crossed before the next is due. So a decode batch waits for one record and one window at most.
- Each hop of a ring keeps its order in each lane, since the next stage takes a gap for a loss.
- A batch whose stage has not set its ready flag holds up only its own hop, since the link is shared
  by other rings and generations. No row leaves before that flag is set.
- A batch that was handed on early is announced shortly before its last record, so that the next
  stage is awake when the rows are whole. Any other batch is announced by its last record.
- The receiver checks every size before it writes, so a peer cannot reach past a buffer.
"""

from dataclasses import dataclass
from mmap import mmap
from typing import Generic, NamedTuple, Protocol, TypeVar

import msgspec
from msgspec.structs import replace

from ringserve.backends.attachments import MAX_ATTACHMENT_BYTES
from ringserve.host.net._pump import ABORT, HEADER, LAST_ROWS, PADDING, ROWS, Outbox
from ringserve.host.stage.flags import PATIENCE_S
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.ring import LEAD_S, Batch, Lane
from ringserve.rows import MAX_BATCH_ROWS

ANNOUNCE_S = LEAD_S
"""How long before its last byte a batch is announced."""
CLEAR_S = 0.0003
"""Prefill is to be off the wire this long before a decode batch is due."""
MIN_RUN_BYTES = 32 << 10
"""Less prefill than this is not worth fitting in before a decode batch."""

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Batch).decode


class Record(NamedTuple):
    """One record, or a run of a batch's rows that is described by its last record."""

    kind: int
    due_s: float
    """If not 0, the receiver should now hand the batch on, since its rows are due in so long."""
    ticket: int
    """Which batch of this link it belongs to."""
    body: memoryview


class Flags(Protocol):
    def expect_soon(self, flag: int, /) -> None: ...
    def new(self) -> int: ...
    def set(self, flag: int, /) -> None: ...
    def void(self, flag: int, /) -> None: ...


class Buffers(Protocol):
    def take(self, rows: int, lane: Lane) -> int: ...
    def free(self, index: int) -> None: ...
    def frame(self, index: int, rows: int, attachment_bytes: int, /) -> memoryview: ...


def new_outbox(flags: mmap | None) -> Outbox:
    """Without the memory of the host's ready flags, it takes only batches that are whole."""
    return Outbox(flags, CLEAR_S, PATIENCE_S, MIN_RUN_BYTES)


def order_for(
    batch: Batch, frame: memoryview, flag: int, rate: float
) -> tuple[bytes, memoryview, int, bool, int, int]:
    """What `Outbox.add` takes after the ticket, on a link of so many bytes a second."""
    announce_at = len(frame)
    if flag:
        lead_bytes = int(rate * ANNOUNCE_S)
        announce_at = max(len(frame) - lead_bytes, lead_bytes // 4) * (len(frame) > lead_bytes)
    hop = hash((batch.ring, batch.stage))
    return _encode(batch), frame, hop, batch.lane is Lane.DECODE, flag, announce_at


P = TypeVar("P", bound=Buffers)


@dataclass(slots=True, eq=False)
class Arrival(Generic[P]):
    """A batch that is coming in. The receiver changes only `unfilled` once it is announced."""

    batch: Batch
    pool: P
    index: int
    unfilled: memoryview
    flag: int = 0


class Listener(Protocol[P]):
    def pool_of(self, ring: RingId) -> P | None: ...

    def arrived(self, arrival: Arrival[P]) -> None:
        """The buffer is now the listener's. If it has a flag, `finished` follows."""

    def finished(self, arrival: Arrival[P], whole: bool) -> None: ...

    def refused(self, ring: RingId) -> None:
        """A batch has come for a ring that has no shared memory here."""


class Inbox(Generic[P]):
    """For each run, the caller puts its body at `destination`, and then calls `received`."""

    def __init__(self, flags: Flags, listener: Listener[P]) -> None:
        self._flags = flags
        self._listener = listener
        self._open: dict[int, Arrival[P]] = {}
        self._scratch = memoryview(bytearray())

    def destination(self, kind: int, ticket: int, size: int) -> memoryview:
        """Room for a record of this size, and for the rest of its batch."""
        arrival = self._open.get(ticket) if kind in (ROWS, LAST_ROWS) else None
        if arrival is None:
            if size > len(self._scratch):
                self._scratch = memoryview(bytearray(size))
            return self._scratch[:size]
        if size > len(arrival.unfilled):
            raise LinkError("a batch has more rows than its header says")
        return arrival.unfilled

    def nearly_whole(self, ticket: int) -> None:
        """One record of the batch is left, which is time enough to wake the stage that waits."""
        if flag := self._open[ticket].flag:
            self._flags.expect_soon(flag)

    def received(self, record: Record) -> None:
        if record.kind == HEADER:
            self._begin(record)
        arrival = self._open.get(record.ticket)
        if arrival is None or record.kind == PADDING:
            return
        if record.kind == ROWS:
            arrival.unfilled = arrival.unfilled[len(record.body) :]
        if record.kind == LAST_ROWS and len(record.body) < len(arrival.unfilled):
            raise LinkError("a batch has fewer rows than its header says")
        if record.kind in (LAST_ROWS, ABORT):
            self._end(self._open.pop(record.ticket), whole=record.kind == LAST_ROWS)
        elif record.due_s and not arrival.flag:
            arrival.batch = replace(arrival.batch, due_s=record.due_s)
            arrival.flag = self._flags.new()
            self._listener.arrived(arrival)

    def close(self) -> None:
        """The link has ended, and with it every batch that was still coming."""
        while self._open:
            self._end(self._open.popitem()[1], whole=False)

    def _begin(self, record: Record) -> None:
        try:
            batch = _decode(record.body)
        except (ValueError, msgspec.DecodeError) as error:
            raise LinkError(f"a malformed header: {error}") from error
        if not 0 < batch.rows <= MAX_BATCH_ROWS:
            raise LinkError(f"a batch of {batch.rows} rows, where the limit is {MAX_BATCH_ROWS}")
        if not 0 <= batch.attachment_bytes <= MAX_ATTACHMENT_BYTES:
            raise LinkError(f"an attachment is over the limit of {MAX_ATTACHMENT_BYTES} bytes")
        if record.ticket in self._open:
            raise LinkError("a batch has begun twice")
        pool = self._listener.pool_of(batch.ring)
        if pool is None:
            self._listener.refused(batch.ring)
            return
        index = pool.take(batch.rows, batch.lane)
        frame = pool.frame(index, batch.rows, batch.attachment_bytes)
        self._open[record.ticket] = Arrival(batch, pool, index, frame)

    def _end(self, arrival: Arrival[P], whole: bool) -> None:
        if arrival.flag:
            if whole:
                self._flags.set(arrival.flag)
            else:
                self._flags.void(arrival.flag)
            self._listener.finished(arrival, whole)
        elif whole:
            self._listener.arrived(arrival)
        else:
            arrival.pool.free(arrival.index)
