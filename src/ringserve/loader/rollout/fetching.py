"""Whether nodes have their shares of a generation's model on disk, by their own reports.

A fetch may take any time while it advances. So a load's and a move's deadlines count from the last
byte that their nodes fetched.
"""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec import UNSET

from ringserve.loader.fleet import Node
from ringserve.loader.review import NAMES_SHOWN, Review, listed, placement_s
from ringserve.protocol.control import Fetching, Load

SLOW_BYTES_PER_S = 100e6
TIMED_S = 15.0
"""A standby that fetches more slowly than that, over this long, no longer feeds the other hosts."""
MOST_TIMED = 1 / 3
"""As a share of the load's time limit, within which the hosts may have to get those bytes again."""


class SlowStandbys:
    """Finds the standbys that fetch slowly. They stay slow until their generation ends.

    Nobody can tell whether the source is slow, or the standby's way to it. But in the first case
    the ring's hosts can feed the standby at no cost, since they then send it just as slowly.
    """

    def __init__(self) -> None:
        self._marks: dict[tuple[int, str], tuple[float, int]] = {}
        """By generation and standby: when its present timing began, and its bytes then."""
        self._slow: dict[int, frozenset[str]] = {}

    def by_generation(self, review: Review) -> dict[int, frozenset[str]]:
        marks, self._marks, before, self._slow = self._marks, {}, self._slow, {}
        for number, live in review.state.live.items():
            slow = set(before.get(number, ()))
            timed_s = min(TIMED_S, MOST_TIMED * placement_s(live.load.plan, live.load.pin))
            for host in {host for ring in live.rings.values() for host in ring.ring.standby}:
                node = review.fleet.agents.get(host)
                if not node or number not in node.fetching or node.has_fetched(number):
                    continue
                done, _ = node.fetched[number]
                at, had = marks.get((number, host), (review.now, done))
                if review.now >= at + timed_s:
                    if done - had < SLOW_BYTES_PER_S * (review.now - at):
                        slow.add(host)
                    at, had = review.now, done
                self._marks[number, host] = at, had
            self._slow[number] = frozenset(slow)
        return self._slow


class Lag(NamedTuple):
    why: str = ""
    """Empty if all have their shares."""
    final: bool = False
    """Waiting will not help."""


def lag(load: Load, nodes: Sequence[Node]) -> Lag:
    if load.pin.inventory is UNSET:
        return Lag()
    behind = [node for node in nodes if not node.has_fetched(load.generation)]
    reports = ((node, node.fetching.get(load.generation)) for node in behind)
    failing = [(node, report) for node, report in reports if report and report.error]
    if failing:
        # The first host of a chain knows the cause. The others only wait for it.
        node, report = min(failing, key=lambda each: (not each[1].final, _depth(each[0], load)))
        return Lag(f"{node} cannot fetch the model: {report.error}", report.final)
    hosts = [node.name for node in behind if node.role == "agent"]
    names = listed("host", hosts) if hosts else listed("gateway", [node.name for node in behind])
    if feeders := sorted(_feeders(behind, load) - {node.name for node in nodes}):
        names += f", by way of {listed('host', feeders)}"
    return Lag(f"fetching the model on {names}" if behind else "")


def _feeders(nodes: list[Node], load: Load) -> set[str]:
    """The hosts that these get the model from. A standby among them may set the pace."""
    shares = (s for node in nodes for s in node.shares.shares if s.generation == load.generation)
    return {host for share in shares for route in share.routes.values() for host in route.ahead[:1]}


def failure(node: Node, report: Fetching) -> str:
    if not node.has_fetched(report.generation):
        return f"{node} cannot fetch generation {report.generation}: {report.error}"
    return (
        f"{node} has no copy of its own of generation {report.generation}, so do not delete or "
        f"change that model's folder: {report.error}"
    )


def uncopied(review: Review, generation: int) -> list[str]:
    """Names some nodes that read the operator's folder, since they cannot copy it."""
    nodes = (node for node in review.fleet.joined() if node.has_fetched(generation))
    reports = ((node, node.fetching[generation]) for node in nodes)
    return [failure(node, report) for node, report in reports if report.error][:NAMES_SHOWN]


def _depth(node: Node, load: Load) -> int:
    shares = (share for share in node.shares.shares if share.generation == load.generation)
    return sum(max((r.depth for r in share.routes.values()), default=0) for share in shares)


def stalled_s(review: Review, load: Load, nodes: Iterable[Node]) -> float:
    """The time since any of these nodes got more of the model."""
    times = (node.fetched.get(load.generation, (0, -math.inf))[1] for node in nodes)
    return review.now - max(times, default=-math.inf)
