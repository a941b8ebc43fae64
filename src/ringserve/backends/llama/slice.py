"""A Llama model's layers with their cache, and the checks of the memory that they read."""

from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from ringserve.backends.checked import DAMAGED_STATE, Constants
from ringserve.backends.interface import (
    DAMAGED_WEIGHTS,
    Array,
    ByLayer,
    DamagedError,
    Floats,
    Plane,
    Token,
    completed,
)
from ringserve.backends.llama.checkpoint import Checkpoint
from ringserve.backends.llama.config import rotary_table
from ringserve.backends.llama.engine import ALL_LAYERS, Cache, Weights, engine_class, sums_of
from ringserve.backends.sampling.sampler import Sampler
from ringserve.backends.text.vocabulary import Vocabulary
from ringserve.rows import BLOCK_ROWS, MAX_BATCH_ROWS, SAMPLE, Rows, Table, joined
from ringserve.system import clock


class LlamaSlice:
    def __init__(
        self,
        checkpoint: Checkpoint,
        layers: range,
        weights: Mapping[str, Array],
        cache: Sequence[Plane],
        threads: int,
    ) -> None:
        config = checkpoint.config
        self.sampling_s = self.stopped_s = 0.0
        self._attachments: list[bytes] = []
        self._each_layer = [slice(index, index + 1) for index in range(len(layers))]
        self._embedding = part_of(weights, "embedding")
        self._cache = Cache(config, cache)
        self.relink = self._cache.relink
        self._stored: list[tuple[Table, list[Floats]]] = []
        head = part_of(weights, "head")
        self._sampler = Sampler(Vocabulary(checkpoint), self._cache) if head else None
        parts = [part_of(weights, str(layer)) for layer in layers]
        rotary = rotary_table(config)
        self._rotary: Weights = {"rows": rotary, "sums": sums_of(rotary)}
        self._engine = engine_class()(config, parts, head, self._cache, rotary, threads)
        self.checks_memory = self._engine.stored is None
        if not self.checks_memory:
            self.word_rows = _word_rows(self._cache, cache)
            self.earlier_blocks = self._cache.chains
            self.holds_last_run = self._holds_last_run

    def attach(self, data: bytes) -> None:
        self._attachments.append(data)

    def run(self, batches: Sequence[tuple[Table, Rows]]) -> list[list[Token]]:
        return completed(self._run(batches, [ALL_LAYERS]))

    def run_by_layer(self, batches: Sequence[tuple[Table, Rows]]) -> ByLayer:
        return self._run(batches, self._each_layer)

    def _run(self, batches: Sequence[tuple[Table, Rows]], groups: Sequence[slice]) -> ByLayer:
        """Other runs may come between two groups of layers, so its state is all in this frame."""
        # Joined batches share one pass over the weights, which is most of a small batch's cost.
        table = joined(table for table, _ in batches)
        own_table = Constants(table)
        if self._embedding:
            x = _checked(self._embedding, table["token"], DAMAGED_WEIGHTS).astype(np.float32)
        else:
            x = np.concatenate([rows.view(np.float32) for _, rows in batches])
        tokens: list[Token] = []
        stored: list[tuple[Table, list[Floats]]] = []
        attachments, self._attachments = self._attachments, []
        started, layers_s, stopped_s = clock.now(), 0.0, 0.0
        self._attach(attachments)  # A grammar is compiled while the layers run.
        for part in _passes(table):
            self._cache.link(table[part])
            stored.append((table[part], []))
            for layers in groups:
                if layers is not ALL_LAYERS and (part.start or layers.start):
                    started -= clock.now()
                    yield x, table, tokens, attachments
                    started += clock.now()
                entered, ran_s = clock.now(), self._engine.processor_s()
                x[part] = self._engine.forward(table[part], x[part], layers)
                stored[-1][1].extend(self._engine.stored or ())
                layers_s += clock.now() - entered - self._engine.experts_s
                ran_s = self._engine.processor_s() - ran_s
                stopped_s += max(0, clock.now() - entered - ran_s)
            chosen = part.start + np.flatnonzero(table["flags"][part] & SAMPLE)
            if self._sampler and len(chosen):
                if ALL_LAYERS not in groups:  # A step in between has made the sampler forget them.
                    self._attach(attachments)
                tokens += self._sampler.sample(table[chosen], self.logits(x[chosen]))
            self._cache.check_links(table[part])
        _checked(self._rotary, table["position"], DAMAGED_STATE)
        own_table.check()
        if self._sampler:
            self._sampler.end_step()
        self._stored, self.stopped_s = stored, stopped_s
        self.sampling_s = clock.now() - started - layers_s
        results = []
        for entries, rows in batches:
            rows.view(np.float32)[:] = x[: len(rows)]
            x = x[len(rows) :]
            count = np.count_nonzero(entries["flags"] & SAMPLE)
            results.append(tokens[:count])
            del tokens[:count]
        return results

    def _attach(self, attachments: Sequence[bytes]) -> None:
        if self._sampler:
            for data in attachments:
                self._sampler.attach(data)

    def _holds_last_run(self) -> bool:
        tables, passes = zip(*self._stored, strict=True)
        # Of the rows that share a slot, only the last is still there.
        slots, from_end = np.unique(np.concatenate(tables)["slot"][::-1], return_index=True)
        blocks, offsets = np.divmod(slots, BLOCK_ROWS)
        for layer, *parts in zip(self._cache.entries, *passes, strict=True):
            found = layer.reshape(*layer.shape[:3], BLOCK_ROWS, -1)[blocks, :, :, offsets]
            if found.tobytes() != np.concatenate(parts)[::-1][from_end].tobytes():
                return False
        return True

    def wait(self, started: float, rows: int, slowdown: float) -> None:
        pass

    def logits(self, x: Floats) -> Floats:
        return self._engine.logits(x)


def part_of(weights: Mapping[str, Array], part: str) -> Weights:
    prefix = f"{part}/"
    return {name.removeprefix(prefix): weights[name] for name in weights if name.startswith(prefix)}


def _checked(summed: Weights, indexes: Array, damage: str) -> Array:
    """Some rows of a table that has a checksum for each."""
    rows: Array = summed["rows"][indexes]
    if sums_of(rows).tobytes() != summed["sums"][indexes].tobytes():
        raise DamagedError(damage)
    return rows


def _passes(table: Table) -> Iterator[slice]:
    """Divide a step's rows so that no two of one pass share a slot, as those of two probes do."""
    start = 0
    slots: set[int] = set()
    for row, slot in enumerate(table["slot"].tolist()):
        if slot in slots or len(slots) == MAX_BATCH_ROWS:
            yield slice(start, row)
            start, slots = row, set()
        slots.add(slot)
    yield slice(start, len(table))


def _word_rows(cache: Cache, planes: Sequence[Plane]) -> list[Array]:
    """See `Slice`. PyTorch's keys lie row after row in a block, as values do."""
    rows = np.arange(BLOCK_ROWS, dtype=np.uint8)
    layer = np.empty(cache.entries[0].shape[1:], np.uint8)
    layer[:] = np.repeat(rows, layer[0, 0].size // BLOCK_ROWS)
    sums = np.resize(rows, planes[-1].shape[1] // 4)
    return [rows[:1], rows, *[layer.ravel()] * len(cache.entries), sums]
