"""Promise 5, row by row, and random histories to judge the accounting with."""

import time
from collections import Counter
from typing import NamedTuple

import numpy as np
from hypothesis import strategies as st

from ringserve import rows
from ringserve.proof.plans import ring
from ringserve.protocol.control import AssignedLoad, Assignment, Load, RingState
from ringserve.protocol.fence import RingId, Tombstones
from ringserve.protocol.plan.schema import Plan
from ringserve.protocol.usage import RANGE, Part

RINGS = {
    "east": ring("east", "h1 h1 h2 h3", [3, 3, 3, 3]),
    "west": ring("west", "h4 h5 h4", [5, 1, 6]),
    "solo": ring("solo", "h6", [12]),
}


class Run(NamedTuple):
    """One attempt: how far each stage of its ring really got."""

    request: int
    session: int
    ring: str
    start: int
    began: float
    ends: tuple[int, ...]


@st.composite
def histories(draw, now=0.0, most=14):
    """Runs, and reports of them that are repeated, stale and shuffled. The reports leave out any
    stage whose rows the next stage proves."""
    runs, reports = [], []
    for session in range(1, draw(st.integers(1, most)) + 1):
        name = draw(st.sampled_from(sorted(RINGS)))
        start, count = draw(st.integers(0, 8)), len(RINGS[name].stages)
        ends = draw(st.lists(st.integers(start, start + 9), min_size=count, max_size=count))
        began = now + draw(st.integers(0, 3)) * 1000
        run = Run(
            draw(st.sampled_from([1, 1, 1, 2])),
            session,
            name,
            start,
            began,
            tuple(sorted(ends)[::-1]),
        )
        runs.append(run)
        for index, end in enumerate(run.ends):
            if end > start:
                stale = draw(st.lists(st.integers(start + 1, end), max_size=2))
                proved = run.ends[index + 1 : index + 2] == (end,)
                reports += [(run, index, each) for each in (stale if proved else [*stale, end])]
    return runs, draw(st.permutations(reports))


def expected(runs):
    """(ring, index, "rows" or "repeated_rows") -> count."""
    carriers = {}
    for run in runs:
        for position in range(run.start, run.ends[0]):
            passed = sum(end > position for end in run.ends)
            layer = RINGS[run.ring].stages[passed - 1].last_layer
            rank = -layer, run.began, run.session
            carriers.setdefault((run.request, position), []).append((rank, run.ring, passed))
    counts = Counter()
    for each in carriers.values():
        for place, (_, name, passed) in enumerate(sorted(each)):
            counts.update((name, i, "repeated_rows" if place else "rows") for i in range(passed))
    return counts


def counted(lines):
    return +Counter(
        {(e["ring"], e["index"], m): e[m] for e in lines for m in ("rows", "repeated_rows")}
    )


def ring_id(name, generation=1, placement=0):
    return RingId(generation, 100 + generation, name, placement)


def assignment(generation=1, rings=tuple(RINGS)):
    plan = Plan("m", "/m", tuple(RINGS[name] for name in rings))
    load = Load(generation, 100 + generation, plan, None)
    assigned = AssignedLoad(load, dict.fromkeys(rings, RingState.SERVING))
    return Assignment(1, 1, generation, (assigned,), Tombstones(), {})


def request_id(number):
    return number.to_bytes(16, "little")


def part(name, index, *ranges, generation=1, placement=0, tenant="acme"):
    """Each range is request, session, start, end and when it began."""
    entries = [
        (request_id(request), session, rows.tenant_id(tenant), began, start, end)
        for request, session, start, end, began in ranges
    ]
    layer = RINGS[name].stages[index].last_layer
    return Part(ring_id(name, generation, placement), layer, np.array(entries, RANGE).tobytes())


def batch(*sessions, flags=0, began=None):
    """Each is session, seat, start and end. A session's number is also its request's."""
    entries = [(s, seat, at) for s, seat, start, end in sessions for at in range(start, end)]
    table = np.zeros(len(entries), rows.ENTRY)
    table["session"], table["seat"], table["position"] = zip(*entries, strict=True)
    table["request"][:, 0] = table["session"]
    table["tenant"], table["flags"] = rows.tenant_id("acme"), flags
    table["began"] = began or time.time()
    return table
