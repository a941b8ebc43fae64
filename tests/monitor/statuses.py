"""Made-up statuses, for states and sizes that would be slow to reach on a real cluster."""

import random

from msgspec.structs import replace

from ringserve.protocol.operator import (
    Activity,
    LoadRow,
    NodeRow,
    Problem,
    RingRow,
    StageRow,
    Status,
    TrafficRow,
)


def fleet(rings, depth, *, reloading=0, trouble=False):
    """Two stages a host. The first `reloading` rings are being placed in a second generation."""
    rng, layers = random.Random(1), max(96 // depth, 1)
    ring_rows, stages, hosts, problems = [], [], {}, []
    places = [(7, n, "serving") for n in range(rings)] + [
        (8, n, "placing") for n in range(reloading)
    ]
    for generation, number, state in places:
        name, serving, busy = f"r{number}", state == "serving", rng.uniform(0.45, 0.85)
        work = (rng.randint(600, 800), rng.randint(0, 9), 0.2, 0.15, 0.4) if serving else ()
        ring = RingRow(generation, name, state, serving, False, *work)
        if serving:
            limit = f"stage 0 on h{number * depth // 2 + 1}"
            ring = replace(ring, tokens_per_s=4400 * busy, capacity_used=busy, bottleneck=limit)
        ring_rows.append(ring)
        for index in range(depth):
            host = f"h{(number * depth + index) // 2 + 1}"
            hosts[host] = NodeRow("agent", host, "", True, "1.0")
            span = f"{index * layers}-{(index + 1) * layers - 1}"
            row = StageRow(
                generation, name, index, host, span, rng.choice(["starting", "suspended"])
            )
            if serving:
                queued = rng.choice([0, 0, 0, 64, 256])
                row = replace(
                    row, state="ready", busy=busy + rng.uniform(-0.1, 0.1), queued_rows=queued
                )
            stages.append(row)
    if trouble:
        slow, lost = stages[depth // 2 + 1], stages[rings * depth - 3]
        stages[stages.index(slow)] = replace(slow, slow=True, busy=1, queued_rows=2048)
        stages = [replace(s, state="unknown") if s.host == lost.host else s for s in stages]
        hosts[lost.host] = replace(hosts[lost.host], connected=False)
        ring_rows[rings - 1] = replace(ring_rows[rings - 1], healthy=False)
        problems = [
            Problem("host_silent", f"no contact with host {lost.host}"),
            Problem("stage_slow", f"ring {slow.ring} stage {slow.index} is slow"),
        ]
    loads = [LoadRow(7, "serving", "tessaly-140b"), LoadRow(8, "placing", "tessaly-140b")]
    return Status(
        tuple(problems),
        tuple(loads[: 2 if reloading else 1]),
        tuple(ring_rows),
        tuple(stages),
        (*hosts.values(), NodeRow("gateway", "gw1", "", True, "1.0")),
        "loader",
        "1.0",
        1,
        8,
        f"generation 8: placing {reloading} rings" if reloading else "",
        (TrafficRow(7, 5100, 12, 40, 0, 0, 0.61, 1.4, 0.15, 0.18),),
        traffic_s=300,
        token_gap_s=0.15,
    )


def takeover():
    """One ring of Tessaly, whose sick host is being replaced by its standby."""
    status = fleet(1, 12)
    why = "rows stop there"
    moving = Activity(f"moving from h3 to h7 (h3: {why}): 1 of 2 stages loaded", {"h3": "h7"}, 0.5)
    ring = replace(status.rings[0], standby=("h7",), staged={"h7": (12, 12)}, activity=moving)
    return replace(status, problems=(Problem("host_sick", f"h3: {why}", "h3"),), rings=(ring,))
