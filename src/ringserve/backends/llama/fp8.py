"""Weights in FP8, as `quantization_config` describes them.

A weight is its stored number times its block's scale, rounded to float32. Activations stay in
float32, as when `transformers` dequantizes a model, so their scales are not read. A scheme that
changes anything but the precision of the weights and of their inputs is refused.
"""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any, Literal

import numpy as np
import regex
from msgspec import Meta, Struct

from ringserve.backends.folder import convert
from ringserve.backends.interface import Array, Floats, ModelError
from ringserve.backends.memory import dtype_named

E4M3 = "float8_e4m3fn"
SCALE = "_scale"
"""Follows a matrix's name in the name of its scales."""
ACTIVATION_SCALES = ".input_scale", ".input_scale_ub", ".activation_scale"
SCALE_LIMIT = 256
"""The native kernel multiplies each scale by 2^120, and that must stay finite."""
MATCH_LIMIT_S = 1
"""For matching one module's name. Publishers' lists take under a millisecond."""

_Block = tuple[Annotated[int, Meta(ge=1)], Annotated[int, Meta(ge=2, multiple_of=2)]]
_WHOLE = 0


class Fp8(Struct, frozen=True):
    block: tuple[int, int]
    """The outputs and the inputs that share a scale. 0 means all of them."""
    modules: str = ""
    """A pattern that matches the projections that are in FP8."""

    def scale_shape(self, module: str, shape: tuple[int, ...]) -> tuple[int, ...] | None:
        """Return None for a projection that is not in FP8."""
        if not self._covers(module):
            return None
        cuts = [divmod(size, step or size) for size, step in zip(shape, self.block, strict=True)]
        if any(rest for _, rest in cuts):
            raise ModelError(f"FP8 blocks of {self.block} do not divide {module}, of shape {shape}")
        return tuple(count for count, _ in cuts)

    def _covers(self, module: str) -> bool:
        for _ in range(2):  # The limit is in wall time, so a host's pause may end the first try.
            with suppress(TimeoutError):
                return bool(regex.match(self.modules, module, timeout=MATCH_LIMIT_S))
        raise ModelError(f"quantization_config: a pattern takes over {MATCH_LIMIT_S} s on {module}")


class _Strict(Struct, forbid_unknown_fields=True):
    """A field of type `Any` has no bearing on the weights."""


class _Plain(_Strict, tag_field="quant_method", tag="fp8"):
    weight_block_size: _Block | None = None
    modules_to_not_convert: list[str] = []
    ignored_layers: list[str] = []
    fmt: Literal["e4m3"] = "e4m3"
    scale_fmt: Literal["float"] = "float"
    expert_dtype: Literal["fp8"] = "fp8"
    activation_scheme: Any = None
    dequantize: Any = None

    def scheme(self) -> Fp8:
        skipped = self.modules_to_not_convert or self.ignored_layers
        return Fp8(self.weight_block_size or (_WHOLE, _WHOLE), _all_but(skipped))


class _Fbgemm(_Strict, tag_field="quant_method", tag="fbgemm_fp8"):
    modules_to_not_convert: list[str] = []
    activation_scale_ub: Any = None

    def scheme(self) -> Fp8:
        return Fp8((1, _WHOLE), _all_but(self.modules_to_not_convert))


class _Weights(_Strict):
    type: Literal["float"]
    strategy: Literal["tensor", "channel", "block"]
    num_bits: Literal[8] = 8
    block_structure: _Block | None = None
    symmetric: bool = True
    dynamic: bool = False
    observer: Any = None
    observer_kwargs: Any = None

    def __post_init__(self) -> None:
        if self.dynamic or not self.symmetric:
            raise ValueError("weights must be symmetric, and not dynamic")

    @property
    def block(self) -> tuple[int, int]:
        return self.block_structure or (1 if self.strategy == "channel" else _WHOLE, _WHOLE)


class _Group(_Strict):
    targets: list[str]
    weights: _Weights
    format: Literal["float-quantized", "naive-quantized"] = "float-quantized"
    input_activations: Any = None


class _Sparsity(Struct):
    """Zeros that are stored like any other weight. The other fields only count them."""

    format: Literal["dense"]


class _CompressedTensors(_Strict, tag_field="quant_method", tag="compressed-tensors"):
    format: Literal["float-quantized", "naive-quantized"]
    config_groups: dict[str, _Group]
    ignore: list[str] = []
    quantization_status: Literal["compressed", "frozen"] = "compressed"
    sparsity_config: _Sparsity | None = None
    global_compression_ratio: Any = None
    version: Any = None

    def __post_init__(self) -> None:
        if len({group.weights.block for group in self.config_groups.values()}) != 1:
            raise ValueError("all config_groups must scale their weights alike")

    def scheme(self) -> Fp8:
        def pattern(target: str) -> str:
            if target == "Linear":
                return ""
            return target[3:] if target.startswith("re:") else f"{regex.escape(target)}$"

        groups = list(self.config_groups.values())
        targets = "|".join(pattern(each) for group in groups for each in group.targets)
        ignored = "".join(f"(?!{pattern(each)})" for each in self.ignore)
        return Fp8(groups[0].weights.block, f"{ignored}(?:{targets})")


def parse_scheme(path: Path, written: Any) -> Fp8:
    methods: Any = _Plain | _Fbgemm | _CompressedTensors
    problem = f"{path}: this quantization_config is not supported"
    scheme: Fp8 = convert(_without_blanks(written), methods, problem).scheme()
    try:
        regex.compile(scheme.modules)
    except (regex.error, RecursionError) as error:
        raise ModelError(f"{problem}: a module's pattern is malformed: {error}") from error
    return scheme


def _without_blanks(value: Any) -> Any:
    """Publishers write out each option that they do not use, as null or as an empty table."""
    if not isinstance(value, dict):
        return value
    return {key: _without_blanks(each) for key, each in value.items() if each not in (None, {})}


def _all_but(modules: Sequence[str]) -> str:
    """As in `transformers`, each is a pattern for a module or its parent, or the end of a name."""
    return "".join(rf"(?!(?:{each})(?:(?<=\.)|\.|$)|.*{regex.escape(each)}$)" for each in modules)


def with_scales(values: Array, scales: Array) -> Array:
    """Make a matrix of records, each with a scale and the inputs of one output that share it.

    Its rows can then be joined, padded and interleaved like those of any other matrix.
    """
    outputs, groups = len(values), scales.shape[1]
    record = [("scale", np.float32), ("values", np.uint8, (values.shape[1] // groups,))]
    matrix: Array = np.empty((outputs, groups), record)
    matrix["scale"] = scales.repeat(outputs // len(scales), axis=0)
    matrix["values"] = values.view(np.uint8).reshape(outputs, groups, -1)
    return matrix


def widened(tensor: Array) -> Floats:
    """Return a tensor in float32, whether or not it comes from `with_scales`."""
    if not tensor.dtype.names:
        return tensor.astype(np.float32)
    values = tensor["values"].view(dtype_named(E4M3))
    weights: Floats = values.astype(np.float32) * tensor["scale"][..., None]
    return weights.reshape(*tensor.shape[:-1], -1)
