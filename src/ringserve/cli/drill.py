"""`ringserve drill`: inject faults under load, record what outsiders see, and judge it."""

import argparse
import os
import secrets
import shutil
import signal
import tempfile
import time
from collections.abc import Sequence
from contextlib import closing, suppress
from dataclasses import asdict
from pathlib import Path
from urllib.parse import urlsplit

from msgspec.structs import replace

from ringserve.cli import options
from ringserve.cli.terminal import say, show_result
from ringserve.gateway.tenants import first_keys
from ringserve.proof import history, levels, timeline
from ringserve.proof.check import Slack, Verdict, check
from ringserve.proof.check.verdict import PROMISES
from ringserve.proof.drill import SOAK_BOUNDS, Drill
from ringserve.proof.history import Event, Exchange, LoadCommand
from ringserve.proof.local import LocalCluster
from ringserve.proof.mix import Mix
from ringserve.proof.plans import ring
from ringserve.proof.processes import stages_on_this_machine
from ringserve.proof.schedule import KINDS, Strike
from ringserve.proof.traffic import Traffic
from ringserve.proof.watch import Watch
from ringserve.protocol.plan.url import has_credentials
from ringserve.system import store_url
from ringserve.system.errors import OptionError, RingserveError
from ringserve.usage.expiry import MIN_RETENTION_S, RETENTION_S
from ringserve.weights.download import download
from ringserve.weights.pinning import private_url, read_plan
from ringserve.weights.remote import Source

MERGED_SKEW_S = 0.25
DRILL_S = 120
SOAK_S = 1800


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    number = options.whole_number
    add("plan", type=Path, nargs="?", metavar="PLAN", help="default: two small rings")
    add("--seconds", type=number(1, 86_400), help=f"default: {DRILL_S}, or {SOAK_S} for a soak")
    add("--seed", type=number(0, 2**63), help="decides faults and requests (default: a fresh one)")
    add("--clients", type=number(1, 10_000), default=40, help="default: %(default)s")
    add("--gap", type=number(1, 3600), default=4, metavar="S", help="mean time between faults")
    add(
        "--faults",
        type=options.names,
        default=list(KINDS),
        metavar="A,B",
        help=f"default: {', '.join(KINDS)}",
    )
    add(
        "--soak",
        action="store_true",
        help="reload, reset and move, and judge whether memory, descriptors and disk level off",
    )
    add(
        "--store",
        type=store_url.from_command_line,
        metavar="URL",
        help="an empty PostgreSQL database: adds a standby loader",
    )
    add("--out", type=Path, metavar="DIR", help="for the results (default: a new drill-* folder)")
    options.add_json(parser)
    apart = parser.add_argument_group("with a cluster on other machines, and no faults injected")
    mode = apart.add_mutually_exclusive_group().add_argument
    mode("--traffic", nargs="+", metavar="URL", help="only record traffic to these gateways")
    mode("--watch", metavar="HOST", help="only record this machine's stages, as those of HOST")
    mode("--check", nargs="+", type=Path, metavar="FILE", help="merge saved histories and judge")
    apart.add_argument("--name", help="with --traffic: the model name to ask for")
    apart.add_argument("--api-keys", type=Path, metavar="FILE", help="with --traffic")
    apart.add_argument(
        "--model",
        type=options.generation_and_folder,
        action="append",
        default=[],
        metavar="[GENERATION=]DIR",
        help="with --check: weights that a generation had, or that any may have had",
    )


def run(args: argparse.Namespace) -> None:
    if unknown := [kind for kind in args.faults if kind not in KINDS]:
        raise OptionError(f"no fault is called {unknown[0]!r}; choose from {', '.join(KINDS)}")
    if (args.plan or args.soak) and (args.traffic or args.watch or args.check):
        what = "a PLAN" if args.plan else "--soak"
        raise OptionError(f"{what} is for a whole drill, not for --traffic, --watch or --check")
    args.seconds = args.seconds or (SOAK_S if args.soak else DRILL_S)
    args.seed = secrets.randbelow(10**6) if args.seed is None else args.seed
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if args.traffic:
        _record_traffic(args)
    elif args.watch:
        events: list[Event] = []
        out = _out(args)
        watch = Watch(lambda: stages_on_this_machine(args.watch), events, (args.watch,))
        _sleep(args.seconds)
        watch.stop()
        _save(args, out, events)
    elif args.check:
        events = _with_models(history.read(args.check), args.model)
        slack = Slack(skew_s=MERGED_SKEW_S if len(args.check) > 1 else 0)
        _report(args, _out(args), events, check(events, slack=slack), [], {})
    else:
        _drill(args)


def _out(args: argparse.Namespace) -> Path:
    try:
        if args.out is None:
            return Path(tempfile.mkdtemp(prefix=time.strftime("drill-%m%d-%H%M-"), dir="."))
        args.out.mkdir(parents=True, exist_ok=True)
        if any(args.out.iterdir()):
            raise RingserveError(f"{args.out} is not empty; choose a new folder for --out")
    except OSError as error:
        raise RingserveError(f"cannot make a folder for the results: {error}") from error
    return Path(args.out)


def _sleep(seconds: float) -> None:
    """A recording that is interrupted is still saved."""
    with suppress(KeyboardInterrupt):
        time.sleep(seconds)


def _save(args: argparse.Namespace, out: Path, events: list[Event]) -> None:
    history.save(events, path := out / "history.jsonl")
    result = {"history": str(path), "events": len(events)}
    show_result(args.json, result, f"Saved {len(events):,} events in {path}.")


def _record_traffic(args: argparse.Namespace) -> None:
    if not args.name:
        raise OptionError("--traffic needs --name, the model name that the plan gives")
    if wrong := [url for url in args.traffic if urlsplit(url).scheme != "http"]:
        raise OptionError(f"{wrong[0]!r} is not a gateway's URL, such as http://HOST:8000")
    keys = first_keys(args.api_keys) if args.api_keys else {}
    events: list[Event] = []
    out = _out(args)
    with closing(
        Traffic(args.traffic, args.name, events, seed=args.seed, api_keys=keys)
    ) as traffic:
        traffic.start_clients(args.clients, Mix(several=0.05))
        _sleep(args.seconds)
        with suppress(KeyboardInterrupt):
            traffic.finish()
    _save(args, out, events)
    if refused := sum(isinstance(each, Exchange) and each.status == 401 for each in events):
        raise RingserveError(
            f"{refused:,} requests got 401 and tested nothing; give --api-keys the gateways' file"
        )


def _with_models(events: list[Event], models: list[tuple[int | None, Path]]) -> list[Event]:
    if not events:
        raise RingserveError("the history has no events")
    at = events[0].at
    loads = (LoadCommand(at, at, str(folder), (), number, False) for number, folder in models)
    return [*loads, *events]


def _drill(args: argparse.Namespace) -> None:
    given = read_plan(args.plan) if args.plan else None
    out = _out(args)
    cluster = LocalCluster(out / "run")
    rings = ring("east", "h1 h1 h2 h3", 12, standby="h6"), ring("west", "h4 h5 h5", [5, 1, 6])
    plan, pin = given or read_plan(
        cluster.plan(*rings, stand_in={"batch_ms": 2, "row_us": 5, "load_s": 1}).path
    )
    folder = Path(plan.model)
    if url := args.plan and private_url(args.plan):  # The checker needs the whole model here.
        folder = download(Source(url, plan.reload.place_s), out.absolute() / "model")
        if has_credentials(url):  # The drill's own plans are files, which must not hold them.
            plan = replace(plan, model=str(folder))
    if args.soak:
        os.environ.update(SOAK_BOUNDS)
    up: list[object] = ["--gateways", 1 if args.soak else 2]
    if args.store:
        up += ["--store", store_url.in_file(args.store, cluster.root), "--loaders", 2]
    kinds = [kind for kind in args.faults if not (args.store and kind == "old-disk-loader")]

    def tell(at_s: float, strike: Strike) -> None:
        length = f" for {strike.lasts_s:.2g} s" if strike.victim and strike.lasts_s else ""
        say(f"{at_s:6.1f} s  {strike.kind} {strike.victim}".rstrip() + length)

    say(f"Drilling for {args.seconds} s with seed {args.seed}; the logs are under {cluster.root}")
    problems = []
    found = []
    try:
        drill = Drill(cluster, plan, pin, args.seed, up, folder)
        with closing(drill.trial):
            try:
                if args.soak:
                    kinds = []
                    told = "generation {} serves"
                    samples = drill.soak(args.seconds, args.clients, lambda g: say(told.format(g)))
                    found = levels.judge(samples)
                else:
                    drill.run(args.seconds, args.gap, kinds, args.clients, tell)
                say("Every fault is healed and the cluster is at rest. Checking the history.")
                verdict = drill.trial.conclude(MIN_RETENTION_S if args.soak else RETENTION_S)
            except RingserveError as error:
                problems.append(f"the cluster did not recover: {error}")
                verdict = check(cluster.events())
            problems += drill.trial.crashes()
    finally:
        problems += [f"a process outlived the cluster: {each}" for each in cluster.down()]
        history.save(cluster.events(), out / "history.jsonl")
    if not problems and not verdict.violations:
        for folder in [*cluster.root.glob("disk-*"), *cluster.root.glob("lost-*")]:
            shutil.rmtree(folder)
    events = sorted(cluster.events(), key=lambda event: event.at)
    reached = {kind: drill.reached[kind] for kind in kinds}
    _report(args, out, events, verdict, problems, reached, found)


def _report(
    args: argparse.Namespace,
    out: Path,
    events: list[Event],
    verdict: Verdict,
    problems: list[str],
    reached: dict[str, int],
    found: Sequence[levels.Level] = (),
) -> None:
    (picture := out / "timeline.svg").write_text(timeline.draw(events, verdict), encoding="utf-8")
    result = {
        "promises": {str(promise): verdict.word(promise).lower() for promise in PROMISES},
        "evidence": {str(promise): dict(seen) for promise, seen in verdict.evidence.items()},
        "violations": [
            {"promise": each.promise, "rule": each.rule, "explanation": each.explanation}
            for each in verdict.violations
        ],
        "problems": problems,
        "faults": reached,
        "levels": [asdict(each) for each in found],
        "seed": None if args.check else args.seed,
        "timeline": str(picture),
    }
    counts = ", ".join(f"{count} {kind}" for kind, count in reached.items())
    lines = [*str(verdict).splitlines(), *(line for each in problems for line in each.splitlines())]
    lines += [f"Faults injected under load: {counts}"] if reached else []
    show_result(args.json, result, *lines, *map(str, found), f"Timeline: {picture}")
    if verdict.violations or problems or not all(each.level for each in found):
        raise RingserveError(f"the drill failed; its results are in {out}")
