#!/usr/bin/env python3
"""Where a ring's time and memory go, every few seconds of a real or a simulated run.

    STEPS=FOLDER ringserve bench chat --link 10 --reload --command bench/reload_trace.py
    STEPS=FOLDER python -m bench.simulated_reload chat+borrow:3800 --seeds 1
    bench/reload_trace.py report FOLDER [SECONDS]

As a command it is `ringserve`, whose agents note each step, tick and first token. The report
assumes the Tessaly profile's costs. A pair of figures is the old generation's and the new one's.
"""

import os
import sys
from collections import defaultdict
from pathlib import Path

import msgspec

FIXED_S, ROW_S = 0.008, 40e-6


def patch(folder):
    from ringserve.head import admission, service
    from ringserve.host.agent import pipeline

    files = {}

    def note(*fields):
        if os.getpid() not in files:
            files[os.getpid()] = Path(folder, f"{os.getpid()}.steps").open("ab")  # noqa: SIM115
        files[os.getpid()].write(msgspec.json.encode(fields) + b"\n")

    def after(owner, name):
        def wrap(watch):
            def both(*arguments, **options):
                result = old(*arguments, **options)
                watch(result, *arguments, **options)
                return result

            setattr(owner, name, both)

        old = getattr(owner, name)
        return wrap

    @after(pipeline.Pipeline, "_done")
    def _(_, self, stage, step, done, now):
        batch = step.buffers[0].batch
        place = batch.ring.generation, stage.index, int(batch.lane)
        note("step", now, *place, step.size.rows, done.seconds, batch.number)

    @after(service.Service, "tick")
    def _(_, self, served_s, now, in_flight):
        work, cache = self.work, self.work.cache
        pace, waiting = work.pace, work.queues.waiting
        rows, blocked = (sum(getattr(s, n) for s in waiting) for n in ("unsent_rows", "lacks_room"))
        state = work.queues.streams, cache.held, cache.size, rows, blocked
        if work.sessions:
            sizes = pace.microbatches.rows, pace.prefill_rows_per_s, pace.transit_s, pace.step_rows
            note("pace", now, pace.lap_s, pace.budget.overhead_s, pace.budget.slowness, *sizes)
        counts = work.tier._fetched, work.tier._failed, work.allocator.preemptions
        note("tick", now, self._ring.generation, *state, *counts)

    @after(admission.Admission, "judge")
    def _(refusal, self, session, limits, now):
        rows = len(session.tokens), session.unsent_rows
        note("open", now, session.request.ring.generation, *rows, session.priority, bool(refusal))

    first_tokens = {}

    @after(service.Service, "_finish")
    def _(_, self, session, finish):
        now = self.totals.tokens._at
        took_s = now - first_tokens.pop(session.id, now)
        note("end", now, session.made, took_s > (session.made - 1) * self.limits.token_gap_s)

    @after(service.Service, "_begin_stream")
    def _(_, self, session, index, now):
        first_tokens.setdefault(session.id, now)
        times_s = self.served_s - session.opened_at, now - session.first_sent_at
        rows = len(session.tokens), session.saved
        is_late = times_s[0] > 2 + rows[0] / 4000 and session.request.purpose == "client"
        note("first", now, self._ring.generation, is_late, *times_s, *rows)

    return files


def read(folder):
    """Each kind of note as an array. Times count from each stage's first step, as clocks differ."""
    import numpy as np

    notes = defaultdict(list)
    for path in Path(folder).glob("*.steps"):
        for line in path.read_bytes().split(b"\n")[:-1]:
            kind, *fields = msgspec.json.decode(line)
            notes[kind].append(fields)
    notes = {kind: np.array(rows, float) for kind, rows in notes.items()}
    steps = notes.pop("step")
    for each in notes.values():
        each[:, 0] -= steps[steps[:, 2] == 0, 0].min()
    if np.ptp([steps[steps[:, 2] == stage, 0].min() for stage in set(steps[:, 2])]) > 5:
        for stage in set(steps[:, 2]):
            steps[steps[:, 2] == stage, 0] -= steps[steps[:, 2] == stage, 0].min() - stage * FIXED_S
    else:
        steps[:, 0] -= steps[:, 0].min()
    return notes | {"step": steps}


def figures(notes, seconds):
    import numpy as np

    step, pace, tick, opened, first, end = (
        notes[kind] for kind in ("step", "pace", "tick", "open", "first", "end")
    )

    def pair(rows, figure):
        parts = rows[rows[:, 1] == 1], rows[rows[:, 1] > 1]
        return "/".join(f"{figure(part):.0f}" if len(part) else "-" for part in parts)

    device_s = seconds * (step[:, 2].max() + 1)
    decode, prefill = step[step[:, 3] == 0], step[step[:, 3] == 1]
    clients = opened[opened[:, 4] != 4]  # Without flex work.
    overrun_s = step[:, 5].sum() - len(step) * FIXED_S - step[:, 4].sum() * ROW_S
    return {
        "asked": len(clients),
        "late": pair(first, lambda rows: rows[:, 2].sum()),
        "slow": end[:, 2].sum(),
        "refused": clients[:, 5].sum(),
        "streams": pair(tick, lambda rows: rows[:, 2].mean()),
        "prompt_rows/s": pair(clients, lambda rows: rows[:, 3].sum() / seconds),
        "planned": pace[:, 5].mean(),
        "dec_fix%": 100 * len(decode) * FIXED_S / device_s,
        "dec_row%": 100 * decode[:, 4].sum() * ROW_S / device_s,
        "pre_fix%": 100 * len(prefill) * FIXED_S / device_s,
        "pre_row%": 100 * prefill[:, 4].sum() * ROW_S / device_s,
        "over%": 100 * overrun_s / device_s,
        "idle%": 100 - 100 * step[:, 5].sum() / device_s,
        "gap": 1000 * pace[:, 1].mean(),
        "lost": 1000 * pace[:, 2].mean(),
        "slowness%": 100 * pace[:, 3].mean(),
        "seats": pace[:, 4].mean(),
        "transit": 1000 * pace[:, 6].mean(),
        "step": pace[:, 7].mean(),
        "took": pair(first, lambda rows: 1000 * np.median(rows[:, 4])),
        "queue": pair(tick, lambda rows: rows[:, 5].mean()),
        "no_room%": pair(tick, lambda rows: 100 * (rows[:, 6] > 0).mean()),
        "held_k": pair(tick, lambda rows: rows[:, 3].mean() * 0.016),
        "size_k": pair(tick, lambda rows: rows[:, 4].mean() * 0.016),
        "fetched/s": pair(tick, lambda rows: np.ptp(rows[:, 7]) * 16 / seconds),
        "preempted": pair(tick, lambda rows: np.ptp(rows[:, 9])),
    }


def report(folder, seconds="10"):
    notes, seconds, lines = read(folder), int(seconds), []
    for at in range(0, int(notes["open"][:, 0].max()) - seconds, seconds):
        part = {
            kind: rows[(at <= rows[:, 0]) & (rows[:, 0] < at + seconds)]
            for kind, rows in notes.items()
        }
        if len(part["open"]) and len(part["pace"]):
            line = {"s": at} | figures(part, seconds)
            lines.append(
                [each if isinstance(each, str) else f"{each:.0f}" for each in line.values()]
            )
    lines.insert(0, list(line))
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        print(*map(str.rjust, line, widths))


if __name__ == "__main__":
    if sys.argv[1] == "report":
        report(*sys.argv[2:])
    else:
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
        from ringserve.cli import main

        if sys.argv[1] == "agent":
            patch(os.environ["STEPS"])
        sys.exit(main())
