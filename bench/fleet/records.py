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

from ringserve.proof.bench.record import Request

TICK_S = 0.001
"""A packed time is a whole number of these."""
TIMES = ("due", "end", "pause_s", "first", "last", "longest_gap_s", "longest_gap_from")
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
    ring: int = 0
    """The mark of the ring that made its last event."""
    abandoned: bool = False
    """This try brought no event, and the request went on at another gateway."""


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
