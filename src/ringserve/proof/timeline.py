"""A history as one SVG picture: faults, generations, latency and resources, against time."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from html import escape
from itertools import pairwise

from ringserve.proof.check import Verdict
from ringserve.proof.check.verdict import PROMISES
from ringserve.proof.history import Event, Exchange, Fault, Processes, Resources, UnloadCommand

WIDTH = 1280
LEFT = 130
RIGHT = 30
PANEL = 80
LANE = 13
BUCKETS = 160
COLOURS = ("#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#7a5195", "#999999")
RED = "#d7191c"
FAULT_COLOURS = {"kill": "#444444", "pause": COLOURS[4], "slow": COLOURS[1]}
FAULT_COLOURS |= {"cut": COLOURS[2], "wipe": COLOURS[3], "old-disk": COLOURS[5]}
MIB = 1 << 20

Span = tuple[float, float, str, str]
"""Start, end, colour and tooltip."""
Line = Sequence[tuple[float, float]]


def draw(events: Sequence[Event], verdict: Verdict) -> str:
    """`events` are in order of time."""
    exchanges = [each for each in events if isinstance(each, Exchange)]
    samples = [each for each in events if isinstance(each, Resources)]
    picture = _Picture(events[0].at, max(getattr(e, "ended_at", e.at) for e in events))
    for promise, text in PROMISES.items():
        word = verdict.word(promise)
        colour = {"held": COLOURS[2], "BROKEN": RED}.get(word, COLOURS[-1])
        picture.y += 17
        picture.text(LEFT - 8, picture.y, word, f'fill="{colour}" text-anchor="end" class="b"')
        picture.text(LEFT, picture.y, f"{promise}. {text}")
    broken: dict[str, list[Span]] = defaultdict(list)
    for violation in verdict.violations[:500]:
        at = violation.events[-1].at
        broken[f"promise {violation.promise}"].append((at, at, RED, violation.explanation))
    picture.lanes("Violations", broken, {})
    picture.lanes("Faults", _fault_lanes(events), FAULT_COLOURS)
    picture.lanes("Generations with stages", _generation_lanes(events), {})
    _draw_requests(picture, exchanges)
    roles = sorted({role for sample in samples for role in sample.memory_bytes})
    memory = {r: [(s.at, s.memory_bytes.get(r, 0) / MIB) for s in samples] for r in roles}
    picture.lines("Memory, MiB", memory)
    files = {r: [(s.at, float(s.descriptors.get(r, 0))) for s in samples] for r in roles}
    picture.lines("File descriptors", files)
    shared = [(sample.at, sample.shared_bytes / MIB) for sample in samples]
    disk = [(sample.at, sample.disk_bytes / MIB) for sample in samples]
    picture.lines("Shared memory and disk, MiB", {"shared memory": shared, "disk": disk})
    return picture.finish()


def _fault_lanes(events: Sequence[Event]) -> dict[str, list[Span]]:
    lanes: dict[str, list[Span]] = defaultdict(list)
    for fault in (each for each in events if isinstance(each, Fault)):
        lane = "slow places" if fault.kind == "slow" else fault.name.removeprefix("http://")
        colour = FAULT_COLOURS.get(fault.kind, COLOURS[-1])
        tooltip = f"{fault.kind}: {fault.role} {fault.name}"
        lanes[lane].append((fault.at, fault.ended_at, colour, tooltip))
    return dict(sorted(lanes.items()))


def _generation_lanes(events: Sequence[Event]) -> dict[str, list[Span]]:
    """Each generation goes in the first lane that is free."""
    seen: dict[int, list[float]] = defaultdict(list)
    for event in events:
        if isinstance(event, Processes):
            for generation in {stage.generation for stage in event.stages}:
                seen[generation].append(event.at)
        elif isinstance(event, Exchange) and event.generation is not None and event.chunks:
            seen[event.generation] += event.chunks[0].at, event.chunks[-1].at
    lives = {generation: (min(times), max(times)) for generation, times in sorted(seen.items())}
    lanes: list[list[Span]] = []
    for count, (generation, (start, end)) in enumerate(lives.items()):
        if (lane := next((each for each in lanes if each[-1][1] < start), None)) is None:
            lanes.append(lane := [])
        lane.append((start, end, COLOURS[count % 4], str(generation)))
    named = {" " * number: lane for number, lane in enumerate(lanes)}
    if unloads := [each for each in events if isinstance(each, UnloadCommand)]:
        named["unload"] = [(u.at, u.ended_at, RED, f"unload {u.generation}") for u in unloads]
    return named


def _draw_requests(picture: "_Picture", exchanges: Sequence[Exchange]) -> None:
    streams = [each for each in exchanges if each.chunks and each.body.get("stream")]
    first = [(each.at, each.chunks[0].at - each.at) for each in streams]
    gaps = [(a.at, b.at - a.at) for each in streams for a, b in pairwise(each.chunks)]
    latency = {
        "median first token": picture.gather(first, lambda v: sorted(v)[len(v) // 2]),
        "slowest first token": picture.gather(first, max),
        "longest gap": picture.gather(gaps, max),
    }
    picture.lines("Latency, seconds", latency, logarithmic=True)
    outcomes = {each.outcome for each in exchanges}
    zeros = [(picture.start + picture.step * (n + 0.5), 0.0) for n in range(BUCKETS)]
    endings: dict[str, Line] = {
        outcome: picture.gather(
            zeros + [(e.ended_at, 1 / picture.step) for e in exchanges if e.outcome == outcome], sum
        )
        for outcome in ("complete", "refused", "hung_up", "error", "broken", "cut", "hung")
        if outcome in outcomes or outcome not in ("cut", "hung")
    }
    picture.lines("Requests ended a second", endings)


class _Picture:
    def __init__(self, start: float, end: float) -> None:
        self.start = start
        self.length = max(end - start, 1)
        self.step = self.length / BUCKETS
        self.y = 6.0
        self._parts: list[str] = []

    def x(self, at: float) -> float:
        return round(LEFT + (at - self.start) / self.length * (WIDTH - LEFT - RIGHT), 1)

    def gather(
        self, points: Iterable[tuple[float, float]], summary: Callable[[list[float]], float]
    ) -> Line:
        buckets: dict[int, list[float]] = defaultdict(list)
        for at, value in points:
            buckets[min(int((at - self.start) / self.step), BUCKETS - 1)].append(value)
        return [(self.start + (n + 0.5) * self.step, summary(buckets[n])) for n in sorted(buckets)]

    def text(self, x: float, y: float, text: str, attributes: str = "") -> None:
        self._parts.append(f'<text x="{x}" y="{y:.1f}" {attributes}>{escape(text)}</text>')

    def _box(self, x: float, y: float, w: float, h: float, colour: str, tooltip: str = "") -> None:
        self._parts.append(
            f'<rect x="{x}" y="{y:.1f}" width="{w:.1f}" height="{h}" fill="{colour}">'
            f"<title>{escape(tooltip)}</title></rect>"
        )

    def _panel(self, title: str, legend: Mapping[str, str], height: float) -> None:
        self.y += 30
        self.text(LEFT, self.y - 6, title, 'class="b"')
        x = LEFT + 250.0
        for name, colour in legend.items():
            self._box(x, self.y - 15, 10, 10, colour)
            self.text(x + 14, self.y - 6, name)
            x += 36 + 6.5 * len(name)
        self._box(LEFT, self.y, WIDTH - LEFT - RIGHT, height, "#f5f5f5")
        for tick in self._ticks():
            self._box(self.x(self.start + tick), self.y, 1, height, "#dddddd")

    def _ticks(self) -> range:
        steps = (1, 2, 5, 10, 20, 30, 60, 120, 300, 600, 1800, 3600)
        step = next((each for each in steps if self.length / each <= 16), 21_600)
        return range(0, int(self.length) + 1, step)

    def lanes(self, title: str, lanes: Mapping[str, list[Span]], legend: Mapping[str, str]) -> None:
        if lanes:
            self._panel(title, legend, LANE * len(lanes))
        for name, spans in lanes.items():
            self.text(LEFT - 8, self.y + LANE - 3, name[-18:], 'text-anchor="end"')
            for start, end, colour, tooltip in spans:
                x = self.x(start)
                width = max(self.x(end) - self.x(start), 2)
                self._box(x, self.y + 1, width, LANE - 2, colour, tooltip)
                if tooltip.isdecimal() and width > 7 * len(tooltip) + 4:
                    self.text(x + 2, self.y + LANE - 3, tooltip, 'fill="white" font-size="10"')
            self.y += LANE

    def lines(self, title: str, lines: Mapping[str, Line], *, logarithmic: bool = False) -> None:
        values = [value for line in lines.values() for _, value in line]
        if not values:
            return
        colours = dict(zip(lines, COLOURS, strict=False))
        self._panel(title, colours, PANEL)
        self.y += PANEL
        if logarithmic:
            low = -2
            high = max(0, math.ceil(math.log10(max(*values, 0.01))))
            marks = [10.0**power for power in range(low, high + 1)]
        else:
            unit = 10 ** math.floor(math.log10(max(*values, 1)))
            marks = [0, unit * math.ceil(max(*values, 1) / unit)]

        def y(value: float) -> float:
            if logarithmic:
                return self.y - PANEL * (math.log10(max(value, marks[0])) - low) / (high - low)
            return self.y - PANEL * value / marks[-1]

        for mark in marks:
            self.text(LEFT - 8, y(mark) + 4, f"{mark:,g}", 'text-anchor="end"')
        for name, line in lines.items():
            # Latency has no value while nothing is answered, so it is drawn as dots.
            moves = (f"{self.x(at)},{y(value):.1f}" for at, value in line)
            path = "".join(f"M{move}h0" for move in moves) if logarithmic else "M" + "L".join(moves)
            style = f'stroke="{colours[name]}" stroke-width="{3.5 if logarithmic else 1.3}"'
            self._parts.append(f'<path d="{path}" {style}/>')

    def finish(self) -> str:
        for tick in self._ticks():
            self.text(self.x(self.start + tick), self.y + 16, f"{tick} s", 'text-anchor="middle"')
        height = round(self.y + 26)
        return "\n".join(
            [
                f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" '
                'font-family="sans-serif" font-size="12">',
                "<style>.b{font-weight:bold} path{fill:none;stroke-linecap:round}</style>",
                f'<rect width="{WIDTH}" height="{height}" fill="white"/>',
                *self._parts,
                "</svg>\n",
            ]
        )
