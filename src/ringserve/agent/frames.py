"""A batch on the wire: a header of fixed size, and then its table and rows as they lie in memory.

The header is a length and the `Batch` in MessagePack. There is no checksum, because the wire
authenticates each byte that leaves the kernel. The header of a batch with a gate goes first, so
that the next host is awake when the rows come.

Inside one kernel, a large frame is *lent*: the socket refers to the buffer's own pages, which saves
a copy. The buffer must then stay as it is until the reader has answered with one byte.

An empty header says goodbye: the link goes on over a new connection.
"""

import os
import socket
import struct
from collections import deque
from collections.abc import Callable
from contextlib import suppress

import msgspec

from ringserve import clock
from ringserve.agent.leg import Leg
from ringserve.agent.wires import Wire
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.ring import LEAD_S, NEVER, Batch
from ringserve.rows import MAX_BATCH_ROWS
from ringserve.stage.arena import HEADER_BYTES

LARGE_BYTES = 512 << 10
_HEADER = struct.Struct(f"{HEADER_BYTES}p")
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Batch).decode


def seal(batch: Batch, frame: memoryview) -> None:
    """Write the header at the start of the batch's frame."""
    _HEADER.pack_into(frame, 0, _encode(batch))


def parse(header: memoryview) -> Batch:
    try:
        batch = _decode(*_HEADER.unpack(header))
    except (ValueError, msgspec.DecodeError) as error:
        raise LinkError(f"a malformed frame: {error}") from error
    # Safeguard: a frame fits its buffer
    if not 0 < batch.rows <= MAX_BATCH_ROWS:
        raise LinkError(f"a frame of {batch.rows} rows, where the limit is {MAX_BATCH_ROWS}")
    return batch


class Writer:
    def __init__(self, wire: Wire, leg: Leg, lends: bool, closed: Callable[[], bool]) -> None:
        self._wire, self._leg, self._lends, self._closed = wire, leg, lends, closed
        self._socket = wire.sockets[0]
        self.lent: deque[Batch] = deque()

    def write(self, batch: Batch) -> None:
        leg, sent = self._leg, 0
        frame = leg.arena.frame(batch.buffer, batch.rows)
        seal(batch, frame)
        if batch.gate:
            self._wire.send(frame[: (sent := HEADER_BYTES)])
        # Safeguard: rows wait for their gate
        while (gate := batch.gate) and not leg.gates.wait(gate):
            if gate == NEVER or self._closed():
                raise LinkError("a stage ended before it had released its rows")
        if not self._lends or len(frame) < LARGE_BYTES:
            self._wire.send(frame, sent)
            return
        leg.keep(batch.buffer)
        self.lent.append(batch)
        start = leg.arena.start(batch.buffer)
        while sent < len(frame):
            sent += os.sendfile(
                self._socket.fileno(), leg.descriptor, start + sent, len(frame) - sent
            )

    def say_goodbye(self) -> None:
        self._wire.send(memoryview(_HEADER.pack(b"")))

    def take_back(self) -> None:
        """Free the lent buffers that the reader has finished with."""
        with suppress(BlockingIOError):
            for _ in self._socket.recv(len(self.lent), socket.MSG_DONTWAIT):
                batch = self.lent.popleft()
                self._leg.was_lent(batch.buffer, batch.rows)
                self._leg.free(batch.buffer)

    def close(self) -> None:
        for batch in self.lent:
            # A reader that was only paused may yet read those pages, so they are never used again.
            # Safeguard: a broken link's lent pages are never used again
            self._leg.free(batch.buffer, renew=True)


class Reader:
    """`arrived` hears of each batch. If it has a gate, `filled` follows once the rows are whole."""

    def __init__(
        self,
        wire: Wire,
        leg: Leg,
        borrows: bool,
        arrived: Callable[[Batch], None],
        filled: Callable[[Batch, int], None],
    ) -> None:
        self._wire, self._leg, self._borrows = wire, leg, borrows
        self._arrived, self._filled = arrived, filled
        self._header = memoryview(bytearray(HEADER_BYTES))

    def read(self) -> bool:
        """Read one frame, or return False at a goodbye."""
        leg = self._leg
        self._wire.fill(self._header, 0, HEADER_BYTES)
        if not self._header[0]:
            return False
        batch = parse(self._header)
        batch.buffer = buffer = leg.take(batch.rows)
        batch.link_row_s = leg.link.row_s
        try:
            frame = leg.arena.frame(buffer, batch.rows)
            seconds = (self._read_behind_gate if batch.gate else self._read_whole)(batch, frame)
        finally:
            leg.free(buffer)
        leg.link.observe(batch.rows, len(frame), seconds)
        if self._borrows and len(frame) >= LARGE_BYTES:
            self._wire.send(memoryview(b"+"))
        return True

    def _read_whole(self, batch: Batch, frame: memoryview) -> float:
        began = clock.now()
        self._wire.fill(frame, HEADER_BYTES, len(frame))
        self._announce(batch)
        return clock.now() - began

    def _read_behind_gate(self, batch: Batch, frame: memoryview) -> float:
        """Announce it `LEAD_S` before its end. A stage that waited longer would waste its place."""
        wire, gates = self._wire, self._leg.gates
        batch.gate = gate = gates.new()
        takes_s = batch.rows * batch.link_row_s
        if quick := takes_s <= LEAD_S:
            self._announce(batch)
        done = wire.wait(frame, HEADER_BYTES)
        began = clock.now()  # The sender's own wait is no part of the link's cost.
        if not quick:
            done = wire.fill(frame, done, int(len(frame) * (1 - LEAD_S / takes_s)))
            self._announce(batch)
        wire.fill(frame, done, len(frame))
        gates.open(gate)
        self._filled(batch, gate)
        return clock.now() - began

    def _announce(self, batch: Batch) -> None:
        self._leg.keep(batch.buffer)
        self._arrived(batch)
