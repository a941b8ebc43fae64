"""`ringserve bench`: run a workload, check every answer and print the figures."""

import argparse
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
import psutil

from ringserve.backends.reference import Reference
from ringserve.cli import bench_control
from ringserve.cli import bench_options as options
from ringserve.cli.options import add_cluster, add_json
from ringserve.cli.terminal import show_result
from ringserve.proof.bench import hosts, report
from ringserve.proof.bench.progress import say
from ringserve.proof.bench.record import Record, merge, read_record
from ringserve.proof.bench.run import Run, Settings
from ringserve.proof.bench.score import score
from ringserve.proof.bench.target import Target, served_model, throwaway
from ringserve.proof.bench.workloads import WORKLOADS
from ringserve.proof.local import RINGSERVE, LocalCluster
from ringserve.system.errors import RingserveError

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
        options.add_hosts_and_faults(workload)
        options.add_running_cluster(workload)
    summary = bench_control.SUMMARY
    bench_control.add_arguments(choices.add_parser("control", help=summary, description=summary))
    joined = choices.add_parser("merge", help="score the saved records of one run's shards")
    joined.add_argument("records", type=Path, nargs="+", metavar="FILE")
    add_json(joined)


def run(args: argparse.Namespace) -> None:
    if args.workload == "control":
        with _work_folder(args.keep) as work:
            bench_control.run(args, work)
        return
    if args.workload == "merge":
        record = merge([read_record(path) for path in args.records])
    else:
        record = _measure(args)
    figures = score(record)
    show_result(args.json, figures, *report.summary(figures).splitlines())
    if record.wrong:
        shown = "\n".join(record.wrong[:WRONG_SHOWN])
        raise RingserveError(f"{len(record.wrong)} of {record.checked} answers are wrong:\n{shown}")
    for why in figures.get("usage", {}).get("wrong", ()):
        raise RingserveError(f"usage is wrong: {why}")
    if not record.checked:
        raise RingserveError("no request was answered")


def _measure(args: argparse.Namespace) -> Record:
    settings = options.settings_from(args)
    hosts.slow_time(args.slowed)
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
    command: tuple[str, ...] = RINGSERVE
    if args.command:
        if not (program := shutil.which(args.command)):
            raise RingserveError(f"cannot run {args.command}")
        command = (str(Path(program).absolute()),)
    cluster = LocalCluster(work, command)
    try:
        if settings.setup:
            say("starting a cluster")
            with throwaway(cluster, settings.setup, settings.traffic.seed) as own:
                yield own
        else:
            yield _running(args, cluster)
    finally:
        cluster.down()


def _running(args: argparse.Namespace, cluster: LocalCluster) -> Target:
    weights = dict(args.weights)
    for folder in weights.values():
        Reference(folder)  # A bad model folder must fail before the run too.
    cluster.folder = args.cluster.resolve()
    with suppress(OSError, psutil.Error):
        cluster.adopt()
    if args.url[0] not in cluster.gateways:
        cluster.nodes = []
    model = args.model or served_model(args.url[0], args.api_key)
    plan = args.reload_plan and args.reload_plan.resolve()
    return Target(cluster, tuple(args.url), model, tuple(args.api_key), weights, plan)
