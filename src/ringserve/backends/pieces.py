"""Takes a model folder's inventory, and compares a folder with one."""

import hashlib
import os
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from ringserve.backends.folder import (
    INDEX,
    USUAL_FILES,
    WEIGHT_SUFFIXES,
    ChangedError,
    is_present,
    read_header,
    read_index,
)
from ringserve.backends.interface import Backend, ModelError, Pin
from ringserve.backends.inventory import DELTA, MAX_PIECE_BYTES, Inventory, Piece
from ringserve.system.files import stamp

MANIFEST = "ringserve-manifest.json"
"""The output of `plan manifest`, if that is published beside the model."""
MAX_PIECES = 150_000
SEPARATE_TENSORS = 4096
"""A model with more has neighbours joined into about this many runs. Listed one by one, the 73,000
tensors of a large mixture of experts would fit in no manifest or message."""
HASHING_THREADS = 8
READ_BYTES = 1 << 20
TRAINER_STATE = re.compile(
    r"(optimizer|optim_states|scheduler|scaler|rng_state|random_states|training_args)"
    r"[^/]*\.(pt|pth|bin|pkl|safetensors)$"
)
"""The files that trainers save beside a checkpoint. They are no part of the model."""
_NO_PART = re.compile(
    r"(.*/)?(openvino_|ggml-|tokenizer|sampler|dl_state|recipe_state).*|.*\.(gguf|onnx)"
    r"|(.*/)?(checkpoint-|global_step)\d+/.*|.*/adapter_model\.\w+"
)
USUAL_SPARE = re.compile(
    rf"((pytorch_)?model|consolidated)(_fsdp|[-._](\d+|of|[bf]p?\d+))*\.\w+|{_NO_PART.pattern}"
)
"""The names of a whole model in another format, and of other files that hold no part of one."""
SMALLEST_COPY = 1 / 16
"""Of a model's size. That is 2 bits for each weight of 32."""
LFS_POINTER_BYTES = 140

_Run = tuple[int, int, Sequence[int], str]
"""A start and an end within a file, the layers that need those bytes, and the tensor's name."""


def read_range(path: Path, offset: int, size: int) -> Iterator[bytes]:
    """The bytes end early if the file does."""
    with path.open("rb", buffering=0) as file:
        file.seek(offset)
        while size and (data := file.read(min(size, READ_BYTES))):
            size -= len(data)
            yield data


def digest_of(path: Path, offset: int, size: int, read: Callable[[], None] = lambda: None) -> str:
    """`read` is called after each read, as a sign that the disk still answers."""
    state = hashlib.sha256()
    for data in read_range(path, offset, size):
        state.update(data)
        read()
    return state.hexdigest()[:32]


def has_more(folder: Path, inventory: Inventory, pieces: Collection[Piece]) -> bool:
    """Whether a reader would meet more than these pieces: a longer file, or an unpinned index."""
    files = {inventory.files[piece.file] for piece in pieces}
    try:
        has_grown = any((folder / name).stat().st_size != size for name, size in files)
    except OSError:
        return True
    return has_grown or (INDEX not in dict(inventory.files) and is_present(folder / INDEX))


def lacks(folder: Path, pin: Pin, layers: Collection[int]) -> bool:
    """Whether fetching would give this folder's node anything that it does not have there."""
    if not (inventory := pin.inventory):
        return False
    try:
        return has_more(folder, inventory, inventory.needed(layers)) or not all(
            digest_of(folder / inventory.path(piece), piece.offset, piece.size) == piece.digest
            for piece in inventory.needed(layers)
        )
    except OSError:
        return True


def _stamp_of(path: Path) -> object:
    with suppress(OSError, ValueError):
        return stamp(path)
    return None


def names_read(folder: Path) -> set[str]:
    """The files that a built-in back end looks for, whether or not they are there."""
    with suppress(ModelError):  # The back end says what is wrong with an index.
        return {*USUAL_FILES, *map(os.path.normpath, read_index(folder).values())}
    return set(USUAL_FILES)


def weight_files(names: Iterable[str]) -> list[str]:
    """Those at the top of a folder. For subfolders, see `loose_parts`."""
    found = (name for name in names if name.endswith(WEIGHT_SUFFIXES) and name.isprintable())
    return sorted(n for n in found if "/" not in n and n[0] != "." and not TRAINER_STATE.search(n))


def loose_parts(sizes: Mapping[str, int], read: Collection[str]) -> set[str]:
    """Unread weight files, at any depth, that are too small to be the model again, such as a head.

    The files of one folder that have one suffix count together, since they may be shards.
    """
    kinds: dict[tuple[Path, str], set[str]] = defaultdict(set)
    for name in sizes.keys() - read:
        path = Path(name)
        if weight_files([path.name]) and sizes[name] > LFS_POINTER_BYTES:
            kinds[path.parent, path.suffix].add(name)
    least = SMALLEST_COPY * sum(sizes.get(name, 0) for name in read)
    small = (names for names in kinds.values() if sum(sizes[name] for name in names) < least)
    return {name for names in small for name in names if not _NO_PART.fullmatch(name)}


def sizes_in(folder: Path) -> dict[str, int]:
    sizes = {}
    for name in stamps_in(folder):
        with suppress(OSError, ValueError):  # A trainer may be deleting its old checkpoints.
            sizes[name] = (folder / name).stat().st_size
    return sizes


def stamps_in(folder: Path) -> dict[str, object]:
    """By file. These differ once anything that a back end might read has been written."""
    names = names_read(folder)
    with suppress(OSError):  # The back end says what is wrong with the folder.
        names.update(walk(folder))
    return {name: _stamp_of(folder / name) for name in names}


@contextmanager
def unchanging(folder: Path) -> Iterator[set[str]]:
    """Refuse a model that changes meanwhile. Add the files that were read to the set."""
    before, read = stamps_in(folder), names_read(folder)
    try:
        yield read
    finally:  # A file that is being written also looks damaged, but the change is the cause.
        for name in sorted(read):
            if _stamp_of(folder / name) != before.get(name):
                raise ChangedError(folder / name)


def take_inventory(backend: Backend, folder: Path, pin: Pin) -> Inventory:
    try:
        return _take(folder, backend.parts(folder, pin), range(pin.layers))
    except OSError as error:
        raise ModelError(f"cannot read {error.filename}: {error.strerror}") from error
    except ValueError as error:
        raise ModelError(f"{folder}: {error}") from error


def _take(
    folder: Path, parts: Mapping[str, Mapping[str, Sequence[int]]] | None, layers: range
) -> Inventory:
    files = [(name, (folder / name).stat().st_size) for name in sorted(parts or walk(folder))]
    joined = 1 + sum(map(len, (parts or {}).values())) // SEPARATE_TENSORS
    audiences: dict[tuple[int, ...], int] = {}
    cuts: list[tuple[int, int, int, int, str]] = []
    for index, (name, size) in enumerate(files):
        if parts and parts[name]:
            runs = _tensor_runs(folder / name, parts[name], joined)
        else:
            runs = [(0, size, layers if name.endswith(".safetensors") else (), "")]
        for start, end, readers, tensor in runs:
            audience = audiences.setdefault(tuple(readers), len(audiences))
            for at in range(start, end, MAX_PIECE_BYTES):
                cuts.append((index, at, min(MAX_PIECE_BYTES, end - at), audience, tensor))
    if len(cuts) > MAX_PIECES:
        raise ValueError(f"it has over {MAX_PIECES:,} files and tensors")

    def piece(file: int, offset: int, size: int, audience: int, tensor: str) -> Piece:
        digest = digest_of(folder / files[file][0], offset, size)
        return Piece(file, offset, size, digest, audience, tensor)

    with ThreadPoolExecutor(HASHING_THREADS) as threads:
        pieces = tuple(threads.map(lambda cut: piece(*cut), cuts))
    return Inventory(tuple(files), tuple(audiences), pieces)


def walk(folder: Path, above: frozenset[Path] = frozenset()) -> Iterator[str]:
    """Every file that can be read and named, but for hidden ones and a trainer's state."""
    above |= {folder.resolve()}
    for path in folder.iterdir():
        name = path.name
        if name.startswith(".") or not (name.isprintable() and os.access(path, os.R_OK)):
            continue
        if path.is_dir() and path.resolve() not in above:  # A link may lead back up.
            yield from (f"{name}/{inner}" for inner in walk(path, above))
        elif path.is_file() and name not in (MANIFEST, DELTA) and not TRAINER_STATE.search(name):
            yield name


def _tensor_runs(path: Path, tensors: Mapping[str, Sequence[int]], joined: int) -> list[_Run]:
    """The header, and these tensors. A run has up to `joined` that the same layers need."""
    data, header = read_header(path)
    groups: list[list[str]] = []
    before = None
    for name in sorted(tensors, key=lambda name: header[name].data_offsets):
        start, end = header[name].data_offsets
        if before != (start, tensors[name]) or len(groups[-1]) == joined:
            groups.append([])
        groups[-1].append(name)
        before = end, tensors[name]
    runs: list[_Run] = [(0, data, sorted({at for each in tensors.values() for at in each}), "")]
    by_first = {names[0]: names for names in groups}
    for names in filter(None, map(by_first.get, tensors)):
        start, end = header[names[0]].data_offsets[0], header[names[-1]].data_offsets[1]
        more = f" and the next {len(names) - 1}" if names[1:] else ""
        runs.append((data + start, data + end, tensors[names[0]], names[0] + more))
    return runs
