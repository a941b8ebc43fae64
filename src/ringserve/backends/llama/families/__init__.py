"""What sets each family of models apart. A family is a file here, named for its `model_type`."""

import importlib
import pkgutil
from typing import Any

from msgspec import Struct

NAMES = [module.name for module in pkgutil.iter_modules(__path__)]


class Mixture(Struct, frozen=True):
    """How a family with experts names their tensors and settings."""

    module: str
    """Holds the router `gate`, and `experts.N`."""
    matrices: tuple[str, str, str]
    """An expert's gate, up and down projections."""
    settings: dict[str, str]
    """For each setting in config.json, the field of `config.Experts` that it gives."""


class Family(Struct, frozen=True):
    defaults: dict[str, Any] = {}
    """What `transformers` takes for a missing setting, where that is not as for Llama."""
    only: dict[str, Any] = {}
    """Settings that `transformers` ignores, each with the value that says what it does anyway."""
    qkv_bias: bool = False
    head_norms: bool = False
    """Each query and each key is normed before it is rotated."""
    window_is_optional: bool = False
    """`sliding_window` counts only with `use_sliding_window`."""
    mixture: Mixture | None = None
    tokenizer_class: str = "TokenizersBackend"
    """What `transformers` takes if the folder declares none."""
    ignores_declared_class: bool = False
    """`transformers` takes that class whatever the folder declares."""


def family_named(model_type: str) -> Family:
    family: Family = importlib.import_module(f"{__name__}.{model_type}").FAMILY
    return family
