"""A manifest names one release of a model: its pin, and each of its files, whole.

A manifest is trusted no more than a model folder is: every host checks its own bytes against it.
"""

import hashlib
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec.structs import replace

from ringserve.backends.folder import CONFIG, USUAL_FILES, WEIGHTS
from ringserve.backends.interface import ModelError, Pin
from ringserve.backends.inventory import Delta, Inventory, WholeFile, check_names
from ringserve.backends.pieces import HASHING_THREADS, MANIFEST
from ringserve.protocol.plan.file import naming
from ringserve.protocol.plan.values import PlanError
from ringserve.weights.remote import MissingError, Source

UPLOAD_PART_BYTES = 8 << 20
"""The AWS tools upload in such parts, and S3 makes an ETag from the parts' hashes."""
HOW_TO_PUBLISH = (
    "with a plan whose model is a local folder of the same files, run "
    f"`ringserve plan manifest PLAN > {MANIFEST}`, and upload that file last, beside them"
)
_md5 = partial(hashlib.md5, usedforsecurity=False)


class Traits(msgspec.Struct, frozen=True):
    etags: tuple[str, ...]
    """A file's MD5, its SHA-256, and S3's ETag for it. A source may give one as its ETag."""


class Manifest(msgspec.Struct, frozen=True, kw_only=True):
    version: Literal[1] = 1
    model: str
    """The plan's `model`, as it is written there but for credentials."""
    folder: str
    """The absolute path or the URL that it stood for."""
    link: str = ""
    """That path with no link followed. A manifest from before 0.10.0 has none."""
    settings: dict[str, Any]
    """The back end's table, on which the pin may depend."""
    pin: Pin
    traits: dict[str, Traits | None] = {}
    """By file. None marks a file that the model lacks, and that a back end would have read."""

    def __post_init__(self) -> None:
        check_names(self.traits)

    def encode(self) -> str:
        return msgspec.json.format(msgspec.json.encode(self)).decode()

    @property
    def inventory(self) -> Inventory:
        if not self.pin.inventory:
            raise PlanError("the manifest lists no files for hosts to fetch; make it again")
        return self.pin.inventory

    def with_deltas(self, deltas: tuple[Delta, ...]) -> "Manifest":
        return replace(
            self, pin=replace(self.pin, inventory=replace(self.inventory, deltas=deltas))
        )

    def etags(self, name: str) -> tuple[str, ...]:
        return traits.etags if (traits := self.traits.get(name)) else ()

    def files(self) -> tuple[WholeFile, ...]:
        """A manifest from before 0.11.0 may lack a file's size or its hash."""
        sizes = dict(self.inventory.files)
        names = sorted({*sizes, *filter(self.etags, self.traits)})
        return self.inventory.whole or tuple(
            WholeFile(name, sizes.get(name), "".join(self.etags(name)[1:2])) for name in names
        )

    def absent(self) -> set[str]:
        """A manifest from before 0.9.0 has no traits, and omits the files that no node reads."""
        if not self.traits:
            return {*USUAL_FILES} - {CONFIG, WEIGHTS, *dict(self.inventory.files)}
        return {name for name, traits in self.traits.items() if not traits}


def decode(text: str) -> Manifest:
    try:
        return msgspec.json.decode(text, type=Manifest)
    except msgspec.DecodeError as error:
        raise PlanError(f"not a manifest from `ringserve plan manifest`: {error}") from error


def published(source: Source) -> Manifest:
    """The manifest beside a model that is behind a URL."""
    try:
        text = source.read(MANIFEST).decode("utf-8-sig")
    except UnicodeDecodeError:
        raise PlanError(f"{source.url}/{MANIFEST}: not UTF-8; save the file as UTF-8") from None
    except ModelError as error:  # Some servers forbid what they do not have.
        if not (isinstance(error, MissingError) or "answered 403" in str(error)):
            raise
        raise ModelError(f"{error}; a URL needs a manifest: {HOW_TO_PUBLISH}") from error
    with naming(f"{source.url}/{MANIFEST}"):
        return decode(text)


def hash_files(folder: Path, names: Iterable[str]) -> tuple[WholeFile, ...]:
    def hashed(name: str) -> WholeFile:
        with (folder / name).open("rb") as file:
            sha256 = hashlib.file_digest(file, "sha256").hexdigest()
            return WholeFile(name, file.tell(), sha256)

    with ThreadPoolExecutor(HASHING_THREADS) as threads:
        return tuple(threads.map(hashed, sorted(names)))


def take_traits(folder: Path, files: Iterable[WholeFile]) -> dict[str, Traits | None]:
    def traits(whole: WholeFile) -> tuple[str, Traits]:
        md5, parts = _md5(), []
        with (folder / whole.name).open("rb") as file:
            while data := file.read(UPLOAD_PART_BYTES):
                md5.update(data)
                parts.append(_md5(data).digest())
        in_parts = f"{_md5(b''.join(parts)).hexdigest()}-{len(parts)}"
        return whole.name, Traits((md5.hexdigest(), whole.sha256, in_parts))

    with ThreadPoolExecutor(HASHING_THREADS) as threads:
        return dict(threads.map(traits, files))
