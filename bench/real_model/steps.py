"""Times the native kernel by kind of step, in one process and with no server.

Contexts have 192 tokens. `products` leaves out the logits. GFLOP/s and GB/s count only the weights.
"""

import argparse
import importlib
import time
from pathlib import Path

import numpy as np

from ringserve.backends.answer import Options
from ringserve.backends.llama import kernel, native_engine
from ringserve.backends.llama.native_engine import Operation
from ringserve.backends.reference import sequence_table
from ringserve.backends.registry import backend_for
from ringserve.rows import MAX_BATCH_ROWS, SAMPLE
from ringserve.weights.pinning import resolve_model

BLOCKS = 1200
PRODUCTS = Operation.PRODUCT, Operation.ADD_PRODUCT, Operation.GATED_PRODUCT
ATTENTION = Operation.ATTEND, Operation.ATTEND_LAST


def run(whole, table):
    whole.run([(table, np.empty((len(table), whole._engine._x.strides[0]), np.uint8))])


def prefilled(whole, length, first_block):
    options, blocks = Options(1, temperature=0), range(first_block, BLOCKS)
    table = sequence_table(np.arange(length) + 300, options, blocks)
    table["session"] = table["seat"] = first_block
    run(whole, table)
    table["flags"][-1] = SAMPLE
    return table


def seconds(whole, table):
    """Of the whole step, its products, its attention and its logits."""
    engine = whole._engine
    steps = engine._steps[: engine._starts[-1]]
    x = np.random.default_rng(0).standard_normal(engine._x[: len(table)].shape, np.float32)
    runs, sampled = (
        native_engine.kernel.take(engine._model, table),
        np.count_nonzero(table["flags"]),
    )
    times = [time.perf_counter()]
    for work in (
        lambda: run(whole, table),
        lambda: engine._run(steps[np.isin(steps[:, 0], PRODUCTS)], x, runs),
        lambda: engine._run(steps[np.isin(steps[:, 0], ATTENTION)], x, runs),
        lambda: sampled and engine.logits(x[:sampled]),
    ):
        work()
        times.append(time.perf_counter())
    return np.diff(times)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    parser.add_argument("--precision", default="auto")
    parser.add_argument(
        "--build", choices=kernel.BUILDS, default=kernel.kernel.__name__.split(".")[-1]
    )
    parser.add_argument("--repeats", type=int, default=5)
    args = parser.parse_args()
    native_engine.kernel = importlib.import_module(f"{kernel.__package__}.{args.build}")
    folder = resolve_model(args.model, Path.cwd())
    backend = backend_for(folder)
    pin = backend.pin(folder, {"precision": args.precision})
    whole = backend.load(folder, pin, range(pin.layers), blocks=BLOCKS, device="", settings={})
    config = whole._engine._config
    inner = 2 * (config.query_size + config.key_size) + 3 * config.intermediate_size
    weights = pin.layers * config.hidden_size * inner
    rows = np.concatenate([prefilled(whole, 192, 1 + 12 * stream)[-1:] for stream in range(64)])
    cases = {f"a token of {streams} streams": [rows[:streams]] for streams in (1, 8, 16, 32, 64)}
    cuts = range(MAX_BATCH_ROWS, 2000, MAX_BATCH_ROWS)
    cases["a prompt of 2,000"] = np.split(prefilled(whole, 2000, 800), cuts)
    print("| step | ms | products | attention | logits | products' GFLOP/s | GB/s |")
    for name, tables in cases.items():
        repeats = [sum(seconds(whole, table) for table in tables) for _ in range(args.repeats)]
        times = [min(each) for each in zip(*repeats, strict=True)]
        rates = (
            2 * weights * each / times[1] / 1e9 for each in (sum(map(len, tables)), len(tables))
        )
        print("", name, *(f"{1e3 * s:.1f}" for s in times), *map(round, rates), "", sep=" | ")


if __name__ == "__main__":
    main()
