#!/usr/bin/env python3
"""Account for every millisecond of a microbatch's period, hop by hop, on one computer.

    TRIPS=FOLDER bench/headline.py '10:4300 --command journal/experiments/hop_trace.py'
    journal/experiments/hop_trace.py report FOLDER [FROM TO]    (shares of the run)

As a command it is `ringserve`, with notes of the time in mapped files. A step is known by its
first row's session and position. The Tessaly profile's costs and 10 Gbit/s are assumed.
"""

import bisect
import itertools
import mmap
import os
import struct
import sys
from collections import defaultdict
from functools import partial
from pathlib import Path

NOTE = struct.Struct("<BBQIH7d")
KINDS = "-", "decode", "prefill", "layer", "whole", "sent", "back", "said", "loop"
EVENTS = "from_peer", "from_gateway", "stage_said", "batch_arrived", "tick", "wake", "_drain"
FIXED_S, ROW_S, WIRE_S, LAYERS = 0.008, 40e-6, 13.8e-6, 8
OTHER = 128
"""Added to a stage's index in every other generation."""
files = {}


def patch():
    from ringserve.head import epoch
    from ringserve.host.agent import core as agent
    from ringserve.host.agent import pipeline, shell
    from ringserve.host.net import records
    from ringserve.host.stage import core, process
    from ringserve.rows import ENTRY
    from ringserve.system.clock import now

    offsets = [ENTRY.fields[name][1] for name in ("session", "position")]

    def note(kind, stage, key, rows, *times):
        pid = os.getpid()
        if pid not in files:
            file = os.open(f"{os.environ['TRIPS']}/{pid}", os.O_RDWR | os.O_CREAT)
            os.ftruncate(file, 1 << 26)
            files[pid] = mmap.mmap(file, 0), itertools.count(0, NOTE.size)
        memory, places = files[pid]
        times += (0,) * (7 - len(times))
        NOTE.pack_into(memory, next(places), KINDS.index(kind), stage, *key, rows, *times)

    def key_of(table):
        return *struct.unpack_from("<Q", table, offsets[0]), *struct.unpack_from(
            "<I", table, offsets[1]
        )

    def wrap(owner, name):
        old = getattr(owner, name)
        return lambda new: setattr(owner, name, lambda *a, **k: new(old, *a, **k))

    stage, seen = [0], {"flagged": 0}

    @wrap(process, "_lock_slot")
    def _(old, job):
        stage[0] = job.index + job.ring.generation % 2 * OTHER
        old(job)

    @wrap(core.StageCore, "_take")
    async def _(old, self, order):
        taken = now()
        await old(self, order)
        if work := seen.pop("work", None):
            times = (
                order.sent_at,
                taken,
                order.rows_due_at,
                *seen["times"],
                max(seen["flagged"], seen["times"][2]),
            )
            kind = "decode" if work.tables[0]["flags"][0] & 1 else "prefill"
            note(kind, stage[0], seen["key"], work.rows, *times)

    @wrap(core.StageCore, "_advance")
    async def _(old, self, work, started, slowdown):
        seen["own"] = work
        await old(self, work, started, slowdown)
        if work.step.stop:
            note("layer", stage[0], (0, 0), work.rows, *seen["times"])
        else:
            seen["work"] = work

    @wrap(process._BlockingIO, "__init__")
    def _(old, self, *arguments):
        old(self, *arguments)
        set_flag = self.set_flag

        def flagged(flag):
            seen["flagged"] = now()
            set_flag(flag)

        self.set_flag = flagged

    async def wait_for_device(self, started, *more):
        seen["key"] = key_of(seen["own"].tables[0])
        computed = now()
        self._layers.wait(started, *more)
        seen["times"] = started, computed, now()

    process._BlockingIO.wait_for_device = wait_for_device

    @wrap(pipeline.Pipeline, "_return")
    def _(old, self, step, done, at):
        old(self, step, done, at)
        if step.buffers[0].batch.lane is epoch.Lane.DECODE:
            batch = step.buffers[0].batch
            note("said", 0, (batch.ring.generation << 32 | batch.number, 0), 0, at)

    @wrap(epoch.Epoch, "send")
    def _(old, self, step, epochs, at):
        batches = old(self, step, epochs, at)
        if step.is_microbatch:
            pace = self.work.pace
            number = self.ring.generation << 32 | batches[0][0].number
            figures = step.waited_s, pace.budget.overhead_s, step.largest.rows, number
            count = pace.microbatches.number
            note("sent", count, key_of(batches[0][1]), step.size.rows, at, *figures)
        return batches

    @wrap(epoch.Epoch, "receive")
    def _(old, self, lane, number, at):
        flight = old(self, lane, number, at)
        if flight and flight.spans and lane == epoch.Lane.DECODE:
            note("back", 0, key_of(flight.table), 0, at)
        return flight

    def timed(number, old, self, *arguments):
        began = now()
        old(self, *arguments)
        note("loop", number, (os.getpid(), 0), 0, began, now())

    for number, name in enumerate(EVENTS):
        wrap(shell.Shell if name == "_drain" else agent.AgentCore, name)(partial(timed, number))

    @wrap(records.Inbox, "_end")
    def _(old, self, arrival, whole):
        batch, at = arrival.batch, now()
        key = key_of(arrival.pool.frame(arrival.index, 1, 0))
        old(self, arrival, whole)
        note("whole", batch.stage, key, batch.rows, at)


def read(folder):
    notes = defaultdict(list)
    for path in Path(folder).glob("[0-9]*"):
        data = path.read_bytes()
        for kind, *fields in NOTE.iter_unpack(data[: len(data) // NOTE.size * NOTE.size]):
            if not kind:
                break
            notes[KINDS[kind]].append(fields)
    return notes


def report(folder, first="0.45", last="0.85"):
    import numpy as np

    notes = read(folder)
    steps = {
        (at % OTHER, *key): (rows, *times) for at, *key, rows, times in _split(notes["decode"])
    }
    whole = {(index, *key): times[0] for index, *key, _, times in _split(notes["whole"])}
    back = {tuple(key): times[0] for _, *key, _, times in _split(notes["back"])}
    said = {number: times[0] for _, number, _, _, times in _split(notes["said"])}
    busy = defaultdict(list)
    for kind, (start, end) in ("decode", (3, 6)), ("prefill", (3, 6)), ("layer", (0, 2)):
        for index, _, _, rows, times in _split(notes[kind]):
            busy[index % OTHER].append((times[start], times[end], kind, rows, index))
    for spans in busy.values():
        spans.sort()
    began, ended = (f(times[0] for *_, times in _split(notes["sent"])) for f in (min, max))
    low, high = (began + float(share) * (ended - began) for share in (first, last))

    def behind(index, start, end):
        """What the stage did between those times."""
        spent, spans = {"decode": 0, "prefill": 0}, busy[index]
        at = bisect.bisect_left(spans, (end,))
        for other, until, kind, *_ in spans[max(0, at - 30) : at]:
            overlap = max(0, min(until, end) - max(other, start))
            spent["decode" if kind == "decode" else "prefill"] += overlap
        return spent

    parts, hops, trips = defaultdict(list), defaultdict(list), []
    for count, *key, rows, (sent, waited, believed, largest, number, *_) in _split(notes["sent"]):
        own = [steps.get((index, *key)) for index in range(len(busy))]
        if not (low < sent < high and all(own) and tuple(key) in back and rows <= 256):
            continue
        trip, here = defaultdict(float), sent
        for index, (_, given, taken, _, started, computed, _, flagged) in enumerate(own):
            left, where = here, "b within a host" if index else "a at the first stage"
            if (index, *key) in whole:
                here, where = whole[index, *key], "c between hosts"
                trip[f"{where}: the link, beyond the wire's time"] += here - left - rows * WIRE_S
                left += rows * WIRE_S
            spent = behind(index, here, started)
            for lane, seconds in spent.items():
                trip[f"{where}: behind {lane}"] += seconds
            late = min(max(given, here), started)
            idle = late - here - sum(behind(index, here, late).values())
            trip[f"{where}: idle, with no order yet"] += idle
            trip[f"{where}: idle, waking"] += started - here - sum(spent.values()) - idle
            if not index:
                parts["(the head's Python, from tokens to the order)"].append(given - sent)
            trip["d steps overrun"] += flagged - started - FIXED_S - rows * ROW_S
            parts["(a step's real arithmetic)"].append(computed - started)
            parts["(an order waits for its stage to read it)"].append(taken - given)
            hops[index].append(started - left)
            here = flagged
        heard = said.get(int(number), here)
        trip["e the last stage to its agent"] = heard - here
        trip["e that agent to the head"] = back[tuple(key)] - heard
        trip["lost in all"] = sum(trip.values())
        trip["(waited at the head, by its own count)"] = waited
        trip["(the head's overhead_s)"] = believed
        trip["(smaller than the largest in the ring)"] = (largest - rows) * (
            len(own) * ROW_S + 5 * WIRE_S
        )
        trip["(the trip)"] = back[tuple(key)] - sent
        for name, seconds in trip.items():
            parts[name].append(seconds)
        trips.append((rows, count))
    print(f"{'ms a trip':56}  count    mean     p10     p50     p90     p99")
    for name, seconds in sorted(parts.items()):
        figures = np.mean(seconds), *np.percentile(seconds, (10, 50, 90, 99))
        print(f"{name:56}{len(seconds):7}", *(f"{x * 1e3:7.2f}" for x in figures))
    print("lost before each stage:", *(f"{1e3 * np.mean(each):.2f}" for each in hops.values()))
    rows, counts = np.array(trips).T
    period = np.mean(counts) * (high - low) / len(trips)
    print(f"rows {rows.mean():.0f} ± {rows.std():.0f}, microbatches {counts.mean():.1f},", end=" ")
    print(f"period {1e3 * period:.0f} ms, {rows.sum() / (high - low):.0f} tokens/s")
    device = defaultdict(float)
    for spans in busy.values():
        for before, (start, end, kind, rows, own) in itertools.pairwise(spans):
            if low < start < high:
                lane, share = ("prefill", 1 / LAYERS) if kind == "layer" else (kind, 1)
                device[f"{lane} fixed"] += share * FIXED_S
                device[f"{lane} rows"] += share * rows * ROW_S
                device[f"{lane} overrun"] += end - start - share * (FIXED_S + rows * ROW_S)
                gap = start - before[1]
                size = "under 0.5" if gap < 5e-4 else "under 5" if gap < 5e-3 else "over 5"
                other = "" if own == before[4] else "another's "
                device[f"gaps {size} ms, {before[2]} to {other}{kind}"] += gap
    for name, seconds in sorted(device.items()):
        print(f"{name:52}{seconds / len(busy) / (high - low):6.1%}")
    loops = defaultdict(list)
    for event, pid, _, _, (start, end, *_) in _split(notes["loop"]):
        if low < start < high:
            loops[pid, EVENTS[event]].append(1e3 * (end - start))
    head = next(pid for pid, event in loops if event == "from_gateway")
    for who in head, sorted({pid for pid, _ in loops})[3]:
        for event in EVENTS:
            if ms := loops[who, event]:
                name = "the head's" if who == head else "a follower's"
                print(f"{name} {event:16}{len(ms) / (high - low):5.0f} a second,", end=" ")
                print(f"{sum(ms) / (high - low):5.1f} ms; p50, p90, p99, most", end=" ")
                print(*(f"{x:.2f}" for x in np.percentile(ms, (50, 90, 99, 100))))


def _split(notes):
    return ((*fields[:4], fields[4:]) for fields in notes)


if __name__ == "__main__":
    if sys.argv[1] == "report":
        report(*sys.argv[2:])
    else:
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
        from ringserve.cli import main

        patch()
        sys.exit(main())
