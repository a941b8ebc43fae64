"""Which disks hold the log, how many of them decide, and which nodes would be best."""

from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass

import msgspec

from ringserve.log.records import Record

LOADER = "the loader"
"""The name of the loader's own disk. It always has the log, and counts only in a small cluster."""
WANTED = 3


@dataclass(frozen=True)
class Holders:
    groups: tuple[frozenset[str], ...]
    """The old holders and the new while a change is open, and otherwise one group."""

    @classmethod
    def of(cls, record: Record) -> "Holders":
        """As one of the log's own records names them. A new log's first names none."""
        if not record.payload:
            return cls((frozenset([LOADER]),))
        return cls(msgspec.json.decode(record.payload, type=tuple[frozenset[str], ...]))

    def payload(self) -> bytes:
        return msgspec.json.encode([sorted(group) for group in self.groups])

    @property
    def named(self) -> frozenset[str]:
        return frozenset().union(*self.groups)

    def reached(self, value: Callable[[str], int]) -> int:
        """The highest value that most of each group have."""
        return min(sorted(map(value, group))[(len(group) - 1) // 2] for group in self.groups)

    def unheard(self, copies: Collection[str], empty: Collection[str]) -> set[str]:
        """The nodes that a start lacks, given those heard with a copy and those without one."""
        lacking: set[str] = set()
        for group in self.groups:
            without = group.difference(copies)
            has_most = 2 * len(without) < len(group)
            is_all_heard = without.issubset(empty) and 2 * len(without) <= len(group)
            if group == {LOADER} != self.groups[-1]:
                is_enough = True
            elif LOADER in group:
                is_enough = is_all_heard or (has_most and LOADER not in self.groups[-1])
            else:
                is_enough = has_most
            if not is_enough:
                lacking |= without
        return lacking


def with_loader(nodes: Collection[str]) -> frozenset[str]:
    """The group of these nodes. The loader's disk makes up for too few."""
    group = frozenset(nodes) - {LOADER}
    return group | {LOADER} if len(group) < WANTED else group


def choose(
    machines: Mapping[str, str],
    loaders: str,
    preferred: Sequence[Collection[str]],
    shunned: Collection[str] = (),
) -> list[str]:
    """Up to three of these nodes, on separate machines and off the loader's where possible.

    Among equals, `preferred` sets go first, and then gateways, since no stage waits for those.
    """
    chosen: list[str] = []

    def cost(node: str) -> tuple[object, ...]:
        is_shared = any(machines[node] == machines[other] for other in chosen)
        is_new = (node not in nodes for nodes in preferred)
        is_near = machines[node] == loaders
        return node in shunned, is_shared, is_near, *is_new, node.startswith("agent"), node

    for _ in range(min(WANTED, len(machines))):
        chosen.append(min(machines.keys() - chosen, key=cost))
    return chosen
