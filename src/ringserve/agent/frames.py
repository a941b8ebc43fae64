"""A batch on the wire: a header of fixed size, and then its table and rows as they lie in memory.

The header is a length and the `Batch` in MessagePack. There is no checksum, because TLS
authenticates every byte that leaves the kernel.
"""

import struct

import msgspec

from ringserve.protocol.handshake import LinkError
from ringserve.protocol.ring import Batch
from ringserve.rows import MAX_BATCH_ROWS
from ringserve.stage.arena import HEADER_BYTES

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
    if not 0 < batch.rows <= MAX_BATCH_ROWS:
        raise LinkError(f"a frame of {batch.rows} rows, where the limit is {MAX_BATCH_ROWS}")
    return batch
