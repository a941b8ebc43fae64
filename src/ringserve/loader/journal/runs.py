"""The journal's list of runs, on which the completeness of usage rests.

- A run is journaled when it joins, so before its first assignment. One that begins from a memo is
  awaited by the ledger meanwhile: see `Scribe.begin_unjournaled`.
- An agent's run is idle while no ring can give it rows. Nothing is missing from such a time. One
  that is out of touch gets no assignment, and so stays idle.
- A run leaves the journal once the ledger awaits no more of its log.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from ringserve.loader.fleet import Fleet
from ringserve.loader.journal import records
from ringserve.loader.journal.journal import Journal
from ringserve.loader.journal.live import LiveRing
from ringserve.loader.journal.state import State
from ringserve.protocol.usage import NEVER, Run


def begin(journal: Journal, number: int, role: str, name: str) -> None:
    if number not in journal.state.runs:
        now = journal.unix_time
        idle_since = now if role == "agent" else NEVER
        journal.write(records.RunsNoted((Run(number, role, name, now, idle_since, now),), ()))


def drop(journal: Journal, fleet: Fleet, numbers: Iterable[int]) -> None:
    """Remove ended runs. One that is connected stays even if written off, since it may get work."""
    joined = {node.hello.incarnation for node in fleet.joined()}
    if gone := tuple(n for n in numbers if n in journal.state.runs and n not in joined):
        journal.write(records.RunsNoted((), gone))


def generations(state: State) -> dict[int, tuple[str, float]]:
    """The name of each one's model, and when it was saved."""
    known = {n: (past.row.name, past.row.saved_at) for n, past in state.past.items()}
    known |= {n: (live.load.plan.name, live.load.saved_at) for n, live in state.live.items()}
    return {number: facts for number, facts in known.items() if facts[0]}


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
    if changed:
        journal.write(records.RunsNoted(tuple(changed), ()))


def _all_caught_up(state: State, fleet: Fleet, rings: list[LiveRing]) -> bool:
    """Whether all who could send rows to an agent have confirmed that it is replaced, or left."""
    nodes = [fleet.nodes["gateway"].get(name) for name in state.gateways]
    nodes += (fleet.agents.get(host) for ring in rings for host in ring.all_hosts)
    return all(node and node.has(state.sequence) for node in nodes)
