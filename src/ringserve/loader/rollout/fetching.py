"""Whether nodes have their shares of a generation's model on disk, by their own reports.

A fetch may take any time while it advances. So a load's and a move's deadlines count from the last
byte that their nodes fetched.
"""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec import UNSET

from ringserve.loader.fleet import Node
from ringserve.loader.review import NAMES_SHOWN, Review, listed
from ringserve.protocol.control import Fetching, Load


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
