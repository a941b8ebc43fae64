"""A batch on the wire: a header of fixed size, and then its table and rows as they lie in memory.

The header is a checksum, a length and the `Batch` in MessagePack. The checksum covers the batch,
the table and the rows. A header of zeros carries nothing, and only shows that the link is alive.
"""

import struct

import msgspec
from xxhash import xxh3_64_intdigest

from ringserve.protocol.handshake import LinkError
from ringserve.protocol.ring import Batch
from ringserve.rows import MAX_BATCH_ROWS
from ringserve.stage.arena import HEADER_BYTES

_HEADER = struct.Struct(f"<QH{HEADER_BYTES - 10}s")
_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Batch).decode
KEEPALIVE = bytes(HEADER_BYTES)


def seal(batch: Batch, frame: memoryview) -> None:
    """Write the header at the start of the batch's frame."""
    described = _encode(batch)
    checksum = xxh3_64_intdigest(frame[HEADER_BYTES:], xxh3_64_intdigest(described))
    _HEADER.pack_into(frame, 0, checksum, len(described), described)


def parse(header: memoryview) -> Batch:
    _, length, described = _HEADER.unpack(header)
    try:
        batch = _decode(described[:length])
    except (ValueError, msgspec.DecodeError) as error:
        raise LinkError(f"a malformed frame: {error}") from error
    if not 0 < batch.rows <= MAX_BATCH_ROWS:
        raise LinkError(f"a frame of {batch.rows} rows, where the limit is {MAX_BATCH_ROWS}")
    return batch


def verify(header: memoryview, body: memoryview) -> None:
    checksum, length, described = _HEADER.unpack(header)
    if checksum != xxh3_64_intdigest(body, xxh3_64_intdigest(described[:length])):
        raise LinkError("a frame was damaged on its way")
