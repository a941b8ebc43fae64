"""Light agents and gateways, hundreds to a process. They have no stages, clients or disks.

Each has the links of a real node, dials as that does, and says as much as often. It obeys at once,
but for a stage's load time.
"""

import asyncio
import gc
import itertools
import math
import os
import random
import time
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Literal, NoReturn

import msgspec
import numpy as np
import uvloop

from ringserve.gateway.shell import FROM_LOADER
from ringserve.host.health.links import links
from ringserve.log.holder import Holder
from ringserve.proof.bench.control.traffic import Traffic
from ringserve.protocol import control, usage
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.control import STATUS_S, RingState
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import Identity
from ringserve.protocol.health import Neighbour
from ringserve.protocol.link import Link
from ringserve.protocol.marks import Mark
from ringserve.protocol.node import raise_file_limit
from ringserve.protocol.plan.schema import Ring
from ringserve.protocol.redial import stay_with_loader
from ringserve.protocol.sessions import RingReport
from ringserve.protocol.weights import Shares
from ringserve.system import clock
from ringserve.system.linux import die_with
from ringserve.usage import log, reporter, scribe


@dataclass(frozen=True)
class Seat:
    role: Literal["agent", "gateway"]
    name: str
    turn: int
    turns: int
    """The node serves the requests whose number modulo `turns` is `turn`."""


@dataclass
class Tally:
    """What one process's nodes have seen since it was last given its traffic."""

    since: float
    back_s: dict[str, float]
    """For each node, the time until a leading loader answered a status sent after `since`."""
    joined_s: list[float] = field(default_factory=list)
    """When each new link to a leading loader was made."""
    booking_s: float = 0
    """The longest that any usage waited to be booked."""
    assignments: int = 0
    gateway_bytes: int = 0
    """The total size of the gateways' assignments."""


class Crowd:
    """State shared by the nodes of one process, which runs all the hosts of its rings."""

    def __init__(self, load_s: float) -> None:
        self.load_s = load_s
        self.traffic = Traffic()
        self.tally = Tally(clock.now(), {})
        self.loaded_at: dict[tuple[RingId, str], float] = {}

    def is_loaded(self, ring: RingId, *hosts: str) -> bool:
        return all(self.loaded_at.get((ring, host), math.inf) <= clock.now() for host in hosts)


class LightNode:
    def __init__(self, crowd: Crowd, cluster: Cluster, seat: Seat) -> None:
        self._crowd, self._seat = crowd, seat
        self._identity = Identity(cluster, seat.role, seat.name)
        self._known: control.Assignment | None = None
        self._mark: Mark | None = None
        self._fetching: tuple[control.Fetching, ...] = ()
        self._loader: Link | None = None
        self._first: tuple[RingId, Ring] | None = None
        """All its requests are booked to this ring."""
        self._log: list[tuple[float, bytes]] = []
        """The entries that are not booked yet, and when each was made."""
        self._booked = 0
        self._asked = self._collected = self._through = 0.0
        self._logged = {"deliveries": 0, "ranges": 0}
        self._hurry, self._news = asyncio.Event(), asyncio.Event()

    async def run(self) -> None:
        await asyncio.sleep(random.uniform(0, reporter.ROUND_S))
        state_dir = self._identity.cluster.folder / f"{self._seat.role}-{self._seat.name}"
        state_dir.mkdir(exist_ok=True)
        await asyncio.gather(
            Holder(self._identity, state_dir).run(),
            stay_with_loader(self._identity, "usage", self._report, silent_s=reporter.SILENT_S),
            stay_with_loader(self._identity, "control", self._obey),
            self._keep_telling(),
            self._keep_logging(),
        )

    def _rings(self) -> Iterator[tuple[control.AssignedLoad, Ring, RingId]]:
        for assigned in self._known.loads if self._known else ():
            for ring in assigned.load.plan.rings:
                if assigned.states[ring.name].has_stages:
                    yield assigned, ring, assigned.load.ring_id(ring.name)

    async def _obey(self, link: Link) -> NoReturn:
        is_gateway = self._seat.role == "gateway"
        self._crowd.tally.joined_s.append(clock.now() - self._crowd.tally.since)
        self._loader = link
        join = control.Join(f"{self._seat.name}.invalid:7401", self._known, self._mark)
        link.send_change(msgspec.msgpack.encode(join)) if is_gateway else link.send(join)
        self._tell()
        while True:
            before = link.received_bytes
            message = await link.receive(FROM_LOADER)
            tally = self._crowd.tally
            match message:
                case control.Current():
                    self._mark = message.mark
                    if message.asked_at >= tally.since:
                        tally.back_s.setdefault(self._seat.name, clock.now() - tally.since)
                case control.Assignment():
                    tally.assignments += is_gateway
                    tally.gateway_bytes += is_gateway * (link.received_bytes - before)
                    self._assign(message)
                case Shares(shares):
                    self._fetching = tuple(
                        control.Fetching(each.generation, 1, 1, has_folder=True) for each in shares
                    )
                    self._tell()
                case control.Verify():
                    link.send(control.Verified(message.question))

    def _assign(self, assignment: control.Assignment) -> None:
        self._known, crowd = assignment, self._crowd
        for _, ring, ring_id in self._rings():
            if not self._first and self._seat.role == "agent":
                self._append(usage.Entry(0, rings=((ring_id, ring),)))
            self._first = self._first or (ring_id, ring)
            crowd.loaded_at.setdefault((ring_id, self._seat.name), clock.now() + crowd.load_s)
        self._tell()

    async def _keep_telling(self) -> NoReturn:
        while True:
            is_head = any(ring.head == self._seat.name for _, ring, _ in self._rings())
            await asyncio.sleep(STATUS_S / 2 if is_head else STATUS_S)
            self._tell()

    def _tell(self) -> None:
        if self._loader:
            status = self._agent_status if self._seat.role == "agent" else self._gateway_status
            self._loader.send(status(self._known.sequence if self._known else 0))

    def _gateway_status(self, sequence: int) -> control.GatewayStatus:
        rings = list(self._rings())
        return control.GatewayStatus(
            clock.now(),
            sequence,
            trials=tuple(control.Trial(at, b"ok") for a, r, at in rings if r.name in a.on_trial),
            healthy=tuple(at for *_, at in rings),
            fetching=self._fetching,
        )

    def _agent_status(self, sequence: int) -> control.AgentStatus:
        name, crowd, busy = self._seat.name, self._crowd, random.uniform(0.5, 0.9)
        stages, devices, reports, near = [], [], [], set[str]()
        for assigned, ring, at in self._rings():
            for index in (i for i, host in enumerate(ring.stage_hosts) if host == name):
                stages.append(
                    control.StageStatus(at, index, "ready", 1, busy=busy, fixed_s=0.008, row_s=4e-5)
                    if crowd.is_loaded(at, name)
                    else control.StageStatus(at, index, "starting")
                )
                devices.append(control.DeviceStatus(ring.name, index, None, 1, 1, {}))
            if ring.head == name:
                healthy, state = crowd.is_loaded(at, *ring.hosts), assigned.states[ring.name]
                drained = state == RingState.DRAINING
                reports.append(RingReport(at, clock.now(), healthy, drained=drained))
            near.update(*(link for link in links(ring) if name in link))
        near.discard(name)
        staging = self._known.staging if self._known else ()
        return control.AgentStatus(
            clock.now(), sequence, tuple(stages), tuple(reports),
            staged=tuple(control.Staged(each.load.generation, 1, 1) for each in staging),
            neighbours=tuple(Neighbour(host, "heard", 1e-9, busy) for host in sorted(near)),
            devices=tuple(devices), fetching=self._fetching,
        )  # fmt: skip

    def _append(self, entry: usage.Entry) -> None:
        self._log.append((clock.now(), log.pack(entry)))

    async def _keep_logging(self) -> NoReturn:
        """As a `Scribe` does: what has ended in each round, and what runs at each checkpoint."""
        spread_s = self._identity.incarnation % scribe.SPREAD_S
        while True:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._hurry.wait(), reporter.ROUND_S)
            self._hurry.clear()
            now, everything = time.time(), self._asked > self._collected
            through = (now - scribe.STEP_S - spread_s) // scribe.STEP_S * scribe.STEP_S
            is_due = everything or through > self._through
            self._log_facts(now, now if everything else through * is_due)
            if is_due:
                self._through = max(self._through, through, self._asked)
                self._append(usage.Entry(now, through=self._through))
            self._collected = self._asked
            self._news.set()

    def _log_facts(self, now: float, running_before: float) -> None:
        traffic, seat = self._crowd.traffic, self._seat
        if not self._first:
            return
        ring_id, ring = self._first
        layers = [stage.last_layer for stage in ring.stages if stage.host == seat.name]
        layers += [ring.stages[-1].last_layer] * (ring.second_recorder == seat.name)
        # An agent takes a session for ended once its record has stood still for a round.
        for kind, delay_s in ("deliveries", 0), ("ranges", reporter.ROUND_S):
            first, ended = self._logged[kind], traffic.ended(now - delay_s)
            self._logged[kind] = ended
            is_copy = (kind, seat.role) == ("deliveries", "agent")  # A head hears only of ends.
            last = ended if is_copy else max(ended, traffic.begun(running_before))
            numbers = np.arange(first + (seat.turn - first) % seat.turns, last, seat.turns)
            for at in range(0, len(numbers), scribe.AT_ONCE):
                some = numbers[at : at + scribe.AT_ONCE]
                if kind == "ranges":
                    for layer, ranges in zip(layers, itertools.repeat(traffic.ranges(some, now))):
                        self._append(usage.Entry(now, parts=(usage.Part(ring_id, layer, ranges),)))
                elif seat.role == "gateway" or ring.head == seat.name:
                    deliveries = traffic.deliveries(some, ring_id.generation, now)
                    self._append(usage.Entry(now, deliveries))

    async def _report(self, link: Link) -> NoReturn:
        replies: asyncio.Queue[usage.Booked] = asyncio.Queue()
        link.send(usage.Offer((self._identity.incarnation,)))
        sending = asyncio.gather(self._send_log(link, replies), self._show_life(link))
        try:
            while True:
                message = await link.receive(reporter.DECODER)
                if isinstance(message, usage.Booked):
                    replies.put_nowait(message)
                elif message.through > self._asked:
                    self._asked = message.through
                    self._hurry.set()
        finally:
            sending.cancel()
            await asyncio.gather(sending, return_exceptions=True)

    async def _show_life(self, link: Link) -> NoReturn:
        while True:
            await asyncio.sleep(reporter.LIFE_S)
            link.send(usage.Trouble())

    async def _send_log(self, link: Link, replies: asyncio.Queue[usage.Booked]) -> NoReturn:
        run, collected = self._identity.incarnation, 0.0
        while True:
            position = (await replies.get()).positions[run]
            tally = self._crowd.tally
            while self._booked < position:
                made_at, entry = self._log.pop(0)
                self._booked += log.LENGTH.size + len(entry)
                tally.booking_s = max(tally.booking_s, clock.now() - made_at)
            while not self._log and self._collected <= collected:
                self._news.clear()
                await self._news.wait()
            entries, collected = [entry for _, entry in self._log], self._collected
            end = position + sum(log.LENGTH.size + len(entry) for entry in entries)
            link.send(usage.Report(run, position, position, end, entries, collected))


def main(folder: Path, load_s: float, seats: list[Seat], orders: Connection) -> None:
    """Each order is answered with the `Tally`. One that is a `Traffic` also starts a new one."""

    async def run() -> None:
        crowd, cluster = Crowd(load_s), Cluster(folder)
        cluster.follow("agent")
        cluster.follow("gateway")

        def answer() -> None:
            traffic = orders.recv()
            orders.send(crowd.tally)
            if traffic:
                crowd.traffic, crowd.tally = traffic, Tally(clock.now(), {})

        asyncio.get_running_loop().add_reader(orders.fileno(), answer)
        await asyncio.gather(*(LightNode(crowd, cluster, seat).run() for seat in seats))

    die_with(os.getppid())
    raise_file_limit()
    gc.disable()  # A collection over all these nodes would pause them all at once.
    uvloop.run(run())
