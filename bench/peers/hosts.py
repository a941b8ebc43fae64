"""Where a peer's stages run: all on loopback, or two on each of the benchmark's shaped hosts."""

from contextlib import AbstractContextManager, nullcontext
from pathlib import Path

from ringserve.proof.bench.hosts import Speeds, shape
from ringserve.proof.machines import Network

STAGES_PER_HOST = 2


class Hosts:
    def __init__(self, stages: int, speeds: Speeds | None, congestion: str | None) -> None:
        self.addresses = ["127.0.0.1"]
        self.interface = "lo"
        self._network = None
        if not speeds:
            return
        self._network = network = Network()
        names = [str(number) for number in range(-(-stages // STAGES_PER_HOST))]
        self.addresses = [network.add(name) for name in names]
        self.interface = "eth0"
        shape(network, names, speeds)
        for name in names if congestion else ():
            with network.on(name):
                Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text(str(congestion))

    def of_stage(self, index: int) -> int:
        return index // STAGES_PER_HOST if self._network else 0

    def on(self, host: int) -> AbstractContextManager[None]:
        return self._network.on(str(host)) if self._network else nullcontext()

    def move_to(self, host: int) -> None:
        """For the driver, which shares the first stage's host, as in vLLM."""
        if self._network:
            self._network.move_to(str(host))
