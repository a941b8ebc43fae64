"""`ringserve bench`: run a workload, check every answer and print the figures."""

import argparse
import json
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from ringserve.backends.reference import Reference
from ringserve.bench import options, report
from ringserve.bench.progress import say
from ringserve.bench.record import Record, merge, read_record
from ringserve.bench.run import Run, Settings
from ringserve.bench.score import score
from ringserve.bench.target import Target, served_model, throwaway
from ringserve.bench.workloads import WORKLOADS
from ringserve.cli.options import add_cluster, add_json
from ringserve.errors import RingserveError

WRONG_SHOWN = 5


def add_arguments(parser: argparse.ArgumentParser) -> None:
    choices = parser.add_subparsers(dest="workload", metavar="WORKLOAD", required=True)
    for name, (summary, _) in WORKLOADS.items():
        workload = choices.add_parser(name, help=summary, description=summary)
        add_json(workload)
        add_cluster(workload)
        workload.add_argument("--save", type=Path, metavar="FILE", help="keep the raw record")
        options.add_traffic(workload)
        options.add_own_cluster(workload)
        options.add_running_cluster(workload)
    joined = choices.add_parser("merge", help="score the saved records of one run's shards")
    joined.add_argument("records", type=Path, nargs="+", metavar="FILE")
    add_json(joined)


def run(args: argparse.Namespace) -> None:
    if args.workload == "merge":
        record = merge([read_record(path) for path in args.records])
    else:
        try:
            record = _measure(args)
        except OSError as error:
            raise RingserveError(str(error)) from error
    figures = score(record)
    print(json.dumps(figures) if args.json else report.summary(figures))
    if record.wrong:
        shown = "\n".join(record.wrong[:WRONG_SHOWN])
        raise RingserveError(f"{len(record.wrong)} of {record.checked} answers are wrong:\n{shown}")
    if not record.checked:
        raise RingserveError("no request was answered")


def _measure(args: argparse.Namespace) -> Record:
    settings = options.settings_from(args)
    if args.save:
        args.save.touch()  # A bad path must fail before the run, not after it.
    say(f"{args.workload}, seed {settings.traffic.seed}")
    with _work_folder(args.keep) as work:
        with _target(args, settings, work) as target:
            measured = Run(settings, target, work)
            measured.measure()
        record = measured.check()
    if args.save:
        args.save.write_bytes(msgspec.json.encode(record))
    return record


@contextmanager
def _work_folder(keep: Path | None) -> Iterator[Path]:
    if keep:
        keep.mkdir(parents=True)
        yield keep.resolve()
    else:
        with tempfile.TemporaryDirectory(prefix="ringserve-bench-") as folder:
            yield Path(folder)


@contextmanager
def _target(args: argparse.Namespace, settings: Settings, work: Path) -> Iterator[Target]:
    command = [args.command] if args.command else [sys.executable, "-m", "ringserve"]
    if settings.shape:
        say("starting a cluster")
        up = ["--gateways", str(args.gateways), *(["--encrypt-rows"] if args.encrypt_rows else [])]
        seed = settings.traffic.seed
        with throwaway(command, work, settings.shape, up, seed=seed, tenants=args.tenants) as own:
            yield own
        return
    weights, urls, keys = dict(args.weights), tuple(args.url), tuple(args.api_key)
    for folder in weights.values():
        Reference(folder)  # So must a bad model folder.
    model = served_model(urls[0], keys)
    yield Target(command, args.cluster, urls, model, keys, weights, args.reload_plan)
