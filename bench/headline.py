"""Take runs of chat on shaped hosts side by side, on 8 cores each, and print a line for each.

A run is SPEED:OFFERED[:reload[:DEVICE_GB]]. Other options go to `ringserve bench`. What a
window really asks for differs by 6% between seeds at one `--rate`. So each run takes a fresh seed,
and then the rate at which that seed's window should ask for OFFERED tokens a second.
"""

import argparse
import itertools
import os
import secrets
import sys
from concurrent.futures import ThreadPoolExecutor

import compare

from ringserve.proof.bench.traffic import ChatTraffic
from ringserve.proof.bench.workloads import WHOLE_RELOAD, WORKLOADS

CORES = 8
FIRST_TOKEN_S = 1.3
GAP_S = 0.19
"""Usual near the knee. They decide only when later turns are expected."""
STEADY = WORKLOADS["chat"][1]
RELOAD = WHOLE_RELOAD | {"window": 300}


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


def take(run: str, cores: list[int], options: list[str]) -> bool:
    speed, offered, *reload = run.split(":")
    seed = secrets.randbelow(10**9)
    rate = rate_for(seed, float(offered), RELOAD if reload else STEADY)
    own = ["--link", speed, "--rate", str(rate), "--seed", str(seed)]
    own += ["--reload"] * bool(reload) + [f"--set=stand_in.device_gb={gb}" for gb in reload[1:]]
    pinned = ["taskset", "-c", ",".join(map(str, cores))]
    figures = compare.run(pinned + compare.command("ringserve", "chat", own + options))
    if not figures:
        print(run, "FAILED")
        return False
    line = (
        f"{run} rate={rate} seed={seed} offered={figures['offered_tokens_per_s']:.0f}"
        f" good={figures['good_share']:.4f} worst_10_s={figures['worst_10_s']['good_share']:.2f}"
        f" misses={figures['misses']} failed={figures['failed']}"
        f" gap_ms={figures['mean_gap_ms']['p50']:.0f}"
        f" first_token_ms={figures['first_token_ms']['p50']:.0f}"
        f" steal={figures['machine']['steal']:.3f} checked={figures['checked']}"
        f" good_per_s={figures['good_tokens_per_s']:.0f}"
        f" cpu_us={figures['cpu_us_per_row']['total']:.0f}"
    )
    if reload:
        first, times = figures["first_120_s"], figures["reload"]
        line += f" first_120_s={first['good_share']:.4f}@{first['offered_tokens_per_s']:.0f}"
        line += f" reload_s={times['took_s']:.0f} prepared_s={times['prepared_s']:.0f}"
        line += f" device_gb={figures['counted_gb'].get('device', 0):.1f}"
    sizes = figures["by_prompt_tokens"].items()
    print(line, "by_size=" + ",".join(f"{size}:{of['good_share']:.2f}" for size, of in sizes))
    return True


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("runs", nargs="+", metavar="RUN")
    args, options = parser.parse_known_args()
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < CORES * len(args.runs):
        parser.error(f"each run needs {CORES} cores, and there are {len(cores)}")
    shares = [cores[start : start + CORES] for start in range(0, len(cores), CORES)]
    with ThreadPoolExecutor(len(args.runs)) as threads:
        sys.exit(not all(list(threads.map(take, args.runs, shares, itertools.repeat(options)))))


if __name__ == "__main__":
    main()
