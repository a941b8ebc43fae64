"""Copies a whole model from a URL, for a command that runs it here: `reference` or `drill`."""

import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from ringserve.backends.folder import CONFIG
from ringserve.backends.interface import ModelError
from ringserve.backends.pieces import MANIFEST
from ringserve.weights.comparison import Folder, compare
from ringserve.weights.manifest import published
from ringserve.weights.remote import Source


def download(source: Source, folder: Path) -> Path:
    """Copy the files that the source's manifest lists, and check them against it."""

    def copy(name: str) -> None:
        size = 0 if sizes[name] == 0 else source.peek(name).size
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        with (folder / name).open("wb") as file:
            file.writelines(source.chunks(name, 0, size))

    manifest = published(source)
    sizes = {CONFIG: None} | {file.name: file.size for file in manifest.files()}
    try:
        source.each(copy, sizes)
    except OSError as error:
        raise ModelError(f"cannot copy {source.url} to {folder}: {error.strerror}") from error
    compare(Folder(folder), manifest, f"{source.url}/{MANIFEST}")
    return folder


@contextmanager
def temporary_copy(source: Source) -> Iterator[Path]:
    cache = Path(os.environ.get("RINGSERVE_CACHE") or "~/.cache/ringserve").expanduser()
    try:
        cache.mkdir(parents=True, exist_ok=True)
        scratch = TemporaryDirectory(dir=cache)
    except OSError as error:
        raise ModelError(f"cannot use {cache}: {error.strerror}; set RINGSERVE_CACHE") from error
    with scratch:
        yield download(source, Path(scratch.name).absolute())
