"""Checksums for what a stage keeps in its own memory: constants, and state between two steps."""

from collections.abc import Sequence

import numpy as np
from msgspec import msgpack
from xxhash import xxh3_64_intdigest

from ringserve.backends.interface import DamagedError

DAMAGED_STATE = "the stage's own tables were damaged in memory, and will be made again"

_encode = msgpack.Encoder(enc_hook=xxh3_64_intdigest).encode


def checksum(value: object) -> int:
    """Of plain values and contiguous arrays, in any lists, tuples, dictionaries and structs."""
    return xxh3_64_intdigest(_encode(value))


def check(value: object, expected: int) -> None:
    if checksum(value) != expected:
        raise DamagedError(DAMAGED_STATE)


class Constants:
    """Values that are small enough to be checked whole."""

    def __init__(self, *values: object) -> None:
        self._values = values
        self._checksum = checksum(values)

    def check(self) -> None:
        check(self._values, self._checksum)


class Texts:
    """A table of tokens' texts, each of which is checked when it is read."""

    def __init__(self, texts: Sequence[bytes]) -> None:
        self._texts = texts
        self._sums = np.fromiter(map(xxh3_64_intdigest, texts), np.uint64, len(texts))

    def __getitem__(self, token: int) -> bytes:
        if xxh3_64_intdigest(text := self._texts[token]) != self._sums.item(token):
            raise DamagedError(DAMAGED_STATE)
        return text

    def __reduce__(self) -> tuple[object, ...]:
        """Another process gets a plain list."""
        return list, ([self[token] for token in range(len(self._texts))],)
