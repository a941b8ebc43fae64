"""Take runs of chat on shaped hosts side by side, on 8 cores each, and print a line for each.

A run is SPEED:OFFERED, or SPEED:OFFERED:reload. Other options go to `ringserve bench`. What a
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
from ringserve.proof.bench.workloads import WORKLOADS

CORES = 8
FIRST_TOKEN_S = 1.3
GAP_S = 0.19
"""Usual near the knee. They decide only when later turns are expected."""


def expected(traffic: ChatTraffic, rate: float) -> float:
    defaults = WORKLOADS["chat"][1]
    end_s = defaults["warm"] + defaults["window"]
    arrivals = itertools.takewhile(lambda due: due < end_s, traffic.arrivals(rate))
    tokens = 0
    for number, due in enumerate(arrivals):
        for turn in traffic.conversation(number).turns:
            due += turn.pause_s
            tokens += turn.answer_tokens * (defaults["warm"] <= due < end_s)
            due += FIRST_TOKEN_S + turn.answer_tokens * GAP_S
    return tokens / defaults["window"]


def rate_for(seed: int, offered: float) -> int:
    traffic = ChatTraffic(seed)
    rates = (round(offered * percent / 100) for percent in range(92, 120))
    return min(rates, key=lambda rate: abs(expected(traffic, rate) - offered))


def take(run: str, cores: list[int], options: list[str]) -> bool:
    speed, offered, *reload = run.split(":")
    seed = secrets.randbelow(10**9)
    rate = rate_for(seed, float(offered))
    own = ["--link", speed, "--rate", str(rate), "--seed", str(seed), *["--reload"] * len(reload)]
    pinned = ["taskset", "-c", ",".join(map(str, cores))]
    figures = compare.run(pinned + compare.command("ringserve", "chat", own + options))
    if not figures:
        print(run, "FAILED")
        return False
    print(
        f"{run} rate={rate} seed={seed} offered={figures['offered_tokens_per_s']:.0f}"
        f" good={figures['good_share']:.4f} worst_10_s={figures['worst_10_s']['good_share']:.2f}"
        f" misses={figures['misses']} failed={figures['failed']}"
        f" gap_ms={figures['mean_gap_ms']['p50']:.0f}"
        f" first_token_ms={figures['first_token_ms']['p50']:.0f}"
        f" steal={figures['machine']['steal']:.3f} checked={figures['checked']}"
    )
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
