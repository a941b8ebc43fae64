"""What a batch carries to the last stage beside its rows: the `Options.sampler` of new sessions.

- The head attaches a session's sampler to the batch that holds its first `SAMPLE` row, and again
  whenever the session gets a new id or seat. So a sampler is lost only together with that row.
- Only the back end reads a sampler. It rebuilds all other state from the tokens in its own cache,
  so a cache hit, a rewind or a failover cannot change an answer.
- A batch of plain sessions has no attachment, and costs nothing more.
"""

import struct
from collections.abc import Iterator

_ENTRY = struct.Struct("<QII")

MAX_SAMPLER_BYTES = 128 << 10
MAX_ATTACHMENT_BYTES = _ENTRY.size + MAX_SAMPLER_BYTES
"""For one batch. The head starts another batch before it would pass this."""


def attachment(session: int, seat: int, sampler: bytes) -> bytes:
    """One session's part of an attachment. A batch's attachment is such parts, joined."""
    return _ENTRY.pack(session, seat, len(sampler)) + sampler


def samplers(data: bytes) -> Iterator[tuple[int, int, bytes]]:
    """Yield the session, seat and sampler of each part."""
    start = 0
    while start < len(data):
        session, seat, size = _ENTRY.unpack_from(data, start)
        start += _ENTRY.size + size
        yield session, seat, data[start - size : start]
