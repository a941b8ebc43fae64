"""Take runs side by side, each on cores of its own, and print a line for each.

A run is one quoted argument: a workload, or chat as SPEED:OFFERED[:reload[:DEVICE_GB]], and then
its options. `--of` there names contenders as in compare.py, which share the run's fresh seed.
Options after the runs go to them all.

What a window of chat really asks for differs by 6% between seeds at one `--rate`. So chat takes the
rate at which its seed's window should ask for OFFERED tokens a second.
"""

import argparse
import itertools
import os
import secrets
import shlex
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import compare

from ringserve.proof.bench.traffic import ChatTraffic
from ringserve.proof.bench.workloads import CHAT_RELOAD_WARM_S, WHOLE_RELOAD, WORKLOADS

FIRST_TOKEN_S = 1.3
GAP_S = 0.19
"""Usual near the knee. They decide only when later turns are expected."""
STEADY = WORKLOADS["chat"][1]
RELOAD = WHOLE_RELOAD | {"warm": CHAT_RELOAD_WARM_S, "window": 300}
CHAT_FIELDS = (
    "rate={traffic[rate]:.0f} offered={offered_tokens_per_s:.0f} good={good_share:.2%}",
    "worst={worst_10_s[good_share]:.0%}@{worst_10_s[from_s]:.0f} misses={misses}",
    "good/s={good_tokens_per_s:.0f} by_size={by_size}",
    "first120={first_120_s[good_share]:.1%}@{first_120_s[offered_tokens_per_s]:.0f}",
    "reload_s={reload[took_s]:.0f}",
    "staged_s={reload[prepared_s]:.0f}",
    "gb={counted_gb[device]:.1f}/{counted_gb[host]:.0f}",
    "live={live_tokens:.0f}",
)
FAULT_FIELDS = (
    "offered={offered_tokens_per_s:.0f} trouble_s={fault[trouble_s]}",
    "p50_ms={fault[longest_gap_ms][p50]:.0f} p99_ms={fault[longest_gap_ms][p99]:.0f}",
    "refused={fault[refused]} lost={fault[lost]}",
)
LOOP_FIELDS = ("tokens/s={tokens_per_s:.0f}",)
COMMON_FIELDS = (
    "gap_ms={mean_gap_ms[p50]:.1f}",
    "cpu_us={cpu_us_per_row[total]:.0f}",
    "cpu_us={cpu_us_per_row:.0f}",
    "failed={failed}",
    "steal={machine[steal]:.1%} wrong={wrong}/{checked}",
)


def expected(traffic: ChatTraffic, rate: float, defaults: dict) -> float:
    end_s = defaults["warm"] + defaults["window"]
    arrivals = itertools.takewhile(lambda due: due < end_s, traffic.arrivals(rate))
    tokens = 0
    for number, due in enumerate(arrivals):
        for turn in traffic.conversation(number).turns:
            due += turn.pause_s
            tokens += turn.answer_tokens * (defaults["warm"] <= due < end_s)
            due += FIRST_TOKEN_S + turn.answer_tokens * GAP_S
    return tokens / defaults["window"]


def rate_for(seed: int, offered: float, defaults: dict) -> int:
    traffic = ChatTraffic(seed)
    rates = (round(offered * percent / 100) for percent in range(92, 120))
    return min(rates, key=lambda rate: abs(expected(traffic, rate, defaults) - offered))


def commands(run: str, options: list[str]) -> Iterator[tuple[str, list[str]]]:
    """A label and a command for each contender of a run."""
    name, *words = shlex.split(run)
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("--of", nargs="+", default=["ringserve"])
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**9))
    parser.add_argument("--warm", type=float)
    parser.add_argument("--window", type=float)
    args, own = parser.parse_known_args(words + options)
    times = {key: vars(args)[key] for key in ("warm", "window") if vars(args)[key] is not None}
    own += [f"--{key}={value}" for key, value in (times | {"seed": args.seed}).items()]
    workload = name
    if ":" in name:
        workload = "chat"
        speed, offered, *reload = name.split(":")
        defaults = RELOAD if reload and not args.window else STEADY
        rate = rate_for(args.seed, float(offered), defaults | times)
        own += ["--link", speed, "--rate", str(rate)] + ["--reload"] * bool(reload)
        own += [f"--set=stand_in.device_gb={gb}" for gb in reload[1:]]
    for contender in args.of:
        who = "" if contender == "ringserve" else " " + contender.removeprefix("ringserve=")
        yield f"{name}{who} seed={args.seed}", compare.command(contender, workload, own)


def line(figures: compare.Figures) -> str:
    """The fields that this workload and contender have."""
    sizes = figures.get("by_prompt_tokens", {}).values()
    shown = figures | {
        "misses": ",".join(f"{why}:{n}" for why, n in figures.get("misses", {}).items()),
        "by_size": "/".join(f"{100 * size['good_share']:.0f}" for size in sizes),
    }
    is_judged = figures.get("traffic", {}).get("rate") or "live_tokens" in figures
    own = CHAT_FIELDS if is_judged else LOOP_FIELDS
    parts = []
    for field in ("{fault[kind]}", *(FAULT_FIELDS if "fault" in figures else own), *COMMON_FIELDS):
        with suppress(KeyError, TypeError):
            parts.append(field.format_map(shown))
    return " ".join(parts)


def take(run: tuple[str, list[str]], cores: list[int]) -> bool:
    label, command = run
    figures = compare.run(["taskset", "-c", ",".join(map(str, cores)), *command])
    print(f"{label} {line(figures) if figures else 'FAILED'}", flush=True)
    return bool(figures)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("runs", nargs="+", metavar="RUN")
    parser.add_argument("--cores", type=int, default=8, help="for each contender of each run")
    args, options = parser.parse_known_args()
    runs = [each for run in args.runs for each in commands(run, options)]
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < args.cores * len(runs):
        parser.error(f"each of {len(runs)} runs needs {args.cores} cores, of {len(cores)} in all")
    shares = [cores[start : start + args.cores] for start in range(0, len(cores), args.cores)]
    with ThreadPoolExecutor(len(runs)) as threads:
        sys.exit(not all(list(threads.map(take, runs, shares))))


if __name__ == "__main__":
    main()
