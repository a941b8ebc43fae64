"""The model ring, with a spare host to which one host's stages can move."""

from collections import defaultdict

from msgspec.structs import replace

from ringserve.host.agent.core import AgentCore
from ringserve.protocol.control import AssignedLoad, Assignment, RingState
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.sessions import Ended, Open
from tests.schedule.model_ring import ModelRing


class MovingRing(ModelRing):
    """New requests wait for the placement in force, as they do in a gateway."""

    def __init__(self, shape, seed=0):
        self._devices = defaultdict(lambda: defaultdict(float))
        self._opens_by_session, self._gateway_host = {}, "h0"
        super().__init__(shape, seed)

    def move(self, old):
        core = self.cores["spare"] = AgentCore("spare", 2, None)
        self._skew["spare"] = self.rng.uniform(0, 1000)
        self._tick("spare")
        core.gateway_joined(0, self._skew["spare"])
        for host, peer in [pair for each in self.cores for pair in _both_ways(each, "spare")]:
            self.cores[host].peer_changed(peer, True, 0)
            self.cores[host].links.opened(peer)
            for outgoing in (False, True):
                self.cores[host].row_link_changed(peer, outgoing, True, 0)
        before, load = self.ring, self.loads[1]
        stages = (replace(s, host="spare") if s.host == old else s for s in before.stages)
        after = replace(before, stages=tuple(stages))
        moved = replace(load, plan=replace(load.plan, rings=(after,)), placements={"ring": 1})
        self._assign(2, load, incoming={"ring": after})
        self.run(1)
        self._assign(3, moved, outgoing={"ring": before})
        self.loads[1], self._gateway_host = moved, after.head

    def _assign(self, sequence, load, **fields):
        loads = (AssignedLoad(load, {"ring": RingState.SERVING}, **fields),)
        for host in self.cores:
            self._call(host, "assign", Assignment(1, sequence, 1, loads, Tombstones(), {}))

    def _call(self, host, event, *args):
        if event == "from_gateway" and isinstance(args[1], Open):
            self._opens_by_session[args[1].session] = args[1]
            host, args = (
                self._gateway_host,
                (0, replace(args[1], ring=self.loads[1].ring_id("ring"))),
            )
        super()._call(host, event, *args)

    def _deliver(self, message):
        if isinstance(message, Ended) and message.reason == "lost":
            assert not self.requests[message.session].count, "a stream was interrupted"
            again = self._opens_by_session[message.session]
            self.after(0.05, self._call, "", "from_gateway", 0, again)
        else:
            super()._deliver(message)

    def _cross(self, host, order, sent_at):
        """Two hosts may send to one, and the model keeps a link's state by its receiver."""
        ring = self.loads[1].plan.rings[0] if order.batch.ring.placement else self.ring
        super()._cross(ring.stages[order.batch.stage - 1].host, order, sent_at)

    def _run_step(self, host, order):
        self._stage_free = self._devices[host]
        super()._run_step(host, order)


def _both_ways(one, other):
    return [(one, other), (other, one)] if one != other else []
