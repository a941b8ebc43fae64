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
from pathlib import Path, PurePosixPath
from typing import TypeVar

from msgspec import Struct
from msgspec.structs import replace

from ringserve.backends.folder import (
    CONFIG,
    USUAL_FILES,
    WEIGHTS,
    check_readable,
    is_present,
    parse_header,
)
from ringserve.backends.interface import ModelError
from ringserve.backends.inventory import Inventory
from ringserve.backends.pieces import HASHING_THREADS, read_range
from ringserve.protocol.plan.url import is_url
from ringserve.system.files import stamp
from ringserve.weights import hub
from ringserve.weights.download import likely_etags, receipt_of
from ringserve.weights.remote import MissingError, RefusedError, Source, Version
from ringserve.weights.uploads import Written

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
    stamps: dict[str, str] = {}
    """Those of another node's `View`, so that hosts which share a disk read it only once."""


class View(Struct, frozen=True):
    """What one machine can tell of a model's files."""

    same: frozenset[str] = frozenset()
    changed: dict[str, str] = {}
    """By file, a name for what differs."""
    unread: str = ""
    """Why some files are in neither."""
    missing: tuple[str, ...] = ()
    """Those that a folder with others lacks. They were deleted, unless another copy has them."""
    stamps: dict[str, str] = {}
    """By file of a folder that is the same, what knows that very file again."""
    unheard: str = ""
    """The hosts that were left out, once others had every file."""
    stalled: bool = False
    """The look was given up, since nothing more could be read."""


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
        # A change time in whole seconds may be made up, as that of an image is.
        etag = str(stamp(self._path / name)) if found.st_ctime_ns % 10**9 else ""
        return Version(found.st_size, int(found.st_mtime), etag)

    def chunks(self, name: str, offset: int, size: int) -> Iterator[bytes]:
        return read_range(self._path / name, offset, size)

    def each(self, work: Callable[[K], T], keys: Iterable[K]) -> dict[K, T]:
        with ThreadPoolExecutor(HASHING_THREADS) as threads:
            return dict(threads.map(lambda key: (key, work(key)), keys))


def version_at_source(folder: Path, inventory: Inventory, name: str) -> Version:
    """Of a file that has just been pinned in this folder."""
    receipt = receipt_of(folder, name) if inventory.copy else None
    if receipt and receipt.mirrors_times:
        return replace(receipt.version, modified=0)
    return receipt.version if receipt else Folder(folder).peek(name)


def written_at_source(folder: Path, inventory: Inventory, name: str) -> Written:
    receipt = receipt_of(folder, name) if inventory.copy else None
    version = receipt.version if receipt else Folder(folder).peek(name)
    return Written(version.size, version.modified, receipt.mirrors_times if receipt else ())


def take_traits(folder: Path, inventory: Inventory) -> dict[str, Traits | None]:
    """By file. None stands for one that a back end would have read, had it been there."""

    def traits(name: str) -> Traits:
        version = version_at_source(folder, inventory, name)
        is_settled = version.names_content and name in pinned
        return Traits((version.etag,) if is_settled else likely_etags(folder / name))

    pinned = dict(inventory.files)
    absent = dict.fromkeys(name for name in USUAL_FILES if not is_present(folder / name))
    return absent | Folder(folder).each(traits, dict.fromkeys([*pinned, CONFIG]))


def view(look: Look, read: Callable[[], None] = lambda: None) -> View:
    """A machine need have no access to the model. `read` is called as a sign of progress."""
    model, inventory = look.model, look.inventory
    try:
        if is_url(model):
            with suppress(MissingError, RefusedError):  # Either is an answer.
                Source(model, probing=True).peek(CONFIG)
            return compare(Source(model, look.patience_s), look, read)
        if inventory.hub:
            has_moved = hub.has_moved(model, inventory.hub)
            files = frozenset(dict(inventory.files))
            return View(changed={model: model}) if has_moved else View(files)
        if not Path(model).is_dir():
            return View(unread=f"there is no {model}")
        return compare(Folder(Path(model)), look, read)
    except (ModelError, OSError) as error:
        return View(unread=str(error))


def compare(source: Source | Folder, look: Look, read: Callable[[], None] = lambda: None) -> View:
    def version_of(name: str) -> Version | ModelError:
        read()
        try:
            return source.peek(name)
        # To a caller who may not list a bucket, S3 refuses what it does not have.
        except (MissingError, RefusedError) as error:
            return error

    def is_withheld(name: str) -> bool:
        """A refusal shows that a file is there, if a like name that no model has is not refused."""
        if not isinstance(asked[name], RefusedError):
            return False
        path = PurePosixPath(name)
        return isinstance(version_of(str(path.with_name(f"no-such-{path.name}"))), MissingError)

    def hashed(name: str, offset: int, size: int) -> str:
        state = hashlib.sha256()
        for data in source.chunks(name, offset, size):
            state.update(data)
            read()
        return state.hexdigest()

    def check(rank: int) -> None:
        if differing and rank > min(differing):  # The first difference decides.
            return
        piece = due[rank]
        if hashed(inventory.path(piece), piece.offset, piece.size)[:32] != piece.digest:
            differing.append(rank)

    def is_vouched_for(name: str) -> bool:
        known, etag = traits.get(name), versions[name].etag
        return etag == look.stamps.get(name) or bool(known and etag in known.etags)

    def has_other_outline(name: str) -> bool:
        if name not in sizes and (known := traits.get(name)):  # Only the command reads it.
            return hashed(name, 0, versions[name].size) not in known.etags
        return versions[name].size != sizes.get(name)

    def tensors_of(name: str) -> Iterator[object]:
        data, header = parse_header(Path(name), lambda *at: b"".join(source.chunks(name, *at)))
        for tensor, stored in header.items():
            start, end = stored.data_offsets
            yield tensor, stored.dtype, stored.shape, hashed(name, data + start, end - start)

    def repeats_the_shards(name: str) -> bool:
        shards = (each for each in sizes if each.endswith(".safetensors"))
        with suppress(ModelError):
            return set(tensors_of(name)) == {each for n in shards for each in tensors_of(n)}
        return False

    inventory, traits = look.inventory, look.traits
    sizes = dict(inventory.files)
    if not traits:  # A manifest from before 0.9.0 does not say which files the model lacked.
        traits = dict.fromkeys(name for name in USUAL_FILES if name not in (*sizes, CONFIG))
    filled = [name for name in sizes if sizes[name]]
    asked = source.each(version_of, [*sizes, *(name for name in traits if name not in sizes)])
    versions = {name: found for name, found in asked.items() if isinstance(found, Version)}
    missing = tuple(n for n in filled if versions and isinstance(asked[n], MissingError))
    changed = {name: name for name in versions if has_other_outline(name)}
    # An old manifest does not say that an unused copy of the shards lay beside them.
    if not look.traits and WEIGHTS in changed.keys() - sizes.keys() and repeats_the_shards(WEIGHTS):
        del changed[WEIGHTS]
    absent = [name for name in traits if versions and not traits[name]]
    for name in filter(source.each(is_withheld, absent).get, absent):
        changed[name] = f"{name}, which is there but cannot be read,"
    if isinstance(source, Source):  # There is no other copy of a URL.
        changed |= {name: name for name in missing}
    if changed:
        return View(changed=changed)
    unsettled = {name for name in versions if not is_vouched_for(name)}
    due = [piece for piece in inventory.pieces if inventory.path(piece) in unsettled]
    differing: list[int] = []
    source.each(check, range(len(due)))
    if differing:
        piece = due[min(differing)]
        return View(changed={inventory.path(piece): inventory.described(piece)})
    unread = next((str(asked[name]) for name in filled if name not in versions), "")
    # Only a whole copy shows that the model lacks a file.
    seen = versions if unread else asked
    stamps = {n: v.etag for n, v in versions.items() if v.etag and isinstance(source, Folder)}
    return View(frozenset(seen), unread=unread, missing=missing, stamps=stamps)
