"""A node's weights on disk. Every call may block, so the helper makes them on threads.

The depot has a folder for each model, named by its inventory's digest. In it are the inventory, and
`files`: the model's own files, with holes where other hosts' tensors would be. So any back end
reads it as it would the operator's folder.

Nothing records what is whole: a piece counts once its bytes have been hashed. So a crash or a power
loss needs no repair. The operator's folders are only ever read.
"""

import errno
import os
import re
import shutil
import threading
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from ringserve.backends.inventory import Inventory, Piece
from ringserve.backends.pieces import digest_of
from ringserve.protocol.plan.schema import model_folder
from ringserve.protocol.weights import Share, Shares
from ringserve.system import clock
from ringserve.system.files import stamp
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
        self._places: dict[str, dict[Place, None]] = {}
        """By digest, where a piece may be."""
        self._listed: set[tuple[Path, str]] = set()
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
        self._keep = shares.keep
        for share in shares.shares:
            self._list(self.folder(share.inventory), share.inventory)
            self._list(self.own_folder(share), share.inventory)

    def _list(self, folder: Path, inventory: Inventory) -> None:
        if (key := (folder, inventory.digest())) not in self._listed:
            paths = [folder / name for name, _ in inventory.files]
            for piece in inventory.pieces:
                self._places.setdefault(piece.digest, {})[Place(paths[piece.file], piece)] = None
            self._listed.add(key)

    def _models(self) -> list[Path]:
        found = (each for each in self._root.glob("*") if re.fullmatch("[0-9a-f]{32}", each.name))
        # Safeguard: only what was fetched is pruned
        return [each for each in found if (each / INVENTORY).exists() and not each.is_symlink()]

    def list_earlier_models(self) -> None:
        """Their unchanged tensors need not be sent again."""
        for model in self._models():
            with suppress(OSError, msgspec.DecodeError):
                found = msgspec.json.decode((model / INVENTORY).read_bytes(), type=Inventory)
                self._list(model / "files", found)

    def holds(self, place: Place) -> bool:
        path, piece = place
        try:
            now = stamp(path)
            then, verdict = self._verdicts.get(place, ((), False))
            if then not in (None, now):
                unwritten = path.is_relative_to(self._root) and _has_hole(place)
                verdict = not unwritten and piece.digest == digest_of(
                    path, piece.offset, piece.size, self.note_activity
                )
                if self._verdicts.get(place) != (None, True):
                    self._verdicts[place] = now, verdict
        except OSError:
            return False
        return verdict

    def find(self, digest: str) -> Place | None:
        return next(filter(self.holds, list(self._places.get(digest, ()))), None)

    def wrote(self, place: Place) -> None:
        self._verdicts[place] = None, True

    def forget_verdicts(self) -> None:
        self._verdicts = {}

    def prepare(self, inventory: Inventory, missing: Sequence[Piece]) -> None:
        """Make room for these pieces, and the files that they go in, or raise `OSError`."""
        folder = self.folder(inventory)
        with self._lock:
            self._root.mkdir(mode=0o700, parents=True, exist_ok=True)
            size = sum(piece.size for piece in missing)
            self.prune(self._short(size))
            # Safeguard: a fetch never fills the disk
            if size and (short := self._short(size)) > 0:
                lack = f"it needs {size / 1e6:,.1f} MB, and {short / 1e6:,.1f} MB must be freed"
                raise OSError(errno.ENOSPC, f"the disk is too full: {lack}")
            folder.mkdir(parents=True, exist_ok=True)
            (folder.parent / INVENTORY).write_bytes(msgspec.json.encode(inventory))
            used = {piece.file for piece in missing}
            for index, (name, length) in enumerate(inventory.files):
                if index in used or not length:
                    (folder / name).parent.mkdir(parents=True, exist_ok=True)
                    with (folder / name).open("ab") as file:
                        if file.tell() != length:
                            file.truncate(length)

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
            for digest in to_prune(stored, keep, self._setup.budget_bytes, short):
                shutil.rmtree(self._root / digest / "files", ignore_errors=True)
                shutil.rmtree(self._root / digest)  # Its inventory last, which marks it as ours.


def _has_hole(place: Place) -> bool:
    """In a file of the depot, that part was never written, so hashing it would be in vain."""
    with place.path.open("rb", buffering=0) as file:
        return file.seek(place.piece.offset, os.SEEK_HOLE) < place.piece.offset + place.piece.size
