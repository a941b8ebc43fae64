"""Counts what a tenant holds of a ring, for its own `sessions` and `cache_rows`.

- The count is over both tiers, and over all the ring's generations and placements.
- An ordinary request is refused at a limit, but never because of flex work, which gives way to it.
- Flex work starts only below the limits, and pauses while its tenant is beyond them.
- Flex work that a drain has promoted can no longer give way. It counts only against more flex work.
- Gateways tell what is held under heads on other hosts: see `gateway.allowances`.
"""

from collections.abc import Iterator, Mapping

from ringserve.head.session import Session
from ringserve.head.states import State
from ringserve.head.tenants import Tenants
from ringserve.protocol.sessions import Holdings, Share
from ringserve.rows import BLOCK_ROWS

NOTHING = Holdings()


class Allowance:
    """One head's part of the count."""

    def __init__(self) -> None:
        self.ordinary = Tenants(self.is_used_up)
        self.flex = Tenants(self.is_used_up)
        self.elsewhere: Mapping[str, Holdings] = {}
        """What this head's flex work must leave to heads on other hosts."""
        self._promoted: list[Session] = []
        self._beside: list[Allowance] = []

    def meet(self, other: "Allowance") -> None:
        """Count with another head of the same ring on this host, until one of the two leaves."""
        if other not in self._beside:
            self._beside.append(other)
            other._beside.append(self)

    def leave(self) -> None:
        while self._beside:
            self._beside.pop()._beside.remove(self)

    def promote(self, session: Session) -> None:
        self._promoted = [*self._running_promoted(), session]

    def held(self, name: str, *, with_flex: bool) -> Holdings:
        """Under all the heads on this host."""
        held = NOTHING
        for head in (self, *self._beside):
            if tenant := head.ordinary.get(name):
                held += Holdings(tenant.sessions, tenant.tokens)
            if with_flex:
                held += head.flex_work(name)
        return held

    def flex_work(self, name: str) -> Holdings:
        """Under this head: the sessions that have blocks, and the promoted ones."""
        tenant = self.flex.get(name)
        started = Holdings(len(tenant.started), tenant.blocks * BLOCK_ROWS) if tenant else NOTHING
        return started + self._promoted_of(name)

    def _promoted_of(self, name: str) -> Holdings:
        own = (each for each in self._running_promoted() if each.request.tenant == name)
        return sum((Holdings(1, len(each.tokens)) for each in own if not each.rests), NOTHING)

    def is_used_up(self, name: str, share: Share) -> bool:
        """Whether the tenant's next flex session must wait."""
        return share.is_limited and share.is_reached_by(self._with_flex(name))

    def surplus(self) -> Iterator[Session]:
        """The flex sessions that must pause, each once the one before it has."""
        for tenant in [each for each in self.flex if each.started and each.share.is_limited]:
            for session in reversed(list(tenant.started)):
                held = self._with_flex(tenant.name)
                # Answers may outgrow `cache_rows`, as in the other tier, while no other needs it.
                is_alone = held.sessions == len(tenant.started)
                share = Share(sessions=tenant.share.sessions) if is_alone else tenant.share
                if not share.is_reached_by(held - Holdings(1, len(session.blocks) * BLOCK_ROWS)):
                    break
                yield session

    def _with_flex(self, name: str) -> Holdings:
        return self.held(name, with_flex=True) + self.elsewhere.get(name, NOTHING)

    def _running_promoted(self) -> Iterator[Session]:
        return (each for each in self._promoted if each.state is not State.CLOSED)
