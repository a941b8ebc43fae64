"""A Hugging Face model folder: its small files, and the tensors that each slice needs.

- Every file and tensor that is read goes into the pin, or is checked against it. An optional file
  that the pin lacks is not read. So no host can answer from other bytes.
- Pinning refuses a folder that could be read in two ways, and weights that cannot be a model's.
  Both would otherwise load without a fault, and then give wrong answers.
"""

import functools
import itertools
import math
import os
import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from ringserve.backends import folder as files
from ringserve.backends.folder import INDEX, WEIGHTS, is_present
from ringserve.backends.interface import ModelError, Pin
from ringserve.backends.llama import IN_BF16
from ringserve.backends.llama.config import GENERATION_SETTINGS, check_settings, parse_config
from ringserve.backends.llama.fp8 import ACTIVATION_SCALES, E4M3, SCALE, SCALE_LIMIT
from ringserve.backends.llama.tensors import (
    EMBEDDING,
    OUTPUT,
    Layer,
    Shapes,
    Tensor,
    join_layer,
    layer_shapes,
    slice_shapes,
)
from ringserve.backends.memory import dtype_named
from ringserve.backends.pieces import (
    HASHING_THREADS,
    USUAL_SPARE,
    loose_parts,
    names_read,
    sizes_in,
    weight_files,
)
from ringserve.backends.text.files import GENERATION_CONFIG, TOKENIZER

ADAPTER = "adapter_config.json"

_FLOATS = {"BF16": "bfloat16", "F16": "float16", "F32": "float32"}
_SCALED = {"F8_E4M3": E4M3}
_ROTARY_TABLES = "rotary_emb.inv_freq", "rotary_emb.cos_cached", "rotary_emb.sin_cached"
_UNREAD = *_ROTARY_TABLES, *ACTIVATION_SCALES
"""Tensors that are ignored on purpose. The tables are computed, and activations stay unscaled."""
_RENAMED = "consolidated"
"""Mistral's format has other names for tensors."""
_NO_WEIGHT = re.compile("scale|rotary|rope")


class _Place(NamedTuple):
    """Where a tensor is stored, and as what."""

    path: Path
    name: str
    kind: str
    shape: tuple[int, ...]
    start: int
    end: int

    def read(self) -> Tensor:
        """Return its bytes. The library cannot give FP8 to numpy."""
        try:
            data = np.fromfile(self.path, np.uint8, self.end - self.start, offset=self.start)
        except OSError as error:
            raise ModelError(f"cannot read {self.path}: {error.strerror}") from error
        if len(data) < self.end - self.start:
            raise ModelError(f"{self.path} is cut short or damaged; copy it again")
        return data


class Checkpoint:
    """Reads a folder. With a pin it checks each copy that it makes; without, it notes digests."""

    def __init__(self, folder: Path, pin: Pin | None, kept: Mapping[str, Tensor] = {}) -> None:
        """`kept` has the bytes of files that need not be read again."""
        self.folder = folder
        self.pin = pin
        if pin:
            files.check_rules(pin)
        self._kept = kept
        self._places = functools.cache(_places)
        self.digests: dict[str, str] = {}
        written = self.object(files.CONFIG)
        if pin is None:
            check_settings(folder / files.CONFIG, written)
        self.config = parse_config(folder / files.CONFIG, written)
        if pin:
            self.config = replace(self.config, bf16=IN_BF16 in pin.arithmetic)
        stored = set(pin.digests) if pin else self._survey()
        tied = self.config.tie_word_embeddings
        self.embedding_name = (
            OUTPUT if tied and stored & {EMBEDDING, OUTPUT} == {OUTPUT} else EMBEDDING
        )
        # A stored output head wins over `tie_word_embeddings`, as it does in `transformers`.
        self.output_name = EMBEDDING if tied and OUTPUT not in stored else OUTPUT

    def file(self, name: str) -> bytes | None:
        """Return a file's bytes, or None for an optional file that the model lacks."""
        path = self.folder / name
        present = name in self.pin.digests if self.pin else is_present(path)
        if not present and name != files.CONFIG:
            return None
        data = self._kept[name].tobytes() if name in self._kept else files.read_bytes(path)
        self._account(path, name, files.digest(data))
        return data

    def object(self, name: str) -> dict[str, Any]:
        data = self.file(name)
        return {} if data is None else files.parse_object(self.folder / name, data)

    def shapes(self, layers: range) -> Shapes:
        return slice_shapes(self.config, layers, self.embedding_name, self.output_name)

    def tensor(self, name: str, shape: tuple[int, ...]) -> Tensor:
        return dict(self.tensors({name: shape}))[name]

    def tensors(self, shapes: Shapes, only: Sequence[str] = ()) -> Iterator[tuple[str, Tensor]]:
        """Read these tensors. They have all been checked only once the iteration has ended."""
        for entry, names in itertools.groupby(only or shapes, _pinned_name):
            digests, paths, kinds = [], set(), set()
            for name in names:
                place = self._place(name)
                tensor = _read(place, name, shapes)
                if self.pin is None:
                    _check_sound(place.path, name, tensor)
                digests.append(files.digest(place.kind.encode(), tensor.view(np.uint8).data))
                paths.add(place.path)
                if place.kind in _FLOATS and not name.endswith(SCALE):
                    kinds.add(place.kind)
                yield name, tensor
            if len(kinds) > 1:  # The engines keep a layer's experts in one array.
                raise ModelError(f"{self.folder}: {entry} mix {' and '.join(sorted(kinds))}")
            digest = digests[0] if entry in shapes else files.digest("".join(digests).encode())
            self._account(Path(os.path.commonpath(list(paths))), entry, digest)

    def check(self, layers: range) -> int:
        """Read all the tensors that a slice would, keep none of them, and return their size."""
        shapes = self.shapes(layers)
        groups = [(entry, list(names)) for entry, names in itertools.groupby(shapes, _pinned_name)]
        if self.pin is None:  # The order of a pin's digests must not depend on the threads.
            self.digests |= {entry: "" for entry, _ in groups}

        def size(names: list[str]) -> int:
            return sum(tensor.nbytes for _, tensor in self.tensors(shapes, names))

        with ThreadPoolExecutor(HASHING_THREADS) as threads:
            return sum(threads.map(size, (names for _, names in groups)))

    def is_bf16(self, name: str) -> bool:
        if not (self.pin and self.pin.is_outline):
            return self._place(name).kind == "BF16"
        return self._stated_type == "bfloat16"

    def parts(self) -> dict[str, dict[str, list[int]]]:
        assert self.pin
        parts: dict[str, dict[str, list[int]]] = {}
        small = set(self.pin.digests)
        for layer in range(self.pin.layers):
            for name in self.shapes(range(layer, layer + 1)):
                small.discard(_pinned_name(name))
                shard = parts.setdefault(os.path.normpath(self._shards.get(name, WEIGHTS)), {})
                shard.setdefault(self._place(name).name, []).append(layer)
        return parts | {name: {} for name in small | ({INDEX} if self._shards else set())}

    def layer(self, index: int) -> Layer:
        return join_layer(self.config, index, dict(self.tensors(layer_shapes(self.config, index))))

    @functools.cached_property
    def _stated_type(self) -> str:
        written = self.object(files.CONFIG)
        return str(written.get("dtype") or written.get("torch_dtype"))

    @functools.cached_property
    def _shards(self) -> dict[str, str]:
        """Each tensor's file. An index that has outlived all its shards counts for nothing."""
        shards = {_whole_name(name): file for name, file in files.read_index(self.folder).items()}
        present = any(is_present(self.folder / shard) for shard in set(shards.values()))
        return shards if present or not is_present(self.folder / WEIGHTS) else {}

    def _path_of(self, tensor: str) -> Path:
        return self.folder / self._shards.get(tensor, WEIGHTS)

    def _place(self, tensor: str) -> _Place:
        path = self._path_of(tensor)
        if tensor not in self._places(path):
            raise ModelError(f"{path} lacks the tensor {tensor}")
        return self._places(path)[tensor]

    def _survey(self) -> set[str]:
        """Check what can be checked without reading a weight, and return the tensors' names."""
        folder = self.folder
        if (folder / ADAPTER).exists():
            raise ModelError(f"{folder / ADAPTER}: adapters are not supported; merge it first")
        generation = self.object(GENERATION_CONFIG)
        files.refuse_unknown(folder / GENERATION_CONFIG, generation, GENERATION_SETTINGS)
        if not (self._shards or is_present(folder / WEIGHTS)):
            raise ModelError(f"{folder}: {files.lack_of_weights(p.name for p in folder.glob('*'))}")
        if not is_present(folder / TOKENIZER):
            raise ModelError(
                f"{folder} has no {TOKENIZER}; `AutoTokenizer.save_pretrained` in transformers "
                "writes one from tokenizer.model, or from vocab.json and merges.txt"
            )
        shards = set(self._shards.values()) or {WEIGHTS}
        stored: set[str] = set()
        for shard in sorted(shards):
            for name in self._places(folder / shard):
                if self._path_of(name) != folder / shard:
                    raise ModelError(f"{folder / shard} holds {name}, against {INDEX}")
                stored.add(name)
        if shards != {WEIGHTS} and is_present(folder / WEIGHTS) and not self._is_copy(stored):
            raise ModelError(
                f"{folder} has both {WEIGHTS} and the shards that {INDEX} lists, and they differ; "
                "remove the ones that are out of date"
            )
        used = slice_shapes(self.config, range(self.config.num_hidden_layers), EMBEDDING, OUTPUT)
        for name in sorted(stored - used.keys()):
            if name.endswith(".experts.down_proj"):
                raise ModelError(
                    f"{folder} holds {name}, but each expert needs tensors of its own; "
                    "`save_pretrained` in transformers writes those by default"
                )
            if not name.endswith(_UNREAD):
                raise ModelError(f"{folder} holds {name}, for which {files.CONFIG} has no place")
        loose = loose_parts(sizes_in(folder), read := names_read(folder))
        for spare in sorted({*weight_files({p.name for p in folder.glob("*")} - read), *loose}):
            _check_spare(folder / spare, stored, {*used, *stored}, is_loose=spare in loose)
            if spare.startswith(_RENAMED):
                _check_size(folder / spare, map(self._place, stored), math.prod(used[OUTPUT]))
        if self.config.tie_word_embeddings and {EMBEDDING, OUTPUT} <= stored:
            embedding = self.tensor(EMBEDDING, used[EMBEDDING])
            if np.array_equal(embedding, self.tensor(OUTPUT, used[OUTPUT])):
                stored.remove(OUTPUT)
                del self.digests[OUTPUT]
        return stored

    def _is_copy(self, names: set[str]) -> bool:
        """Whether the single file holds just what the shards do."""
        held = self._places(self.folder / WEIGHTS)
        return held.keys() == names and all(
            np.array_equal(held[name].read(), self._place(name).read()) for name in names
        )

    def _account(self, path: Path, name: str, digest: str) -> None:
        if self.pin:
            files.check_digest(self.pin, path, name, digest)
        self.digests[name] = digest


def _check_spare(path: Path, stored: set[str], known: set[str], *, is_loose: bool) -> None:
    """Refuse a weight file that is not read, unless it is the same model again."""
    held: set[str] = set()
    if not path.name.startswith(_RENAMED):
        with suppress(ModelError):  # Only its name can speak for a pickle or a Git LFS pointer.
            held = {name for name in _places(path) if not name.endswith(_UNREAD)}
    is_whole = all(name in held or name.endswith(_UNREAD) for name in stored)
    if is_loose or held - known or not (is_whole or USUAL_SPARE.fullmatch(path.name)):
        raise ModelError(
            f"{path} holds {min(held - known or held, default='weights')}, which would not be "
            "used; if the model is whole without that file, load a folder that lacks it"
        )


def _check_size(path: Path, own: Iterable[_Place], output_size: int) -> None:
    """Refuse a spare copy with more weights than the model, whatever it calls its tensors.

    It may spell out an output head that the model ties to its embedding.
    """
    try:
        more = _weights_in(_places(path).values()) - _weights_in(own)
    except ModelError:
        return
    if more > 0 and more != output_size:
        raise ModelError(
            f"{path} holds {more:,} more weights than the model, which would not be used; "
            "if the model is whole without that file, load a folder that lacks it"
        )


def _weights_in(places: Iterable[_Place]) -> int:
    """Formats differ in their scales and rotary tables, so those do not count."""
    return sum(math.prod(each.shape) for each in places if not _NO_WEIGHT.search(each.name))


def _places(path: Path) -> dict[str, _Place]:
    data, header = files.read_header(path)
    places: dict[str, _Place] = {}
    for name, entry in header.items():
        if f"model.{name}" in header:  # That one counts, as in `transformers`.
            continue
        start, end = entry.data_offsets
        place = _Place(path, name, entry.dtype, entry.shape, data + start, data + end)
        if (other := places.setdefault(_whole_name(name), place)) is not place:
            raise ModelError(f"{path} holds both {name} and {other.name}; remove one")
    return places


def _whole_name(stored: str) -> str:
    """A model that was saved without its output head has no `model.` before its tensors' names.

    A scale multiplies its weights, whether it is called `weight_scale` or `weight_scale_inv`.
    """
    name = stored.replace(".weight_scale_inv", ".weight_scale")
    return f"model.{name}" if name.startswith(("embed_tokens.", "layers.", "norm.")) else name


def _pinned_name(tensor: str) -> str:
    """A layer's experts share one digest. With one each, a pin could outgrow a message."""
    return "".join(tensor.partition(".experts")[:2])


def _read(place: _Place, name: str, shapes: Shapes) -> Tensor:
    shape = shapes[name]
    kinds = _SCALED if name + SCALE in shapes else _FLOATS
    # Publishers store one scale with the shape (), (1,) or (1, 1).
    padded = (*place.shape, *[1] * (len(shape) - len(place.shape)))
    if place.kind not in kinds or padded != shape:
        raise ModelError(
            f"tensor {place.name} in {place.path} is {place.kind} of shape {place.shape}, "
            f"but {files.CONFIG} calls for {' or '.join(kinds)} of shape {shape}"
        )
    tensor: Tensor = place.read().view(dtype_named(kinds[place.kind]))
    return tensor.reshape(shape)


def _check_sound(path: Path, name: str, tensor: Tensor) -> None:
    # A float's bits sort as its size does, and NaN's last. Integers need no interpreter lock.
    size, sign = tensor.itemsize, 1 << 8 * tensor.itemsize - 1
    positive, negative = (int(tensor.view(f"{kind}{size}").max(initial=0)) for kind in "iu")
    largest = np.array(max(positive, negative % sign), f"u{size}").view(tensor.dtype).astype(float)
    if not np.isfinite(largest):
        raise ModelError(f"tensor {name} in {path} holds NaN or infinity")
    if name.endswith(SCALE) and largest >= SCALE_LIMIT:
        raise ModelError(f"tensor {name} in {path} holds a scale of {SCALE_LIMIT} or more")
    # Trained models do have projections of zeros. A file with a hole in it zeroes these too.
    if "_proj." not in name and ".experts." not in name and not largest:
        raise ModelError(f"tensor {name} in {path} is all zeros")
