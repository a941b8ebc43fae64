"""Run one workload on several contenders in turn, on the same cores, and print their medians.

A contender is `ringserve` (this installation), `ringserve=PATH` (another one's executable), or a
peer as `NAME:BUDGET:IN_FLIGHT[:SPREAD[:CONGESTION]]`. Other options go to them all.
"""

import argparse
import json
import os
import secrets
import statistics
import subprocess
import sys
from pathlib import Path
from typing import Any

TUNED_PEERS = {
    "saturate": ["ray-graph:384:12", "gloo:32:24"],
    "streams": ["ray-graph:320:12", "gloo:288:14"],
    "single": ["ray-graph:32:12", "gloo:32:12"],
    "chat": ["gloo:130:14:24:reno"],
}
TUNED_FOR_LINKS = TUNED_PEERS | {"saturate": ["ray-graph:128:12", "gloo:64:24:1:reno"]}
PEER_SETTINGS = ("budget", "in-flight", "spread", "congestion")
COLUMNS = ("tokens_per_s", "rows_per_s", "cpu_us_per_row", "gap_p50_ms", "good_share", "failed")
COLUMNS += ("offered_tokens_per_s", "fault_gap_p50_ms", "fault_gap_p99_ms", "trouble_s")
COLUMNS += ("refused", "lost", "named_after_s", "moves", "silence_s", "swap_good_share", "steal")
HARMS = ("trouble_s", "refused", "lost", "named_after_s", "silence_s")

Figures = dict[str, Any]


def command(contender: str, workload: str, options: list[str]) -> list[str]:
    name, _, executable = contender.partition("=")
    if name == "ringserve":
        other = ["--command", executable] if executable else []
        return [sys.executable, "-m", "ringserve", "bench", workload, "--json", *other, *options]
    peer, *values = contender.split(":")
    # gloo's threads wake each other less often under the batch policy.
    policy = ["chrt", "--batch", "0"] if (peer, workload) == ("gloo", "saturate") else []
    script = str(Path(__file__).parent / "peers" / "run.sh")
    settings = [f"--{name}={value}" for name, value in zip(PEER_SETTINGS, values, strict=False)]
    return [*policy, script, peer, workload, *settings, *options]


def run(argv: list[str]) -> Figures | None:
    environment = os.environ | {"PYTHON": sys.executable}
    done = subprocess.run(argv, env=environment, capture_output=True, text=True)
    if done.returncode:
        print(f"{' '.join(argv)} failed:\n{done.stderr[-1000:]}", file=sys.stderr)
        return None
    figures: Figures = json.loads(done.stdout.splitlines()[-1])
    return figures


def columns(figures: Figures) -> Figures:
    figures = figures | figures["machine"]
    if "peer" in figures:
        return figures
    fault = figures.get("fault") or figures.get("swap", {})
    return figures | {
        "fault_gap_p50_ms": (fault.get("longest_gap_ms") or {}).get("p50"),
        "fault_gap_p99_ms": (fault.get("longest_gap_ms") or {}).get("p99"),
        "swap_good_share": fault.get("good_share"),
        **{name: fault.get(name) for name in HARMS},
        "cpu_us_per_row": figures.get("cpu_us_per_row", {}).get("total"),
        "gap_p50_ms": (figures["gap_ms"] or {}).get("p50"),
        "good_share": figures["good_share"] if figures["traffic"]["rate"] else None,
    }


def medians(runs: list[Figures]) -> str:
    parts = []
    for column in COLUMNS:
        if values := [one[column] for one in runs if one.get(column) is not None]:
            middle, low, high = (
                f"{value:.{0 if value > 1000 or value % 1 == 0 else 1 if value > 1 else 3}f}"
                for value in (statistics.median(values), min(values), max(values))
            )
            parts.append(f"{column}={middle}" + (f" ({low}-{high})" if len(values) > 1 else ""))
    return " ".join(parts) or "failed"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("workload")
    parser.add_argument("--of", nargs="+", help="default: ringserve and the tuned peers")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--cores", help="a list for taskset, such as 0-23 (default: all)")
    parser.add_argument("--out", type=Path, help="append each run's figures to this JSONL file")
    args, options = parser.parse_known_args()
    tuned = TUNED_FOR_LINKS if "--link" in options else TUNED_PEERS
    contenders = args.of or ["ringserve", *tuned.get(args.workload, [])]
    pinned = ["taskset", "-c", args.cores] if args.cores else []
    results: dict[str, list[Figures]] = {contender: [] for contender in contenders}
    for _ in range(args.runs):
        seeded = ["--seed", str(secrets.randbelow(10**9)), *options]
        for contender, runs in results.items():
            if figures := run(pinned + command(contender, args.workload, seeded)):
                runs.append(columns(figures))
                print(f"  {contender} {medians(runs[-1:])}", file=sys.stderr, flush=True)
                if args.out:
                    with args.out.open("a") as out:
                        print(json.dumps({"contender": contender} | figures), file=out)
    for contender, runs in results.items():
        print(contender, medians(runs))
    sys.exit(any(len(runs) < args.runs for runs in results.values()))


if __name__ == "__main__":
    main()
