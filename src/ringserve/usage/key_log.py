"""A node's copy of the idempotency keys that it has answered under or been sent, a file an hour.

Every call blocks. Keys are synced, since the power cut that costs the store its disk may be ours.
The log also says in which term it was begun, so that one on a new disk does not pass for the whole.
Nor does one that has an empty file `HOUR.hole`, which says that some keys found no room or were
deleted.
"""

import logging
import math
import os
import struct
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

from msgspec.structs import astuple, replace

from ringserve.protocol.control import Bound
from ringserve.protocol.keys import PAGE, RETENTION_S
from ringserve.system.files import sync_folder, write_durably

ENTRY = struct.Struct("<16sQ16sdQQi64s")
"""The fields of `Bound`, less its question and askers. No cached count is -1."""
SUFFIX = ".v4"
SUFFIXES = (".v1", ".v2", ".v3", SUFFIX)
HOLE = ".hole"
BEGUN = "begun"
HOUR_S = 3600
log = logging.getLogger(__name__)


class KeyLog:
    def __init__(self, state_dir: Path) -> None:
        self.sure = 0.0
        """The store's time. A file goes only once that and this machine's clock both say so."""
        self._folder = state_dir / "keys"
        self._hour = 0
        self._expired_hour = 0
        self._failing = False
        self._term = math.inf
        self._needed: set[Path] = set()
        """Files that this process has seen, and without which the log is not whole."""

    def begin(self, term: float) -> None:
        """Make the log, unless there is one. Raise `OSError` if the disk refuses."""
        self._term = term
        if not self._folder.exists():
            draft = self._folder.with_suffix(".new")
            draft.mkdir(mode=0o700, exist_ok=True)
            write_durably(draft / BEGUN, repr(term).encode())
            draft.rename(self._folder)
            sync_folder(self._folder.parent)
        self._needed.update(self._folder.glob(BEGUN))

    def begun_in(self) -> float:
        """The term. It is infinite if the log is missing, has a hole, or that file is damaged."""
        if self._files(HOLE) or self._deleted():
            return math.inf
        try:
            return float((self._folder / BEGUN).read_bytes())
        except FileNotFoundError:
            return 0 if self._folder.exists() else math.inf  # Earlier formats have no term.
        except ValueError:
            return math.inf

    def add(self, *keys: Bound) -> None:
        """Raise `OSError` if the disk takes neither the keys nor a note of their lack."""
        if self.try_add(*keys):
            self._needed.add(self._folder / f"{self._hour}{SUFFIX}")
        else:
            (self._folder / f"{_hour_of(keys)}{HOLE}").touch()
            sync_folder(self._folder)

    def try_add(self, *keys: Bound) -> bool:
        """Return whether the disk took them."""
        entries = [_packed(key) for key in keys]
        hour = _hour_of(keys)
        try:
            if deleted := self._deleted():
                self.begin(self._term)
                (self._folder / f"{hour}{HOLE}").touch()
                self._needed -= self._deleted()
                log.warning("some idempotency keys were deleted with %s", min(deleted))
            if hour > self._hour:
                self.begin(self._term)
                # The clock may have been set back.
                self._hour = max([hour, *(begun for begun, _ in self._files(*SUFFIXES))])
            self._expire()
            with open(self._folder / f"{self._hour}{SUFFIX}", "ab") as file:
                if torn := file.tell() % ENTRY.size:
                    file.truncate(file.tell() - torn)
                if not file.tell():
                    sync_folder(self._folder)
                file.write(b"".join(entries))
                file.flush()
                os.fsync(file.fileno())
        except OSError as error:
            if not self._failing:
                log.warning("this node keeps no copy of new idempotency keys: %s", error)
            self._failing = True
            self._hour = 0
        else:
            self._failing = False
        return not self._failing

    def newest_first(self) -> Iterator[Bound]:
        """Raise `OSError` at a file that cannot be read, since the rest is not the whole log."""
        for _, path in self._files(*SUFFIXES)[::-1]:
            entry, to_key = _format_of(path)
            with suppress(FileNotFoundError), path.open("rb") as file:  # It may have just expired.
                end = path.stat().st_size // entry.size
                while end:
                    start = max(0, end - PAGE)
                    file.seek(start * entry.size)
                    entries = list(entry.iter_unpack(file.read((end - start) * entry.size)))
                    yield from (to_key(*fields) for fields in reversed(entries))
                    end = start

    def _deleted(self) -> set[Path]:
        return {path for path in self._needed if not path.exists()}

    def _files(self, *suffixes: str) -> list[tuple[int, Path]]:
        found = self._folder.iterdir() if self._folder.exists() else ()
        paths = (path for path in found if path.suffix in suffixes)
        return sorted((int(path.stem), path) for path in paths if path.stem.isdecimal())

    def _expire(self) -> None:
        hour = int((min(time.time(), self.sure) - RETENTION_S) // HOUR_S)
        if hour != self._expired_hour:
            for begun, path in self._files(HOLE, *SUFFIXES):
                if begun < hour:
                    path.unlink()
                    self._needed.discard(path)
            self._expired_hour = hour


def _hour_of(keys: tuple[Bound, ...]) -> int:
    return int(max(time.time(), *(key.at for key in keys)) // HOUR_S)


def _packed(key: Bound) -> bytes:
    return ENTRY.pack(*astuple(replace(key, cached=-1) if key.cached is None else key)[1:-1])


def _unpacked(*fields: Any) -> Bound:
    key = Bound(0, *fields)
    cached = None if key.cached == -1 else key.cached
    return replace(key, cached=cached, signature=key.signature if any(key.signature) else b"")


def _format_of(path: Path) -> tuple[struct.Struct, Callable[..., Bound]]:
    if path.suffix == SUFFIX:
        return ENTRY, _unpacked
    from ringserve.migrate import keys

    return keys.LOG_FORMATS[path.suffix]
