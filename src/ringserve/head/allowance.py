"""Counts what a tenant holds of a ring, for its own `sessions` and `cache_rows`.

- The count is over both tiers, and over all the ring's generations and placements.
- An ordinary request is refused at a limit, but never because of flex work, which gives way to it.
- Flex work starts only below the limits, and pauses while its tenant is beyond them.
- So does flex work that a drain has promoted, but for one session, or the drain might never end.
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

    def demote(self, session: Session) -> None:
        self._promoted.remove(session)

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
        return sum((Holdings(1, len(each.tokens)) for each in own if _counts(each)), NOTHING)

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

    def promoted_surplus(self) -> Iterator[Session]:
        """The promoted sessions that must give way, each once the one before it has."""
        within: set[str] = set()
        for session in reversed(list(self._running_promoted())):
            name = session.request.tenant
            if session.gives_way or (name not in within and self._is_surplus(session)):
                yield session
            elif not session.rests:
                within.add(name)

    def _is_surplus(self, promoted: Session) -> bool:
        name = promoted.request.tenant
        share = tenant.share if (tenant := self.flex.get(name)) else promoted.request.share
        if promoted.rests or not share.is_limited or (here := self.flex_work(name).sessions) < 2:
            return False
        held = self._with_flex(name)
        share = Share(sessions=share.sessions) if held.sessions == here else share
        return share.is_reached_by(held - Holdings(1, len(promoted.tokens)))

    def _with_flex(self, name: str) -> Holdings:
        return self.held(name, with_flex=True) + self.elsewhere.get(name, NOTHING)

    def _running_promoted(self) -> Iterator[Session]:
        return (each for each in self._promoted if each.state is not State.CLOSED)


def _counts(promoted: Session) -> bool:
    return not (promoted.rests or promoted.gives_way)
