"""Whether a manifest still describes its source.

Hosts check only the bytes that they fetch. Under a stale manifest they would fetch nothing, and
serve the old weights. So each file is compared first. An ETag that is one of the file's hashes
settles it. Any other file is read in full, and not stored: no size, time or sample shows that its
bytes are the same.
"""

import hashlib
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from ringserve.backends import hub
from ringserve.backends.download import likely_etags, receipt_of
from ringserve.backends.folder import CONFIG, USUAL_FILES, check_readable, is_present
from ringserve.backends.interface import ModelError
from ringserve.backends.inventory import Inventory, Piece
from ringserve.backends.pieces import HASHING_THREADS, read_range
from ringserve.backends.remote import MissingError, RefusedError, Source, Version, is_url

K = TypeVar("K")
T = TypeVar("T")


class Traits(Struct, frozen=True):
    """How to know one file again without reading it all."""

    etags: tuple[str, ...]


class Look(Struct, frozen=True, tag=True):
    """Compare a manifest with its model: `View`."""

    model: str
    """A folder, a URL with any credentials, or a name on the hub."""
    inventory: Inventory
    traits: dict[str, Traits | None]
    patience_s: float = 0
    """How long an outage may last, once the source has answered."""


class View(Struct, frozen=True):
    """What one machine can tell of a model's files."""

    same: frozenset[str] = frozenset()
    changed: dict[str, str] = {}
    """By file, a name for what differs."""
    unread: str = ""
    """Why some files are in neither."""
    missing: tuple[str, ...] = ()
    """Those that a folder with others lacks. They were deleted, unless another copy has them."""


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


def version_at_source(folder: Path, inventory: Inventory, name: str) -> Version:
    """Of a file that has just been pinned in this folder."""
    receipt = receipt_of(folder, name) if inventory.copy else None
    if receipt and receipt.mirrored:
        return replace(receipt.version, modified=0)
    return receipt.version if receipt else Folder(folder).peek(name)


def take_traits(folder: Path, inventory: Inventory) -> dict[str, Traits | None]:
    """By file. None stands for one that a back end would have read, had it been there."""

    def traits(name: str) -> Traits:
        version = version_at_source(folder, inventory, name)
        is_settled = version.names_content and name in pinned
        return Traits((version.etag,) if is_settled else likely_etags(folder / name))

    pinned = dict(inventory.files)
    absent = dict.fromkeys(name for name in USUAL_FILES if not is_present(folder / name))
    return absent | Folder(folder).each(traits, dict.fromkeys([*pinned, CONFIG]))


def view(look: Look) -> View:
    """A machine need have no access to the model."""
    model, inventory = look.model, look.inventory
    try:
        if is_url(model):
            with suppress(MissingError, RefusedError):  # Either is an answer.
                Source(model, probing=True).peek(CONFIG)
            return compare(Source(model, look.patience_s), inventory, look.traits)
        if inventory.hub:
            has_moved = hub.has_moved(model, inventory.hub)
            files = frozenset(dict(inventory.files))
            return View(changed={model: model}) if has_moved else View(files)
        if not Path(model).is_dir():
            return View(unread=f"there is no {model}")
        return compare(Folder(Path(model)), inventory, look.traits)
    except (ModelError, OSError) as error:
        return View(unread=str(error))


def compare(
    source: Source | Folder, inventory: Inventory, traits: dict[str, Traits | None]
) -> View:
    def version_of(name: str) -> Version | ModelError:
        try:
            return source.peek(name)
        # To a caller who may not list a bucket, S3 refuses what it does not have.
        except (MissingError, RefusedError) as error:
            return error

    def hashed(name: str, offset: int, size: int) -> str:
        state = hashlib.sha256()
        for data in source.chunks(name, offset, size):
            state.update(data)
        return state.hexdigest()

    def differs(piece: Piece) -> bool:
        # Safeguard: a published manifest is compared with its files
        return hashed(inventory.path(piece), piece.offset, piece.size)[:32] != piece.digest

    def is_vouched_for(name: str) -> bool:
        known = traits.get(name)
        return bool(known and versions[name].etag in known.etags)

    def has_other_outline(name: str) -> bool:
        if name not in sizes and (known := traits.get(name)):  # Only the command reads it.
            return hashed(name, 0, versions[name].size) not in known.etags
        return versions[name].size != sizes.get(name)

    sizes = dict(inventory.files)
    if not traits:  # A manifest from before 0.9.0 does not say which files the model lacked.
        traits = dict.fromkeys(name for name in USUAL_FILES if name not in (*sizes, CONFIG))
    filled = [name for name in sizes if sizes[name]]
    asked = source.each(version_of, [*filled, *(name for name in traits if name not in sizes)])
    versions = {name: found for name, found in asked.items() if isinstance(found, Version)}
    missing = tuple(n for n in filled if versions and isinstance(asked[n], MissingError))
    changed = {name: name for name in versions if has_other_outline(name)}
    if isinstance(source, Source):  # There is no other copy of a URL.
        changed |= {name: name for name in missing}
    if changed:
        return View(changed=changed)
    unsettled = {name for name in versions if not is_vouched_for(name)}
    due = [piece for piece in inventory.pieces if inventory.path(piece) in unsettled]
    for piece in filter(source.each(differs, due).get, due):
        changed.setdefault(inventory.path(piece), inventory.described(piece))
    unread = next((str(asked[name]) for name in filled if name not in versions), "")
    # Only a whole copy shows that the model lacks a file.
    seen = versions if unread else asked
    return View(frozenset(seen.keys() - changed.keys()), changed, unread, missing)
