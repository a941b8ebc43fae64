"""Times a stage's whole step against the bare layers of a kernel with no checksum, step by step.

    python journal/experiments/checks_in_turn.py MODEL_DIR THREADS UNCHECKED_KERNEL.so

That kernel is built with `return 0` as the body of `term` in checksum.h.
"""

import itertools
import runpy
import sys
import tempfile
from importlib import util
from pathlib import Path

import numpy as np

from ringserve.backends.answer import Options
from ringserve.backends.llama import _kernel, engine, native_engine
from ringserve.backends.reference import sequence_table
from ringserve.backends.registry import backend_for
from ringserve.host.agent.pool import Pool

bench = runpy.run_path(str(Path(__file__).parents[2] / "bench/step.py"))
model, threads = Path(sys.argv[1]), int(sys.argv[2])
spec = util.spec_from_file_location("_kernel", sys.argv[3])
spec.loader.exec_module(unchecked := util.module_from_spec(spec))
pool = Pool(backend_for(model).pin(model, {}).row_bytes)


def stage(kernel, layers):
    engine._kernel = native_engine._kernel = kernel
    with tempfile.TemporaryDirectory() as scratch:
        return kernel, bench["Stage"](model, layers, threads, pool, Path(scratch))


stages = [stage(_kernel, range(1)), stage(unchecked, range(1, 13)), stage(_kernel, range(13, 25))]


def step(table):
    pool.write_table(0, len(table), table.tobytes())
    times = []
    for kernel, each in stages:
        engine._kernel = native_engine._kernel = kernel
        times.append(each.step(len(table)))
    return times[1][1], times[2][0]


def sequence(seat, length):
    count = -(-length // 16)
    blocks = list(range(seat * count, (seat + 1) * count))
    table = sequence_table(np.arange(length) + seat, Options(1), blocks)
    table["seat"] = seat
    return table


def report(name, times):
    bare, whole = np.array(times).T * 1e3
    cost = np.median(whole / bare) - 1
    print(f"{threads} {name:12} {np.median(bare):7.2f} {np.median(whole):7.2f} {cost:+.1%}")


for streams, length in bench["DECODES"]:
    tables = np.stack([sequence(seat, length + 64) for seat in range(streams)])
    for table, start in itertools.product(tables, range(0, length, 256)):
        step(table[:length][start : start + 256])
    report(f"{streams} of {length}", [step(rows) for rows in tables.T[length:]])
report("prompt", [step(sequence(0, 256)) for _ in range(9)])
