"""The options of `ringserve bench`, and the settings that they stand for."""

import argparse
import math
import os
import secrets
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

from msgspec.structs import replace

from ringserve.backends.stand_in.weights import MODEL_TYPE
from ringserve.cli.options import generation_and_folder, names, speeds
from ringserve.head.schedule.mixes import MIXES
from ringserve.proof.bench import faults, scenes, workloads
from ringserve.proof.bench.hosts import Links, Speeds, Stalls
from ringserve.proof.bench.record import Traffic
from ringserve.proof.bench.run import Settings
from ringserve.proof.bench.shape import SPARE, Shape, fleet_splits, place
from ringserve.proof.bench.target import Setup
from ringserve.proof.bench.trace import TraceTraffic
from ringserve.proof.bench.weights import FAST, Shipment
from ringserve.proof.plans import even_split
from ringserve.protocol.plan.file import read_file
from ringserve.protocol.plan.parse import parse_toml
from ringserve.system.errors import RingserveError
from ringserve.weights.pinning import read_plan

TOKENS_PER_PROCESS = 5000
"""Tokens a second. One process can take several times as many, so this leaves it mostly idle."""
SESSIONS_PER_PROCESS = 200

_DELAYS = ("batch_ms", "row_us", "load_s")
_Number = TypeVar("_Number", int, float)


def _at_least(least: float, kind: Callable[[str], _Number]) -> Callable[[str], _Number]:
    def number(text: str) -> _Number:
        if not least <= (value := kind(text)) < math.inf:
            raise argparse.ArgumentTypeError(f"{text} is not a number of at least {least}")
        return value

    return number


_count = _at_least(1, int)
_amount = _at_least(0, float)
_positive = _at_least(0.1, float)


def split(text: str) -> tuple[int, ...]:
    return tuple(map(_count, text.split(",")))


def share(text: str) -> float:
    value = float(text[:-1]) / 100 if text.endswith("%") else float(text)
    if not 0 <= value < 1:
        raise argparse.ArgumentTypeError(f"{text} is not a share of the time, such as 0.09 or 9%")
    return value


def scene_names(text: str) -> tuple[str, ...]:
    if not set(text.split(",")) <= scenes.SCENES.keys():
        raise argparse.ArgumentTypeError(f"the scenes are {', '.join(scenes.SCENES)}")
    return tuple(text.split(","))


def shard(text: str) -> tuple[int, int]:
    index, count = map(int, text.split("/"))
    if not 0 <= index < count:
        raise argparse.ArgumentTypeError("shards are numbered from 0/N to N-1/N")
    return index, count


def url(text: str) -> str:
    parts = urlsplit(text)
    if parts.scheme not in ("http", "https") or not parts.hostname or parts.port == 0:
        raise argparse.ArgumentTypeError(f"{text} is not like http://HOST:PORT")
    return text.rstrip("/").removesuffix("/v1")


def change(text: str) -> tuple[float, Speeds]:
    at_s, _, then = text.partition("=")
    return _amount(at_s), speeds(then)


def add_traffic(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("traffic (each workload has its own defaults)").add_argument
    add("--rate", type=_amount, help="output tokens a second, of all shards; cell: a ring")
    add("--mix", choices=MIXES, default="chat", help="the lengths and arrivals of conversations")
    add("--trace", type=Path, metavar="FILE", help="replay this, at --rate or at its own speed")
    add("--small-tenant", type=_amount, metavar="N", help="add one with N small requests a second")
    add("--sessions", type=_count, help="how many closed loops")
    add("--flex", type=_count, help="how many closed loops of flex work, beside the rest")
    add("--jump", action="store_true", help="chat begins with the window, at once at its full rate")
    add("--agents", type=_count, help="how many coding agents; it selects the long profile")
    add("--prompt-tokens", type=_count, help="a closed loop's mean prompt")
    add("--answer-tokens", type=_count, help="a closed loop's mean answer")
    add("--warm", type=_amount, help="seconds before the window")
    add("--window", type=_positive, help="seconds whose requests are scored")
    add("--tail", type=_amount, help="seconds after the window for its requests to end")
    add("--seed", type=_at_least(0, int), help="default: a fresh one")
    add("--reload", action="store_true", help="load other weights; chat scores the whole reload")
    add("--event-at", type=_amount, help="seconds into the window of the reload or fault")
    add("--processes", type=_count, help="client processes (default: by the load)")
    add("--check-idly", action="store_true", help="check answers only on otherwise idle cores")


def add_own_cluster(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("a cluster started for the run (the default)").add_argument
    add("--command", metavar="PATH", help="another installation's ringserve executable")
    add("--plan", type=Path, metavar="FILE", help="take the rings and settings of this plan")
    add("--rings", type=_count)
    add("--stages", type=_count, help="in each ring")
    add("--layers", type=_count)
    add("--split", type=split, metavar="N,N,...", help="each stage's layers, for uneven stages")
    add("--stages-per-host", type=_count)
    add("--total-stages", type=_count, default=1000, help="fleet: stages in all its rings")
    add("--deep", action="store_true", help="fleet: make them one ring")
    add("--idle", type=_positive, default=10, help="fleet: seconds to measure its idle CPU for")
    add("--batch-ms", type=_amount)
    add("--row-us", type=_amount)
    add("--load-s", type=_amount)
    add("--slow", type=_at_least(1, float), default=1, help="slow one stage down by this factor")
    add("--gateways", type=_count)
    add("--encrypt-rows", action="store_true", help="encrypt rows, as between machines")
    add("--tenants", type=_count, default=1, help="API keys, with uneven shares of the traffic")
    add("--set", action="append", default=[], metavar="LINE", help="such as limits.queue_s=5")
    add("--keep", type=Path, metavar="DIR", help="a new folder to keep plans, logs and answers in")


def add_hosts_and_faults(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("its hosts and faults").add_argument
    add(
        "--link",
        type=speeds,
        metavar="SPEED[,SPEED...]",
        help="give each host a network namespace that sends this many Gbit/s, in the plan's order;"
        " the last speed is also that of all later hosts",
    )
    add("--link-delay-ms", type=_amount, default=0, help="added to all that a host sends")
    add(
        "--link-change",
        type=change,
        action="append",
        default=[],
        metavar="S=SPEED[,SPEED...]",
        help="other speeds, from S seconds into the window; may be repeated",
    )
    add("--source-link", type=speeds, metavar="SPEED", help="weights: that of their source")
    add("--layer-mb", type=_positive, metavar="N", help="weights: the size of each new layer")
    add("--stalled", type=share, default=0, metavar="SHARE", help="stop hosts, as in 0.09 or 9%%")
    add("--noisy", action="store_const", dest="stalled", const=0.03, help="as --stalled 3%%")
    add("--stall-ms", type=_positive, default=15, help="the length of one stall (default: 15)")
    add(
        "--stall-hosts",
        choices=("each", "all", "one"),
        default="each",
        help="each at its own times (the default), all at once, or only the middle one",
    )
    add("--scene", type=scene_names, default=(), metavar="NAME[,NAME...]", help="cell: in turn")
    add("--slowed", type=_count, default=1, metavar="N", help="make time pass N times more slowly")
    add("--fault", choices=faults.KINDS, help="what goes wrong during the window")
    add(
        "--victim",
        type=names,
        metavar="NODE[,NODE]",
        help="the fault's hosts, or a reset's two nodes (default: the middle of the first ring)",
    )
    add(
        "--standby",
        action=argparse.BooleanOptionalAction,
        help="give the rings a standby host (default: if the fault is a lost or sick host)",
    )
    add("--connection", type=_count, metavar="N", help="reset only their N-th busiest connection")


def add_running_cluster(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("a running cluster").add_argument
    add("--url", type=url, nargs="+", action="extend", help="its gateways")
    add("--model", metavar="NAME", help="which of its models (default: the oldest)")
    add(
        "--weights",
        type=generation_and_folder,
        action="append",
        metavar="[GENERATION=]DIR",
        help="a generation's model folder; with no number, that of every other generation",
    )
    add("--api-key", action="append", default=[], help="repeat it for uneven tenants")
    add("--reload-plan", type=Path, metavar="PLAN", help="reload to this plan, through --cluster")
    add("--shard", type=shard, default=(0, 1), metavar="I/N", help="this machine's share")
    add("--start-at", type=_amount, metavar="UNIX_TIME", help="when all shards start")


def settings_from(args: argparse.Namespace) -> Settings:
    """Fill in the workload's defaults, in `args` too, and refuse options that conflict."""
    _check(args)
    defaults = dict(workloads.WORKLOADS[args.workload][1])
    if args.workload == "fleet" and not args.rate:
        defaults |= workloads.FLEET_PROBE
    # Other shards cannot hear when the reload ends, so a sharded run keeps a fixed window.
    is_open = not (args.window or args.fault or args.shard[1] > 1)
    if (
        is_open
        and args.workload in ("chat", "agents", "flex")
        and (args.reload or args.reload_plan)
    ):
        defaults |= workloads.WHOLE_RELOAD
        if args.workload != "agents":
            defaults["warm"] = workloads.CHAT_RELOAD_WARM_S
    if args.workload == "overload":
        defaults["rate"] = workloads.OVERLOAD_RATE * (args.rings or 1) / args.slow
    if args.workload == "cell":
        args.scene = args.scene or ("steady",)
        defaults["gateways"] = rings = args.rings or defaults["rings"]
        args.rate = rings * (args.rate or defaults["rate"])
        args.window = sum(scenes.SCENES[name].length_s for name in args.scene)
    if args.fault:
        defaults |= faults.KINDS[args.fault].defaults
    if args.deep:
        defaults |= {"stages": args.total_stages, "stages_per_host": workloads.DEEP_STAGES_PER_HOST}
    defaults["layers"] = max(defaults["layers"], args.stages or defaults["stages"])
    if args.trace:
        defaults["rate"] = TraceTraffic(0, args.trace).tokens_per_s
    if args.sessions or args.agents:
        defaults |= {"rate": 0, "sessions": 0}
    if args.plan:
        defaults |= dict.fromkeys(_DELAYS)
    for name, value in defaults.items():
        if getattr(args, name) is None:
            setattr(args, name, value)
    has_loops = args.flex or not (args.rate or args.agents)
    if has_loops and not (args.prompt_tokens and args.answer_tokens):
        raise RingserveError("closed loops need --prompt-tokens and --answer-tokens here")
    if args.url and args.small_tenant and len(args.api_key) < 2:
        raise RingserveError("a small tenant needs an --api-key of its own, after the others")
    setup = None if args.url else _setup(args)
    traffic = Traffic(
        seed=secrets.randbelow(10**9) if args.seed is None else args.seed,
        warm_s=args.warm,
        window_s=args.window,
        tail_s=args.tail,
        rate=args.rate,
        mix=args.mix,
        sessions=0 if args.rate else args.sessions,
        prompt_tokens=args.prompt_tokens,
        answer_tokens=args.answer_tokens,
        running_usage=args.workload in ("overload", "tenant") or bool(setup and setup.shape.model),
        trace=str(args.trace.resolve()) if args.trace else "",
        small_per_s=args.small_tenant,
        agents=args.agents,
        flex=args.flex,
        jumps=args.jump,
        crowds=tuple(scenes.crowds(args.scene, args.warm)) if args.scene else (),
        retries=max((scenes.SCENES[name].retries for name in args.scene), default=0),
    )
    loops = traffic.sessions + traffic.agents + traffic.flex
    wanted = traffic.rate / TOKENS_PER_PROCESS + loops / SESSIONS_PER_PROCESS
    return Settings(
        workload=args.workload,
        traffic=traffic,
        setup=setup,
        processes=args.processes
        or min(math.ceil(wanted / args.shard[1]), len(os.sched_getaffinity(0))),
        shard=args.shard[0],
        shard_count=args.shard[1],
        start_at=args.start_at,
        reload=args.reload or bool(args.reload_plan) or args.workload == "swap",
        fault=faults.aim(args.fault, args.victim, args.connection, setup) if args.fault else None,
        event_s=min(20, args.window / 3) if args.event_at is None else args.event_at,
        stalls=Stalls(args.stalled, args.stall_ms / 1000, args.stall_hosts),
        slowdown=args.slow,
        idle_s=args.idle,
        check_idly=args.check_idly,
        scenes=args.scene,
    )


def _check(args: argparse.Namespace) -> None:
    sharded = args.shard[1] > 1
    placed = args.rings or args.stages or args.layers or args.split or args.stages_per_host
    shaped = any(vars(args)[name] is not None for name in (*_DELAYS, "gateways", "plan", "link"))
    shaped = shaped or placed or args.set or args.tenants > 1 or args.encrypt_rows or args.stalled
    linked = args.link or args.workload in ("fault", "swap", "weights", "cell")
    own_only = ("weights", "weights-fleet", "failover", "fault", "swap", "fleet", "cell")
    for wrong, message in (
        (args.rate and args.sessions, "give --rate or --sessions, not both"),
        (args.trace and args.sessions, "give --trace or --sessions, not both"),
        (
            (args.agents or args.workload == "agents")
            and (args.rate or args.sessions or args.trace),
            "agents set their own pace; drop --rate, --sessions and --trace",
        ),
        (args.scene and args.workload != "cell", "--scene belongs to the cell workload"),
        (
            args.workload == "cell" and (args.window or args.reload or args.fault or args.plan),
            "a cell follows its --scene; drop --window, --reload, --fault and --plan",
        ),
        (
            args.slowed > 1
            and (
                args.url
                or args.fault == "lose-control-plane"
                or args.workload.startswith("weights")
            ),
            "--slowed cannot slow a running cluster, etcd or a disk",
        ),
        (args.deep and args.workload != "fleet", "--deep belongs to the fleet workload"),
        (
            (args.layer_mb or args.source_link) and not args.workload.startswith("weights"),
            "--layer-mb and --source-link belong to the weights workloads",
        ),
        (args.reload and args.workload.startswith("weights"), "it reloads anyway; drop --reload"),
        (args.plan and placed, "--plan places the stages; drop the other options that do"),
        (
            (args.link_delay_ms or args.link_change) and not linked,
            "--link-delay-ms and --link-change need --link",
        ),
        (args.url and not args.weights, "--url needs --weights, to check the answers"),
        (args.url and shaped, "the cluster at --url has its own plan and keys; drop those options"),
        (
            args.url and (args.workload in own_only or args.fault or args.slow != 1),
            "only a cluster started for the run is killed, slowed or unloaded; drop --url",
        ),
        (args.url and args.reload and not args.reload_plan, "--url reloads with --reload-plan"),
        (
            not args.url
            and (sharded or args.model or args.weights or args.reload_plan or args.api_key),
            "--shard, --model, --weights, --reload-plan and --api-key need --url",
        ),
        (
            sharded and (args.seed is None or not args.start_at),
            "shards need the same --seed and --start-at",
        ),
        (args.start_at and args.start_at < time.time(), "--start-at has passed"),
    ):
        if wrong:
            raise RingserveError(message)


def _setup(args: argparse.Namespace) -> Setup:
    links = args.link and Links(args.link, args.link_delay_ms / 1000, args.link_change)
    spares = (SPARE,) if args.fault == "replace" and not args.standby else ()
    tenants = args.tenants + bool(args.small_tenant)
    shipment = args.layer_mb and Shipment(args.layer_mb, args.source_link[0], args.link)
    if args.workload == "weights-fleet":
        links = Links(FAST, 0, ())
    replicated = args.fault == "lose-control-plane"
    return Setup(
        _shape(args), links, args.gateways, tenants, args.encrypt_rows, spares, shipment, replicated
    )


def _shape(args: argparse.Namespace) -> Shape:
    documents: list[dict[str, Any]] = []
    model = None
    if args.plan:
        plan, pin = read_plan(args.plan)
        rings = plan.rings
        model = None if pin.backend == MODEL_TYPE else Path(plan.model)
        documents.append(parse_toml(read_file(args.plan)))
    elif args.workload == "fleet":
        rings = place(
            fleet_splits(args.total_stages, args.stages, args.layers), args.stages_per_host
        )
    else:
        splits = [args.split or even_split(args.layers, args.stages)] * args.rings
        rings = place(splits, args.stages_per_host)
    usual = faults.KINDS[args.fault].standbys if args.fault else 0
    if (usual if args.standby is None else args.standby) and not args.plan:
        spares = (SPARE, *(f"{SPARE}{number}" for number in range(2, usual + 1)))
        rings = tuple(replace(ring, standby=spares) for ring in rings)
    delays = {name: vars(args)[name] for name in _DELAYS if vars(args)[name] is not None}
    tables: dict[str, dict[str, Any]] = {}
    for document in (
        *documents,
        workloads.LONG_PROFILE if args.agents and not args.plan else {},
        {"stand_in": delays} if delays else {},
        {"reload": {"strategy": "swap"}} if args.workload == "swap" else {},
        parse_toml("\n".join(args.set)),
    ):
        for name, table in document.items():
            if isinstance(table, dict):
                tables.setdefault(name, {}).update(table)
            elif name not in ("name", "model", "rings", "version"):
                raise RingserveError(f"--set needs a table too, as in limits.{name}")
    return Shape(rings, tables, model)
