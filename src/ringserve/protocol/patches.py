"""Bytes as their difference from earlier bytes, as `zstd --patch-from` makes it.

An assignment has whole pins and plans, and a step of a rollout changes a few bytes of it. A
patch gives back the very bytes that the loader signed, whatever fields they have.
"""

from functools import lru_cache

import pyzstd

_OPTIONS: dict[int, int] = {
    pyzstd.CParameter.compressionLevel: 1,
    pyzstd.CParameter.windowLog: 25,  # Two of the largest messages.
    pyzstd.CParameter.enableLongDistanceMatching: 1,
    pyzstd.CParameter.checksumFlag: 1,
}


@lru_cache(maxsize=2)  # All gateways get the same change.
def make(old: bytes, new: bytes) -> bytes:
    return pyzstd.compress(new, _OPTIONS, _prefix(old))


def apply(old: bytes, patch: bytes, max_bytes: int = -1) -> bytes:
    """Raise `ValueError` unless the patch is whole, fits `old` and gives at most that much."""
    reader = pyzstd.ZstdDecompressor(_prefix(old))
    try:
        new = reader.decompress(patch, max_bytes)
    except pyzstd.ZstdError as error:
        raise ValueError(str(error)) from error
    if not reader.eof:
        raise ValueError("a patch is cut short, or gives too much")
    return new


def _prefix(old: bytes) -> "tuple[pyzstd.ZstdDict, int] | None":
    return pyzstd.ZstdDict(old, is_raw=True).as_prefix if old else None
