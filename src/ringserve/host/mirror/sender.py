"""The body of the process that sends one host's blocks of one ring to the standby.

It reads the stages' caches while they run, and takes no lock: a block that is being written fails
its checksum later. It runs at a low priority, and spreads each order over its time.
"""

import os
import socket
import time
from collections.abc import Iterator, Mapping, Sequence

import msgspec
import numpy as np

from ringserve.host.mirror.image import STAGE_SHIFT
from ringserve.host.net._pump import LAST_ROWS, MAX_RECORD_BYTES, PADDING, ROWS, Writer
from ringserve.host.net.cipher import encrypting
from ringserve.host.net.records import Record
from ringserve.host.stage.blocks import Blocks
from ringserve.host.stage.loading import map_blocks
from ringserve.host.stage.messages import Ready, SendBlocks
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import LENGTH, frame
from ringserve.protocol.mirror import PLACED, Copy, Mirrored
from ringserve.system import clock

NICENESS = 5
"""At the lowest priority, a busy host would have no mirror at all."""
_ORDER = msgspec.msgpack.Decoder(Copy)
_ZEROS = memoryview(bytes(MAX_RECORD_BYTES))


def main(job: SendBlocks, channel: socket.socket, descriptors: Sequence[int]) -> None:
    """The descriptors are each stage's cache, and then the link's sockets."""
    os.nice(NICENESS)
    stages = {
        index: map_blocks(descriptor, layout, blocks)
        for (index, blocks, layout), descriptor in zip(job.stages, descriptors, strict=False)
    }
    sockets = [socket.socket(fileno=each) for each in descriptors[len(stages) :]]
    for sock in sockets:
        sock.setblocking(True)
    writer = Writer(tuple(sockets), encrypting(job.secret))
    block_bytes = sum(map(_wire_bytes, stages.values()))
    orders = channel.makefile("rb")
    while prefix := orders.read(LENGTH.size):
        order = _ORDER.decode(orders.read(*LENGTH.unpack(prefix)))
        byte_s = order.within_s * PLACED.itemsize / (len(order.blocks) * block_bytes)
        due_at = clock.now()
        for record in records_of(order, stages):
            time.sleep(max(0, due_at - clock.now()))
            writer.write(record)
            due_at += len(record.body) * byte_s
        channel.sendall(frame(Ready()))


def offer_of(ring: RingId, stages: Mapping[int, Blocks]) -> Mirrored:
    sizes = {index: (each.record.itemsize, _wire_bytes(each)) for index, each in stages.items()}
    return Mirrored(ring, sizes)


def records_of(order: Copy, stages: Mapping[int, Blocks], padded: bool = True) -> Iterator[Record]:
    """The stand-in stores less than a real model would send, and makes that up with padding."""
    for block, place in np.frombuffer(order.blocks, PLACED).tolist():
        for index, blocks in stages.items():
            ticket = index << STAGE_SHIFT | place
            saved = memoryview(blocks.save([block]))
            size = _wire_bytes(blocks) if padded else 0
            for start in range(len(saved), size, MAX_RECORD_BYTES):
                yield Record(PADDING, 0, ticket, _ZEROS[: size - start])
            for start in range(0, len(saved), MAX_RECORD_BYTES):
                end = start + MAX_RECORD_BYTES
                kind = ROWS if end < len(saved) else LAST_ROWS
                yield Record(kind, 0, ticket, saved[start:end])


def _wire_bytes(blocks: Blocks) -> int:
    return max(blocks.layout.block_bytes, blocks.record.itemsize)
