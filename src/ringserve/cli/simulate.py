"""`ringserve simulate`: run the real cores through seeded faults, on a fake clock."""

import argparse
import os
import secrets
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from ringserve.cli import options
from ringserve.cli.terminal import say, show_result
from ringserve.proof.simulator.run import simulate, write_models
from ringserve.system.errors import RingserveError

SHOWN_FAILURES = 5


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_json(parser)
    count = options.whole_number(1, 10**9)
    parser.add_argument("--runs", type=count, default=100, help="default: %(default)s")
    parser.add_argument("--seed", type=int, help="the first run's seed (default: a fresh one)")
    parser.add_argument("--trace", action="store_true", help="tell the story of one run")
    parser.add_argument("--processes", type=count, default=len(os.sched_getaffinity(0)))


def run(args: argparse.Namespace) -> None:
    first = secrets.randbelow(10**12) if args.seed is None else args.seed
    seeds = range(first, first + (1 if args.trace else args.runs))
    trace = say if args.trace else None
    reached: Counter[str] = Counter()
    failures: dict[int, str] = {}
    seconds = 0.0
    with tempfile.TemporaryDirectory() as folder, ProcessPoolExecutor(args.processes) as pool:
        play = partial(simulate, models=write_models(Path(folder)), trace=trace)
        for done, result in enumerate(pool.map(play, seeds), 1):
            reached += result.reached
            seconds += result.seconds
            if result.failure:
                failures[result.seed] = result.failure
            if sys.stderr.isatty():
                print(f"{done:,} runs, {len(failures)} failed", end="\r", file=sys.stderr)
    summary = {"first_seed": first, "runs": len(seeds), "simulated_s": round(seconds)}
    lines = [f"{count:12,}  {name}" for name, count in sorted(reached.items())]
    for seed, failure in list(failures.items())[:SHOWN_FAILURES]:
        lines += ["", f"Seed {seed}:", *failure.splitlines()]
    lines += ["", f"{len(seeds):,} runs from seed {first}, {seconds / 3600:.1f} simulated hours"]
    show_result(args.json, summary | {"failures": failures, "reached": reached}, *lines)
    if failures:
        replay = f"ringserve simulate --trace --seed {min(failures)}"
        raise RingserveError(f"{len(failures)} runs failed; replay one with `{replay}`")
