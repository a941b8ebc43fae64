"""A node's weights on disk. Every call may block, so the helper makes them on threads.

The depot has a folder for each model, named by its inventory's digest. In it are the inventory, and
`files`: the model's own files, with holes where other hosts' tensors would be. So any back end
reads it as it would the operator's folder.

Nothing records what is whole: a piece counts once its bytes have been hashed. So a crash or a power
loss needs no repair. A share is synced before it is reported whole, since its source may then go.
The operator's folders are only ever read.
"""

import errno
import os
import re
import shutil
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

import msgspec

from ringserve.backends.folder import INDEX, digest
from ringserve.backends.inventory import DELTA, Inventory, Piece
from ringserve.backends.pieces import READ_BYTES, digest_of
from ringserve.protocol.plan.schema import model_folder
from ringserve.protocol.weights import Share, Shares
from ringserve.system import clock
from ringserve.system.files import stamp, sync_folder
from ringserve.weights.choices import Stored, to_prune
from ringserve.weights.messages import Setup

INVENTORY = "inventory.json"
RESERVE_BYTES = 1 << 30
RESERVE_SHARE = 0.05
"""A fetch leaves the lesser of these free, for the usage logs that may share the disk."""


class Place(NamedTuple):
    path: Path
    piece: Piece


class Depot:
    def __init__(self, setup: Setup) -> None:
        self.active_at = clock.now()
        """When a disk or a supplier last gave this node anything."""
        self._setup = setup
        self._root = Path(setup.depot)
        self._keep: frozenset[str] = frozenset()
        self._unfinished: frozenset[str] = frozenset()
        self._places: dict[str, dict[Place, None]] = {}
        """By digest, where a piece may be."""
        self._listed: set[tuple[Path, str, object]] = set()
        self._verdicts: dict[Place, tuple[object, bool]] = {}
        """Each with the file's stamp at the time, or None if this process wrote the piece."""
        self._lock = threading.RLock()

    def note_activity(self) -> None:
        self.active_at = clock.now()

    def own_folder(self, share: Share) -> Path:
        if self._setup.role == "loader" and share.inventory.copy:
            return Path(share.inventory.copy)
        root = self._setup.model_root
        return model_folder(share.model, Path(root) if root else None)

    def folder(self, inventory: Inventory) -> Path:
        return self._root / inventory.digest() / "files"

    def assign(self, shares: Shares) -> None:
        """This alone touches no disk."""
        self._keep, self._unfinished = shares.keep, shares.unfinished
        for share in shares.shares:
            self._list(self.folder(share.inventory), share.inventory)
            self._list(self.own_folder(share), share.inventory)

    def _list(self, folder: Path, inventory: Inventory) -> None:
        if (key := (folder, inventory.digest(), inventory.deltas)) not in self._listed:
            paths = [*(folder / name for name, _ in inventory.files), folder / DELTA]
            for piece in inventory.with_deltas(inventory.pieces):
                self._places.setdefault(piece.digest, {})[Place(paths[piece.file], piece)] = None
            self._listed.add(key)

    def _models(self) -> list[Path]:
        found = (each for each in self._root.glob("*") if re.fullmatch("[0-9a-f]{32}", each.name))
        return [each for each in found if (each / INVENTORY).exists() and not each.is_symlink()]

    def list_earlier_models(self) -> None:
        """Their unchanged tensors need not be sent again."""
        for model in self._models():
            with suppress(OSError, msgspec.DecodeError):
                found = msgspec.json.decode((model / INVENTORY).read_bytes(), type=Inventory)
                self._list(model / "files", found)

    def holds(self, place: Place, worked: Callable[[], None] = lambda: None) -> bool:
        def note_read() -> None:
            self.note_activity()
            worked()

        path, piece = place
        try:
            now: object = stamp(path)
            stored = _stored_bytes(place) if path.is_relative_to(self._root) else piece.size
            if stored < piece.size:
                # Each write to a neighbour changes the stamp, but only the blocks at the two ends.
                now = max(stored, 2 * path.stat().st_blksize)
            then, verdict = self._verdicts.get(place, ((), False))
            if then not in (None, now):
                verdict = piece.digest == (
                    digest_of(path, piece.offset, piece.size, note_read)
                    if stored
                    else _digest_of_zeros(piece.size)
                )
                if self._verdicts.get(place) != (None, True):
                    self._verdicts[place] = now, verdict
        except OSError:
            return False
        return verdict

    def find(self, digest: str, *, is_own: bool = False) -> Place | None:
        """`is_own` leaves out the operator's folders, which may be across a network."""
        places = list(self._places.get(digest, ()))
        near = (each for each in places if not is_own or each.path.is_relative_to(self._root))
        return next(filter(self.holds, near), None)

    def wrote(self, place: Place) -> None:
        self._verdicts[place] = None, True

    def forget_verdicts(self) -> None:
        self._verdicts = {}

    def prepare(self, inventory: Inventory, missing: Sequence[Piece]) -> None:
        """Make room for these pieces, and the files that they go in, or raise `OSError`."""
        folder = self.folder(inventory)
        with self._lock:
            self._root.mkdir(mode=0o700, parents=True, exist_ok=True)
            self.make_room(sum(piece.size for piece in missing))
            folder.mkdir(parents=True, exist_ok=True)
            (folder.parent / INVENTORY).write_bytes(msgspec.json.encode(inventory))
            if inventory.deltas:
                (folder / DELTA).touch()
            used = {piece.file for piece in missing}
            for index, (name, length) in enumerate(inventory.files):
                if index in used or not length:
                    (folder / name).parent.mkdir(parents=True, exist_ok=True)
                    with (folder / name).open("ab") as file:
                        if file.tell() != length:
                            file.truncate(length)

    def sync(self, inventory: Inventory) -> None:
        """Make this node's copy outlast a loss of power, or raise `OSError`."""
        model = self.folder(inventory).parent
        for path in model.rglob("*"):
            descriptor = os.open(path, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            except OSError:
                # The kernel reports a failed write once, and goes on giving the unwritten bytes.
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                self.forget_verdicts()
                raise
            finally:
                os.close(descriptor)
        for folder in model, *model.parents[:4]:  # `prepare` may have made any of these.
            if os.access(folder, os.R_OK | os.W_OK):
                sync_folder(folder)

    def trim(self, inventory: Inventory) -> None:
        """Undo what would make a reader refuse this node's copy, though every piece is right."""
        folder, sizes = self.folder(inventory), dict(inventory.files)
        for name, size in sizes.items():
            if (path := folder / name).exists() and path.stat().st_size != size:
                os.truncate(path, size)
        if INDEX not in sizes and (folder / INDEX).exists():
            (folder / INDEX).unlink()

    def make_room(self, size: int) -> None:
        """Prune until so many more bytes leave the reserve free, or raise `OSError`."""
        if size and self._short(size) > 0:
            with self._lock:
                self.prune(self._short(size))
            if (short := self._short(size)) > 0:
                lack = f"it needs {size / 1e6:,.1f} MB, and {short / 1e6:,.1f} MB must be freed"
                raise OSError(errno.ENOSPC, f"the disk is too full: {lack}")

    def _short(self, size: int) -> int:
        disk = shutil.disk_usage(self._root)
        return size + min(RESERVE_BYTES, int(disk.total * RESERVE_SHARE)) - disk.free

    def prune(self, short: int = 0) -> None:
        with self._lock, suppress(OSError):
            stored = [
                Stored(
                    model.name,
                    sum(512 * path.lstat().st_blocks for path in model.rglob("*")),
                    (model / INVENTORY).stat().st_mtime,
                )
                for model in self._models()
            ]
            # With no word of what is needed, as before a loader has spoken, all of it may be.
            keep = self._keep or [each.digest for each in stored]
            for name in to_prune(stored, keep, self._setup.budget_bytes, short, self._unfinished):
                shutil.rmtree(self._root / name / "files", ignore_errors=True)
                shutil.rmtree(self._root / name)  # Its inventory last, which marks it as ours.


def _stored_bytes(place: Place) -> int:
    """How much of a piece is not a hole. A hole was never written, or else is stored zeros."""
    at, end = place.piece.offset, place.piece.offset + place.piece.size
    stored = 0
    with place.path.open("rb", buffering=0) as file:
        if file.seek(0, os.SEEK_END) < end:
            raise OSError(errno.ENXIO, "the file is cut short")
        with suppress(OSError):  # There is no more data.
            while (start := file.seek(at, os.SEEK_DATA)) < end:
                at = min(end, file.seek(start, os.SEEK_HOLE))
                stored += at - start
    return stored


@cache
def _digest_of_zeros(size: int) -> str:
    return digest(*[bytes(READ_BYTES)] * (size // READ_BYTES), bytes(size % READ_BYTES))
