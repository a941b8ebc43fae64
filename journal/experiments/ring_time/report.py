"""Print where a traced run's time went. `run` says how to take one."""

import sys
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from ringserve.gateway.api.ids import parse_completion_id
from ringserve.proof.bench.record import read_record
from ringserve.proof.bench.score import as_if_ended, mean_gap_s, miss
from ringserve.proof.history import now
from ringserve.system import clock

CELL_S = 1e-4
TICK = "streams number rows period step rate transit overhead slowness fixed row wait lacking shut"
folder = Path(sys.argv[1])
record = read_record(folder / "record.json")
zero = record.start_at - (now() - clock.now())
began, ended = record.traffic.warm_s, record.traffic.end_s
notes = defaultdict(list)
for path in folder.glob("*.log"):
    for line in path.read_text().splitlines():
        kind, *fields, at = line.split()
        notes[kind].append((float(at) - zero, *fields))
everyone = [as_if_ended(request) for load in record.loads for request in load.requests]
requests = [each for each in everyone if began <= each.due < ended]


def show(name, values, digits=0):
    print(name, *(f"{value:.{digits}f}" for value in values))


def tail(name, times):
    if times:
        show(name, np.quantile(times, (0.5, 0.9, 1), method="inverted_cdf") - began, 1)


def phases():
    new = str(record.cluster["reload"]["generation"])
    tail("staged", [at for at, *_ in notes["staged"] if at > began])
    for kind in "launch", "ready":
        tail(kind, [at for at, generation, _ in notes[kind] if generation == new])
    switched = min(r.due for r in requests if str(r.generation) == new)
    old = [r for r in everyone if r.tokens and str(r.generation) != new and r.end > switched]
    show("switched", [switched - began, sum(r.due > switched for r in old), len(old)], 1)
    tail("old ends", [r.end for r in old])
    for r in sorted(old, key=lambda r: r.end)[-3:]:
        show(" last", [r.due - began, r.first - r.due, r.tokens, 1e3 * mean_gap_s(r)])


def stages():
    """Each moment of a stage is idle, decode, prefill, or stalled, which wins over the others."""
    cells = np.zeros((12, round((ended - began) / CELL_S)), np.int8)

    def span(start, end):
        return slice(*(max(0, round((at - began) / CELL_S)) for at in (start, end)))

    for at, _, index, is_decode, _, start in notes["run"]:
        cells[int(index), span(float(start) - zero, at)] = 2 - int(is_decode)
    hosts = sorted({host for _, host in notes["SIGSTOP"]})
    for number, host in enumerate(hosts):
        times = ([at for at, h in notes[kind] if h == host] for kind in ("SIGSTOP", "SIGCONT"))
        for start, end in zip(*times, strict=False):
            cells[2 * number : 2 * number + 2, span(start, end)] = 3
    for value, name in enumerate(("idle", "decode", "prefill", "stalled")):
        show(name, 100 * (cells == value).mean(axis=1))
    show("mean", [100 * (cells == value).mean() for value in range(4)], 1)


def rows():
    steps = np.array([s for s in notes["step"] if began <= s[0] < ended], float)
    seconds = ended - began
    for name, kind in ("microbatches", 1), ("prefill", 0):
        own = steps[steps[:, 2] == kind]
        show(f"{name}/s,rows,again", np.array([len(own), *own[:, 3:].sum(axis=0)]) / seconds, 1)
    trips = np.array([t for t in notes["trip"] if began <= t[0] < ended], float)
    for name, kind in ("decode", 1), ("prefill", 0):
        show(f"{name} trip,rows", trips[trips[:, 1] == kind].mean(axis=0)[[4, 2]], 3)
    known = [r for r in requests if r.cached_tokens is not None]
    lost = sum(max(0, r.previous_tokens - r.cached_tokens - 15) for r in known)
    show("lost cache rows/s", [lost / seconds])
    show("gbit", record.cluster["links"]["sent_gbit_per_s"].values(), 2)


def answers():
    sent = {request: (at, priority) for at, request, priority in sorted(notes["sent"])[::-1]}
    keys = ((r, parse_completion_id(r.completion).request.hex()) for r in requests if r.tokens)
    known = [(r, *sent[key]) for r, key in keys if key in sent]
    parts = np.array(
        [
            (at - r.due, r.first - at, r.last - r.first, r.prompt_tokens / 1e3, mean_gap_s(r))
            for r, at, _ in known
        ]
    )
    show("typical q,p,d,kp,gap", np.median(parts, axis=0), 3)
    first = parts[:, 0] + parts[:, 1]
    show("slowest first", parts[first >= np.quantile(first, 0.99)].mean(axis=0), 3)
    show("first p50,90,99", np.quantile(first, (0.5, 0.9, 0.99)), 2)
    print(dict(Counter(f"{priority[0]}:{miss(r)}" for r, _, priority in known)), len(requests))


def timeline(step=30):
    ticks = np.array(notes["tick"], float)
    for start in range(int(began), int(ended), step):
        own = ticks[(start <= ticks[:, 0]) & (ticks[:, 0] < start + step) & (ticks[:, 1] > 0)]
        mean = dict(zip(TICK.split(), np.average(own[:, 1:], 0, own[:, 1]), strict=True))
        due = [r for r in requests if start <= r.due < start + step]
        good = np.mean([not miss(r) for r in due])
        values = (start - began, 100 * good, mean["number"], mean["rows"], 1e3 * mean["period"])
        values += (mean["step"], mean["rate"], 1e3 * mean["overhead"], 100 * mean["slowness"])
        values += (10 * mean["wait"], 100 * np.mean(own[:, 13] > 0), 100 * mean["shut"])
        show("t", values)


for part in (phases,) * ("reload" in record.cluster) + (stages, rows, answers, timeline):
    try:
        part()
    except Exception as error:
        print(part.__name__, repr(error))
