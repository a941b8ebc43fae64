"""A delta turns an earlier release's piece into this one's: it is their XOR, compressed by zstd.

A delta is only a shortcut. What it gives is checked against the piece's own digest, and a node that
lacks the base, or gets other bytes, fetches the whole piece.
"""

from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyzstd

from ringserve.backends.folder import digest
from ringserve.backends.inventory import DELTA, Delta, Inventory, Piece
from ringserve.backends.pieces import read_range
from ringserve.weights.depot import Place

WORTHWHILE = 0.5
"""A delta that is larger than this share of its piece is left out."""


def write(folder: Path, new: Inventory, base: Path, old: Inventory) -> tuple[Delta, ...]:
    """Write the file of deltas into `folder`, which has the pieces of `new`."""
    earlier, deltas = _by_tensor(old), []
    with (folder / DELTA).open("wb") as file:
        for key, piece in _by_tensor(new).items():
            if (before := earlier.get(key)) and before.digest != piece.digest:
                ours = _read(Place(folder / new.path(piece), piece))
                theirs = _read(Place(base / old.path(before), before))
                packer = pyzstd.ZstdCompressor()
                data = b"".join(map(packer.compress, map(_xor, ours, theirs))) + packer.flush()
                if len(data) <= WORTHWHILE * piece.size:
                    where = file.tell(), len(data), digest(data)
                    deltas.append(Delta(piece.digest, before.digest, *where))
                    file.write(data)
    return tuple(deltas)


def apply(base: Place, delta: Place) -> Iterator[bytes]:
    """Yield the piece's bytes. They end early if the delta is not one of this base."""
    unpacker, packed = pyzstd.ZstdDecompressor(), b"".join(_read(delta))
    for chunk in _read(base):
        try:
            yield _xor(chunk, unpacker.decompress(packed, len(chunk)))
        except (pyzstd.ZstdError, EOFError, ValueError):
            return
        packed = b""


def _by_tensor(inventory: Inventory) -> dict[tuple[str, int, int], Piece]:
    """By tensor or file, place within that, and size. So the two may be sharded differently."""
    seen = Counter[str]()
    found = {}
    for piece in inventory.pieces:
        seen[name := piece.tensor or inventory.path(piece)] += 1
        found[name, seen[name], piece.size] = piece
    return found


def _read(place: Place) -> Iterator[bytes]:
    return read_range(place.path, place.piece.offset, place.piece.size)


def _xor(one: bytes, two: bytes) -> bytes:
    return (np.frombuffer(one, np.uint8) ^ np.frombuffer(two, np.uint8)).tobytes()
