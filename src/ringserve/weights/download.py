"""Copies one version of the model behind a URL into this user's cache, so that it can be pinned.

- Cached bytes count only if they still have the hash with which they arrived.
- Once the last file is in, the source must still have every one. So it had them all at one moment.
- Only an ETag that names content shows that. Any other file is read a second time.
- Mirrors behind one name may have different releases. So a file is read from each that shows.
  Those that give a file one time and ETag do not show, so it is also sampled.
"""

import fcntl
import hashlib
import os
import shutil
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec

from ringserve.backends.folder import CONFIG, INDEX, USUAL_FILES, WEIGHTS, ChangedError, read_index
from ringserve.backends.interface import ModelError
from ringserve.backends.inventory import Inventory
from ringserve.backends.pieces import read_range
from ringserve.weights.remote import MissingError, RefusedError, Source, Version

UPLOAD_PART_BYTES = 8 << 20
"""The AWS tools upload in such parts, and S3 makes an ETag from the parts' hashes."""
LOOKS = 16
"""A file outside a bucket is asked about this often, to find mirrors that differ on it."""
SAMPLES = 32
SAMPLE_BYTES = 4096
_md5 = partial(hashlib.md5, usedforsecurity=False)
_OTHER_FORMATS = ".bin", ".gguf", ".pt", ".pth", ".onnx"


class Receipt(msgspec.Struct, frozen=True):
    """How much of one file has arrived, and the hash of that."""

    version: Version
    size: int
    sha256: str
    mirrors_times: tuple[int, ...] = ()
    """If mirrors give it different versions, the time of each."""
    is_checked: bool = False
    """The bytes were found sound. A command can end before it has looked."""


def receipt_of(files: Path, name: str) -> Receipt | None:
    with suppress(OSError, ValueError):
        return msgspec.json.decode(_receipt_path(files, name).read_bytes(), type=Receipt)
    return None


def _receipt_path(files: Path, name: str) -> Path:
    return files.parent / hashlib.sha256(name.encode()).hexdigest()


def likely_etags(path: Path) -> tuple[str, ...]:
    """Those that a source would give this file, if it makes them from content."""
    md5, sha256, parts = _md5(), hashlib.sha256(), []
    with path.open("rb") as file:
        while data := file.read(UPLOAD_PART_BYTES):
            md5.update(data)
            sha256.update(data)
            parts.append(_md5(data).digest())
    return md5.hexdigest(), sha256.hexdigest(), f"{_md5(b''.join(parts)).hexdigest()}-{len(parts)}"


def download(source: Source, may_read_any_file: Callable[[Path], bool], held: ExitStack) -> Path:
    """Return the copy's folder, which no other command rewrites until `held` is closed.

    The question about its back end is put once it has the config.
    """
    home = Path(os.environ.get("RINGSERVE_CACHE") or "~/.cache/ringserve").expanduser()
    cache = home.absolute() / "pinned"
    files = cache / hashlib.sha256(source.url.encode()).hexdigest()[:32] / "files"
    try:
        _occupy(files.parent)
        # For another command, the same URL may have another endpoint or query.
        held.enter_context(_locked(files))
        _Download(source, files, may_read_any_file).run()
    except OSError as error:
        raise ModelError(
            f"cannot copy {source.url} to {cache} in order to pin it: {error.strerror}; "
            "set RINGSERVE_CACHE to a folder with room, or publish a manifest beside the model"
        ) from error
    return files


@contextmanager
def _locked(folder: Path, flags: int = 0) -> Iterator[None]:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | flags)
        yield
    finally:
        os.close(descriptor)


def _occupy(folder: Path) -> None:
    """Hold this model's folder until the process ends, and remove those that nobody holds."""
    folder.parent.mkdir(parents=True, exist_ok=True)
    with _locked(folder.parent):
        (folder / "files").mkdir(parents=True, exist_ok=True)
        fcntl.flock(os.open(folder, os.O_RDONLY), fcntl.LOCK_SH)
        for other in set(folder.parent.iterdir()) - {folder}:
            with suppress(BlockingIOError), _locked(other, fcntl.LOCK_NB):
                shutil.rmtree(other)


class _Download:
    def __init__(
        self, source: Source, files: Path, may_read_any_file: Callable[[Path], bool]
    ) -> None:
        self._source = source
        self._files = files
        self._may_read_any_file = may_read_any_file
        self._reused: set[str] = set()
        """The files that came wholly from the cache, and that nothing has shown to be changing."""

    def run(self) -> None:
        changed = self._attempt()
        if changed and changed <= self._reused:  # It was the cache that was out of date.
            changed = self._attempt()
        # Another try could fall between two files of an upload, and find nothing amiss.
        if changed:
            raise ChangedError(f"{self._source.url}/{min(changed)}")

    def _attempt(self) -> set[str]:
        """Copy every file, and return those that the source then has otherwise."""
        source, files = self._source, self._files
        if not (config := self._copy(CONFIG)):
            raise ModelError(f"there is no {source.url}/{CONFIG}")
        copied = {CONFIG: config, INDEX: self._copy(INDEX)}
        try:
            names = self._names()
        except ModelError:  # These are parsed before their check, and may have arrived damaged.
            for name in copied:
                _receipt_path(files, name).unlink(missing_ok=True)
            raise
        copied |= source.each(self._copy, names - copied.keys())
        for path in files.rglob("*"):
            if path.is_file() and not copied.get(str(path.relative_to(files))):
                path.unlink()
        current = source.each(lambda name: self._is_current(name, copied.get(name)), self._names())
        changed = {name for name in copied | current if not current.get(name)}
        for name in changed:
            _receipt_path(files, name).unlink(missing_ok=True)
        return changed

    def _names(self) -> set[str]:
        names = set(USUAL_FILES)
        if self._source.is_bucket and self._may_read_any_file(self._files):
            names = self._source.names()
            if names & {WEIGHTS, INDEX}:
                names = {name for name in names if not name.endswith(_OTHER_FORMATS)}
        return names | {CONFIG, INDEX, *read_index(self._files).values()}

    def _version(self, name: str) -> Version | None:
        with suppress(MissingError):
            return self._source.head(name)
        return None

    def _is_current(self, name: str, receipt: Receipt | None) -> bool:
        now = self._version(name)
        if not receipt or now != receipt.version:
            self._reused.discard(name)
        if not (receipt and now and (version := receipt.version).may_equal(now)):
            looks = range(0 if self._source.is_bucket else LOOKS)  # Another mirror may have it.
            return not (receipt or now or any(self._version(name) for _ in looks))
        if version.names_content:
            return receipt.is_checked or self._check(name, receipt)
        seen = {version, now, *(self._version(name) for _ in range(LOOKS))}
        if len(seen) > 1:
            self._reused.discard(name)
            times = tuple(each.modified for each in seen if each)
            self._keep(name, msgspec.structs.replace(receipt, mirrors_times=times))
        is_agreed = all(each and version.may_equal(each) for each in seen)
        if not is_agreed or (
            version.may_be_hash and version.etag in likely_etags(self._files / name)
        ):
            return is_agreed
        read: set[Version] = set()
        tries = range(LOOKS if len(seen) > 1 else 1)
        is_alike = all(self._reads_alike(name, receipt, read) for _ in tries)
        if is_alike and not self._samples_alike(name, receipt.size):
            self._reused.discard(name)
            return False
        return is_alike

    def _check(self, name: str, receipt: Receipt) -> bool:
        """Bytes can be damaged on their way. Encryption and other part sizes give other ETags."""
        fits_etag = receipt.version.etag in likely_etags(self._files / name)
        if is_sound := fits_etag or self._reads_alike(name, receipt, set()):
            self._keep(name, msgspec.structs.replace(receipt, is_checked=True))
        return is_sound

    def _samples_alike(self, name: str, size: int) -> bool:
        starts = range(0, size, SAMPLE_BYTES)
        with suppress(RefusedError):  # With no ranges, a loader here can still pass the copy on.
            for at in range(SAMPLES if size else 0):
                start = starts[at * len(starts) // SAMPLES]
                own = b"".join(read_range(self._files / name, start, SAMPLE_BYTES))
                if self._source.sample(name, start, len(own)) != own:
                    return False
        return True

    def _reads_alike(self, name: str, receipt: Receipt, read: set[Version]) -> bool:
        """Read a file again, unless the source answers with a version that has been read."""

        def is_new(version: Version) -> bool:
            read.add(version)
            return len(read) > known

        known, state = len(read), hashlib.sha256()
        for data in self._source.chunks(name, 0, receipt.size, receipt.version, is_new):
            state.update(data)
        return len(read) == known or state.hexdigest() == receipt.sha256

    def _keep(self, name: str, receipt: Receipt) -> None:
        _receipt_path(self._files, name).write_bytes(msgspec.json.encode(receipt))

    def _copy(self, name: str) -> Receipt | None:
        """Fetch what the cache lacks of a file, if the source has it."""
        try:
            Inventory(((name, 0),), (), ())
        except ValueError as error:
            raise ModelError(f"{self._source.url}: {error}") from error
        if not (version := self._version(name)):
            return None
        path = self._files / name
        path.parent.mkdir(parents=True, exist_ok=True)
        size, state = self._cached(name, version)
        earlier = receipt_of(self._files, name)
        is_checked = bool(earlier and earlier.is_checked) and size == version.size
        try:
            with path.open("ab") as file:
                if file.tell() != size:
                    file.truncate(size)
                for data in self._source.chunks(name, size, version.size - size, version):
                    size += file.write(data)
                    state.update(data)
        finally:
            receipt = Receipt(version, size, state.hexdigest(), is_checked=is_checked)
            self._keep(name, receipt)
        return receipt

    def _cached(self, name: str, version: Version) -> "tuple[int, hashlib._Hash]":
        path, receipt = self._files / name, receipt_of(self._files, name)
        if receipt and receipt.version == version and path.exists():
            state = hashlib.sha256()
            for data in read_range(path, 0, receipt.size):
                state.update(data)
            if receipt.sha256 == state.hexdigest():
                if receipt.size == version.size:
                    self._reused.add(name)
                return receipt.size, state
        return 0, hashlib.sha256()
