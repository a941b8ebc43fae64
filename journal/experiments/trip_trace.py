#!/usr/bin/env python3
"""Account for every millisecond of a decode batch's trip round a ring on one computer.

    ringserve bench chat --link 10 --command journal/experiments/trip_trace.py   (with TRIPS=FOLDER)
    journal/experiments/trip_trace.py report FOLDER

As a command it is `ringserve`, with a note of the time at each step of a decode batch. A batch is
known by its first row's session and position.
"""

import itertools
import os
import struct
import sys
import time
from collections import defaultdict
from pathlib import Path

import numpy as np

NOTE = struct.Struct("<dQIBBH")
EVENTS = "start", "end", "first record", "last record", "whole"
files = {}


def note(event, table, stage, rows):
    pid = os.getpid()
    if pid not in files:
        files[pid] = os.open(f"{os.environ['TRIPS']}/{pid}", os.O_WRONLY | os.O_CREAT)
    row = table[0]
    if row["flags"] & 1:
        fields = int(row["session"]), int(row["position"]), EVENTS.index(event), stage, rows
        os.write(files[pid], NOTE.pack(time.monotonic(), *fields))


def patch():
    from ringserve.net import records
    from ringserve.stage import core, process

    from ringserve.rows import ENTRY

    def wrap(owner, name):
        return lambda new: setattr(owner, name, make(new, getattr(owner, name)))

    def make(new, old):
        return lambda *arguments, **more: new(old, *arguments, **more)

    stage, step, tables = [0], [], {}

    @wrap(process, "_lock_slot")
    def _(old, job):
        stage[0] = job.index
        old(job)

    @wrap(core.StageCore, "_compute")
    def _(old, self, run):
        rows = sum(each[1] for each in run.batches)
        step[:] = self._io.batch(*run.batches[0][:2])[0][:1].copy(), stage[0], rows
        note("start", *step)
        return old(self, run)

    @wrap(process._BlockingIO, "cancel_announcement")
    def _(old, self):
        old(self)
        note("end", *step)

    @wrap(records.Outbox, "add")
    def _(old, self, ticket, batch, frame, flag):
        if not batch.lane:
            tables[ticket] = [np.frombuffer(frame, ENTRY, 1).copy(), batch.stage, batch.rows, True]
        old(self, ticket, batch, frame, flag)

    @wrap(records.Outbox, "next_record")
    def _(old, *arguments):
        record = old(*arguments)
        if record and record.kind != records.HEADER and (known := tables.get(record.ticket)):
            if known[3]:
                known[3] = note("first record", *known[:3])
            if record.kind == records.LAST_ROWS:
                note("last record", *tables.pop(record.ticket)[:3])
        return record

    @wrap(records.Inbox, "_end")
    def _(old, self, arrival, whole):
        batch = arrival.batch
        table = np.frombuffer(arrival.pool.frame(arrival.index, 1, 0), ENTRY, 1).copy()
        old(self, arrival, whole)
        if not batch.lane:
            note("whole", table, batch.stage, batch.rows)


def report(folder):
    trips = defaultdict(dict)
    for path in Path(folder).iterdir():
        for at, session, position, event, stage, rows in NOTE.iter_unpack(path.read_bytes()):
            trips[session, position][EVENTS[event], stage] = at, rows
    whole = [trip for trip in trips.values() if ("whole", 10) in trip and ("end", 11) in trip]
    whole = sorted((trip for trip in whole if ("start", 0) in trip), key=lambda t: t["start", 0])
    whole = whole[len(whole) // 2 : len(whole) * 9 // 10]
    parts = defaultdict(list)
    for trip in whole:
        spent = defaultdict(float)
        order = sorted(trip, key=lambda key: (key[1], (EVENTS.index(key[0]) + 3) % 5))
        for before, after in itertools.pairwise(order):
            spent[f"{before[0]} -> {after[0]}"] += trip[after][0] - trip[before][0]
        spent["in all"] = sum(spent.values())
        for name, seconds in spent.items():
            parts[name].append(seconds * 1e3)
    rows = np.mean([trip["start", 0][1] for trip in whole])
    print(f"{len(whole)} trips of {rows:.0f} rows; ms a trip: mean, p10, p50, p90")
    for name, ms in parts.items():
        if len(ms) > len(whole) / 2:
            print(
                f"{name:28}",
                *(f"{x:7.2f}" for x in (np.mean(ms), *np.percentile(ms, (10, 50, 90)))),
            )


if __name__ == "__main__":
    if sys.argv[1] == "report":
        report(sys.argv[2])
    else:
        from ringserve.cli import main

        patch()
        sys.exit(main())
