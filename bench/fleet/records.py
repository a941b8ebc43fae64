"""What the fleet's clients record, and the small file in which a machine's records travel.

Each process appends JSON lines to files of its own, so a run that is cut short loses none of them.
All times are Unix times.
"""

import lzma
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np
import xxhash

from ringserve.proof.bench.record import Request

TICK_S = 0.001
"""A packed time is a whole number of these."""
TIMES = ("due", "end", "pause_s", "first", "last", "longest_gap_s", "longest_gap_from", "moved_at")
BASES = {
    "first": "due",
    "last": "first",
    "end": "last",
    "longest_gap_from": "first",
    "tokens": "asked_tokens",
}
"""These fields are packed as their distance from another, which compresses far better."""


class Sent(Request):
    gateway: str = ""
    """The gateway that was tried first."""
    ring: str = ""
    """The ring that ended it. Only a gateway knows that, so `verdicts` fills it in."""
    retry: int = 0
    """How often it has been refused before."""
    abandoned: bool = False
    """This try brought no event, and the request went on at another gateway."""
    flex: bool = False
    """Its answer and its bill are checked, but it has no target."""


class Check(msgspec.Struct, frozen=True, array_like=True):
    generation: int | None
    weights: str
    """The name of the model folder whose answer it equals. An answer with no token has none."""
    wrong: str


class Second(msgspec.Struct, array_like=True):
    """How a client process fared for about a second."""

    at: float
    cpu: float
    lag_s: float
    """The latest that its event loop ran a timer."""


class Records(msgspec.Struct):
    shards: list[tuple[int, int]] = []
    requests: list[Sent] = []
    checks: list[tuple[Check, int]] = []
    seconds: list[Second] = []


def short_id(completion: str | None) -> int | None:
    """Whole ids would swell a pack. Among millions, two of these are alike once in fifty runs."""
    return completion and xxhash.xxh3_64_intdigest(completion.encode()) >> 16


def pack_table(rows: list[dict]) -> bytes:
    columns = {name: [row[name] for row in rows] for name in rows[0]} if rows else {}
    return lzma.compress(msgspec.msgpack.encode(columns), preset=1)


def unpack_table(data: bytes) -> Iterator[dict]:
    columns = msgspec.msgpack.decode(lzma.decompress(data))
    return (dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True))


def lines(folder: Path, name: str, kind: type) -> Iterator:
    """The whole lines of every process's file of this name."""
    decode = msgspec.json.Decoder(kind).decode
    for path in folder.glob(f"{name}-*.jsonl"):
        with path.open("rb") as file:
            yield from (decode(line) for line in file if line.endswith(b"\n"))


def collect(folder: Path) -> Records:
    return Records(
        shards=list(lines(folder, "shard", tuple[int, int])),
        checks=list(Counter(lines(folder, "checks", Check)).items()),
        requests=list(lines(folder, "requests", Sent)),
        seconds=list(lines(folder, "seconds", Second)),
    )


def pack(records: Records) -> bytes:
    requests = sorted(records.requests, key=lambda request: request.due)
    columns = {name: [getattr(each, name) for each in requests] for name in Sent.__struct_fields__}
    columns["completion"] = list(map(short_id, columns["completion"]))
    for name in TIMES:
        columns[name] = np.rint(np.divide(columns[name], TICK_S)).astype(int)
    columns |= {name: np.subtract(columns[name], columns[base]) for name, base in BASES.items()}
    columns["due"] = np.diff(columns["due"], prepend=0)
    rest = msgspec.structs.replace(records, requests=[])
    return lzma.compress(msgspec.msgpack.encode((rest, columns), enc_hook=np.ndarray.tolist))


def unpack(packs: list[bytes]) -> Records:
    """Join the packs of any number of machines."""
    joined = Records()
    for data in packs:
        rest, columns = msgspec.msgpack.decode(lzma.decompress(data), type=tuple[Records, dict])
        columns["due"] = np.cumsum(columns["due"])
        for name, base in BASES.items():
            columns[name] = np.add(columns[name], columns[base]).tolist()
        for name in TIMES:
            columns[name] = np.multiply(columns[name], TICK_S).tolist()
        joined.requests += map(Sent, *columns.values())
        joined.shards += rest.shards
        joined.checks += rest.checks
        joined.seconds += rest.seconds
    return joined
