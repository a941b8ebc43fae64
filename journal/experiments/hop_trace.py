#!/usr/bin/env python3
"""Account for the time between one stage's end and the next one's start, on one computer.

    TRIPS=FOLDER ringserve bench chat --link 10 --command journal/experiments/hop_trace.py
    journal/experiments/hop_trace.py report FOLDER [FROM TO]    (shares of the run)

As a command it is `ringserve`, with notes of the time in mapped files. A batch is known by its
first row's session and position. The Tessaly profile's costs are assumed.
"""

import asyncio
import bisect
import itertools
import mmap
import os
import struct
import sys
from collections import defaultdict
from pathlib import Path

NOTE = struct.Struct("<dQIBBBH")
EVENTS = "-", "given", "start", "computed", "end", "whole", "returned", "said"
files = {}


def patch():
    import numpy as np

    from ringserve.host.agent import pipeline
    from ringserve.host.stage import core, process
    from ringserve.rows import ENTRY
    from ringserve.system.clock import now

    def note(event, key, stage, rows, at=None):
        pid = os.getpid()
        if pid not in files:
            file = os.open(f"{os.environ['TRIPS']}/{pid}", os.O_RDWR | os.O_CREAT)
            os.ftruncate(file, 1 << 25)
            files[pid] = mmap.mmap(file, 0), itertools.count(0, NOTE.size)
        memory, places = files[pid]
        fields = key[0], key[1], key[2], EVENTS.index(event), stage, rows
        NOTE.pack_into(memory, next(places), at or now(), *fields)

    def later(*arguments):
        asyncio.get_running_loop().call_later(0.005, note, *arguments)

    def key_of(table):
        row = np.frombuffer(table, ENTRY, 1)[0]
        return int(row["session"]), int(row["position"]), int(row["flags"]) & 1

    def wrap(owner, name):
        old = getattr(owner, name)
        return lambda new: setattr(owner, name, lambda *a, **k: new(old, *a, **k))

    stage, times, pending = [0], {}, []

    @wrap(process, "_lock_slot")
    def _(old, job):
        stage[0] = job.index
        old(job)

    @wrap(core.StageCore, "_compute")
    def _(old, self, run):
        """The step before is noted only now, when nothing waits for this stage."""
        for event, at in times.items():
            note(event, *pending, at)
        result = old(self, run)
        rows = sum(each[1] for each in run.batches)
        pending[:] = key_of(self._io._arena.frame(*run.batches[0])), stage[0], rows
        times["given"] = run.sent_at
        return result

    async def wait_for_device(self, started, *more):
        times.update(start=started, computed=now())
        self._layers.wait(started, *more)
        times["end"] = now()

    process._BlockingIO.wait_for_device = wait_for_device

    @wrap(pipeline.Pipeline, "_return")
    def _(old, self, step, done, at):
        old(self, step, done, at)
        later("said", (0, 0, not step.buffers[0].batch.lane), 11, 0, at)

    @wrap(pipeline.Pipeline, "receive_returned")
    def _(old, self, returned, at):
        old(self, returned, at)
        later("returned", (0, 0, not returned.batches[0][0]), 0, 0, at)

    from ringserve.host.net import records

    @wrap(records.Inbox, "_end")
    def _(old, self, arrival, whole):
        batch, at = arrival.batch, now()
        table = bytes(arrival.pool.frame(arrival.index, 1, 0)[: ENTRY.itemsize])
        old(self, arrival, whole)
        note("whole", key_of(table), batch.stage, batch.rows, at)


def report(folder, first="0.5", last="0.9"):
    import numpy as np

    steps, loose = defaultdict(dict), defaultdict(list)
    for path in Path(folder).iterdir():
        data = path.read_bytes()
        for at, *key, event, stage, rows in NOTE.iter_unpack(data[: -(len(data) % NOTE.size)]):
            if not at:
                break
            if EVENTS[event] in ("said", "returned"):
                loose[EVENTS[event], key[2]].append(at)
            else:
                step = steps[(*key, stage)]
                step.update({EVENTS[event]: at, "decode": key[2]})
                if EVENTS[event] == "end":
                    step["rows"] = rows
    ran = {key: step for key, step in steps.items() if "end" in step}
    began, ended = (f(step["end"] for step in ran.values()) for f in (min, max))
    low, high = (began + float(share) * (ended - began) for share in (first, last))
    parts, device = defaultdict(list), defaultdict(float)
    stages = 1 + max(key[3] for key in ran)
    for index in range(stages):
        own = sorted((s for key, s in ran.items() if key[3] == index), key=lambda s: s["start"])
        for before, step in itertools.pairwise(own):
            step["before"] = before
            if low < step["start"] < high:
                lane = "decode" if step["decode"] else "prefill"
                gap = step["start"] - before["end"]
                over = step["end"] - step["start"] - 0.008 - step["rows"] * 40e-6
                device[f"{lane} fixed"] += 0.008
                device[f"{lane} rows"] += step["rows"] * 40e-6
                device[f"{lane} overrun"] += over
                device["gaps under 1 ms" if gap < 0.001 else "longer gaps"] += gap
                parts[f"{lane} step: rows / 1000"].append(step["rows"] / 1e6)
                parts[f"{lane} step: real arithmetic"].append(step["computed"] - step["start"])
                parts[f"{lane} step: overrun"].append(over)
                if step["given"] < before["end"] and not step["decode"]:
                    parts["gap before a prefill step that was handed out ahead"].append(gap)
    for times in loose.values():
        times.sort()
    for (*key, index), step in ran.items():
        sent = ran.get((*key, index - 1))
        if not (step["decode"] and sent and low < step["start"] < high):
            continue
        here, kind = sent["end"], "within a host"
        if "whole" in step:
            here, kind = step["whole"], "between hosts"
            parts[f"{kind}: 1 the wire at 10 Gbit/s"].append(step["rows"] * 13.8e-6)
            parts[f"{kind}: 2 more until whole"].append(here - sent["end"] - step["rows"] * 13.8e-6)
        free = max(here, step["before"]["end"])
        for lane, name in enumerate(("prefill", "decode")):
            parts[f"{kind}: 3 behind {name}"].append(
                (free - here) * (step["before"]["decode"] == lane)
            )
        given = max(free, step["given"])
        parts[f"{kind}: 4 the agent was late"].append(given - free)
        parts[f"{kind}: 5 the stage wakes"].append(step["start"] - given)
        parts[f"{kind}: in all"].append(step["start"] - sent["end"])
        if index == stages - 1 and (origin := ran.get((*key, 0))):
            at = step["end"]
            for name in "said", "returned":
                then = loose[name, 1][bisect.bisect(loose[name, 1], at)]
                parts[f"way back: {name}"].append(then - at)
                at = then
            parts["trip"].append(at - origin["start"])
            if again := ran.get((key[0], key[1] + 1, 1, 0)):
                parts["wait at the head"].append(again["start"] - at)
    print(f"{'ms':52}  count    mean     p10     p50     p90     p99")
    for name, seconds in sorted(parts.items()):
        figures = np.mean(seconds), *np.percentile(seconds, (10, 50, 90, 99))
        print(f"{name:52}{len(seconds):7}", *(f"{x * 1e3:7.3f}" for x in figures))
    print({name: f"{s / stages / (high - low):.1%}" for name, s in sorted(device.items())})


if __name__ == "__main__":
    if sys.argv[1] == "report":
        report(*sys.argv[2:])
    else:
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
        from ringserve.cli import main

        patch()
        sys.exit(main())
