"""Prints the CPU time that each kind of machine used, and had stolen, in each scene of a run."""

import argparse
import json
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path
from statistics import mean, median

import psutil

TOO_MUCH_STOLEN = 0.05


class Meter:
    """Samples one machine. A process counts for the role of the node that it descends from."""

    def __init__(self, machine: str, kind: str, roles: dict[int, str]) -> None:
        self._labels = {"machine": machine, "kind": kind, "cores": psutil.cpu_count()}
        self._roles = roles
        self._at, self._times, self._used = time.time(), psutil.cpu_times(), self._read()

    def _read(self) -> dict[tuple[str, int], float]:
        children = defaultdict(list)
        for process in psutil.process_iter(["ppid"]):
            children[process.info["ppid"]].append(process.pid)
        family = [(role, pid) for pid, role in self._roles.items()]
        used = {}
        for role, pid in family:
            family += [(role, child) for child in children[pid]]
            with suppress(psutil.Error):
                process = psutil.Process(pid)
                match " ".join(process.cmdline()).split():
                    case "ringserve", "stage" | "weights" | "ledger" as helper, *_:
                        role = helper
                used[role, pid] = sum(process.cpu_times()[:2])
        return used

    def sample(self) -> dict:
        """Mean cores since the last sample. `other` is the kernel's work and other programs'."""
        at, times, used = time.time(), psutil.cpu_times(), self._read()
        spent = times._make(
            (b - a) / (at - self._at) for a, b in zip(self._times, times, strict=True)
        )
        busy = spent.user + spent.nice + spent.system + spent.irq + spent.softirq
        roles = Counter()
        for key, seconds in used.items():
            roles[key[0]] += (seconds - self._used.get(key, 0)) / (at - self._at)
        roles["other"] = busy - roles.total()
        self._at, self._times, self._used = at, times, used
        return self._labels | {
            "at": round(at, 1),
            "busy": round(busy, 3),
            "stolen": round(spent.steal / psutil.cpu_count(), 4),
            "free_gib": round(psutil.virtual_memory().available / 2**30, 1),
            "roles": {role: round(cores, 3) for role, cores in roles.items()},
        }


def describe(machines: list[list[dict]]) -> str:
    """Each figure is the median machine's mean, and then the highest machine's."""

    def spread(values: list[float], form: str = ".2f") -> str:
        return f"{median(values):{form}}/{max(values):{form}}"

    stolen = [mean(sample["stolen"] for sample in each) for each in machines]
    busy = [mean(sample["busy"] for sample in each) for each in machines]
    words = [
        f"{len(machines)} x {machines[0][0]['cores']} cores: busy {spread(busy)}",
        f"stolen {spread(stolen, '.1%')} ({sum(s > TOO_MUCH_STOLEN for s in stolen)} over 5%)",
    ]
    for role in sorted({role for each in machines for sample in each for role in sample["roles"]}):
        cores = [mean(sample["roles"].get(role, 0) for sample in each) for each in machines]
        words.append(f"{role} {spread(cores)}")
    return ", ".join(words)


def read_lines(path: Path) -> list[dict]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("samples", type=Path, nargs="+", help="each machine's cpu.jsonl")
    parser.add_argument("--events", type=Path, required=True, help="what operate.py wrote")
    args = parser.parse_args()
    machines = [read_lines(path) for path in args.samples]
    for scene in read_lines(args.events):
        print(f"{scene['kind']}, {scene['end'] - scene['start']:.0f} s (median/highest machine)")
        kinds = defaultdict(list)
        for samples in machines:
            if within := [each for each in samples if scene["start"] < each["at"] <= scene["end"]]:
                kinds[within[0]["kind"]].append(within)
        for kind, group in sorted(kinds.items()):
            print(f"  {kind}, {describe(group)}")


if __name__ == "__main__":
    main()
