"""Take one round of the figures in docs/performance.md, and print a short line for each run.

A part is a list of steps, and the runs of one step share the machine. It needs 32 cores.
"""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import compare

BASELINE = "baseline"

# A run is "CONTENDER WORKLOAD OPTIONS", after "@CORES" if it is pinned. Ray spins, so it is apart.
CHAT = "chat --tail 160 --check-idly"
PARTS = {
    "chat": [[f"ringserve {CHAT} --rate 4850", f"ringserve {CHAT} --reload --rate 4350"]],
    "baseline-chat": [
        [
            f"baseline {CHAT} --rate 1850",
            f"baseline {CHAT} --reload --rate 500",
            f"ringserve {CHAT} --encrypt-rows --rate 4100",
        ]
    ],
    "loops": [
        ["ringserve saturate"],
        ["ringserve saturate --encrypt-rows"],
        ["ringserve streams --tail 3 --check-idly"],
        ["ringserve single --load-s 0"],
    ],
    "peers": [
        ["baseline saturate"],
        ["gloo:32:24 saturate"],
        ["ray-graph:384:12 saturate"],
        ["@0-15 ray-graph:320:12 streams", "@16-31 gloo:288:14 streams"],
        ["baseline streams --tail 3 --check-idly"],
        ["baseline single --load-s 0"],
        ["@0-15 ray-graph:32:12 single", "@16-31 gloo:32:12 single"],
    ],
    "failover": [["ringserve failover --rate 11000 --warm 70 --window 40 --tail 140"]],
    "overload": [
        [
            "ringserve overload --tail 12 --check-idly",
            "ringserve overload --tail 5 --slow 5 --check-idly",
        ]
    ],
    "fleet": [["ringserve fleet"]],
    "fleet-shapes": [
        ["ringserve fleet --total-stages 12", "ringserve fleet --total-stages 120"],
        ["ringserve fleet --deep"],
    ],
}
SHOWN = {
    "chat": "offered_tokens_per_s good_share worst_10_s.good_share sessions mean_gap_ms.p99"
    " first_token_ms.p99 reload.took_s misses failed_by_10_s",
    "failover": "offered_tokens_per_s good_share fault.interrupted fault.lost"
    " fault.first_resumed_after_s fault.longest_gap_ms.p99",
    "overload": "offered_tokens_per_s rows_per_s possible_share refusal_ms.p50 refusal_ms.p99"
    " refusal_ms.max memory_before_mib.total memory_mib.total",
    "saturate": "tokens_per_s rows_per_s cpu_us_per_row.total cpu_us_per_row",
    "streams": "tokens_per_s rows_per_s gap_ms.p50 gap_p50_ms",
    "single": "mean_gap_ms.p50 gap_ms.p50 gap_p50_ms gap_ms.p99",
    "fleet": "start_s idle.memory_mib.total idle.cores.total idle.cores.loader status_s unload_s",
}
ALWAYS_SHOWN = "failed failed_by_code checked wrong traffic.seed seed"
COUNTS = ("misses", "failed_by_code", "failed_by_10_s")


def shown(figures: compare.Figures, workload: str) -> str:
    pairs = []
    for path in f"{SHOWN[workload]} {ALWAYS_SHOWN}".split():
        value: Any = figures
        for name in path.split("."):
            value = value.get(name) if isinstance(value, dict) else None
        if isinstance(value, int | float):
            digits = 4 if value < 1 else 2 if value < 1000 else None
            pairs.append(f"{path.removeprefix('traffic.')}={round(value, digits)}")
        elif value and isinstance(value, dict) and path in COUNTS:
            pairs += [f"{path}.{name.replace(' ', '_')}={n}" for name, n in value.items()]
    return " ".join(pairs)


def take(run: str, baseline: str) -> compare.Figures | None:
    words = run.split()
    pinned = ["taskset", "-c", words.pop(0)[1:]] if run.startswith("@") else []
    contender, workload, *options = words
    chosen = f"ringserve={baseline}" if contender == BASELINE else contender
    figures = compare.run(pinned + compare.command(chosen, workload, options))
    print(f"{' '.join(words)}: {shown(figures, workload) if figures else 'FAILED'}", flush=True)
    return figures


def take_step(step: list[str], baseline: str) -> list[compare.Figures | None]:
    with ThreadPoolExecutor(len(step)) as threads:
        return list(threads.map(lambda run: take(run, baseline), step))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=PARTS)
    parser.add_argument("--baseline", required=True, help="an older ringserve executable")
    args = parser.parse_args()
    results = [figures for step in PARTS[args.part] for figures in take_step(step, args.baseline)]
    sys.exit(None in results)


if __name__ == "__main__":
    main()
