"""How often one gateway leaves a ring that only pauses, and how late it would leave a lost one.

This runs the real `Silences` on made-up reports, so run it in a checkout of each rule. The gateway
or its network stalls for a mean of 0.1 s every 10 s. Pauses are of a host other than the head's.
"""

from itertools import count
from random import Random
from statistics import mean
from types import SimpleNamespace

from ringserve.gateway.silences import REPORT_S, Silences
from ringserve.protocol.fence import RingId
from ringserve.protocol.sessions import RingReport

HOURS, RING = 3, RingId(1, 1, "r")
RINGS = {
    "no pauses": (1e9, lambda random: 0),
    "15 ms, 9% of the time": (0.15, lambda random: 0.015),
    "a mean of 0.1 s every 10 s": (10, lambda random: random.expovariate(10)),
    "a mean of 0.3 s every 10 s": (10, lambda random: random.expovariate(1 / 0.3)),
    "0.3 s of each second": (0.7, lambda random: 0.3),
}


def pauses(every_s, length, random):
    """Yields, for each time that it is sent, when the present pause ends."""
    start = end = now = 0
    while True:
        now = yield end if start <= now < end else now
        while end <= now:
            start = end + random.expovariate(1 / every_s)
            end = start + length(random)


def run(every_s, length, random):
    silences = Silences(SimpleNamespace(rings_left_early=0))
    report = RingReport(RING, 0, True, running=1, rows_per_s=1)
    view = SimpleNamespace(id=RING, head="h", lease_s=2, heard_at=0, healthy=True, sessions=())
    other = SimpleNamespace(broken_at=-9, usable=True, report=report)
    view.report, view.generation = report, SimpleNamespace(rings=[view, other])
    host, own = pauses(every_s, length, random), pauses(10, lambda r: r.expovariate(10), random)
    next(host), next(own)
    back_at, answered_at, alarms, noticed = [0], 0, 0, []
    for tick in range(1, round(HOURS * 3600 / REPORT_S)):
        now = tick * REPORT_S
        answered_at = max([answered_at, *(at for at in back_at[-20:] if at <= now)])
        unanswered_s = now - answered_at if back_at[-1] > now else 0
        back_at.append(host.send(now) + 0.005)
        report = RingReport(RING, now, True, running=1, unanswered_s=unanswered_s)
        heard_at = own.send(now) + random.expovariate(100)
        silences.hear(heard_at, view, report)
        view.report, view.heard_at = report, heard_at
        is_left = silences.is_left(heard_at, view, unanswered_s)
        alarms += is_left and view.healthy
        view.healthy = not is_left
        if view.healthy and not tick % 40:
            reports = (n * REPORT_S - 0.005 for n in count(2))
            noticed.append(next(s for s in reports if s > 2 or silences.is_left(now, view, s)))
    return alarms / HOURS, mean(noticed)


for name, ring in RINGS.items():
    results = (f"{a:.1f} an hour, {s:.2f} s" for a, s in (run(*ring, Random(n)) for n in range(3)))
    print(f"{name:28}", "; ".join(results))
