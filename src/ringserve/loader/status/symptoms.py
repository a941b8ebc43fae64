"""What clients are getting, and what limits each ring, for `status`.

A cluster whose every process is up may still refuse, cut or slow its answers. So these problems
come from what the gateways and heads have measured, and not from the state of any process.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from statistics import median

from ringserve.loader.fleet import Fleet, Node
from ringserve.loader.journal.live import LiveLoad, LiveRing
from ringserve.loader.review import Review
from ringserve.protocol.control import RingState
from ringserve.protocol.operator import Problem, TrafficRow
from ringserve.protocol.sessions import RingReport
from ringserve.protocol.traffic import SHORT_S, Traffic, Window, merged, percentile

LATE_SHARE = 0.05
FEWEST_LATE = 3
"""More than that share of the answers, and at least this many, must miss an aim to be a problem."""
LIMITED_SHOWN = 2
NEARLY_FULL = 0.9
COSTLIER = 1.3
SLOW_LINK_RATIO = 4
"""A link is slow if it limits its ring, and the ring's median link is this many times as fast."""
NO_GATEWAY = Problem("no_gateway", "no gateway is connected, so clients may have no way in")


def traffic(fleet: Fleet, *, before: bool = False) -> Iterator[TrafficRow]:
    for generation, reports in _by_generation(fleet):
        window = merged(each.before if before else each.long for each in reports)
        if not window.endings:
            continue
        names = "completed", "late", "cancelled", "refused", "cut"
        yield TrafficRow(
            generation,
            **{name: window.endings[name] for name in names},
            first_token_p50_s=percentile(window.first_token, 0.5),
            first_token_p95_s=percentile(window.first_token, 0.95),
            token_gap_p50_s=percentile(window.token_gap, 0.5),
            token_gap_p95_s=percentile(window.token_gap, 0.95),
            seconds=0 if before else max(each.long_s for each in reports),
        )


def traffic_s(fleet: Fleet) -> float:
    return max((each.long_s for each in _reports(fleet)), default=0)


def token_gap_s(fleet: Fleet) -> float | None:
    return percentile(merged(each.short for each in _reports(fleet)).token_gap, 0.5)


def own_cost(fleet: Fleet, live: LiveLoad) -> tuple[float, float]:
    """See `LoadRow.step_s`."""
    costs = []
    for ring in live.within(RingState.SERVING, RingState.DRAINING):
        timed = [stage for stage in fleet.stages(ring) if stage and stage.fixed_s + stage.row_s]
        if len(timed) == len(ring.ring.stages):
            costs.append((sum(each.fixed_s for each in timed), sum(each.row_s for each in timed)))
    step_s, row_s = map(median, zip(*costs or [(0, 0)], strict=True))
    return step_s, row_s


def bottleneck(ring: LiveRing, report: RingReport) -> str:
    match report.bottleneck:
        case "stage", index if 0 <= index < len(ring.ring.stages):
            return f"stage {index} on {ring.ring.stages[index].host}"
        case "link", index:
            return f"the link {_link(ring, index)}"
        case "cache", _:
            return "the cache"
        case "sessions", _:
            return "the limit on sessions"
    return ""


def problems(review: Review) -> Iterator[Problem]:
    fleet = review.fleet
    serving = [ring for ring in review.state.rings() if ring.state == RingState.SERVING]
    reports = [(ring, report) for ring in serving if (report := fleet.report(ring))]
    if not review.state.live:
        yield Problem("nothing_loaded", "nothing is loaded; `ringserve load PLAN` starts a model")
    elif not fleet.gateways and any(report.healthy for _, report in reports):
        yield NO_GATEWAY
    elif (healthy := [ring for ring, report in reports if report.healthy]) and not any(
        _can_use(gateway, ring) for gateway in fleet.gateways.values() for ring in healthy
    ):
        yield Problem("no_gateway", "no gateway has the tokenizer of a ring that it can reach")
    for ring, report in reports:
        yield from _slow_link(ring, report)
    # Some requests are refused before they have a generation, so refusals are added up over all.
    everywhere = merged(each.short for each in _reports(fleet))
    if refused := everywhere.endings["refused"]:
        text = f"{_were(refused, 'request')} refused in the last {SHORT_S} s"
        text += f" ({_codes(everywhere, 'refused')}), while {everywhere.endings['completed']:,}"
        still_open = sum(node.as_gateway.requests for node in fleet.gateways.values())
        text += f" completed and {still_open:,} are open"
        yield Problem("requests_refused", text + _limited(fleet, refused) + _fullest(reports))
    for generation, among in _by_generation(fleet):
        own = [each for each in reports if generation in (0, each[0].id.generation)]
        why = _fullest(own) + _costlier_neighbour(review, generation)
        yield from _bad_answers(generation, merged(each.short for each in among), why)


def _costlier_neighbour(review: Review, generation: int) -> str:
    """Generations on the same hosts take turns, so a slow one makes the other late."""
    state = review.state
    step_s = own_cost(review.fleet, state.live[generation])[0] if generation in state.live else 0
    hosts = {h for ring in state.rings() if ring.id.generation == generation for h in ring.hosts}
    for other in {ring.id.generation for ring in state.rings() if hosts.intersection(ring.hosts)}:
        if step_s and (ratio := own_cost(review.fleet, state.live[other])[0] / step_s) >= COSTLIER:
            return f"; it shares hosts with generation {other}, which is {ratio:.1f} times as slow"
    return ""


def _can_use(gateway: Node, ring: LiveRing) -> bool:
    return not gateway.as_gateway.unready.get(ring.id.generation) and not gateway.failed_dial(
        ring.ring.head
    )


def _limited(fleet: Fleet, refused: int) -> str:
    """A tenant at its own limit gets the same code as an overload gives."""
    counts = sum((Counter(node.as_gateway.limited) for node in fleet.gateways.values()), Counter())
    return "".join(
        f"; tenant {name} has limits of its own, and had {min(count, refused):,} of the refusals"
        for name, count in counts.most_common(LIMITED_SHOWN)
    )


def _fullest(reports: list[tuple[LiveRing, RingReport]]) -> str:
    fullest = max(reports, key=lambda each: each[1].capacity_used, default=None)
    if not fullest or fullest[1].capacity_used < NEARLY_FULL:
        return ""
    ring, report = fullest
    share = f"{report.capacity_used:.0%} of its capacity"
    return f"; ring {ring.name} is at {share}, limited by {bottleneck(ring, report)}"


def _bad_answers(generation: int, window: Window, why: str) -> Iterator[Problem]:
    endings = window.endings
    where = f"generation {generation}: " if generation else ""
    if cut := endings["cut"]:
        text = f"{_were(cut, 'stream')} cut in mid-answer in the last {SHORT_S} s"
        yield Problem("streams_cut", f"{where}{text} ({_codes(window, 'cut')}){why}")
    late = endings["late"]
    if late >= FEWEST_LATE and late > LATE_SHARE * endings["completed"]:
        text = f"{late:,} of {endings['completed']:,} answers missed the plan's latency aims"
        yield Problem("latency_missed", f"{where}{text} in the last {SHORT_S} s{why}")


def _were(count: int, noun: str) -> str:
    return f"1 {noun} was" if count == 1 else f"{count:,} {noun}s were"


def _codes(window: Window, ending: str) -> str:
    return ", ".join(sorted(name.split()[1] for name in window.errors if name.startswith(ending)))


def _slow_link(ring: LiveRing, report: RingReport) -> Iterator[Problem]:
    speeds = dict(report.link_bytes_per_s)
    if not (report.healthy and report.bottleneck and report.bottleneck[0] == "link"):
        return
    index = report.bottleneck[1]
    if (speed := speeds.pop(index, None)) is None:
        return
    host = ring.ring.stages[index % len(ring.ring.stages)].host
    text = f"{ring.id}: the link {_link(ring, index)} carries {speed / 1e6:,.1f} MB/s"
    if speeds and (usual := median(speeds.values())) > SLOW_LINK_RATIO * speed:
        yield Problem("link_slow", f"{text}, where its others carry {usual / 1e6:,.0f}", host)
    elif report.capacity_used >= NEARLY_FULL:
        yield Problem("link_slow", f"{text}, and is full", host)


def _link(ring: LiveRing, index: int) -> str:
    stages = ring.ring.stages
    return f"from {stages[index % len(stages)].host} to {stages[(index + 1) % len(stages)].host}"


def _by_generation(fleet: Fleet) -> list[tuple[int, list[Traffic]]]:
    reports: defaultdict[int, list[Traffic]] = defaultdict(list)
    for each in _reports(fleet):
        reports[each.generation].append(each)
    return sorted(reports.items())


def _reports(fleet: Fleet) -> Iterator[Traffic]:
    return (each for gateway in fleet.gateways.values() for each in gateway.as_gateway.traffic)
