"""A stage on ringserve's own native kernel, and the frame that carries a batch between stages.

A frame is one flat array of lanes: a head (row count, microseconds of stage time so far, copy of
the weights), a table (block, position, token id, "sample here" and the previous block, for each
row) and then the rows. The first stage gets a frame without rows. The last stage returns the head
and a (word code, token id) pair per sample.
"""

import time
import zlib
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import xxhash

from ringserve.backends.stand_in._kernel import run_layers
from ringserve.backends.stand_in.weights import Lanes, read_tensors, tensor_names
from ringserve.system.linux import wake_on_time

LANES = 4096
HEAD = 3
COLUMNS = 5
BLOCKS = 1 << 21
SYLLABLES = [c + v for c in "bdfghjklmnprstvz" for v in "aeio"]
# For the kernel: an entry's size; where it has position, token, slot and previous slot; and the
# rows in a cache block. The table names blocks, so each counts as one row.
LAYOUT = (4 * COLUMNS, 4, 8, 0, 16, 1)


@dataclass(frozen=True)
class Plan:
    folder: Path
    stages: int
    layers: int
    batch_ms: float
    row_us: float
    budget: int
    in_flight: int
    spread: int
    """Waiting prompts are spread over this many batches, within the budget."""

    def model(self, copy: int) -> Path:
        return self.folder / f"copy-{copy}"


def word(code: int) -> str:
    return f" {SYLLABLES[code & 63]}{SYLLABLES[code >> 6 & 63]}{SYLLABLES[code >> 12]}"


def rows_offset(count: int) -> int:
    """Where a frame's rows start: after the table, on a cache line."""
    return (HEAD + COLUMNS * count + 15) & ~15


def frame_lanes(count: int) -> int:
    return rows_offset(count) + count * LANES


def new_buffer(count: int) -> Lanes:
    """Room for a frame of `count` rows, aligned to a cache line."""
    raw = np.zeros(frame_lanes(count) + 16, np.uint32)
    skip = -raw.ctypes.data % 64 // 4
    return raw[skip : skip + frame_lanes(count)]


class Stage:
    """One contiguous slice of layers, in two copies, with the memory of every block."""

    def __init__(self, plan: Plan, index: int) -> None:
        owned = range(index * plan.layers // plan.stages, (index + 1) * plan.layers // plan.stages)
        wake_on_time()
        copies = [read_tensors(plan.model(copy), tensor_names(owned)) for copy in range(2)]
        self.is_first = index == 0
        self.copies = [(each[0] if index == 0 else None, each[-len(owned) :]) for each in copies]
        self.memory = np.zeros((BLOCKS, len(owned)), np.uint32)
        self.is_last = index == plan.stages - 1
        self.batch_s = len(owned) * plan.batch_ms / 1e3
        self.row_s = len(owned) * plan.row_us / 1e6

    def run(self, frame: Lanes) -> Lanes:
        """Run a batch in place, in a frame with room for its rows. Return the part to send on."""
        start = time.perf_counter()
        count = int(frame[0])
        end = frame_lanes(count)
        table, rows = frame[HEAD : HEAD + COLUMNS * count], frame[rows_offset(count) : end]
        run_layers(LAYOUT, table, rows, *self.copies[frame[2]], self.memory)
        if self.is_last:
            pairs: list[int] = []
            for row in table[3::COLUMNS].nonzero()[0].tolist():
                code = xxhash.xxh3_64_intdigest(rows[row * LANES : (row + 1) * LANES]) & 0x3FFFF
                pairs += code, zlib.crc32(word(code).encode())
            end = HEAD + len(pairs)
            frame[0], frame[HEAD:end] = len(pairs) // 2, pairs
        spent, due = time.perf_counter() - start, self.batch_s + count * self.row_s
        frame[1] += round(max(spent, due) * 1e6)
        if spent < due:
            time.sleep(due - spent)
        return frame[:end]
