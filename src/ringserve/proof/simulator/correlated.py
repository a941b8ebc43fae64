"""Faults that strike several nodes together, for the runs whose rings have two spare hosts."""

from functools import partial

from ringserve.loader.journal.records import MoveBegan, Record
from ringserve.proof.simulator.cluster import Cluster
from ringserve.proof.simulator.faults import LOST_HOST, Inject, Injected
from ringserve.proof.simulator.log_faults import BLACKOUT, LogFaults
from ringserve.protocol.fence import RingId

TAKEOVER_S = 3
"""About as long as a takeover and its replay take here."""


class CorrelatedFaults(LogFaults):
    """Each node is struck as in a fault of its own, and so comes back at its own time."""

    def __init__(self, cluster: Cluster, *, only_resets: bool) -> None:
        super().__init__(cluster, only_resets=only_resets)
        kinds: dict[str, Inject] = {
            "lost rack": self._lose_rack,
            "hung rack": self._hang_rack,
            BLACKOUT: self._cut_power,
            "second fault in a takeover": self._ambush_takeover,
        }
        self._all_kinds |= kinds | {"ambush of a handover": self._ambush_handover}
        if not only_resets:
            self._random.shuffle(self._kinds)
            del self._kinds[self._random.randint(0, 8) :]
            self._kinds += self._random.sample(list(kinds), self._random.randint(1, 3))
        cluster.store.on_write.append(self._count_moves)

    def _count_moves(self, record: Record) -> None:
        if isinstance(record, MoveBegan) and record.automatic and ";" in record.reason:
            self._world.reached["move from several hosts"] += 1

    def _rack(self) -> list[str]:
        spares = self._cluster.operator.spares
        return self._random.sample([host for host in self._cluster.agents if host not in spares], 2)

    def _lose_rack(self) -> None:
        for host in self._rack():
            self._strike(LOST_HOST, partial(self._switch_off, host))

    def _hang_rack(self) -> None:
        for host in self._rack():
            self._strike("hung host of a rack", partial(self._hang, host))

    def _hang(self, host: str) -> Injected:
        return "stage", host, self._freeze(list(self._cluster.agents[host].stages.values()))

    def _ambush_handover(self) -> Injected:
        """Stall a stage that stays while it holds a draining step, and kill the outgoing host."""

        def strike(host: str, key: tuple[RingId, int]) -> None:
            agent = self._cluster.agents[host]
            hosted = agent.core.rings.get(key[0])
            rings = [each.member.ring for each in hosted.pipelines.values()] if hosted else []
            leaving = sorted({*rings[0].hosts} - {*rings[-1].hosts}) if rings else []
            if leaving and key in agent.stages and self._world.chance(0.2):
                self._site.on_handover = lambda host, key: None
                self._strike("pause of a stage in a move", partial(self._pause_stage, (agent, key)))
                self._strike("kill of an agent", partial(self._kill_agent, host=leaving[0]))

        self._site.on_handover = strike
        return self._replace_host()

    def _ambush_takeover(self) -> None:
        def strike() -> None:
            if not self.stopped:
                self._world.reached["second fault in a takeover"] += 1
                self._strike(self._random.choice([LOST_HOST, "kill of a loader", "cut", "pause"]))

        self._at_first(
            lambda record: isinstance(record, MoveBegan) and record.automatic,
            lambda: self._world.after(self._random.uniform(0, TAKEOVER_S), strike),
        )
        self._strike(LOST_HOST)
