"""Take one round of the figures in docs/performance.md, and print a short line for each run.

A part is a list of steps, and the runs of one step share the machine. It needs 32 cores.
"""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import compare

BASELINE = "baseline"
_SHORT = "--tail 3"

# A run is "CONTENDER WORKLOAD OPTIONS", after "@CORES" if it is pinned. Ray spins, so it is apart.
PARTS = {
    "peers": [
        ["ringserve saturate"],
        ["baseline saturate"],
        ["ray-graph:384:12 saturate"],
        ["gloo:32:24 saturate"],
        ["ringserve saturate --encrypt-rows"],
        [
            "@0-15 ray-graph:320:12 streams",
            "@16-31 gloo:288:14 streams",
            f"@16-31 ringserve streams {_SHORT}",
            f"@16-31 baseline streams {_SHORT}",
        ],
        ["ray-graph:32:12 single"],
    ],
    "idle": [
        [
            "ringserve single",
            "ringserve single --encrypt-rows",
            "baseline single",
            "gloo:32:12 single",
            "ringserve fleet --total-stages 12",
            "ringserve fleet --total-stages 120",
        ],
        ["ringserve fleet"],
        ["ringserve fleet --deep"],
    ],
}
SHOWN = {
    "saturate": "tokens_per_s rows_per_s cpu_us_per_row.total cpu_us_per_row",
    "streams": "tokens_per_s rows_per_s gap_ms.p50 gap_p50_ms",
    "single": "mean_gap_ms.p50 gap_ms.p50 gap_p50_ms gap_ms.p99",
    "fleet": "start_s idle.memory_mib.total idle.cores.total idle.cores.loader status_s unload_s",
}
ALWAYS_SHOWN = "failed checked wrong traffic.seed seed"


def shown(figures: compare.Figures, workload: str) -> str:
    pairs = []
    for path in f"{SHOWN[workload]} {ALWAYS_SHOWN}".split():
        value: Any = figures
        for name in path.split("."):
            value = value.get(name) if isinstance(value, dict) else None
        if isinstance(value, int | float):
            digits = 4 if value < 1 else 2 if value < 1000 else None
            pairs.append(f"{path.removeprefix('traffic.')}={round(value, digits)}")
    return " ".join(pairs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("part", choices=PARTS)
    parser.add_argument("--baseline", required=True, help="an older ringserve executable")
    args = parser.parse_args()

    def take(run: str) -> bool:
        words = run.split()
        pinned = ["taskset", "-c", words.pop(0)[1:]] if run.startswith("@") else []
        contender, workload, *options = words
        chosen = f"ringserve={args.baseline}" if contender == BASELINE else contender
        figures = compare.run(pinned + compare.command(chosen, workload, options))
        print(f"{' '.join(words)}: {shown(figures, workload) if figures else 'FAILED'}", flush=True)
        return figures is not None

    passed = True
    for step in PARTS[args.part]:
        with ThreadPoolExecutor(len(step)) as threads:
            passed &= all(list(threads.map(take, step)))
    sys.exit(not passed)


if __name__ == "__main__":
    main()
