"""One agent's core, with the test as its loader, its stages, its gateway and the other hosts."""

from itertools import count

import numpy as np
from msgspec.structs import replace

from ringserve.agent import instructions as do
from ringserve.agent.core import TICK_S, AgentCore
from ringserve.answer import Options
from ringserve.backends.interface import Pin
from ringserve.head.costs import Cost
from ringserve.plan.schema import Limits, Plan
from ringserve.proof.plans import ring
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol.control import AssignedLoad, Assignment, Load, RingState
from ringserve.protocol.fence import RingId, Tombstones
from ringserve.protocol.ring import Batch, Lane, Lap, Returned, Route
from ringserve.protocol.sessions import Open
from ringserve.protocol.signing import refusal
from ringserve.rows import ENTRY, SAMPLE
from ringserve.stage.messages import Done, Ready

RING = RingId(7, 1234, "east")
OTHER_LOAD = RingId(7, 99, "east")
"""What a reused generation number would look like."""
RETIRED = Tombstones(((7, 7),))
NONE_RETIRED = Tombstones()
LIMITS = Limits()
LAPSE_S = LIMITS.lease_s + 1
INCARNATION, GATEWAY, EPOCH = 11, 0, 5


def assignment(hosts, *rings, term=1, sequence=1, tombstones=NONE_RETIRED, limits=LIMITS):
    plan = Plan("m", "/model", (ring("east", hosts, 12),), limits=limits)
    pin = Pin("stand-in", "1", 12, 16, {})
    loads = tuple(
        AssignedLoad(Load(each.generation, each.load_id, plan, pin), {"east": RingState.SERVING})
        for each in rings
    )
    return SIGNER.sign(Assignment(term, sequence, RING.generation, loads, tombstones, {}))


def retirement(ring, signer=SIGNER, *, alone=False):
    """The refusal of a node that has been told of the end of the ring, or its generation."""
    tombstones = Tombstones(((ring.generation, ring.generation),))
    if alone:
        tombstones = Tombstones(rings=frozenset({(ring.generation, ring.ring)}))
    return refusal(signer.sign(Assignment(1, 1, ring.generation, (), tombstones, {})), ring)


class Agent:
    """Its one stage is started and its links are up, but it has no lease yet."""

    def __init__(self, host, hosts, limits=LIMITS, incarnation=INCARNATION):
        self.hosts, self.index, self.now = hosts, hosts.split().index(host), 100.0
        self.core = AgentCore(host, incarnation, None)
        self.out = []
        self.call("assign", assignment(hosts, RING, limits=limits))
        self.member = self.core.members[RING.generation, RING.ring]
        self.say(Ready())
        for route in self.member.routes:
            self.call("route_changed", route, True)
        self.call("peer_changed", "h1", True)
        self.out.clear()

    def call(self, event, *arguments):
        getattr(self.core, event)(*arguments, self.now)
        self.out += self.core.out
        self.core.out.clear()

    def take(self, kind):
        """Remove and return the instructions, or the messages, of one type."""
        contents = [getattr(order, "message", order) for order in self.out]
        self.out = [o for o, it in zip(self.out, contents, strict=True) if type(it) is not kind]
        return [it for it in contents if type(it) is kind]

    def say(self, message):
        self.call("stage_said", RING, self.index, message)

    def hear(self, message):
        self.call("from_peer", self.hosts.split()[self.index - 1], message)

    def assign(self, *rings, **fields):
        self.call("assign", assignment(self.hosts, *rings, **fields))

    def tick(self):
        self.now += TICK_S
        self.call("tick")


class Follower(Agent):
    """Host h2, with a lease, in an open epoch whose next express batch is number 1."""

    def __init__(self, hosts="h1 h2 h3", incarnation=INCARNATION):
        super().__init__("h2", hosts, incarnation=incarnation)
        self._laps = count(1)
        self.renew()
        self.arrive(0, probe=True)
        assert self.take(do.RunTurn)
        self.finish()
        self.out.clear()

    def lap(self, after=None):
        """Hand it a lap, and return that lap as it was forwarded, if it was."""
        self.take(Lap)
        self.hear(Lap(RING, (1, next(self._laps)), after))
        return next(iter(self.take(Lap)), None)

    def renew(self):
        self.lap(after=self.lap().id)

    def arrive(self, number, ring=RING, epoch=EPOCH, lane=Lane.EXPRESS, probe=False, route=RING):
        batch = Batch(ring, epoch, lane, number, 1, probe, stage=1, buffer=number)
        self.call("batch_arrived", Route(route, 1, Lane.EXPRESS), batch)

    def finish(self):
        self.say(Done(0.001, [[]]))


class Leader(Agent):
    """Host h1, the head. Its batches stay in `away` until the test lets them return."""

    def __init__(self, limits=LIMITS):
        super().__init__("h1", "h1 h2", limits)
        self.head, self.away = self.member.head, []
        self.call("gateway_joined", GATEWAY)
        self.recover()

    def recover(self):
        """Play a healthy ring until the head can serve."""
        for _ in range(20):
            self.lap()
            self.finish()
            if self.head.pace:
                return self.out.clear()
        raise RuntimeError("the head never became healthy")

    def send_lap(self):
        """Have the head send a lap, and return it as h2 would send it back."""
        self.call("current", self.now)
        self.tick()
        while not (laps := self.take(Lap)):
            self.tick()
        return replace(laps[-1], costs=laps[-1].costs + Cost(0.001, 1e-5).pack(1))

    def lap(self, **changes):
        self.hear(replace(self.send_lap(), **changes))

    def open(self, session, prompt, tenant="t", max_tokens=1):
        tokens = np.array(prompt, "<u4").tobytes()
        self.call(
            "from_gateway",
            GATEWAY,
            Open(RING, session, bytes(16), tenant, tokens, Options(max_tokens)),
        )

    def run_stage(self):
        """Let the first stage run all that it is given, and return the table of those rows."""
        tables = [np.zeros(0, ENTRY)]
        while self.take(do.RunTurn):
            fills = self.take(do.Fill)
            tables += (np.frombuffer(fill.table, ENTRY) for fill in fills)
            self.away += fills
            rows = sum(fill.batch.rows for fill in fills)
            self.say(Done(0.001 + rows * 1e-5, [[] for _ in fills]))
        return np.concatenate(tables)

    def give_back(self, **changes):
        """Return the oldest batch that is away."""
        fill = self.away.pop(0)
        samples = np.count_nonzero(np.frombuffer(fill.table, ENTRY)["flags"] & SAMPLE)
        result = fill.batch.lane, fill.batch.number, [(9, b"x", False)] * samples
        self.hear(replace(Returned(RING, fill.batch.epoch, [result]), **changes))

    def finish(self):
        """Let the ring run dry, and return the table of every row that it started meanwhile."""
        tables = [self.run_stage()]
        while self.away:
            self.give_back()
            tables.append(self.run_stage())
        return np.concatenate(tables)
