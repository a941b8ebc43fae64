"""What one link sends next, and where its other end puts it. There is no I/O here.

These decisions are made for a whole run of a batch's rows. `_pump.c` cuts a run into records.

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
from typing import Generic, NamedTuple, Protocol, TypeVar

import msgspec
from msgspec.structs import replace

from ringserve.backends.attachments import MAX_ATTACHMENT_BYTES
from ringserve.host.net._pump import ABORT, HEADER, LAST_ROWS, PADDING, ROWS
from ringserve.host.stage.flags import PATIENCE_S, Outcome
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.health import FULL_SIZE_BYTES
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
_EMPTY = memoryview(b"")


class Record(NamedTuple):
    """One record, or a run of a batch's rows that is described by its last record."""

    kind: int
    announces: bool
    """The receiver should now hand the batch on, with a ready flag."""
    ticket: int
    """Which batch of this link it belongs to."""
    body: memoryview


IDLE_PADDING = Record(PADDING, False, 0, memoryview(bytes(FULL_SIZE_BYTES)))
"""It shows the other end that an idle link would carry rows."""


class Turn(NamedTuple):
    """What a link is to send next."""

    run: Record
    yields: bool = False
    """Its records wait for the link's window, and stop when the link is handed another batch."""
    flag: int = 0
    """If not 0, the wire is kept free, and the run may leave only once this ready flag is set."""


class Flags(Protocol):
    def due_at(self, flag: int, /) -> float: ...
    def expect_soon(self, flag: int, /) -> None: ...
    def new(self) -> int: ...
    def peek(self, flag: int, /) -> Outcome: ...
    def set(self, flag: int, /) -> None: ...
    def void(self, flag: int, /) -> None: ...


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

    def rows(self, lead_bytes: int) -> Record:
        """The run up to the batch's announcement, or else to its end."""
        size = max(len(self.unsent) - lead_bytes, lead_bytes // 4, 1)
        if self.to_announce and size < len(self.unsent):
            return Record(ROWS, True, self.ticket, self.unsent[:size])
        return Record(LAST_ROWS, False, self.ticket, self.unsent)


class Outbox:
    """The batches in a link's window. The caller sends each `next_turn`, and calls `wrote`."""

    def __init__(self, flags: Flags) -> None:
        self._flags = flags
        self._decode: dict[int, _Outgoing] = {}
        self._prefill: dict[int, _Outgoing] = {}

    def __len__(self) -> int:
        return len(self._decode) + len(self._prefill)

    def add(self, ticket: int, batch: Batch, frame: memoryview, flag: int) -> None:
        lane = self._decode if batch.lane is Lane.DECODE else self._prefill
        lane[ticket] = _Outgoing(ticket, batch, frame, flag, bool(flag))

    def next_turn(self, rate: float, backlog_bytes: int, now: float) -> Turn | None:
        """`rate` is the link's bytes a second, and `backlog_bytes` have yet to cross it."""
        decode = self._next_of(self._decode, rate, now)
        if decode and not decode.flag:
            return decode
        prefill = self._next_of(self._prefill, rate, now)
        if not prefill or prefill.flag:
            return decode or prefill
        run = prefill.run
        has_rows = run.kind in (ROWS, LAST_ROWS)
        if decode:
            room = int(rate * (self._flags.due_at(decode.flag) - CLEAR_S - now)) - backlog_bytes
            if room < MIN_RUN_BYTES:
                return decode
            if has_rows and room < len(run.body):
                run = Record(ROWS, False, run.ticket, run.body[:room])
        return Turn(run, yields=has_rows)

    def wrote(self, run: Record, size: int, now: float) -> bool:
        """So many bytes of a turn's run have left. True if the link has finished with the batch."""
        lane = self._decode if run.ticket in self._decode else self._prefill
        each = lane[run.ticket]
        if run.kind == HEADER:
            each.header_sent_at = now
        else:
            each.unsent = each.unsent[size:]
            each.flag = 0
        if size < len(run.body):
            return False
        if run.announces:
            each.to_announce = False
        if finished := run.kind in (LAST_ROWS, ABORT):
            del lane[run.ticket]
        return finished

    def _next_of(self, lane: dict[int, _Outgoing], rate: float, now: float) -> Turn | None:
        lead_bytes = int(rate * ANNOUNCE_S)
        held_up: list[tuple[RingId, int]] = []
        due = None
        for each in lane.values():
            hop = each.batch.ring, each.batch.stage
            if hop in held_up:
                continue
            if each.header_sent_at is None:
                announces = each.to_announce and len(each.unsent) <= lead_bytes
                due_s = ANNOUNCE_S
                if announces:
                    due_s = min(max(self._flags.due_at(each.flag) - now, 0), LEAD_S)
                    due_s += len(each.unsent) / rate
                header = memoryview(_encode(replace(each.batch, due_s=due_s)))
                return Turn(Record(HEADER, announces, each.ticket, header))
            outcome = self._flags.peek(each.flag) if each.flag else Outcome.SET
            if outcome is Outcome.VOID:
                return Turn(Record(ABORT, False, each.ticket, _EMPTY))
            if outcome is not Outcome.PENDING:
                return Turn(each.rows(lead_bytes))
            held_up.append(hop)
            if not due and now < each.header_sent_at + PATIENCE_S:
                due = Turn(each.rows(lead_bytes), flag=each.flag)
        return due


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
