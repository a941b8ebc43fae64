"""Reading a model folder and checking it against a pin, for any back end."""

import hashlib
import json
from collections.abc import Container, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from safetensors import SafetensorError, safe_open

from ringserve.backends.features import RULES
from ringserve.backends.interface import ModelError, Pin

CONFIG = "config.json"
WEIGHTS = "model.safetensors"

T = TypeVar("T")


def read_bytes(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise ModelError(f"cannot read {path}: {error.strerror}") from error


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
    try:
        with safe_open(path, framework) as file:
            yield file
    except (OSError, SafetensorError) as error:
        raise ModelError(f"cannot read {path}: {error}") from error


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
    # Safeguard: a pin of other rules is refused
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
