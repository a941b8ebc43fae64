"""What the nodes of one run share: the network, the model folders, and what really happened."""

import itertools
from collections.abc import Callable, Generator
from dataclasses import dataclass, field
from pathlib import Path

from ringserve import __version__
from ringserve.backends.interface import Sizes
from ringserve.host.mirror.image import Images
from ringserve.loader.core import Loader
from ringserve.proof.history import Processes, StageProcess
from ringserve.proof.simulator.keys import Keys
from ringserve.proof.simulator.limits import Limits
from ringserve.proof.simulator.network import Network
from ringserve.proof.simulator.usage import Usage
from ringserve.proof.simulator.world import Action, World
from ringserve.protocol.cluster import Role
from ringserve.protocol.control import Assignment, Join, Load
from ringserve.protocol.fence import RETURNED, RingId
from ringserve.protocol.handshake import WIRE_VERSION, Hello, Purpose
from ringserve.weights.choices import Miss


@dataclass
class Site:
    world: World
    network: Network
    usage: Usage
    limits: Limits
    models: list[Path]
    names: list[str]
    """What clients call the cluster's models. Any of them can have any folder's weights."""
    renames: bool
    """There is only one model, and loads give it one name or the other with `--replace`."""
    loaders: list[str]
    layer_s: float
    """The time of one step for each layer. Each row adds a hundredth of that."""
    on_fetch: Callable[[str, tuple[RingId, int]], None] = lambda host, stage: None
    """Called just before or just after a stage brings blocks back from its host's memory."""
    on_handover: Callable[[str, tuple[RingId, int]], None] = lambda host, stage: None
    """Called when a stage is given a step of a placement that drains."""
    computed: set[tuple[RingId, int, bytes]] = field(default_factory=set)
    """The bytes of every whole block that each stage has made."""
    sizes: Sizes | None = None
    """The sizes of devices and layers, or None if device memory is unlimited."""
    stages: dict[StageProcess, RingId] = field(default_factory=dict)
    sent_to: dict[bytes, set[str]] = field(default_factory=dict)
    """For each request, the written names of the rings on which a gateway has opened it."""
    images: dict[str, Images] = field(default_factory=dict)
    """What the newest agent on each machine holds as a standby."""
    confirmed: dict[str, Assignment | None] = field(default_factory=dict)
    couriers: dict[str, Callable[..., Generator[float, None, Miss | None]]] = field(
        default_factory=dict
    )
    """How the newest agent on each machine answers a peer that asks for a piece."""
    saved: dict[int, Load] = field(default_factory=dict)
    """Every load that any journal has saved, by its id."""
    on_join: list[Callable[[Loader, str, Join], None]] = field(default_factory=list)
    on_assign: list[Action] = field(default_factory=list)
    numbers: "itertools.count[int]" = field(default_factory=lambda: itertools.count(1))
    keys: Keys = field(init=False)

    def __post_init__(self) -> None:
        self.keys = Keys(self.world)

    def model(self, name: str) -> str:
        """The model's name in the history. It is empty if loads rename the only model."""
        return "" if self.renames else name

    @property
    def first_names(self) -> list[str]:
        """One name for each model."""
        return self.names[:1] if self.renames else self.names

    def require_news(self, machine: str, known: Assignment | None) -> None:
        """A process that goes on with no loader must know all that its machine has confirmed."""
        if known and (last := self.confirmed.get(machine)):
            is_behind = (known.term, known.sequence) < (last.term, last.sequence)
            self.world.require(not is_behind, f"{machine} went on from an old assignment")

    def hello(self, role: Role, name: str, incarnation: int, purpose: Purpose) -> Hello:
        return Hello(WIRE_VERSION, __version__, "simulated", role, name, incarnation, purpose)

    def list_processes(self) -> None:
        history = self.world.history
        if history and isinstance(last := history[-1], Processes) and last.at == self.world.now:
            history.pop()
        back = [(s.generation, s.ring) for s, ring in self.stages.items() if RETURNED in ring.ring]
        history.append(Processes(self.world.now, tuple(self.stages), returned=tuple(back)))
