"""Finds the back end that serves a model. Each is imported only when it is asked for."""

import functools
import importlib
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, TypeVar, cast

from msgspec import UNSET
from msgspec.structs import replace

from ringserve.backends.features import RULES, Features
from ringserve.backends.folder import CONFIG, check_rules, read_config
from ringserve.backends.footprint import Footprint
from ringserve.backends.interface import Array, Backend, Layout, ModelError, Pin, Slice, Tokenizer
from ringserve.backends.llama import IN_BF16, families

NEEDS_EXTRA = 'install the llama or the torch extra: pip install ".[llama]"'
ENTRY_POINTS = "ringserve.backends"
"""Other packages register a `Backend` class here, under each `model_type` that it serves."""

T = TypeVar("T")

_BUILT_IN = {
    "stand-in": "ringserve.backends.stand_in.backend:StandIn",
    **dict.fromkeys(families.NAMES, "ringserve.backends.llama.backend:Llama"),
}


def preload() -> None:
    """Import the back ends that start no thread, so that forked stages share their code."""
    backend_named("stand-in").charges({})  # This compiles the reader of its settings.


@functools.cache
def backend_named(name: str) -> Backend:
    """Return the back end for a `model_type`, which is also what `Pin.backend` holds."""
    module, _, attribute = (_BUILT_IN.get(name) or _entry_point(name)).partition(":")
    try:
        found = getattr(importlib.import_module(module), attribute)
        backend: Backend = found() if name in _BUILT_IN else adapted(found)
    except ImportError as error:
        advice = f"; {NEEDS_EXTRA}" if name in _BUILT_IN else ""
        raise ModelError(f"the back end for {name!r} is missing: {error}{advice}") from error
    return backend


def is_built_in(name: object) -> bool:
    return str(name) in _BUILT_IN


def backend_for(folder: Path) -> Backend:
    name = read_config(folder).get("model_type")
    if not isinstance(name, str):
        raise ModelError(f"{folder / CONFIG} has no model_type")
    return backend_named(name)


def footprint(folder: Path, pin: Pin, layers: range, device: str) -> Footprint:
    backend = backend_named(pin.backend)
    layout = backend.layout(folder, pin, layers)
    sizes = layers.start, layers.stop - 1, device, layout.weight_bytes, layout.block_bytes
    if free_and_total := backend.device_memory(device):
        return Footprint(*sizes, "device", *free_and_total)
    return Footprint(*sizes, "counted" if backend.simulated else "host")


def precision(pin: Pin) -> str:
    """The value of a plan's `precision` that the pin has, or empty text if there is no choice."""
    if pin.backend != "llama":
        return ""
    return "bfloat16" if IN_BF16 in pin.arithmetic else "float32"


def renewed(pin: Pin) -> Pin:
    """The pin of the same weights under this release's rules. It reads no file.

    A later release's pin stays as it is, and nodes refuse it.
    """
    if pin.backend == "stand-in":
        return pin
    if pin.rules is UNSET:
        from ringserve.backends import earlier_pins

        return earlier_pins.renewed(pin)
    return replace(pin, rules=max(pin.rules, RULES))


class _OwnMemory:
    """Adapts a plug-in whose `load` keeps weights and cache to itself, so that nothing is kept."""

    load: Any

    def memory_bytes(self, folder: Path, pin: Pin, layers: range, blocks: int) -> int:
        return 0

    def layout(self, folder: Path, pin: Pin, layers: range) -> Layout:
        empty, one_block = (self.memory_bytes(folder, pin, layers, blocks) for blocks in (0, 1))
        return Layout((), empty, one_block - empty)

    def read_weights(self, folder: Path, pin: Pin, layers: range) -> Iterable[tuple[str, Array]]:
        return ()

    def open_slice(self, *what: Any, weights: object, cache: object, **how: Any) -> Slice:
        loaded: Slice = self.load(*what, **how)
        return loaded


def adapted(plug_in: type[Backend]) -> Backend:
    """Give a plug-in the protocol's defaults for what it leaves out, and pin the rules for it."""

    def lacks(name: str) -> bool:
        """A class that declares the protocol inherits its empty methods."""
        return getattr(plug_in, name, None) in (None, getattr(Backend, name, None))

    names = ("memory_bytes", "layout", "read_weights", "open_slice") if lacks("open_slice") else ()
    methods = {name: getattr(_OwnMemory, name) for name in names if lacks(name)}
    given: Any = type(plug_in.__name__, (plug_in, Backend), methods)

    def pin(self: Any, folder: Path, settings: Mapping[str, Any]) -> Pin:
        made: Pin = super(whole, self).pin(folder, settings)
        return replace(made, rules=RULES)

    def tokenizer(self: Any, folder: Path, pin: Pin) -> Tokenizer:
        check_rules(pin)
        made: Tokenizer = super(whole, self).tokenizer(folder, pin)
        names = "random_seed", "has_chat", "features"
        if features := getattr(made, "features", None):
            optional = "think_tags", "silent_tokens"
            features = _completed(features, {name: getattr(Features, name) for name in optional})
            made = cast(Tokenizer, _Completed(made, {"features": features}))
        return _completed(made, {name: getattr(Tokenizer, name) for name in names})

    def open_slice(self: Any, folder: Path, pin: Pin, layers: range, **how: Any) -> Slice:
        check_rules(pin)
        made: Slice = super(whole, self).open_slice(folder, pin, layers, **how)
        return _completed(made, dict.fromkeys(("attach", "wait"), lambda *_: None))

    wrappers = {"pin": pin, "tokenizer": tokenizer, "open_slice": open_slice}
    whole: Any = type(given.__name__, (given,), wrappers)
    return cast(Backend, whole())


def _completed(made: T, defaults: dict[str, Any]) -> T:
    missing = {name: default for name, default in defaults.items() if not hasattr(made, name)}
    return cast(T, _Completed(made, missing)) if missing else made


class _Completed:
    """A plug-in's object with more attributes. The object itself may be frozen, or have slots."""

    def __init__(self, made: object, more: dict[str, Any]) -> None:
        self.__dict__.update(more)
        self.__made = made

    def __getattr__(self, name: str) -> Any:
        return getattr(self.__made, name)


def _entry_point(name: str) -> str:
    # Scanning the installed packages is too slow to do for the built-in back ends.
    from importlib.metadata import entry_points

    found = entry_points(group=ENTRY_POINTS)
    if name not in found.names:
        known = ", ".join(sorted({*_BUILT_IN, *found.names}))
        raise ModelError(f"no back end serves the model_type {name!r}; installed: {known}")
    return found[name].value
