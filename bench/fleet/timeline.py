"""Shows where a fleet's time went: in each phase of a load, in a request, and by stolen time.

It reads one folder of logs for each machine, with the packs that the README names.
"""

import argparse
import gzip
import json
import re
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from statistics import mean

import numpy as np

from bench.fleet.cpu import describe, read_lines
from bench.fleet.layout import Layout
from bench.fleet.records import Sent, unpack, unpack_table
from ringserve.gateway.explain.account import PHASES
from ringserve.proof.bench import score
from ringserve.proof.bench.run import AFTER_RELOAD_S

STOLEN = 0.02, 0.05, 0.15, 0.3, 1
"""The upper bounds of the groups of machines."""
LOGGED = {
    "pin": "the load is saved",
    "fetch": "its share of the model is in",
    "placed": "starting a stage",
    "start": "a stage is ready",
    "serving": r"rings? .* now serving",
    "retire": "a stage ended: it was stopped",
}
"""The line that ends each phase on a node. Only `retire` is of the old generation."""


class Run:
    def __init__(self, folder: Path, layout: Layout) -> None:
        self.layout, self.hosts = layout, layout.hosts()
        self.samples = {path.parent.name: read_lines(path) for path in folder.glob("*/cpu.jsonl")}
        self.requests = unpack([path.read_bytes() for path in folder.glob("*/pack")]).requests
        tables = (unpack_table(path.read_bytes()) for path in folder.glob("*/access"))
        self.accesses = {row["id"]: row for table in tables for row in table}
        for request in self.requests:
            request.ring = self.accesses.get(request.completion, {}).get("ring", "")
        self.lines = [
            json.loads(line)
            for path in (*folder.glob("*/agent-r*.log"), *folder.glob("*/loader-*.log"))
            for line in path.read_text().splitlines()
            if '"generation"' in line
        ]
        with gzip.open(folder / layout.source / "status.jsonl.gz") as file:
            self.statuses = [json.loads(line) for line in file]

    def during(self, machine: str, start: float, end: float) -> list[dict]:
        return [each for each in self.samples.get(machine, ()) if start < each["at"] <= end + 2]

    def machines(self, name: str) -> list[str]:
        """Of a host or a ring."""
        own = (machine for host, machine in self.hosts.items() if name in (host, host[:-2]))
        return list(dict.fromkeys(own))

    def stolen(self, name: str, start: float, end: float) -> float:
        spans = filter(None, (self.during(each, start, end) for each in self.machines(name)))
        return max((mean(each["stolen"] for each in span) for span in spans), default=0)

    def phases(self, scene: dict) -> dict[str, dict[str, float]]:
        """When each host, ring or machine had finished each phase."""
        new, ends = scene["generation"], defaultdict(dict)
        for line in self.lines:
            at = datetime.fromisoformat(line["time"]).timestamp()
            for phase, text in LOGGED.items():
                is_its = line["generation"] == new - (phase == "retire")
                if (
                    is_its
                    and scene["start"] < at < scene["end"]
                    and re.match(text, line["message"])
                ):
                    who = line["message"] if phase == "serving" else line["node"]
                    ends[phase][who] = at
        for host, machine in self.hosts.items():
            samples = self.during(machine, scene["start"], ends["placed"].get(host, 0))
            if reading := [each["at"] for each in samples if each["processes"].get("reader")]:
                ends["stage"][host[:-2]] = reading[-1]
        for status in self.statuses:
            for ring in status.get("rings", ()):
                is_new = (ring["generation"], ring["state"]) == (new, "placing")
                if is_new and ring["running"] + ring["waiting"]:
                    ends["trial"][ring["ring"]] = status["asked_at"] + status["took_s"]
        for each in (r for r in self.requests if r.tokens and r.ring and r.end > scene["start"]):
            if each.generation == new:
                ends["switch"][each.ring] = min(each.first, ends["switch"].get(each.ring, np.inf))
            elif each.generation == new - 1:
                ends["drain"][each.ring] = max(each.last, ends["drain"].get(each.ring, 0))
        return {phase: own for phase, own in ends.items() if own}

    def show_phases(self, scene: dict) -> Iterator[str]:
        """With what the rings' machines did from the last phase's 90% to this one's."""
        start = since = scene["start"]
        for phase, ends in sorted(self.phases(scene).items(), key=lambda e: max(e[1].values())):
            half, most, last = np.percentile(list(ends.values()), (50, 90, 100)) - start
            lasts = sorted(ends, key=ends.get)[-3:]
            who = ", ".join(f"{n[:20]} {self.stolen(n, start, ends[n]):.0%}" for n in lasts)
            yield f"{phase}: {half:.1f}, {most:.1f}, {last:.1f} s of {len(ends)}; last: {who}"
            spans = (self.during(each, since, start + most) for each in self.layout.rings)
            if start + most > since + 2 and (machines := list(filter(None, spans))):
                yield f"  {describe(machines)}"
            since = max(since, start + most)

    def show_requests(self, scored: list[Sent]) -> Iterator[str]:
        """Slow requests are those with the latest first token, or the longest mean gap."""
        known = [r for r in scored if r.tokens > 1 and r.ring]
        orders = {"first token": lambda r: r.first - r.due, "mean gap": score.mean_gap_s}
        for name, key in orders.items():
            known.sort(key=key)
            n = len(known) // 100
            for label, part in (("middle", known[45 * n : 55 * n]), ("slowest", known[-n:])):
                spent = {p: mean(self.accesses[r.completion][p] for r in part) for p in PHASES}
                spent["outside"] = 1e3 * mean(r.end - r.due for r in part) - sum(spent.values())
                shown = ", ".join(f"{phase} {ms:.0f}" for phase, ms in spent.items())
                rows = mean(r.prompt_tokens - (r.cached_tokens or 0) for r in part)
                size = f"{rows:.0f} rows, {mean(r.tokens for r in part):.0f} tokens"
                yield f"{label} by {name}, {1e3 * mean(map(key, part)):.0f} ms: {shown}; {size}"

    def show_rings(self, scored: list[Sent], start: float, end: float) -> Iterator[str]:
        by_ring, groups = defaultdict(list), defaultdict(list)
        for request in scored:
            by_ring[request.ring].append(request)
        for ring in filter(None, by_ring):
            stolen, count = self.stolen(ring, start, end), len(self.machines(ring))
            bound = next(each for each in STOLEN if stolen <= each)
            groups[f"{ring} on {count} machines" if count > 1 else f"to {bound:4.0%}"].append(ring)
        statuses = [each for each in self.statuses if start < each["asked_at"] < end]
        for label, rings in sorted(groups.items()):
            own = [request for ring in rings for request in by_ring[ring]]
            figures, stolen = score.judge(own), mean(self.stolen(r, start, end) for r in rings)
            gap = score.spread(score.mean_gap_s(r) for r in own if r.tokens > 1)
            busy = sum(
                mean(shares)
                for status in statuses
                for key, shares in status["stages"].items()
                if key.split()[1] in rings
            )
            yield (
                f"{label}: {len(rings)} rings, {stolen:.1%}"
                f" stolen, {sum(r.tokens for r in own) / len(rings) / (end - start):.0f} tokens/s,"
                f" stages compute {busy / len(rings) / len(statuses):.0%},"
                f" gap {gap['p50']:.0f}/{gap['p99']:.0f} ms, {figures['good_share']:.1%} good,"
                f" {dict(figures['misses'])}"
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kit", type=Path, help="the folder that layout.py wrote")
    parser.add_argument("logs", type=Path, help="it has a folder for each machine")
    args = parser.parse_args()
    run = Run(args.logs, Layout.read(args.kit))
    for scene in read_lines(args.logs / run.layout.source / "events.jsonl"):
        start, end = scene["start"], scene["end"]
        print(f"{scene['kind']}, {end - start:.0f} s")
        lines = []
        if "pinned_s" in scene:
            lines += () if "error" in scene else run.show_phases(scene)
            end += AFTER_RELOAD_S
        if scene["kind"] != "first":
            due = (r for r in run.requests if start <= r.due < end and not (r.abandoned or r.flex))
            if scored := list(map(score.as_if_ended, due)):
                lines += [*run.show_requests(scored), *run.show_rings(scored, start, end)]
        print(*(f"  {line}" for line in lines), sep="\n")


if __name__ == "__main__":
    main()
