"""The journal's list of runs, on which the completeness of usage rests.

- A run is journaled when it joins, so before its first assignment.
- An agent's run is idle while no ring can give it rows. Nothing is missing from such a time. One
  that is out of touch gets no assignment, and so stays idle.
- Gateways remember every run, and agents the gateways' and their own, for a journal that is lost.
  A few agents also remember the digests of exports, in case the gateways are lost with it.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from ringserve.loader import records
from ringserve.loader.fleet import Fleet
from ringserve.loader.journal import Journal
from ringserve.loader.live import LiveRing
from ringserve.loader.state import State
from ringserve.protocol.usage import NEVER, Run

DIGEST_KEEPERS = 8
"""Not every host, since the digests add up to 90 KB to each of its assignments."""


def note(journal: Journal, runs: Iterable[Run], dropped: Iterable[int] = ()) -> None:
    held = journal.state.runs
    merged = (run.merge(held.get(run.number, run)) for run in runs)
    news = tuple(run for run in merged if run != held.get(run.number))
    gone = tuple(number for number in dropped if number in held)
    if news or gone:
        journal.write(records.RunsNoted(news, gone))


def begin(journal: Journal, number: int, role: str, name: str, *, came_blank: bool) -> None:
    if number not in journal.state.runs:
        now = journal.unix_time
        idle_since = now if role == "agent" else NEVER
        note(journal, [Run(number, role, name, now, idle_since, came_blank=came_blank)])


def follow_rings(journal: Journal, fleet: Fleet) -> None:
    """Call it before assignments are made, so that a run is busy before it has a stage."""
    state = journal.state
    rings: dict[str, list[LiveRing]] = {}
    for ring in (
        *(each for each in state.rings() if each.state.has_stages),
        *state.unsilenced.values(),
    ):
        for host in ring.all_hosts:
            rings.setdefault(host, []).append(ring)
    agents = sorted((r for r in state.runs.values() if r.role == "agent"), key=lambda r: r.since)
    current = {run.name: run.number for run in agents}
    current |= {name: node.hello.incarnation for name, node in fleet.agents.items()}
    changed = []
    for run in agents:
        was_busy = run.idle_since == NEVER
        is_busy = run.name in rings and (was_busy or run.name in fleet.agents)
        if not is_busy or current[run.name] != run.number:
            is_busy = was_busy and not _all_caught_up(state, fleet, rings.get(run.name, []))
        if is_busy != was_busy:
            now = journal.unix_time
            revised_at = max(now, run.revised_at + 0.001)
            idle_since, rest = (NEVER, (run.idle_since, now)) if is_busy else (now, run.rest)
            changed.append(replace(run, idle_since=idle_since, revised_at=revised_at, rest=rest))
    note(journal, changed)


def _all_caught_up(state: State, fleet: Fleet, rings: list[LiveRing]) -> bool:
    """Whether all who could send rows to an agent have confirmed that it is replaced, or left."""
    nodes = [fleet.nodes["gateway"].get(name) for name in state.gateways]
    nodes += (fleet.agents.get(host) for ring in rings for host in ring.all_hosts)
    return all(node and node.has(state.sequence) for node in nodes)


def remembered_by(state: State) -> dict[str | None, tuple[Run, ...]]:
    """What each host's agent remembers. Under None is what any other agent does."""
    common = tuple(run for run in state.runs.values() if run.role not in ("agent", "mark"))
    shares: dict[str | None, tuple[Run, ...]] = {None: common}
    for run in state.runs.values():
        if run.role == "agent":
            shares[run.name] = (*shares.get(run.name, common), run)
    digests = tuple(run for run in state.runs.values() if run.role == "mark")
    agents = (run for run in state.runs.values() if run.role == "agent")
    in_order = sorted(agents, key=lambda run: (-min(run.idle_since, run.ended_at), run.name))
    for host in list(dict.fromkeys(run.name for run in in_order))[:DIGEST_KEEPERS]:
        shares[host] += digests
    return shares
