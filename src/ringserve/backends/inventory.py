"""Where a model's pinned bytes lie in its files, so that each node can fetch just its own.

A **piece** is a run of bytes with a digest: a small file, a safetensors header, a tensor, or part
of a large one. Its **audience** is the layers whose hosts need it.
"""

import hashlib
from collections.abc import Collection, Iterable, Sequence
from typing import Annotated

from msgspec import Meta, Struct, msgpack

MAX_PIECE_BYTES = 128 << 20
"""The most that one wrong byte or one crash makes a transfer repeat."""
DELTA = "ringserve-delta"
"""The file beside a manifest that holds its deltas. It is no part of the model."""

_Count = Annotated[int, Meta(ge=0, lt=1 << 50)]


class Piece(Struct, frozen=True, array_like=True):
    file: _Count
    """An index into `Inventory.files`."""
    offset: _Count
    size: Annotated[int, Meta(ge=1, le=MAX_PIECE_BYTES)]
    digest: str
    audience: _Count
    """An index into `Inventory.audiences`."""
    tensor: str = ""


class Delta(Struct, frozen=True, array_like=True):
    """A run of the file `DELTA` that turns one piece into another: see `weights.deltas`."""

    target: str
    base: str
    offset: _Count
    size: Annotated[int, Meta(ge=1, le=MAX_PIECE_BYTES)]
    digest: str


class WholeFile(Struct, frozen=True, array_like=True):
    name: str
    size: _Count | None
    sha256: str
    """An old manifest may give no hash, or no size."""
    validator: str = ""
    """The ETag and time that a URL gave for the file when it was loaded."""


def is_within_folder(name: str) -> bool:
    return "\0" not in name and not {"", ".", ".."} & set(name.split("/"))


def check_names(names: Collection[str]) -> None:
    for name in names:
        if not is_within_folder(name):
            raise ValueError(f"the file {name!r} is not within the model's folder")


class Inventory(Struct, frozen=True, omit_defaults=True):
    files: tuple[tuple[str, _Count], ...]
    """Each one's path within the model's folder, and its size."""
    audiences: tuple[tuple[int, ...], ...]
    """An audience with no layers is every node, gateways too."""
    pieces: tuple[Piece, ...]
    copy: str = ""
    """Where a command before 0.11.0 left a URL's files. A loader there passes them on."""
    hub: str = ""
    """The URL of the commit, if the plan's folder is a download from Hugging Face."""
    whole: tuple[WholeFile, ...] = ()
    """Every file of the model, also one that has no piece. Pins before 0.11.0 have none."""
    deltas: tuple[Delta, ...] = ()

    def __post_init__(self) -> None:
        check_names(self.names())
        for piece in self.pieces:
            is_listed = piece.file < len(self.files) and piece.audience < len(self.audiences)
            if not is_listed or piece.offset + piece.size > self.files[piece.file][1]:
                raise ValueError(f"the piece {piece.digest} is not within a listed file")

    def digest(self) -> str:
        """Equal for equal files, wherever they came from."""
        return hashlib.sha256(msgpack.encode((self.files, self.pieces))).hexdigest()[:32]

    def names(self) -> set[str]:
        return {*dict(self.files), *(file.name for file in self.whole)}

    def pieces_of(self, name: str) -> list[Piece]:
        return [piece for piece in self.pieces if self.path(piece) == name]

    def differing(self, other: "Inventory") -> set[str]:
        """The files with other bytes, by their hashes if both have one, or else by their pieces."""
        ours, theirs = ({f.name: f.sha256 for f in each.whole} for each in (self, other))

        def differs(name: str) -> bool:
            if ours.get(name) and theirs.get(name):
                return ours[name] != theirs[name]
            one, two = ([p.digest for p in each.pieces_of(name)] for each in (self, other))
            return one != two

        return set(filter(differs, self.names() | other.names()))

    def audiences_of(self, layers: Collection[int]) -> set[int]:
        held = set(layers)
        return {at for at, each in enumerate(self.audiences) if not each or held.intersection(each)}

    def needed(self, layers: Collection[int]) -> list[Piece]:
        audiences = self.audiences_of(layers)
        return [piece for piece in self.pieces if piece.audience in audiences]

    def deltas_for(self, pieces: Iterable[Piece]) -> dict[Piece, tuple[str, Piece]]:
        """For each that has a delta: its base's digest, and the delta as a piece of `DELTA`."""
        deltas = {delta.target: delta for delta in self.deltas}
        return {
            piece: (d.base, Piece(len(self.files), d.offset, d.size, d.digest, piece.audience))
            for piece in pieces
            if (d := deltas.get(piece.digest))
        }

    def with_deltas(self, pieces: Sequence[Piece]) -> list[Piece]:
        return [*pieces, *(delta for _, delta in self.deltas_for(pieces).values())]

    def path(self, piece: Piece) -> str:
        return self.files[piece.file][0] if piece.file < len(self.files) else DELTA

    def described(self, piece: Piece) -> str:
        return f"tensor {piece.tensor} of {self.path(piece)}" if piece.tensor else self.path(piece)
