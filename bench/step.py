"""Times one stage's step with all its checks, beside the slice's own `run`.

    python bench/step.py MODEL_DIR [--layers 12] [--threads 1]

It prints each median in ms, and a digest of the output, by which releases can be compared.
"""

import argparse
import itertools
import mmap
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
from xxhash import xxh3_64

from ringserve.backends.answer import Options
from ringserve.backends.reference import sequence_table
from ringserve.backends.registry import backend_for
from ringserve.host.agent.pool import Pool
from ringserve.host.stage import weights
from ringserve.host.stage.blocks import Blocks, cache_bytes
from ringserve.host.stage.core import StageCore
from ringserve.host.stage.messages import Run
from ringserve.protocol.fence import RingId
from ringserve.rows import MAX_BATCH_ROWS, blocks_for
from ringserve.usage import record

RING = RingId(1, 1, "bench")
BLOCKS = 2048
STEPS = 48
DECODES = [(1, 256), (1, 2048), (4, 256), (16, 256), (64, 64)]
"""Streams, and the tokens that each has."""


def shared(size):
    return memoryview(mmap.mmap(-1, size))


class Stage:
    """A step loop, with this as its I/O."""

    now = staticmethod(time.perf_counter)

    def __init__(self, folder, layers, threads, pool, scratch):
        backend = backend_for(folder)
        settings = {} if backend.simulated else {"threads": threads}
        what = folder, backend.pin(folder, {}), layers
        layout = backend.layout(*what)
        data = b"".join(weights.pack(layout, backend.read_weights(*what)))
        packed = shared(len(data))
        packed[:] = data
        blocks = Blocks(shared(cache_bytes(layout, BLOCKS)), layout, BLOCKS)
        memory = {"weights": weights.unpack(packed)[1], "cache": blocks.planes}
        own = backend.open_slice(*what, **memory, blocks=BLOCKS, device="", settings=settings)
        self._run, own.run = own.run, self._timed_run
        check = weights.checker(packed, ThreadPoolExecutor(threads).map)
        self._core = StageCore(RING, own, check, blocks, self)
        self._arena, self._is_first = pool.arena, not layers.start
        (path := scratch / f"{layers.start}.record").write_bytes(record.empty(b""))
        self.record = record.Record(path).add

    def _timed_run(self, batches):
        started = self.now()
        tokens = self._run(batches)
        self._run_s = self.now() - started
        return tokens

    def lease_until(self):
        return float("inf")

    def cancel_announcement(self):
        pass

    def batch(self, buffer, rows):
        return self._arena.table(buffer, rows), self._arena.rows(buffer, rows)

    async def wait_for_device(self, started, rows, slowdown):
        pass

    def step(self, rows):
        started = self.now()
        with suppress(StopIteration):
            self._core.run(Run(RING, 1, [(0, rows, 0)], 1, is_first=self._is_first)).send(None)
        return self.now() - started, self._run_s


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("model", type=Path)
    parser.add_argument("--layers", type=int, default=12, help="after a first stage of one")
    parser.add_argument("--threads", type=int, default=1)
    args = parser.parse_args()
    pool = Pool(backend_for(args.model).pin(args.model, {}).row_bytes)
    with tempfile.TemporaryDirectory() as scratch:
        first, timed = (
            Stage(args.model, layers, args.threads, pool, Path(scratch))
            for layers in (range(1), range(1, 1 + args.layers))
        )
    digest, sessions = xxh3_64(), itertools.count(1)

    def sequence(seat, length):
        count = blocks_for(length)
        ids = np.arange(length) * 7 % 250 + seat
        table = sequence_table(ids, Options(1), list(range(seat * count, (seat + 1) * count)))
        table["seat"], table["session"] = seat, next(sessions)
        return table

    def step(table):
        pool.write_table(0, len(table), table.tobytes())
        first.step(len(table))
        seconds = timed.step(len(table))
        digest.update(pool.arena.rows(0, len(table)).data)
        return seconds

    def report(name, times):
        whole, run = (1e3 * statistics.median(each) for each in zip(*times, strict=True))
        print(f"{name:22} step {whole:8.3f}  run {run:8.3f}  {digest.hexdigest()}", flush=True)

    for streams, length in DECODES:
        tables = np.stack([sequence(seat, length + STEPS) for seat in range(streams)])
        for table, start in itertools.product(tables, range(0, length, MAX_BATCH_ROWS)):
            step(table[:length][start : start + MAX_BATCH_ROWS])
        report(f"{streams} streams of {length}", [step(rows) for rows in tables.T[length:]])
    report("a prompt of 256", [step(sequence(0, MAX_BATCH_ROWS)) for _ in range(9)])


if __name__ == "__main__":
    main()
