"""Draw the performance plots from lines of `ringserve bench --json`. Needs matplotlib."""

import argparse
import json
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure

Figures = dict[str, Any]

FLEET_PANELS: dict[str, Callable[[Figures], float]] = {
    "Start time beyond load_s (s)": lambda run: run["start_s"] - run["load_s"],
    "Idle memory, all processes (GiB)": lambda run: run["idle"]["memory_mib"]["total"] / 1024,
    "Idle CPU of the loader (cores)": lambda run: run["idle"]["cores"]["loader"],
    "Idle CPU, all processes (cores)": lambda run: run["idle"]["cores"]["total"],
}


def goodput(runs: dict[str, list[Figures]]) -> Figure:
    """One line a file, through the mean of each rate's runs, and a dot for every run."""
    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.subplots()
    for label, series in runs.items():
        by_rate = defaultdict(list)
        for run in series:
            point = run["offered_tokens_per_s"], 100 * run["good_share"]
            by_rate[run["traffic"]["rate"]].append(point)
        means = sorted(
            [sum(values) / len(values) for values in zip(*points, strict=True)]
            for points in by_rate.values()
        )
        [line] = axes.plot(*zip(*means, strict=True), label=label)
        for points in by_rate.values():
            axes.plot(*zip(*points, strict=True), "o", color=line.get_color(), markersize=4)
    for share, style in ((99, ":"), (95, "--")):
        axes.axhline(share, color="grey", linestyle=style, linewidth=0.8, label=f"{share}%")
    axes.set(xlabel="Load offered in the window (output tokens/s)", ylabel="Good requests (%)")
    axes.legend()
    return figure


def fleet(runs: dict[str, list[Figures]]) -> Figure:
    figure = Figure(figsize=(8, 5.5), layout="constrained")
    panels = figure.subplots(2, 2).flat
    sizes = sorted({run["stages"] for series in runs.values() for run in series})
    for axes, (title, value) in zip(panels, FLEET_PANELS.items(), strict=True):
        for label, series in runs.items():
            points = sorted((run["stages"], value(run)) for run in series)
            axes.plot(*zip(*points, strict=True), "o-", label=label)
        axes.set(title=title, xlabel="Stages", xscale="log", ylim=(0, 1.1 * axes.get_ylim()[1]))
        axes.minorticks_off()
        axes.set_xticks(sizes, [f"{size:,}" for size in sizes])
    figure.axes[0].legend()
    return figure


def main() -> None:
    plots = {"goodput": goodput, "fleet": fleet}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=plots)
    parser.add_argument("files", type=Path, nargs="+", help="JSONL; each is a line, named after it")
    parser.add_argument("--out", type=Path, required=True, help="an .svg or .png file")
    args = parser.parse_args()
    runs = {
        path.stem: [json.loads(line) for line in path.read_text().splitlines() if line.strip()]
        for path in args.files
    }
    plots[args.plot](runs).savefig(args.out)


if __name__ == "__main__":
    main()
