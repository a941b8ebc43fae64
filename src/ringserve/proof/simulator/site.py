"""What the nodes of one run share: the network, the model folders, and what really happened."""

import itertools
import math
from dataclasses import dataclass, field
from pathlib import Path

from ringserve import __version__
from ringserve.cluster import Role
from ringserve.proof.history import Processes, StageProcess
from ringserve.proof.simulator.network import Network
from ringserve.proof.simulator.usage import Usage
from ringserve.proof.simulator.world import World
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import WIRE_VERSION, Hello, Purpose


@dataclass
class Ghost:
    """A machine that runs on after another has taken its host's name."""

    host: str
    gone_at: float = math.inf


@dataclass
class Site:
    world: World
    network: Network
    usage: Usage
    models: list[Path]
    loaders: list[str]
    layer_s: float
    """What a turn costs for each layer. A row adds a hundredth of that."""
    stages: dict[StageProcess, None] = field(default_factory=dict)
    fenced_at: dict[RingId, float] = field(default_factory=dict)
    """When a host of the ring first knew that it was retired."""
    journaled_hosts: set[str] | None = None
    """Once a journal has been lost or put back: the hosts that the present one has heard of."""
    ghosts: list[Ghost] = field(default_factory=list)
    numbers: "itertools.count[int]" = field(default_factory=lambda: itertools.count(1))

    def hello(self, role: Role, name: str, incarnation: int, purpose: Purpose) -> Hello:
        return Hello(WIRE_VERSION, __version__, "simulated", role, name, incarnation, purpose)

    def list_processes(self) -> None:
        history = self.world.history
        if history and isinstance(last := history[-1], Processes) and last.at == self.world.now:
            history.pop()
        history.append(Processes(self.world.now, tuple(self.stages)))

    def forgotten_hosts(self) -> tuple[str, ...]:
        """Hosts that run stages, and that no loader could name. `guarantees.md` has this limit."""
        if self.journaled_hosts is None:
            return ()
        return tuple(sorted({stage.host for stage in self.stages} - self.journaled_hosts))

    def doubled_hosts(self, since: float) -> tuple[str, ...]:
        """Names that two machines have held. Neither one's word says anything of the other."""
        return tuple(ghost.host for ghost in self.ghosts if ghost.gone_at >= since)

    def fenced_for_s(self, ring: RingId) -> float:
        return self.world.now - self.fenced_at.get(ring, math.inf)
