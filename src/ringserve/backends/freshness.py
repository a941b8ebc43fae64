"""Whether a manifest still describes its source.

Hosts check only the bytes that they fetch. Under a stale manifest they would fetch nothing, and
serve the old weights. So each file is compared first, in the cheapest way that its source allows:

- An ETag that is one of the file's hashes settles it.
- If the source gives no hash, and the same time or none, the start of every tensor is compared.
- Any other file is read in full, and not stored.
"""

import hashlib
import re
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from msgspec import Struct

from ringserve.backends.download import likely_etags, receipt_of
from ringserve.backends.folder import USUAL_FILES, check_readable, digest, is_present, read_header
from ringserve.backends.interface import ModelError
from ringserve.backends.inventory import Inventory, Piece
from ringserve.backends.pieces import HASHING_THREADS, read_range
from ringserve.backends.remote import MissingError, RefusedError, Source, Version

SAMPLE_BYTES = 1024
SMALL_FILE_BYTES = 64 << 20
"""A file with no tensors, such as a tokenizer's, is never just sampled unless it is larger."""

K = TypeVar("K")
T = TypeVar("T")


class Traits(Struct, frozen=True):
    """How to know one file again without reading it all."""

    etags: tuple[str, ...]
    modified: int
    samples: dict[int, str]
    """By offset, the digest of the bytes that start there."""


class Folder:
    """A folder on this machine, read as a `Source` is."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def peek(self, name: str) -> Version:
        if not (self._path / name).exists():
            raise MissingError(f"there is no {self._path / name}")
        try:
            check_readable(self._path / name)
        except ModelError as error:  # A Git LFS pointer is no other version of its file.
            raise RefusedError(str(error)) from error
        found = (self._path / name).stat()
        return Version(found.st_size, int(found.st_mtime))

    def chunks(self, name: str, offset: int, size: int) -> Iterator[bytes]:
        return read_range(self._path / name, offset, size)

    def each(self, work: Callable[[K], T], keys: Iterable[K]) -> dict[K, T]:
        with ThreadPoolExecutor(HASHING_THREADS) as threads:
            return dict(threads.map(lambda key: (key, work(key)), keys))


def take_traits(folder: Path, inventory: Inventory) -> dict[str, Traits | None]:
    """By file. None stands for one that a back end would have read, had it been there."""
    absent = dict.fromkeys(name for name in USUAL_FILES if not is_present(folder / name))
    return absent | Folder(folder).each(partial(_traits, folder, inventory), dict(inventory.files))


def _traits(folder: Path, inventory: Inventory, name: str) -> Traits:
    path = folder / name
    receipt = receipt_of(folder, name) if inventory.copy else None
    version = receipt.version if receipt else Folder(folder).peek(name)
    pieces = [piece for piece in inventory.pieces if inventory.path(piece) == name]
    starts = {piece.offset for piece in pieces}
    if any(piece.tensor for piece in pieces):
        # A piece may be a run of tensors. Experts are too many to sample, so one stands for all.
        data, header = read_header(path)
        kinds = {re.sub(r"experts\.\d+", "", key): each for key, each in header.items()}
        starts |= {data + each.data_offsets[0] for each in kinds.values()}
    elif version.size <= SMALL_FILE_BYTES:
        starts = set()
    samples = {at: digest(*read_range(path, at, SAMPLE_BYTES)) for at in sorted(starts)}
    etags = (version.etag,) if version.names_content else likely_etags(path)
    return Traits(etags, version.modified, samples)


def first_change(
    source: Source | Folder, inventory: Inventory, traits: dict[str, Traits | None]
) -> str:
    """Name something that the source has otherwise than the manifest, if there is anything."""

    def version_of(name: str) -> Version | None:
        # To a caller who may not list a bucket, S3 refuses what it does not have.
        with suppress(MissingError, RefusedError):
            return source.peek(name)
        return None

    def differs(piece: Piece) -> bool:
        state = hashlib.sha256()
        for data in source.chunks(inventory.path(piece), piece.offset, piece.size):
            state.update(data)
        # Safeguard: a published manifest is compared with its files
        return state.hexdigest()[:32] != piece.digest

    sizes = {name: size for name, size in inventory.files if size}
    asked = source.each(version_of, [*sizes, *(name for name in traits if not traits[name])])
    versions = {name: version for name, version in asked.items() if version}
    if changed := [name for name in versions if versions[name].size != sizes.get(name)]:
        return changed[0]
    due = [
        piece
        for name, version in versions.items()
        for piece in _to_compare(inventory, name, version, traits.get(name))
    ]
    # The sample of a short header reaches into the first tensor, which is the one to name.
    due.sort(key=lambda piece: not piece.tensor)
    if piece := next(filter(source.each(differs, due).get, due), None):
        return inventory.described(piece)
    # This raises why a file cannot be read, unless it has come since.
    return min(source.each(source.peek, sizes.keys() - versions.keys()), default="")


def _to_compare(
    inventory: Inventory, name: str, version: Version, known: Traits | None
) -> list[Piece]:
    pieces = [piece for piece in inventory.pieces if inventory.path(piece) == name]
    if known and version.may_be_hash:
        return [] if version.etag in known.etags else pieces
    if not (known and known.samples and version.modified in (0, known.modified)):
        return pieces
    tensors = {piece.offset: piece.tensor for piece in pieces}
    return [
        Piece(pieces[0].file, at, min(SAMPLE_BYTES, version.size - at), own, 0, tensors.get(at, ""))
        for at, own in known.samples.items()
    ]
