"""Cuts batches into records for one link, and puts them together again. There is no I/O here.

- Decode goes first. A prefill record leaves only while no decode batch waits or is about to be
  released, so a decode batch waits for one small record, however much prefill is queued.
- Each hop of a ring keeps its order in each lane, since the next stage takes a gap for a loss.
- A batch whose stage has not set its ready flag holds up only its own hop, since the link is shared
  by other rings and generations. No row leaves before that flag is set.
- A batch that was handed on early is announced shortly before its last record, so that the next
  stage is awake when the rows are whole. Any other batch is announced by its last record.
- The receiver checks every size before it writes, so a peer cannot reach past a buffer.
"""

from dataclasses import dataclass
from typing import Generic, NamedTuple, Protocol, TypeVar

import msgspec

from ringserve.backends.attachments import MAX_ATTACHMENT_BYTES
from ringserve.host.stage.flags import PATIENCE_S, Outcome
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.health import FULL_SIZE_BYTES
from ringserve.protocol.ring import Batch, Lane
from ringserve.rows import MAX_BATCH_ROWS

MAX_RECORD_BYTES = 256 << 10
HEADER, ROWS, LAST_ROWS, ABORT, PADDING = range(5)
"""The kinds of record. `ABORT` ends a batch whose rows will never be whole."""

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Batch).decode
_EMPTY = memoryview(b"")


class Record(NamedTuple):
    kind: int
    announces: bool
    """The receiver should now hand the batch on, with a ready flag."""
    ticket: int
    """Which batch of this link it belongs to."""
    body: memoryview


IDLE_PADDING = Record(PADDING, False, 0, memoryview(bytes(FULL_SIZE_BYTES)))
"""It shows the other end that an idle link would carry rows."""


class Flags(Protocol):
    def new(self) -> int: ...
    def peek(self, flag: int) -> Outcome: ...
    def set(self, flag: int) -> None: ...
    def void(self, flag: int) -> None: ...


class Buffers(Protocol):
    def take(self, rows: int, lane: Lane) -> int: ...
    def free(self, index: int) -> None: ...
    def frame(self, index: int, rows: int, attachment_bytes: int, /) -> memoryview: ...


@dataclass(slots=True, eq=False)
class _Outgoing:
    ticket: int
    batch: Batch
    unsent: memoryview
    flag: int
    to_announce: bool
    header_sent_at: float | None = None


class Outbox:
    """The batches in a link's window, and the choice of its next record."""

    def __init__(self, flags: Flags) -> None:
        self.due_flag = 0
        """After `next_record` gave nothing: the ready flag for which the wire is kept free."""
        self._flags = flags
        self._lanes: dict[Lane, list[_Outgoing]] = {lane: [] for lane in Lane}

    def add(self, ticket: int, batch: Batch, frame: memoryview, flag: int) -> None:
        self._lanes[batch.lane].append(_Outgoing(ticket, batch, frame, flag, bool(flag)))

    def holds(self, lane: Lane) -> bool:
        return bool(self._lanes[lane])

    def next_record(
        self, record_bytes: int, lead_bytes: int, has_room: bool, now: float
    ) -> Record | None:
        """A batch is announced `lead_bytes` before its end. Only prefill needs `has_room`."""
        self.due_flag = 0
        record = self._next_of(Lane.DECODE, record_bytes, lead_bytes, now)
        if record or self.due_flag or not has_room:
            return record
        return self._next_of(Lane.PREFILL, record_bytes, lead_bytes, now)

    def _next_of(self, lane: Lane, record_bytes: int, lead_bytes: int, now: float) -> Record | None:
        queue = self._lanes[lane]
        held_up: list[tuple[RingId, int]] = []
        for each in queue:
            hop = each.batch.ring, each.batch.stage
            # Safeguard: a batch never overtakes another of its hop and lane
            if hop in held_up:
                continue
            if each.header_sent_at is None:
                each.header_sent_at = now
                return self._record(each, HEADER, memoryview(_encode(each.batch)), lead_bytes)
            # Safeguard: rows wait for their ready flag
            outcome = self._flags.peek(each.flag) if each.flag else Outcome.SET
            if outcome is Outcome.PENDING:
                held_up.append(hop)
                if not self.due_flag and now < each.header_sent_at + PATIENCE_S:
                    self.due_flag = each.flag
                continue
            # Safeguard: rows with a void flag never leave
            if outcome is Outcome.VOID:
                queue.remove(each)
                return Record(ABORT, False, each.ticket, _EMPTY)
            each.flag = 0
            body = each.unsent[:record_bytes]
            each.unsent = each.unsent[record_bytes:]
            if each.unsent:
                return self._record(each, ROWS, body, lead_bytes)
            queue.remove(each)
            return Record(LAST_ROWS, False, each.ticket, body)
        return None

    def _record(self, each: _Outgoing, kind: int, body: memoryview, lead_bytes: int) -> Record:
        announces = each.to_announce and len(each.unsent) <= lead_bytes
        if announces:
            each.to_announce = False
        return Record(kind, announces, each.ticket, body)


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
    """For each record, the caller puts its body at `destination`, and then calls `received`."""

    def __init__(self, flags: Flags, listener: Listener[P]) -> None:
        self._flags = flags
        self._listener = listener
        self._open: dict[int, Arrival[P]] = {}
        self._scratch = memoryview(bytearray())

    def destination(self, kind: int, ticket: int, size: int) -> memoryview:
        arrival = self._open.get(ticket) if kind in (ROWS, LAST_ROWS) else None
        if arrival is None:
            if size > len(self._scratch):
                self._scratch = memoryview(bytearray(size))
            return self._scratch[:size]
        # Safeguard: a batch's records fill its buffer exactly
        if size > len(arrival.unfilled) or (kind == LAST_ROWS and size < len(arrival.unfilled)):
            raise LinkError("a batch's rows do not match its header")
        return arrival.unfilled[:size]

    def received(self, record: Record) -> None:
        if record.kind == HEADER:
            self._begin(record)
        arrival = self._open.get(record.ticket)
        if arrival is None or record.kind == PADDING:
            return
        if record.kind == ROWS:
            arrival.unfilled = arrival.unfilled[len(record.body) :]
        if record.kind in (LAST_ROWS, ABORT):
            self._end(self._open.pop(record.ticket), whole=record.kind == LAST_ROWS)
        elif record.announces and not arrival.flag:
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
        # Safeguard: a batch fits its buffer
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
            # Safeguard: a link sets a ready flag only for whole rows
            if whole:
                self._flags.set(arrival.flag)
            else:
                self._flags.void(arrival.flag)
            self._listener.finished(arrival, whole)
        elif whole:
            self._listener.arrived(arrival)
        else:
            arrival.pool.free(arrival.index)
