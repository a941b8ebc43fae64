"""Refuses a manifest that its source contradicts.

Hosts check only the bytes that they fetch, so they would not notice new files under an old
manifest. A missing file, an added one or another size contradicts a manifest outright. A validator
(an ETag and a time) only casts doubt on a file, which is then read and hashed. A folder is always
read, and so are the small files.

A web server's validator may outlast a change, since it is made of a size and a time. So under a
manifest that has been loaded before, its files are all read, unless their ETags are their hashes.
"""

import hashlib
import re
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from msgspec.structs import replace

from ringserve.backends.folder import USUAL_FILES, WEIGHTS, check_readable
from ringserve.backends.interface import ModelError
from ringserve.backends.inventory import Inventory, WholeFile
from ringserve.backends.pieces import HASHING_THREADS, read_range
from ringserve.protocol.plan.values import PlanError
from ringserve.weights.manifest import Manifest
from ringserve.weights.remote import MissingError, RefusedError, Source, Version

K = TypeVar("K")
T = TypeVar("T")


class StaleError(PlanError):
    def __init__(self, file: object, change: str, manifest: object) -> None:
        cure = "delete it if an earlier release left it, " if change == "appeared" else ""
        super().__init__(
            f"{file} has {change} since {manifest} was made, so the model may be only partly "
            f"uploaded; {cure}let the upload end, or make that again"
        )


class Folder:
    """A folder on this machine, read as a `Source` is."""

    def __init__(self, path: Path, hashed: Iterable[WholeFile] = ()) -> None:
        """Files that have just been `hashed` need no second read."""
        self.url = path
        self._hashes = {file.name: file.sha256 for file in hashed}

    def peek(self, name: str) -> Version:
        if not (path := self.url / name).exists():
            raise MissingError(f"there is no {path}")
        try:
            check_readable(path)
        except ModelError as error:  # A Git LFS pointer is no other version of its file.
            raise RefusedError(str(error)) from error
        return Version(path.stat().st_size, 0, self._hashes.get(name, ""))

    def lists(self, name: str) -> bool:
        return (self.url / name).exists()

    def chunks(self, name: str, offset: int, size: int) -> Iterator[bytes]:
        try:
            yield from read_range(self.url / name, offset, size)
        except OSError as error:
            raise RefusedError(f"cannot read {self.url / name}: {error.strerror}") from error

    def each(self, work: Callable[[K], T], keys: Iterable[K]) -> dict[K, T]:
        with ThreadPoolExecutor(HASHING_THREADS) as threads:
            return dict(threads.map(lambda key: (key, work(key)), keys))


def compare(
    source: Source | Folder,
    manifest: Manifest,
    path: object,
    earlier: Inventory | None = None,
    *,
    trusts_validators: bool = False,
) -> tuple[WholeFile, ...]:
    """Return the manifest's files with today's validators, or raise `StaleError`.

    `path` names the manifest, and `earlier` is what was last loaded from this source. A
    `ModelError` means that a file could not be compared.
    """
    files, absent = {file.name: file for file in manifest.files()}, manifest.absent()

    def look(name: str) -> Version | ModelError:
        try:
            return source.peek(name)
        except (MissingError, RefusedError) as error:
            return error

    def prove(name: str) -> None:
        if not _has_bytes(source, manifest.inventory, files[name], versions[name].size):
            raise StaleError(f"{source.url}/{name}", "changed", path)

    answers = source.each(look, [*files, *sorted(absent)])
    for name, answer in answers.items():
        is_found, is_missing = isinstance(answer, Version), isinstance(answer, MissingError)
        if name in absent:
            # A refusal shows no file: some servers forbid whatever they do not have.
            change = "appeared" if is_found or (not is_missing and source.lists(name)) else ""
        elif isinstance(answer, Version):
            change = "" if files[name].size in (None, answer.size) else "changed"
        else:  # An empty file has no first byte to ask for.
            change = "gone" if is_missing and files[name].size != 0 else ""
        if change:
            raise StaleError(f"{source.url}/{name}", change, path)
    versions = {name: found for name, found in answers.items() if isinstance(found, Version)}
    now = {
        name: replace(file, validator=versions[name].validator if name in versions else "")
        for name, file in files.items()
    }
    today = replace(manifest.inventory, whole=tuple(now.values()))
    doubted = _doubted(today, earlier, trusts_validators)
    due = [
        name
        for name, found in versions.items()
        if found.etag not in manifest.etags(name)
        and (
            isinstance(source, Folder)
            or (name in USUAL_FILES and name != WEIGHTS)
            or name in doubted
            or _hash_form(found.etag) in map(_hash_form, manifest.etags(name))
        )
    ]
    source.each(prove, due)
    for name in files:
        if isinstance(refusal := answers[name], RefusedError):
            raise refusal
    return tuple(now.values())


def _hash_form(etag: str) -> str:
    """Equal for two ETags that look like the same kind of hash, over as many parts."""
    return re.sub(r"^[0-9a-f]{32,}", lambda digits: "#" * len(digits[0]), etag)


def _doubted(now: Inventory, earlier: Inventory | None, is_trusted: bool) -> set[str]:
    """The files that may have changed under one manifest, or kept a validator with new bytes."""
    if not earlier:
        return set()
    before = {file.name: file.validator for file in earlier.whole}
    if changed := now.differing(earlier):
        kept = {f.name for f in now.whole if f.validator and f.validator == before.get(f.name)}
        return kept & changed
    return {
        file.name for file in now.whole if not is_trusted or file.validator != before.get(file.name)
    }


def _has_bytes(source: Source | Folder, inventory: Inventory, file: WholeFile, size: int) -> bool:
    def hashed(offset: int, size: int) -> str:
        state = hashlib.sha256()
        for data in source.chunks(file.name, offset, size):
            state.update(data)
        return state.hexdigest()

    with suppress(MissingError):
        if file.sha256:
            return hashed(0, size) == file.sha256
        pieces = inventory.pieces_of(file.name)
        return all(hashed(piece.offset, piece.size).startswith(piece.digest) for piece in pieces)
    return False
