"""Reading a model folder and checking it against a pin, for any back end."""

import hashlib
import json
import os
import stat
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from safetensors import SafetensorError, safe_open

from ringserve.backends.features import RULES
from ringserve.backends.interface import ModelError, Pin

CONFIG = "config.json"
WEIGHTS = "model.safetensors"
INDEX = "model.safetensors.index.json"
USUAL_FILES = (
    *(CONFIG, INDEX, WEIGHTS, "adapter_config.json", "generation_config.json", "tokenizer.json"),
    *("tokenizer_config.json", "special_tokens_map.json", "added_tokens.json"),
    *("chat_template.jinja", "additional_chat_templates/tool_use.jinja"),
)
"""All that the built-in back ends read, besides the shards that an index names."""

_LENGTH_BYTES = 8
_MAX_HEADER_BYTES = 100_000_000
_LFS_POINTER = b"version https://git-lfs"
WEIGHT_SUFFIXES = (".bin", ".gguf", ".pt", ".pth", ".onnx", ".safetensors")

T = TypeVar("T")


class ChangedError(ModelError):
    def __init__(self, file: Path | str) -> None:
        super().__init__(
            f"{file} changed while the model was being read; try again once all of it is in place"
        )


class _Index(msgspec.Struct):
    weight_map: dict[str, str]


class Stored(msgspec.Struct, frozen=True):
    """A tensor's entry in the header of a safetensors file."""

    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]
    """Its start and its end, counted from the header's end."""


def is_present(path: Path) -> bool:
    """A file that cannot be read is still there, and reading it tells why."""
    try:
        path.lstat()
    except OSError as error:
        return not isinstance(error, FileNotFoundError | NotADirectoryError)
    return True


def read_bytes(path: Path, count: int = -1) -> bytes:
    try:
        with path.open("rb") as file:
            data = file.read(count)
    except OSError as error:
        raise ModelError(f"cannot read {path}: {error.strerror}{_cure(path, error)}") from error
    if data.startswith(_LFS_POINTER):
        raise ModelError(f"{path} is only a Git LFS pointer; run `git lfs pull` in its folder")
    return data


def check_readable(path: Path) -> None:
    read_bytes(path, len(_LFS_POINTER))


def _cure(path: Path, error: OSError) -> str:
    if isinstance(error, PermissionError):
        target = Path(os.path.realpath(path)) if os.path.islink(path) else path
        nearest = next(each for each in (target, *target.parents) if os.path.exists(each))
        found = nearest.stat()
        return (
            f"; {nearest} has the mode {stat.S_IMODE(found.st_mode):04o} and the owner "
            f"{found.st_uid}: let user {os.geteuid()} read it, as with `chmod a+rX`"
        )
    if isinstance(error, FileNotFoundError) and path.is_symlink():
        return (
            f"; it is a link to {path.readlink()}, which is not here: "
            "copy the folder with the links' targets, as with `cp -rL`"
        )
    return ""


def lack_of_weights(names: Iterable[str]) -> str:
    """Say why a folder with these files has no weights that can be loaded."""
    problem = f"it has neither {WEIGHTS} nor {INDEX}"
    others = sorted(name for name in names if name.endswith(WEIGHT_SUFFIXES))
    if not others:
        return f"{problem}; `check --config-only` sizes a plan without them"
    if others[0].endswith(".safetensors"):
        return f"{problem}; rename {others[0]} if it is the whole model, or else add the index"
    return f"{problem}; convert {others[0]} with `save_pretrained` in transformers"


def read_index(folder: Path) -> dict[str, str]:
    """Each tensor's file, if the folder has an index."""
    path = folder / INDEX
    if not is_present(path):
        return {}
    return convert(parse_object(path, read_bytes(path)), _Index, str(path)).weight_map


def parse_object(path: Path, data: bytes) -> dict[str, Any]:
    try:
        value = json.loads(data)
    except ValueError as error:
        raise ModelError(f"{path} is not JSON: {error}") from error
    if not isinstance(value, dict):
        raise ModelError(f"{path} does not hold a JSON object")
    return value


def refuse_unknown(path: Path, values: Mapping[str, Any], known: Container[str]) -> None:
    """A setting that nothing here reads may change what `transformers` computes."""
    if unknown := [key for key, value in values.items() if key not in known and value is not None]:
        raise ModelError(
            f"{path}: ringserve does not support {', '.join(unknown)}; "
            "remove what has no bearing on the model's answers"
        )


def read_config(folder: Path) -> dict[str, Any]:
    return parse_object(folder / CONFIG, read_bytes(folder / CONFIG))


def convert(values: Mapping[str, Any], shape: type[T], source: str) -> T:
    try:
        return msgspec.convert(values, shape)
    except msgspec.ValidationError as error:
        raise ModelError(f"{source}: {error}") from error


@contextmanager
def open_tensors(path: Path, framework: str) -> Iterator[Any]:
    check_readable(path)  # The library calls any file that it cannot open missing.
    try:
        file = safe_open(path, framework)
    except SafetensorError as error:
        raise ModelError(f"{path} is cut short or damaged; copy it again: {error}") from error
    except OSError as error:
        raise ModelError(f"cannot read {path}: {error}") from error
    try:
        with file:
            yield file
    except (OSError, SafetensorError) as error:
        raise ModelError(f"cannot read {path}: {error}") from error


def read_header(path: Path) -> tuple[int, dict[str, Stored]]:
    """Return a header's size and entries. The library checks them, but tells no offsets."""
    with open_tensors(path, "numpy"), path.open("rb") as file:
        return parse_header(path, lambda offset, size: os.pread(file.fileno(), size, offset))


def parse_header(path: Path, read: Callable[[int, int], bytes]) -> tuple[int, dict[str, Stored]]:
    """`read` takes an offset and a size."""
    length = int.from_bytes(read(0, _LENGTH_BYTES), "little")
    header = parse_object(path, read(_LENGTH_BYTES, min(length, _MAX_HEADER_BYTES)))
    header.pop("__metadata__", None)
    return _LENGTH_BYTES + length, convert(header, dict[str, Stored], str(path))


def digest(*parts: bytes | memoryview) -> str:
    state = hashlib.sha256()
    for part in parts:
        state.update(part)
    return state.hexdigest()[:32]


def check_digest(pin: Pin, path: Path, name: str, found: str) -> None:
    if found != (pinned := pin.digests.get(name)):
        what = path if name == path.name else f"tensor {name} in {path}"
        raise ModelError(f"{what} is not the pinned one: its digest is {found}, not {pinned}")


def check_rules(pin: Pin) -> None:
    if pin.rules != RULES:
        theirs = f"version {pin.rules}" if pin.rules else "a release before 0.8.0"
        raise ModelError(
            f"the generation pins the rules of {theirs}, and this node has only version {RULES}; "
            "load its plan again, with the same release on every node"
        )


def has_arithmetic(pin: Pin, found: str) -> bool:
    """An arithmetic is a list of parts, and a pin may leave the last ones open."""
    return f"{found}, ".startswith(f"{pin.arithmetic}, ")


def check_arithmetic(pin: Pin, found: str) -> None:
    if not has_arithmetic(pin, found):
        raise ModelError(
            f"this host's arithmetic ({found}) differs from the generation's ({pin.arithmetic})"
        )
