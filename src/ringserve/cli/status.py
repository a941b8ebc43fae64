"""`ringserve status`: what is wrong first, and then loads, rings, stages and nodes."""

import argparse
import shutil
import sys
import time
from collections import Counter, defaultdict

from msgspec.structs import asdict, astuple

from ringserve.cli import options
from ringserve.cli.client import Client, how_far
from ringserve.cli.terminal import count, listed, show, show_result, table, when
from ringserve.client.link import NoLoaderError
from ringserve.protocol.operator import GetStatus, LoadRow, NodeRow, RingRow, StageRow, Status
from ringserve.protocol.traffic import SHORT_S, TENANTS_S
from ringserve.system.errors import OptionError, RingserveError

MAX_ROWS = 24
"""A longer table shows only the rows that need attention."""
MAX_PROBLEMS = 12
WATCH_S = 1.0
OUT_OF_RING = ("incoming", "outgoing", "stopping")
HAS_PROBLEMS = 3
CANNOT_ANSWER = 4
NO_SERVICE = {"no_ring", "nothing_loaded", "no_gateway"}
WITH_NO_LOADER = "Rings and gateways go on serving without one, for a day since one last led."
CLEAR_SCREEN = "\x1b[H\x1b[2J"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--watch", action="store_true", help="refresh every second, until Ctrl-C")
    parser.add_argument("--all", action="store_true", help="list every ring, stage and node")
    parser.add_argument("--ring", type=options.name, help="list this ring's stages alone")
    parser.add_argument(
        "--check",
        action="store_true",
        help=f"exit with {HAS_PROBLEMS} if there is a problem, or {CANNOT_ANSWER} if no client "
        "can be answered",
    )
    options.add_cluster(parser)
    options.add_json(parser)


def run(args: argparse.Namespace) -> None:
    if args.watch and (args.json or args.check):
        raise OptionError("--json and --check look once, so they cannot go with --watch")
    client = Client(args.cluster)
    if not args.watch:
        try:
            status = client.call(GetStatus(), Status)
        except NoLoaderError as error:
            raise NoLoaderError(f"{error}\n{WITH_NO_LOADER}") from None
        show_result(args.json, asdict(status), *render(status, args.all, args.ring))
        if args.check and (kinds := {problem.kind for problem in status.problems}):
            sys.exit(CANNOT_ANSWER if kinds & NO_SERVICE else HAS_PROBLEMS)
        return
    while True:
        try:
            lines = render(client.call(GetStatus(), Status), args.all, args.ring)
        except NoLoaderError as error:
            lines = [str(error), WITH_NO_LOADER]
        lines = [when(time.time()), *lines, ""]
        if sys.stdout.isatty():
            width, height = shutil.get_terminal_size()
            lines = [line[:width] for line in lines[: height - 1]]
            print(CLEAR_SCREEN, end="")
        show(*lines)
        time.sleep(WATCH_S)


def render(status: Status, everything: bool, ring: str | None) -> list[str]:
    rings = [row for row in status.rings if ring in (None, row.ring)]
    stages = [row for row in status.stages if ring in (None, row.ring)]
    if ring and not rings:
        known = listed(sorted({row.ring for row in status.rings})) or "none"
        raise RingserveError(f"no ring is named {ring}; the rings are: {known}")
    sections = [
        _problems(status, everything),
        _loads(status, everything),
        _traffic(status),
        _tenants(status),
        _rings(rings, stages, everything),
        _placements(rings, stages, everything),
        _moves(status),
        _stages(stages, everything or ring is not None),
        _nodes(status, everything),
    ]
    return [line for section in sections if section for line in ("", *section)][1:]


def _problems(status: Status, everything: bool) -> list[str]:
    """One lost host may break many rings, so only its first problem takes a line."""
    groups: dict[object, list[str]] = defaultdict(list)
    for number, problem in enumerate(status.problems):
        groups[(not everything and problem.subject) or number].append(problem.text)
    lines = [f"{count(len(status.problems), 'problem')}:" if groups else "No problems."]
    shown = list(groups.items())[: None if everything else MAX_PROBLEMS]
    for host, (first, *others) in shown:
        if others[1:]:
            lines.append(f"  - {first}; and {len(others):,} more of host {host}")
        else:
            lines += [f"  - {text}" for text in (first, *others)]
    if left := len(status.problems) - sum(len(texts) for _, texts in shown):
        lines.append(f"  and {left:,} more (--all lists them)")
    if status.progress:
        lines.append(f"Under way: {status.progress}")
    lines += [
        f"  generation {row.generation}, {how_far(row.progress)}"
        for row in status.loads
        if row.progress
    ]
    busy = [
        f"Under way: generation {row.generation} ring {row.ring}, {row.activity.text}"
        for row in status.rings
        if row.activity
    ]
    lines += busy[: None if everything else MAX_PROBLEMS]
    if held := sum(node.held for node in status.nodes):
        lines.append(f"Gateways hold {count(held, 'request')} until a ring can answer.")
    return lines + [f"Note: {note.text}" for note in status.notes]


def _loads(status: Status, everything: bool) -> list[str]:
    def state(row: LoadRow) -> str:
        held = row.share is not None and row.state in ("placing", "serving")
        text = f"{row.state}, held at {(row.share or 0) * 100:g}%" if held else row.state
        up = [r.healthy for r in status.rings if r.generation == row.generation and _in_service(r)]
        return text + (", DOWN" if up and not any(up) else "")

    def weights(row: LoadRow) -> str:
        return f"{row.model} ({row.label})" if row.label else row.model

    def cost(row: LoadRow) -> str:
        return f"{row.step_s * 1e3:,.0f} ms + {row.row_s * 1e6:,.0f} us a row" if row.step_s else ""

    return table(
        ("GENERATION", "STATE", "NAME", "OWN COST", "MODEL", "OUTCOME"),
        (
            (row.generation, state(row), row.name, cost(row), weights(row), row.outcome)
            for row in status.loads
            if everything or row.state not in ("retired", "failed") or row is status.loads[-1]
        ),
    )


def _in_service(row: RingRow) -> bool:
    return row.state in ("serving", "draining")


def _times(*values: float | None) -> str:
    return " / ".join(f"{each * 1000:,.0f}" for each in values if each) + " ms" * any(values)


def _tenants(status: Status) -> list[str]:
    header = ("TENANT", "TIER", "COMPLETED", "TOKENS IN", "TOKENS OUT", "FIRST TOKEN", "TOKEN GAP")
    rows = map(astuple, status.tenants)
    lines = table(header, ((*row, _times(first), _times(gap)) for *row, first, gap in rows))
    title = f"The busiest tenants in the last {TENANTS_S} s (times are means):"
    return [title, *lines] if lines else []


def _traffic(status: Status) -> list[str]:
    def span(seconds: float) -> str:
        return f", last {seconds:.0f} s" if 0 < seconds < status.traffic_s - SHORT_S else ""

    rows = [(f"{row.generation or 'none'}{span(row.seconds)}", row) for row in status.traffic]
    rows += [(f"{row.generation}, before the canary", row) for row in status.traffic_before]
    header = ("GENERATION", "COMPLETED", "LATE", "CANCELLED", "REFUSED", "CUT")
    lines = table(
        (*header, "FIRST TOKEN", "TOKEN GAP"),
        (
            (
                *(name, row.completed, row.late, row.cancelled),
                *(row.refused, row.cut, _times(row.first_token_p50_s, row.first_token_p95_s)),
                _times(row.token_gap_p50_s, row.token_gap_p95_s),
            )
            for name, row in rows
        ),
    )
    title = f"Requests that ended in the last {status.traffic_s:.0f} s (times are p50 / p95):"
    return [title, *lines] if lines else []


def _rings(rings: list[RingRow], stages: list[StageRow], everything: bool) -> list[str]:
    ready: dict[tuple[int, str], list[bool]] = defaultdict(list)
    for stage in stages:
        if stage.state not in OUT_OF_RING:
            ready[stage.generation, stage.ring].append(stage.state == "ready")

    def state(row: RingRow) -> str:
        down = _in_service(row) and not row.healthy
        return row.state + (", DOWN" if down else "") + (", drained" if row.drained else "")

    def cells(row: RingRow) -> tuple[object, ...]:
        own = ready[row.generation, row.ring]
        work = (
            f"{row.tokens_per_s:,.0f}",
            f"{row.lap_s * 1000:.0f} ms" if row.running else "",
            _cache(row),
            f"{row.capacity_used:.0%}",
            row.bottleneck,
        )
        return (
            *(row.ring, row.generation, state(row), f"{sum(own)}/{len(own)}" if own else ""),
            *(row.running, row.waiting, *(work if row.healthy else [""] * len(work))),
        )

    flex_counts = sum(row.flex_running for row in rings), sum(row.flex_waiting for row in rings)
    flex = ["Flex work besides: {:,} running, {:,} waiting".format(*flex_counts)] * any(flex_counts)
    summary = []
    if not everything and len(rings) > MAX_ROWS:
        running = sum(row.running for row in rings)
        waiting = sum(row.waiting for row in rings)
        summary = [
            f"{_tally('ring', [state(row) for row in rings])}; "
            f"{count(running, 'session')} running, {waiting:,} waiting, "
            f"{sum(row.tokens_per_s for row in rings):,.0f} tokens/s"
        ]
        fullest = max(rings, key=lambda row: row.capacity_used)
        odd = [row for row in rings if state(row) not in ("serving", "waiting") or row is fullest]
        rings = sorted(odd, key=lambda row: "DOWN" not in state(row))[:MAX_ROWS]
    header: tuple[str, ...] = (
        "RING",
        "GENERATION",
        "STATE",
        "READY",
        "RUNNING",
        "WAITING",
        "TOKENS/S",
    )
    header += ("TOKEN GAP", "CACHE", "CAPACITY", "LIMITED BY")
    return summary + table(header, map(cells, rings)) + flex


def _placements(rings: list[RingRow], stages: list[StageRow], everything: bool) -> list[str]:
    """The hosts in force of each ring that has moved, or has a standby to move to."""
    hosts: dict[tuple[int, str], dict[str, None]] = defaultdict(dict)
    for stage in stages:
        if stage.state not in OUT_OF_RING:
            hosts[stage.generation, stage.ring][stage.host] = None
    shown = sorted((r for r in rings if r.placement or r.standby), key=lambda r: not r.placement)
    return table(
        ("RING", "GENERATION", "PLACEMENT", "HOSTS", "STANDBY"),
        (
            (
                *(row.ring, row.generation, row.placement),
                *(" ".join(hosts[row.generation, row.ring]), _standbys(row)),
            )
            for row in (shown if everything else shown[: MAX_ROWS // 2])
        ),
    )


def _moves(status: Status) -> list[str]:
    rows = ((when(e.at), e.generation, e.detail, e.by, e.reason) for e in status.moves)
    return table(("MOVED AT", "GENERATION", "WHAT", "BY", "WHY"), rows)


def _standbys(row: RingRow) -> str:
    def staging(ready: int, total: int) -> str:
        return " (staged)" if ready == total else f" (staging, {ready} of {total})"

    hosts = ", ".join(
        host + (staging(*row.staged[host]) if host in row.staged else "") for host in row.standby
    )
    hosts = hosts or "a returned host" * bool(row.mirrored)
    return hosts + (f", cache {row.mirrored:.0%} mirrored" if row.mirrored else "")


def _cache(row: RingRow) -> str:
    lent = f" ({row.cache_lent:.0%} lent)" if row.cache_lent else ""
    in_host = 100 * row.host_cache.rows // max(1, row.host_cache.rows, row.host_cache.room_rows)
    return f"{row.cache_used:.0%}{lent}" + (f", host {in_host}%" if in_host else "")


def _stages(stages: list[StageRow], everything: bool) -> list[str]:
    def state(row: StageRow) -> str:
        return f"{row.state}, SLOW" if row.slow else row.state

    def cells(row: StageRow) -> tuple[object, ...]:
        return (
            *(row.ring, row.generation, row.index, row.host, row.layers, state(row)),
            *(row.pid or "", row.queued_rows, row.error),
        )

    summary = []
    if not everything and len(stages) > MAX_ROWS:
        tally = _tally("stage", [state(row) for row in stages])
        summary = [f"{tally} (--ring NAME or --all lists them)"]
        odd = [row for row in stages if state(row) not in ("ready", "starting") or row.error]
        # A suspended stage is only waiting for the one that is at fault.
        stages = sorted(odd, key=lambda row: row.state == "suspended")[: MAX_ROWS // 2]
    header = ("RING", "GENERATION", "STAGE", "HOST", "LAYERS", "STATE", "PID", "QUEUED")
    return summary + table((*header, "ERROR"), map(cells, stages))


def _nodes(status: Status, everything: bool) -> list[str]:
    def state(row: NodeRow) -> str:
        return ("up" if row.connected else "SILENT") + (", drained" if row.drained else "")

    def summary(role: str) -> str:
        return _tally(role, [state(row) for row in status.nodes if row.role == role])

    odd = [
        row
        for row in status.nodes
        if everything or state(row) != "up" or row.version != status.version
    ]
    return [
        f"{summary('agent')}. {summary('gateway')}. "
        f"Loader {status.loader!r} leads in term {status.term}, on ringserve {status.version}.",
        *([f"Copies of the log: {', '.join(status.holders)}."] if status.holders else []),
        *table(
            ("ROLE", "NAME", "ADDRESS", "STATE", "VERSION"),
            (
                (row.role, row.name, row.address, state(row), row.version)
                for row in (odd if everything else odd[:MAX_ROWS])
            ),
        ),
    ]


def _tally(noun: str, states: list[str]) -> str:
    if len(set(states)) == 1 and "," not in states[0]:
        return f"{count(len(states), noun)} {states[0]}"
    parts = [
        f"{number:,} {state.replace(', ', ' and ')}"
        for state, number in Counter(states).most_common()
    ]
    return count(len(states), noun) + (f": {', '.join(parts)}" if parts else "")
