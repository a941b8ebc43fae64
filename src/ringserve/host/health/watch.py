"""Monitors a host's neighbours in its rings, and reports to the loader's `Judge`, which decides.

- Neighbours send each other a full-size pulse, at every tick while they have work or doubts. A
  neighbour is unheard once its pulse is a tick late, which may be between two ticks.
- A link for rows carries padding when it is idle, so something always arrives on it. If pulses come
  and rows do not, the neighbour is unheard too, and the link is made afresh. That alone mends a
  stuck sender, or one bad path through a network that has several.
- A neighbour that closes its link is on a machine that answers. It has time to start again.
- A host sums the rows that it has sent only while their receiver doubts them. That sum does nothing
  but place blame, and it costs a microsecond a row.
- Time is counted in ticks that came on time, so this host's own pause is held against nobody.
"""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import Literal

from ringserve.host.health.usual import Usual
from ringserve.protocol.health import RESTART_S, Intake, Neighbour, Pulse

IDLE_PULSE_S = 1.0
ALERT_S = 2.0
"""Pulses stay frequent for this long after the last work or doubt."""
FIRST_WORD_S = 10.0
"""How long a new neighbour may take to get its assignment, dial, and start its sender."""
STUCK_ROWS_S = 1.5
REDIAL_ROWS_S = 3.0
"""How often a link for rows that stays stuck is made afresh."""
BUSY_MEMORY_S = 2.0
ON_TIME_S = 0.02
DOUBT_ROWS_S = 3600.0
"""For how long after a stage has failed its host doubts the rows that come."""


@dataclass(slots=True)
class _Peer:
    """One neighbour."""

    sends_rows: bool = False
    state: Literal["awaited", "heard", "unheard"] = "awaited"
    grace_s: float = FIRST_WORD_S
    due_s: float = -1
    """How long after the last tick its next pulse may come."""
    intake: Intake = field(default_factory=Intake)
    stalled_s: float = 0
    rows_quiet_s: float = 0
    """For how long pulses have come, and nothing on its link for rows."""
    redial_at_s: float = STUCK_ROWS_S
    rows_stuck: bool = False
    busy: float = 0
    usual: Usual = field(default_factory=Usual)
    damaged: int = 0
    doubts_rows: bool = False


class Watch:
    """One agent's. Its neighbours are those of all its rings, and of placements to come."""

    def __init__(self, tick_s: float) -> None:
        self.has_news = False
        """The loader should hear of a change at once."""
        self._tick_s = tick_s
        self._peers: dict[str, _Peer] = {}
        self._alert_s = 0.0
        self._pulse_in_s = 0.0
        self._doubt_rows_s = 0.0

    @property
    def hosts(self) -> Collection[str]:
        return self._peers.keys()

    @property
    def complains(self) -> bool:
        return any(peer.state == "unheard" for peer in self._peers.values())

    def expect(self, hosts: Collection[str], sending_rows: Collection[str]) -> None:
        self._peers = {host: self._peers.get(host) or _Peer() for host in sorted(hosts)}
        for host, peer in self._peers.items():
            if peer.sends_rows != (host in sending_rows):
                self._peers[host] = _Peer(sends_rows=host in sending_rows)

    def rows_are_stuck(self, host: str) -> bool:
        return host in self._peers and self._peers[host].rows_stuck

    def pulsed(self, host: str, pulse: Pulse, intake: Intake, since_tick_s: float = 0) -> bool:
        """True means that its link for rows is to be dropped."""
        peer = self._peers.get(host)
        if peer is None:
            return False
        peer.doubts_rows = pulse.doubts_rows
        peer.due_s = min(pulse.next_s, IDLE_PULSE_S) + self._tick_s
        peer.due_s += min(since_tick_s, self._tick_s)
        if not peer.sends_rows or intake.records not in (0, peer.intake.records):
            peer.rows_quiet_s = 0
            peer.redial_at_s = STUCK_ROWS_S
            peer.rows_stuck = False
            self._say(peer, "heard")
        elif peer.rows_quiet_s >= STUCK_ROWS_S:
            peer.rows_stuck = True
        peer.stalled_s += max(0, intake.stalled_s - peer.intake.stalled_s)
        peer.intake = intake
        if redial := peer.rows_quiet_s >= peer.redial_at_s:
            peer.redial_at_s += REDIAL_ROWS_S
        return redial

    def closed(self, host: str) -> None:
        if (peer := self._peers.get(host)) and peer.state == "heard":
            peer.grace_s = RESTART_S
            self._say(peer, "awaited")

    def stage_failed(self) -> None:
        self._doubt_rows_s = DOUBT_ROWS_S

    def is_doubted_by(self, host: str) -> bool:
        return host in self._peers and self._peers[host].doubts_rows

    def sent_damaged(self, host: str) -> None:
        if peer := self._peers.get(host):
            peer.damaged += 1
            self.has_news = True

    def tick(self, elapsed_s: float, working: bool, wire_s: Mapping[str, float]) -> Pulse | None:
        """`wire_s` is how long the rows sent to each host since the last tick took.

        Returns the pulse that is due to every neighbour, if one is.
        """
        on_time_s = min(elapsed_s, self._tick_s) if elapsed_s < 2 * self._tick_s else 0
        for host, peer in self._peers.items():
            self._age(peer, on_time_s)
            if elapsed_s:
                share = min(1, wire_s.get(host, 0) / elapsed_s)
                peer.busy += (share - peer.busy) * elapsed_s / BUSY_MEMORY_S
        doubts = any(peer.state != "heard" for peer in self._peers.values())
        self._alert_s = ALERT_S if working or doubts else self._alert_s - elapsed_s
        self._pulse_in_s -= elapsed_s
        self._doubt_rows_s -= elapsed_s
        if self._alert_s <= 0 and self._pulse_in_s > self._tick_s / 2:
            return None
        self._pulse_in_s = self._tick_s if self._alert_s > 0 else IDLE_PULSE_S
        return Pulse(self._pulse_in_s, self._doubt_rows_s > 0)

    @property
    def due_s(self) -> float:
        """How long after the last tick a neighbour will be unheard, unless its pulse comes."""
        dues = (peer.due_s for peer in self._peers.values() if peer.state == "heard")
        return min(dues, default=math.inf)

    def look(self, since_tick_s: float) -> None:
        """Called at about `due_s`. If it is much later, this host has been paused itself."""
        for peer in self._peers.values():
            if peer.state == "heard" and 0 < since_tick_s - peer.due_s < ON_TIME_S:
                self._say(peer, "unheard")

    def measured(self, elapsed_s: float, byte_s: Mapping[str, float]) -> None:
        for host, peer in self._peers.items():
            if cost := byte_s.get(host):
                peer.usual.tick(elapsed_s, cost)

    def report(self, byte_s: Mapping[str, float]) -> tuple[Neighbour, ...]:
        self.has_news = False
        return tuple(
            Neighbour(
                host,
                peer.state,
                byte_s.get(host, 0),
                round(peer.busy, 3),
                peer.stalled_s,
                peer.usual.least,
                peer.usual.age_s,
                peer.damaged,
            )
            for host, peer in self._peers.items()
        )

    def _age(self, peer: _Peer, seconds: float) -> None:
        peer.due_s -= seconds
        if peer.due_s >= 0:
            peer.rows_quiet_s += seconds
        if peer.state == "awaited":
            peer.grace_s -= seconds
            if peer.grace_s < 0:
                self._say(peer, "unheard")
        elif peer.due_s < 0 or peer.rows_stuck:
            self._say(peer, "unheard")

    def _say(self, peer: _Peer, state: Literal["awaited", "heard", "unheard"]) -> None:
        self.has_news |= state != peer.state
        peer.state = state
