"""What a head tells gateways of the tenants that have limits. See `gateway.allowances`.

A gateway asks for it only while the ring has a head on another host, so it usually costs nothing.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from ringserve.head.work import Work
from ringserve.host.agent.instructions import ToGateway
from ringserve.protocol.fence import RingId
from ringserve.protocol.sessions import Freed, Holdings, RingReport
from ringserve.rows import BLOCK_ROWS


class Allowances:
    def __init__(self, ring: RingId) -> None:
        self._ring = ring
        self._asking: dict[int, None] = {}
        """The gateways that know of a head on another host."""
        self._told: dict[int, tuple[str, int, Holdings]] = {}
        """The ordinary sessions of the last report, less those that have ended since."""
        self._held = defaultdict[str, dict[int, Holdings]](lambda: defaultdict(Holdings))
        """Their sums, by tenant and gateway."""

    def hear(self, gateway: int, elsewhere: dict[str, Holdings] | None, work: Work | None) -> None:
        """The newest word counts, since any other may be a paused gateway's last."""
        self._asking.pop(gateway, None)
        if elsewhere is not None:
            self._asking[gateway] = None
        if work:
            work.allowance.elsewhere = elsewhere or {}

    def reports(
        self, news: RingReport, gateways: Iterable[int], work: Work | None
    ) -> Iterator[ToGateway]:
        self._told.clear()
        self._held.clear()
        flex = defaultdict[str, Holdings](Holdings)
        for number, each in work.sessions.items() if work and self._asking else ():
            request = each.request
            if request.share.is_limited and not request.flex:
                own = Holdings(each.seats, len(each.tokens))
                self._told[number] = request.tenant, each.gateway, own
                self._held[request.tenant][each.gateway] += own
            elif request.share.is_limited and each.started:
                flex[request.tenant] += Holdings(1, len(each.blocks) * BLOCK_ROWS)
        for gateway in gateways:
            tenants = self._through_others(gateway, self._held)
            yield ToGateway(gateway, replace(news, tenants=tenants, flex_tenants=dict(flex)))

    def freed(self, work: Work | None) -> Iterator[ToGateway]:
        """The news of the sessions that have ended since the last call."""
        if not work or self._told.keys() <= work.sessions.keys():
            return
        ended = [self._told.pop(number) for number in self._told.keys() - work.sessions.keys()]
        for tenant, gateway, own in ended:
            self._held[tenant][gateway] -= own
        names = sorted({tenant for tenant, _, _ in ended})
        for gateway in self._asking:
            if tenants := self._through_others(gateway, names):
                yield ToGateway(gateway, Freed(self._ring, tenants))

    def _through_others(self, gateway: int, tenants: Iterable[str]) -> dict[str, Holdings]:
        return {
            name: sum((own for at, own in self._held[name].items() if at != gateway), Holdings())
            for name in tenants
            if gateway in self._asking and self._held[name].keys() != {gateway}
        }
