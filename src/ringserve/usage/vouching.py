"""How far the nodes' memories stand in for a lost journal's list of runs.

- A memory lists the runs only as far as its node was there to hear of them, which its log shows.
- A log shows nothing of a memory that the node has since lost.
- An agent's memory has no other agent's runs. It leads to the gateways, and relies on theirs.
"""

from collections.abc import Collection

from ringserve.usage.runs import UNWITNESSED, Account


def weigh(accounts: Collection[Account]) -> list[Account]:
    """Say how far each loss is vouched for, and return those that have changed."""
    losses = [each for each in accounts if each.run.role == UNWITNESSED]
    nodes: dict[str, list[Account]] = {}
    for each in accounts if losses else ():
        if each.run.name:
            nodes.setdefault(each.node, []).append(each)
    sound = [each for runs in nodes.values() for each in _remembered(runs)]
    changed = []
    for loss in losses:
        lost_at = loss.run.idle_since
        older = [each for each in sound if each.run.since < lost_at]
        through = max([loss.through, *(each.witnessed(lost_at) for each in older)])
        gateways = (each.witnessed(lost_at) for each in older if each.run.role == "gateway")
        certain = max([loss.run.since, *gateways])
        for runs in nodes.values():
            # Its own gap kept that time open until its log came, unless that gap was accepted.
            for each in _never_told(runs, lost_at):
                if each.run.role == "gateway" and each.through > certain:
                    through = min(through, max(certain, each.run.since))
        if through != loss.through:
            loss.through = through
            changed.append(loss)
    return changed


def _remembered(runs: list[Account]) -> list[Account]:
    """Those of one node's runs whose memory it still has."""
    blank_at = max((each.run.since for each in runs if each.run.came_blank), default=0)
    return [each for each in runs if each.run.since >= blank_at]


def _never_told(runs: list[Account], lost_at: float) -> list[Account]:
    """One node's runs from before a loss, if it had forgotten all when it next met a loader."""
    later = [each.run for each in runs if max(each.run.since, each.through) >= lost_at]
    first = min(later, key=lambda run: run.since, default=None)
    if first and first.came_blank and first.since >= lost_at:
        return [each for each in runs if each.run.since < lost_at]
    return []
