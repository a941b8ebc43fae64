"""With this folder on PYTHONPATH, a benchmark and its nodes log their work into the folder $TRACE.

$TUNE may hold assignments to the head's constants, such as `pace.USUAL_AIM=0.9`.
"""

import functools
import importlib.machinery
import os
import sys
import time

files = {}


def now():
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def note(*fields):
    if (pid := os.getpid()) not in files:
        files[pid] = os.open(f"{os.environ['TRACE']}/{pid}.log", os.O_WRONLY | os.O_CREAT)
    os.write(files[pid], (" ".join(map(str, (*fields, now()))) + "\n").encode())


def wrap(owner, name):
    def replace(new):
        old = getattr(owner, name)
        setattr(owner, name, functools.wraps(old)(lambda *a, **k: new(old, *a, **k)))

    return replace


def stages(module):
    place = []

    @wrap(module, "_lock_slot")
    def _(old, job):
        place[:] = job.ring.generation, job.index
        note("launch", *place)
        old(job)

    @wrap(module.loading, "read_ahead")
    def _(old, job, descriptor):
        layout = old(job, descriptor)
        note("staged")
        return layout

    @wrap(module.StageCore, "serve")
    def _(old, self, lacks):
        note("ready", *place)
        return old(self, lacks)

    @wrap(module.StageCore, "_advance")
    async def _(old, self, work, started, slowdown):
        await old(self, work, started, slowdown)
        is_decode = all(table["flags"][0] & 1 for table in work.tables) and not work.step.stop
        note("run", *place, int(is_decode), work.rows, started)


def epochs(module):
    @wrap(module.Epoch, "send")
    def _(old, self, step, epochs, at):
        rows = sum(end - start for _, start, end in step.spans)
        again = 0
        for session, start, end in () if step.is_microbatch else step.spans:
            again += (end - start) * (session.priority.name in ("REPLAY", "PREEMPTED", "FLEX"))
            if session.first_sent_at is None:
                note("sent", session.request.request.hex(), session.priority.name)
        note("step", self.ring.generation, int(step.is_microbatch), rows, again)
        return old(self, step, epochs, at)

    @wrap(module.Epoch, "receive")
    def _(old, self, lane, number, at):
        if (flight := old(self, lane, number, at)) and (step := flight.ends):
            note(
                "trip", int(step.is_microbatch), step.size.rows, step.waited_s, at - flight.sent_at
            )
        return flight


def regulator(module):
    @wrap(module.Regulator, "tick")
    def _(old, self, *arguments):
        old(self, *arguments)
        pace, devices = self._pace, self._queues.devices
        is_shut = bool(devices.door and devices.door.is_shut)
        lacking = sum(each.lacks_room for each in devices.waiting)
        sizes = *pace.microbatches, pace.step_rows, pace.prefill_rows_per_s, pace.transit_s
        errors = pace.budget.overhead_s, pace.budget.slowness, pace.cost.fixed_s, pace.cost.row_s
        note("tick", self._queues.streams, *sizes, *errors, self.wait_s, lacking, int(is_shut))
        note("costs", *(x for c in pace.budget.costs.stages for x in (*c.terms, c.handover_s)))
        note("links", *pace.budget.costs.links_row_s)


def stalls(module):
    @wrap(module, "signal_hosts")
    def _(old, nodes, number):
        old(nodes, number)
        for node in nodes:
            note(number.name, node.name)


PATCHES = {
    "ringserve.host.stage.process": stages,
    "ringserve.head.epoch": epochs,
    "ringserve.head.regulator": regulator,
    "ringserve.proof.bench.hosts": stalls,
}


class Finder:
    """Patches a module when it is imported, so that no process imports more than it would."""

    def find_spec(self, name, path, target=None):
        tuned = name.removeprefix("ringserve.head.") + "."
        words = [word for word in os.environ.get("TUNE", "").split() if word.startswith(tuned)]
        if name not in PATCHES and not words:
            return None
        spec = importlib.machinery.PathFinder.find_spec(name, path)

        @wrap(spec.loader, "exec_module")
        def _(old, module):
            old(module)
            for word in words:
                exec(word.removeprefix(tuned), vars(module))
            PATCHES.get(name, id)(module)

        return spec


if "TRACE" in os.environ:
    sys.meta_path.insert(0, Finder())
