"""Holds a node to what it was assigned, as far as the journal knows that for certain.

A machine may come back under a new name with its old log, and a log may be of commits that the
store has lost. So a node is doubted only if the journal shows whose word that would be instead.
What is doubted stays in its log, and is booked once the doubt has passed.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field

from ringserve.protocol.fence import RingId
from ringserve.usage.runs import Account


@dataclass(frozen=True)
class Assigned:
    """It is empty unless the loader is sure of its store."""

    placements: tuple[tuple[RingId, tuple[str, ...]], ...] = ()
    """The hosts of each that has stages."""
    in_touch: Mapping[int, str] = field(default_factory=dict)
    """The name of each run that is connected to the loader."""


class Remit:
    def __init__(self, assigned: Assigned) -> None:
        self._hosts = dict(assigned.placements)
        self._in_touch = assigned.in_touch

    def may_speak_for(self, node: str, account: Account) -> bool:
        return self._in_touch.get(account.run.number, node) == node

    def may_add_to(self, node: str, account: Account) -> bool:
        has_ended = account.whole and _journaled_name(account) not in (None, node)
        return self.may_speak_for(node, account) and not has_ended

    def may_have_run(self, node: str, author: Account, ring: RingId) -> bool:
        hosts = self._hosts.get(ring)
        if hosts is None or node in hosts:
            return True
        if name := _journaled_name(author):
            return name in hosts
        # A run that met no loader may have had the name of any host that is now away.
        return not set(hosts) <= set(self._in_touch.values())


def _journaled_name(account: Account) -> str | None:
    return account.run.name if account.run.revised_at else None
