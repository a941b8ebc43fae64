"""Finds the usage records that an agent of 0.10.0 or earlier left. Their entries are as today's.

Those releases kept a record on the disk, with a `.behind` flag while its newest rows were only in a
spill in memory, and a copy of its marks in memory.
"""

import os
import zlib
from collections.abc import Collection
from pathlib import Path

import msgspec

from ringserve.protocol.usage import Part

UNLOGGED = "unlogged"
"""In a run's folder, the copy that early builds of 0.15.0 made of its records."""


def left_by(folder: Path, memory: Path, runs: Collection[int]) -> tuple[set[Path], bool]:
    """Return the records, and whether none is missing."""
    records = set(folder.glob("*.record"))
    on_disk = {path.stem for path in records}
    flags = list(folder.glob("*.behind"))
    needed = {memory / f"ringserve-spilled-{flag.name.partition('.')[0]}" for flag in flags}
    needed |= {
        folder / f"{path.name.removeprefix('ringserve-marks-')}.record"
        for run in runs
        for path in _ours(memory, f"ringserve-marks-*-{run:x}-*")
    }
    for stem in on_disk:
        records.update(_ours(memory, f"ringserve-spilled-{stem}"))
    for run in runs:
        records.update(_ours(memory, f"ringserve-returned-{run}-*"))
    return records, needed <= records


def unlogged_in(folder: Path) -> list[tuple[Part, ...]]:
    try:
        data = zlib.decompress((folder / UNLOGGED).read_bytes())
        return msgspec.msgpack.decode(data, type=list[tuple[Part, ...]])
    except (FileNotFoundError, NotADirectoryError, zlib.error, msgspec.DecodeError):
        return []


def tidy(folder: Path, memory: Path, runs: Collection[int]) -> None:
    """Delete what stood beside the records, once any loss has been noted."""
    paths = [path for kind in ("spare", "draft", "behind") for path in folder.glob(f"*.{kind}")]
    for run in runs:
        paths += _ours(memory, f"ringserve-marks-*-{run:x}-*")
    for path in paths:
        path.unlink(missing_ok=True)


def _ours(memory: Path, pattern: str) -> list[Path]:
    return [path for path in memory.glob(pattern) if path.lstat().st_uid == os.geteuid()]
