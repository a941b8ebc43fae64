"""Run one scenario on one peer and print its figures as a line of JSON. Start it with run.sh."""

import argparse
import functools
import gc
import json
import multiprocessing
import os
import secrets
import signal
import statistics
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import psutil
from chat import Chat
from driver import Driver, Request, Ring, start_closed_loops
from hosts import Hosts
from stand_in import Plan, word

from ringserve.backends.answer import Options
from ringserve.backends.reference import Reference
from ringserve.backends.stand_in import write_model
from ringserve.cli.options import speeds
from ringserve.proof.bench.meter import MachineMeter
from ringserve.proof.bench.record import Traffic

CHAT_TAIL_S = 240
Figures = dict[str, Any]


class Scenario(NamedTuple):
    layers: int
    batch_ms: float
    row_us: float
    sessions: int
    prompt_tokens: int
    answer_tokens: int
    warm_up_s: float
    measure_s: float


SCENARIOS = {
    "latency": Scenario(12, 0, 0, 1, 16, 256, 1, 3),
    "single": Scenario(96, 1, 5, 1, 16, 32, 2, 15),
    "saturate": Scenario(12, 0, 0, 800, 256, 64, 5, 10),
    "streams": Scenario(96, 1, 5, 800, 512, 128, 20, 20),
    "chat": Scenario(96, 1, 5, 0, 0, 0, 90, 120),
    "kill": Scenario(96, 1, 5, 800, 512, 128, 2, 2),
}


def start_ring(peer: str, plan: Plan, hosts: Hosts) -> Ring:
    """Import the peer only here, since its import is part of its start time."""
    if peer == "gloo":
        from gloo_ring import GlooRing

        return GlooRing(plan, hosts)
    from ray_ring import RayRing

    return RayRing(plan, hosts, compiled=peer == "ray-graph")


def start_driver(ring: Ring, plan: Plan, scenario: Scenario) -> Driver:
    """It has had one batch back. Only chat has prefixes to share, and it has no closed loops."""
    driver = Driver(ring, plan, caches=not scenario.sessions)
    if scenario.sessions:
        start_closed_loops(
            driver, scenario.sessions, scenario.prompt_tokens, scenario.answer_tokens
        )
    else:
        driver.open(Request(np.zeros(1, np.uint32), 1, 0, lambda _: None))
    driver.run(0)
    return driver


def percentile_ms(seconds: list[float], percent: int) -> float:
    return float(np.percentile(seconds, percent)) * 1e3 if seconds else 0.0


def measure(driver: Driver, scenario: Scenario) -> tuple[Figures, list[Request]]:
    family = [psutil.Process(), *psutil.Process().children(recursive=True)]

    def cpu_s() -> float:
        return sum(sum(process.cpu_times()[:2]) for process in family if process.is_running())

    driver.run(scenario.warm_up_s)
    cpu_before, start = cpu_s(), time.perf_counter()
    tally = driver.run(scenario.measure_s)
    elapsed, cpu = time.perf_counter() - start, cpu_s() - cpu_before
    pss_mib = {
        process.pid: process.memory_full_info().pss / 2**20
        for process in family
        if process.is_running()
    }
    return {
        "tokens_per_s": (len(tally.gaps) + len(tally.first_tokens)) / elapsed,
        "rows_per_s": tally.rows / elapsed,
        "gap_p50_ms": percentile_ms(tally.gaps, 50),
        "gap_p99_ms": percentile_ms(tally.gaps, 99),
        "first_token_p99_ms": percentile_ms(tally.first_tokens, 99),
        "busy_share": tally.busy_s / elapsed / driver.plan.stages,
        "cpu_us_per_row": 1e6 * cpu / tally.rows,
        "stage_pss_mib": statistics.median(pss_mib[pid] for pid in driver.ring.pids()),
        "total_pss_mib": sum(pss_mib.values()),
    }, tally.finished or driver.unfinished()


def kill_stage(driver: Driver, scenario: Scenario) -> tuple[Figures, list[Request]]:
    ring, plan = driver.ring, driver.plan
    driver.run(scenario.warm_up_s)
    killed = time.perf_counter()
    os.kill(ring.pids()[plan.stages // 2], signal.SIGKILL)
    figures: Figures = {"error": "none"}
    try:
        driver.run(30)
    except Exception as error:  # which error the peer raises is the finding
        figures = {"error": type(error).__name__, "error_after_s": time.perf_counter() - killed}
    ring.recover()
    driver = start_driver(ring, plan, scenario)
    figures["serving_after_s"] = time.perf_counter() - killed
    return figures, driver.run(scenario.measure_s).finished


def play_chat(driver: Driver, args: argparse.Namespace) -> tuple[Figures, list[Request]]:
    traffic = Traffic(args.seed, args.warm, args.window, args.tail, args.rate)
    chat = Chat(driver, traffic, reload=args.reload)
    figures = chat.play()
    shown = ("offered_tokens_per_s", "good_share", "misses", "worst_10_s", "tokens_per_s")
    shown += ("cached_share", "first_token_ms", "mean_gap_ms", "by_generation", "traffic")
    return {name: figures[name] for name in shown}, [each for each in chat.requests if each.codes]


_reference = functools.cache(Reference)


def is_wrong(answer: tuple[Path, Any, list[int]]) -> bool:
    model, prompt, codes = answer
    tokens = _reference(model).generate(prompt, Options(len(codes), ignore_eos=True))
    return [text.decode() for _, text, _ in tokens] != list(map(word, codes))


def count_wrong(plan: Plan, answered: list[Request]) -> int:
    answers = [(plan.model(each.copy), each.prompt, each.codes) for each in answered]
    cores = len(os.sched_getaffinity(0))
    with ProcessPoolExecutor(cores, multiprocessing.get_context("spawn")) as pool:
        return sum(pool.map(is_wrong, answers, chunksize=32))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("peer", choices=["ray-graph", "ray-calls", "gloo"])
    add("scenario", choices=SCENARIOS)
    add("--budget", type=int, default=320, help="the most rows in a batch")
    add("--stages", type=int, default=12)
    add("--in-flight", type=int, help="batches in flight (default: one a stage)")
    add("--spread", type=int, default=1, help="batches to spread the waiting prompts over")
    add("--link", type=speeds, help="shaped hosts of two stages each, as in `ringserve bench`")
    add("--congestion", help="with --link: TCP's congestion control (default: the system's)")
    add("--warm", type=float)
    add("--window", type=float)
    add("--tail", type=float, default=CHAT_TAIL_S, help="for chat")
    add("--rate", type=float, default=3000, help="for chat")
    add("--reload", action="store_true", help="for chat: switch to a second copy of the weights")
    add("--seed", type=int, default=secrets.randbelow(10**9), help="for chat")
    args = parser.parse_args()
    if [name for name, link in psutil.net_if_stats().items() if link.isup] != ["lo"]:
        parser.error("this needs a network namespace with only loopback: use run.sh")
    args.in_flight = args.in_flight or args.stages
    args.warm = args.warm or SCENARIOS[args.scenario].warm_up_s
    args.window = args.window or SCENARIOS[args.scenario].measure_s
    return args


def main() -> None:
    args = parse_arguments()
    scenario = SCENARIOS[args.scenario]._replace(warm_up_s=args.warm, measure_s=args.window)
    layers = max(scenario.layers, args.stages)
    hosts = Hosts(args.stages, args.link, args.congestion)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        delays = (scenario.batch_ms, scenario.row_us)
        plan = Plan(
            Path(folder), args.stages, layers, *delays, args.budget, args.in_flight, args.spread
        )
        for copy in range(2):
            write_model(plan.model(copy), layers, copy + 1)
        start = time.perf_counter()
        ring = start_ring(args.peer, plan, hosts)
        driver = start_driver(ring, plan, scenario)
        ready_s = time.perf_counter() - start
        gc.freeze()
        gc.disable()
        machine = MachineMeter()
        if args.scenario == "chat":
            measured, answered = play_chat(driver, args)
        elif args.scenario == "kill":
            measured, answered = kill_stage(driver, scenario)
        else:
            measured, answered = measure(driver, scenario)
        settings = ("peer", "scenario", "stages", "budget", "in_flight", "spread", "link")
        settings += ("congestion",)
        figures = {name: getattr(args, name) for name in settings}
        figures |= {"ready_s": ready_s, **measured, "machine": machine.shares()}
        figures |= {"checked": len(answered), "wrong": count_wrong(plan, answered)}
    rounded = {k: round(v, 4) if isinstance(v, float) else v for k, v in figures.items()}
    print(json.dumps(rounded), flush=True)
    if figures["wrong"]:
        print(f"{figures['wrong']} answers are wrong", file=sys.stderr, flush=True)
    # A graph across hosts does not shut down cleanly. The end of run.sh's namespace ends it all.
    os._exit(bool(figures["wrong"]))


if __name__ == "__main__":
    main()
