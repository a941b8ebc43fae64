"""Run one scenario on one peer and print its figures as a line of JSON. Start it with run.sh."""

import argparse
import gc
import json
import os
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil
from driver import Driver, Request, Ring
from stand_in import Plan, word

from ringserve.answer import Options
from ringserve.backends.reference import Reference
from ringserve.backends.stand_in import write_model

WEIGHTS_SEED = 1
Figures = dict[str, float | str]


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
    "kill": Scenario(96, 1, 5, 800, 512, 128, 2, 2),
}


def start_ring(peer: str, plan: Plan) -> Ring:
    """Import the peer only here, since its import is part of its start time."""
    if peer == "gloo":
        from gloo_ring import GlooRing

        return GlooRing(plan)
    from ray_ring import RayRing

    return RayRing(plan, compiled=peer == "ray-graph")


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
    driver = Driver(ring, plan, scenario.prompt_tokens, scenario.answer_tokens)
    driver.run(0)
    figures["serving_after_s"] = time.perf_counter() - killed
    return figures, driver.run(scenario.measure_s).finished


def count_wrong(model: Path, answered: list[Request]) -> int:
    reference, wrong = Reference(model), 0
    for request in answered:
        tokens = reference.generate(request.prompt, Options(len(request.codes), ignore_eos=True))
        wrong += [text.decode() for _, text, _ in tokens] != list(map(word, request.codes))
    return wrong


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peer", choices=["ray-graph", "ray-calls", "gloo"])
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--budget", type=int, default=320, help="the most rows in a batch")
    parser.add_argument("--stages", type=int, default=12)
    parser.add_argument("--in-flight", type=int, help="batches in flight (default: one a stage)")
    args = parser.parse_args()
    if [name for name, link in psutil.net_if_stats().items() if link.isup] != ["lo"]:
        parser.error("this needs a network namespace with only loopback: use run.sh")
    scenario = SCENARIOS[args.scenario]
    args.in_flight = args.in_flight or args.stages
    layers = max(scenario.layers, args.stages)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        plan = Plan(
            Path(folder),
            args.stages,
            layers,
            scenario.batch_ms,
            scenario.row_us,
            scenario.sessions,
            args.budget,
            args.in_flight,
        )
        write_model(plan.model, layers, WEIGHTS_SEED)
        start = time.perf_counter()
        ring = start_ring(args.peer, plan)
        driver = Driver(ring, plan, scenario.prompt_tokens, scenario.answer_tokens)
        driver.run(0)
        ready_s = time.perf_counter() - start
        gc.freeze()
        figures, finished = (kill_stage if args.scenario == "kill" else measure)(driver, scenario)
        wrong = count_wrong(plan.model, finished)
        settings = {
            name: getattr(args, name)
            for name in ("peer", "scenario", "stages", "budget", "in_flight")
        }
        figures = {
            **settings,
            "ready_s": ready_s,
            **figures,
            "checked": len(finished),
            "wrong": wrong,
        }
        print(
            json.dumps({k: round(v, 4) if isinstance(v, float) else v for k, v in figures.items()}),
            flush=True,
        )
        ring.close()
    if wrong:
        sys.exit(f"{wrong} answers are wrong")


if __name__ == "__main__":
    main()
