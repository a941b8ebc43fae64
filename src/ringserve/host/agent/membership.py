"""This host's membership of one placement of a ring: its neighbours, heartbeats and lease.

- A lease belongs to one placement, so what a replaced host vouched for counts for nothing later.
- The head sends heartbeats only while a gateway or the loader confirms the ring, so a ring that is
  cut off from both cannot vouch for itself.
- A host with a hung stage withholds heartbeats, so requests go to other rings.
- A host with no lease keeps asking its neighbour, which is how it learns that it is retired or
  replaced when there is no loader.

The caller has already passed each event through the fence.
"""

from enum import Enum, auto
from itertools import pairwise
from typing import Protocol

from msgspec.structs import replace

from ringserve.head import survey
from ringserve.head.core import Head
from ringserve.host.agent.allowances import Allowances
from ringserve.host.agent.instructions import Instruction, ToPeer
from ringserve.host.agent.lease import Lease
from ringserve.host.agent.written import Written
from ringserve.host.mirror.feed import Standby
from ringserve.protocol.control import Load
from ringserve.protocol.plan.schema import Ring
from ringserve.protocol.ring import Alarm, Ask, Heartbeat, HeartbeatId
from ringserve.protocol.tier import ANY_ROOM, Labels

IDLE_HEARTBEAT_S = 0.4


class Way(Enum):
    """What a connection with another host carries."""

    ROWS_IN = auto()
    ROWS_OUT = auto()
    MESSAGES_OUT = auto()


Connection = tuple[Way, str]


def hosts_to_ask(ring: Ring, host: str) -> tuple[str, ...]:
    """Who would know that the host's placement is retired. A ring of one host has no neighbour."""
    hosts = ring.hosts
    if len(hosts) == 1:
        return tuple(standby for standby in ring.standby if standby != host)
    return (hosts[(hosts.index(host) + 1) % len(hosts)],)


class Hosted(Protocol):
    """What a membership needs of the ring's stages on this host. See `HostedRing`."""

    standbys: tuple[Standby, ...]

    def inspect(self, heartbeat: Heartbeat, now: float) -> Heartbeat | None: ...
    def publish_lease(self) -> None: ...
    def stamps(self, index: int) -> survey.Stamps: ...
    def labels(self) -> Labels: ...


class Membership:
    def __init__(
        self,
        host: str,
        incarnation: int,
        load: Load,
        ring: Ring,
        hosted: Hosted,
        out: list[Instruction],
    ) -> None:
        self.id = load.ring_id(ring.name)
        self._model = load.plan.name
        self.written = Written(self.id)
        self.allowances = Allowances(self.id)
        self.ring = ring
        self.lease = Lease()
        self.head = (
            Head(self.id, ring, load.plan.limits, incarnation, load.pin.row_bytes)
            if ring.head == host
            else None
        )
        self.health: tuple[bool, bool, bool] | None = None
        """Whether the head had a lease, and could serve, when gateways were last told."""
        hosts = ring.hosts
        self.hosts = frozenset(hosts)
        self.next_host = hosts[(hosts.index(host) + 1) % len(hosts)]
        # Results go from the last stage to the second recorder, and from there to the head.
        last_host = ring.stages[-1].host
        recorder = ring.second_recorder
        self.relays = recorder == host != ring.head
        self.returns_to = recorder if last_host == host else None
        if self.relays:
            self.returns_to = ring.head
        self.returns_from = last_host if recorder == host else recorder
        hops = [(a.host, b.host) for a, b in pairwise(ring.stages) if a.host != b.host]
        self.connections = {(Way.ROWS_OUT, end) for start, end in hops if start == host}
        """Those that must be up, and whose loss may lose a batch."""
        self.connections |= {(Way.ROWS_IN, start) for start, end in hops if end == host}
        if self.returns_to:
            self.connections.add((Way.MESSAGES_OUT, self.returns_to))
        self.lease_s = load.plan.lease_s(ring)
        self._host = host
        self._incarnation = incarnation
        self._hosted = hosted
        self._out = out
        self._confirmed_until = 0.0
        self._draining = False
        self._returned: HeartbeatId | None = None

    def is_beside(self, other: "Membership") -> bool:
        """Whether it is the same ring of the same model, in another generation or placement."""
        is_same = (self._model, self.id.ring) == (other._model, other.id.ring)
        return is_same and self.id != other.id

    def amend(self, load: Load, draining: bool, now: float) -> None:
        self.lease_s = load.plan.lease_s(self.ring)
        if self.head:
            self.head.limits = load.plan.limits
            if draining != self._draining:
                self._draining = draining
                self.head.hand_over() if draining else self.head.take_back()
                self.send_heartbeat(now)

    def tick(self, elapsed_s: float, now: float) -> None:
        if self.head:
            self.head.tick(elapsed_s if self.lease.holds(now) else 0, now)
            if not self.skips_tick(now):
                self.send_heartbeat(now)
        for host in () if self.lease.holds(now) else hosts_to_ask(self.ring, self._host):
            self._out.append(ToPeer(host, Ask(self.id)))

    def skips_tick(self, now: float) -> bool:
        """An idle head leaves out every other heartbeat and report, if its lease is long enough."""
        fresh = self.lease.until - now > self.lease_s - IDLE_HEARTBEAT_S
        long_enough = self.lease_s >= 5 * IDLE_HEARTBEAT_S
        return bool(self.head and self.head.idle) and fresh and long_enough

    def confirm(self, asked_at: float, now: float) -> None:
        lapsed = now >= self._confirmed_until
        # Safeguard: confirmation counts from the question
        self._confirmed_until = max(self._confirmed_until, min(asked_at, now) + self.lease_s)
        if lapsed:
            self.send_heartbeat(now)

    def send_heartbeat(self, now: float) -> None:
        # Safeguard: the head needs confirmation
        if self.head and now < self._confirmed_until:
            keeps = (self.head.keeps() or (0, b"")) if self._draining else None
            heartbeat = Heartbeat(self.id, self.head.next_heartbeat(), self._returned, keeps=keeps)
            heartbeat = replace(heartbeat, claims=self.head.claims(), leaves=self.head.leaves())
            heartbeat = replace(heartbeat, size=self.head.cache_size(now), tier=ANY_ROOM)
            if standbys := [each.host for each in self._hosted.standbys]:
                heartbeat = replace(heartbeat, copies=self.head.copy_orders(standbys, now))
            if self.head.wants_survey:
                heartbeat = replace(heartbeat, survey=survey.begin(self._hosted.stamps(0)))
            self._forward(heartbeat, now)

    def receive_heartbeat(self, heartbeat: Heartbeat, now: float) -> None:
        if self.head is None:
            self._forward(heartbeat, now)
            self._extend_lease(heartbeat.after)
        elif heartbeat.id[0] == self._incarnation and heartbeat.id > (self._returned or (0, 0)):
            self._returned = heartbeat.id
            stamps = self._hosted.stamps(0) if heartbeat.survey else survey.NO_STAMPS
            self.head.heartbeat_returned(heartbeat, now, stamps, self._hosted.labels)
            lapsed = not self.lease.holds(now)
            self._extend_lease(heartbeat.id)
            if lapsed and self.lease.holds(now):
                self.send_heartbeat(now)  # Only a later heartbeat tells the other hosts.

    def receive_alarm(self, alarm: Alarm, now: float) -> None:
        if self.head:
            self.head.alarm(alarm, now)
        else:
            self._out.append(ToPeer(self.next_host, alarm))

    def _extend_lease(self, returned: HeartbeatId | None) -> None:
        self.lease.extend(returned, self.lease_s)
        self._hosted.publish_lease()

    def _forward(self, heartbeat: Heartbeat, now: float) -> None:
        inspected = self._hosted.inspect(heartbeat, now)
        # Safeguard: an old heartbeat is not forwarded
        if inspected is None or not self.lease.stamp(heartbeat.id, now, self.lease_s):
            return
        if self.next_host == self._host:
            self.receive_heartbeat(inspected, now)
        else:
            self._out.append(ToPeer(self.next_host, inspected))
