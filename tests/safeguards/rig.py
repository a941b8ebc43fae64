"""One agent's core, with the test as its loader, its stages, its gateway and the other hosts."""

from itertools import count

import numpy as np
from msgspec.structs import replace

from ringserve.backends.answer import Options
from ringserve.backends.interface import Pin
from ringserve.host.agent import instructions as do
from ringserve.host.agent.buffer import Buffer
from ringserve.host.agent.core import TICK_S, AgentCore
from ringserve.host.agent.membership import Way
from ringserve.host.stage.messages import Done, Ready
from ringserve.host.stage.seals import Seals, seals_bytes
from ringserve.proof.plans import ring
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol.control import AssignedLoad, Assignment, Load, RingState
from ringserve.protocol.fence import RingId, Tombstones
from ringserve.protocol.plan.schema import Limits, Plan
from ringserve.protocol.ring import Batch, Heartbeat, Lane, Returned, StageCost
from ringserve.protocol.sessions import Open
from ringserve.protocol.signing import refusal
from ringserve.rows import ENTRY, SAMPLE

RING = RingId(7, 1234, "east")
OTHER_LOAD = RingId(7, 99, "east")
"""What a reused generation number would look like."""
MOVED = RingId(7, 1234, "east", 1)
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
        [self.member] = self.core.members
        self.stage = self.core.rings[RING].stages[self.index]
        self.sent = []
        """The buffers that it has given to its links."""
        self.core.links.send = lambda host, buffer: self.sent.append(buffer)
        self.seals = Seals(bytearray(seals_bytes(self.stage.blocks)))
        self.core.stage_spawned(RING, self.index, 1, self.seals)
        self.say(Ready())
        for way, peer in self.member.connections:
            if way is Way.MESSAGES_OUT:
                self.call("peer_changed", peer, True)
            else:
                self.call("row_link_changed", peer, way is Way.ROWS_OUT, True)
        self.out.clear()

    def call(self, event, *arguments):
        getattr(self.core, event)(*arguments, self.now)
        self.out += self.core.out
        self.core.out.clear()
        self.core.check_invariants()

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
    """Host h2, with a lease, in an open epoch whose next decode batch is number 1."""

    def __init__(self, hosts="h1 h2 h3", incarnation=INCARNATION):
        super().__init__("h2", hosts, incarnation=incarnation)
        self._heartbeats = count(1)
        self.renew()
        self.arrive(0, probe=True)
        assert self.take(do.RunStep)
        self.finish()
        self.out.clear()
        self.sent.clear()

    def heartbeat(self, after=None, **fields):
        """Hand it a heartbeat, and return that heartbeat as it was forwarded, if it was."""
        self.take(Heartbeat)
        self.hear(Heartbeat(RING, (1, next(self._heartbeats)), after, **fields))
        return next(iter(self.take(Heartbeat)), None)

    def renew(self):
        self.heartbeat(after=self.heartbeat().id)

    def arrive(self, number, ring=RING, epoch=EPOCH, lane=Lane.DECODE, probe=False, **rest):
        buffer = Buffer(Batch(ring, epoch, lane, number, 1, probe, stage=1), number)
        buffer.flag = rest.get("flag", 0)
        self.call("batch_arrived", rest.get("host", "h1"), buffer)
        return buffer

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
            self.heartbeat()
            self.finish()
            if self.head.epoch and self.head.epoch.serves:
                return self.out.clear()
        raise RuntimeError("the head never became healthy")

    def send_heartbeat(self):
        """Have the head send a heartbeat, and return it as h2 would send it back."""
        self.call("current", self.now)
        self.tick()
        while not (heartbeats := self.take(Heartbeat)):
            self.tick()
        return replace(
            heartbeats[-1], costs=heartbeats[-1].costs + StageCost(1, 0.001, 1e-5, 0).pack()
        )

    def heartbeat(self, **changes):
        self.hear(replace(self.send_heartbeat(), **changes))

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
        while self.take(do.RunStep):
            fills = self.take(do.Fill)
            for fill in fills:
                tables.append(np.frombuffer(fill.table, ENTRY))
                self.seals.advance(tables[-1])
            self.away += fills
            rows = sum(fill.buffer.batch.rows for fill in fills)
            self.say(Done(0.001 + rows * 1e-5, [[] for _ in fills]))
        return np.concatenate(tables)

    def give_back(self, **changes):
        """Return the oldest batch that is away."""
        fill = self.away.pop(0)
        samples = np.count_nonzero(np.frombuffer(fill.table, ENTRY)["flags"] & SAMPLE)
        result = fill.buffer.batch.lane, fill.buffer.batch.number, [(9, b"x", False)] * samples
        self.hear(replace(Returned(RING, fill.buffer.batch.epoch, [result]), **changes))

    def finish(self):
        """Let the ring run dry, and return the table of every row that it started meanwhile."""
        tables = [self.run_stage()]
        while self.away:
            self.give_back()
            tables.append(self.run_stage())
        return np.concatenate(tables)
