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


def _totals() -> dict[str, float]:
    cpu, net, disk = (
        psutil.cpu_times(),
        psutil.net_io_counters(pernic=True),
        psutil.disk_io_counters(),
    )
    return {
        "busy": cpu.user + cpu.nice + cpu.system + cpu.irq + cpu.softirq,
        "stolen": cpu.steal / psutil.cpu_count(),
        "iowait": cpu.iowait,
        "disk_mb": (disk.read_bytes + disk.write_bytes) / 1e6,
        "sent_mb": max(each.bytes_sent for name, each in net.items() if name != "lo") / 1e6,
    }


class Meter:
    """Samples one machine. A process counts for the role of the node that it descends from."""

    def __init__(self, machine: str, kind: str, roles: dict[int, str]) -> None:
        self._labels = {"machine": machine, "kind": kind, "cores": psutil.cpu_count()}
        self._roles = roles
        self._at, self._totals, self._threads = time.time(), _totals(), self._read()

    def _read(self) -> dict[tuple[str, int, str], tuple[float, float]]:
        """How long each thread has run, and has waited for a core, by role, process and thread."""
        children = defaultdict(list)
        for process in psutil.process_iter(["ppid"]):
            children[process.info["ppid"]].append(process.pid)
        family = [(role, pid) for pid, role in self._roles.items()]
        used = {}
        for role, pid in family:
            family += [(role, child) for child in children[pid]]
            with suppress(psutil.Error, OSError):
                match " ".join(psutil.Process(pid).cmdline()).split():
                    case "ringserve", helper, *_:
                        role = helper
                for thread in Path(f"/proc/{pid}/task").iterdir():
                    ran_ns, waited_ns, _ = map(int, (thread / "schedstat").read_text().split())
                    used[role, pid, thread.name] = ran_ns / 1e9, waited_ns / 1e9
        return used

    def sample(self) -> dict:
        """Means since the last sample. The role `other` is the kernel's and other programs'."""
        at, totals, threads = time.time(), _totals(), self._read()
        span_s = at - self._at
        means = {name: (total - self._totals[name]) / span_s for name, total in totals.items()}
        roles, waiting, busiest = Counter(), Counter(), Counter()
        for key, (ran_s, waited_s) in threads.items():
            role, (had_run_s, had_waited_s) = key[0], self._threads.get(key, (0, 0))
            roles[role] += (ran_s - had_run_s) / span_s
            waiting[role] += (waited_s - had_waited_s) / span_s
            busiest[role] = max(busiest[role], (ran_s - had_run_s) / span_s)
        roles["other"] = means["busy"] - roles.total()
        self._at, self._totals, self._threads = at, totals, threads
        return (
            self._labels
            | _rounded(means)
            | {"at": round(at, 1), "free_gib": round(psutil.virtual_memory().available / 2**30, 1)}
            | {"roles": _rounded(roles), "waiting": _rounded(waiting), "busiest": _rounded(busiest)}
            | {"processes": Counter(role for role, _ in {key[:2] for key in threads})}
        )


def _rounded(values: dict[str, float]) -> dict[str, float]:
    return {name: round(value, 3) for name, value in values.items()}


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
    for name in ("iowait", "disk_mb", "sent_mb"):
        words.append(f"{name} {spread([mean(s[name] for s in each) for each in machines])}")
    for role in sorted({role for each in machines for sample in each for role in sample["roles"]}):
        cores = [mean(sample["roles"].get(role, 0) for sample in each) for each in machines]
        waits = [mean(sample["waiting"].get(role, 0) for sample in each) for each in machines]
        if max(cores) >= 0.01:
            words.append(f"{role} {spread(cores)} (waits {spread(waits)})")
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
