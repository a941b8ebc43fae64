"""An agent's links to other agents and its shared memory. Only sockets and memory are made up."""

import itertools
from collections.abc import Callable
from functools import partial

import numpy as np

from ringserve.backends.attachments import MAX_ATTACHMENT_BYTES
from ringserve.host.agent.arrivals import Arrivals
from ringserve.host.agent.core import AgentCore
from ringserve.host.agent.link import LinkOrder
from ringserve.host.health.links import goes_back
from ringserve.host.net._pump import ABORT, MAX_RECORD_BYTES, PADDING
from ringserve.host.net.records import ANNOUNCE_S, Inbox, Record, new_outbox, order_for
from ringserve.host.stage.arena import BUFFERS, frame_bytes, rows_offset, write_table
from ringserve.host.stage.flags import PATIENCE_S
from ringserve.proof.simulator.flags import Flags
from ringserve.proof.simulator.network import Dialler, End
from ringserve.proof.simulator.site import Site
from ringserve.proof.simulator.world import Process
from ringserve.protocol.fence import Refused, RingId
from ringserve.protocol.handshake import Hello, Purpose
from ringserve.protocol.health import FULL_SIZE_BYTES, PAD_S, Intake, Pulse
from ringserve.protocol.ring import Lane, PeerMessage
from ringserve.rows import ENTRY, Rows, Table

IDLE_PADDING = Record(PADDING, 0, 0, memoryview(bytes(FULL_SIZE_BYTES)))


class SimPool:
    """No number is used twice, so the use of a freed buffer fails at once."""

    def __init__(self, agent: Process, row_bytes: int) -> None:
        self.held: dict[int, memoryview] = {}
        self._agent = agent
        self._row_bytes = row_bytes
        self._numbers = itertools.count()

    def take(self, rows: int, lane: Lane = Lane.DECODE) -> int:
        agent = self._agent
        agent.world.require(len(self.held) < BUFFERS, f"{agent.machine} has no free buffer")
        index = next(self._numbers)
        size = frame_bytes(rows, self._row_bytes) + MAX_ATTACHMENT_BYTES
        self.held[index] = np.zeros(size, np.uint8).data
        return index

    def free(self, index: int) -> None:
        del self.held[index]

    def frame(self, index: int, rows: int, attachment_bytes: int) -> memoryview:
        return self.held[index][: frame_bytes(rows, self._row_bytes) + attachment_bytes]

    def write_table(self, index: int, rows: int, data: bytes) -> None:
        write_table(partial(self.frame, index, rows), rows, data)

    def table(self, index: int, rows: int) -> Table:
        return np.ndarray(rows, ENTRY, self.held[index])

    def rows(self, index: int, rows: int) -> Rows:
        return np.ndarray((rows, self._row_bytes), np.uint8, self.held[index], rows_offset(rows))

    def attachment(self, index: int, rows: int, size: int) -> bytes:
        return bytes(self.frame(index, rows, size)[frame_bytes(rows, self._row_bytes) :])


def receive(inbox: Inbox[SimPool], record: Record) -> None:
    size = len(record.body)
    inbox.destination(record.kind, record.ticket, size)[:size] = record.body
    inbox.received(record)


class _Wire:
    """Writes records of a size, and at a speed, that are drawn for each connection."""

    def __init__(self, end: End, site: Site, flags: Flags, sent: Callable[[int], None]) -> None:
        self.outbox = new_outbox(flags.memory)
        self._end = end
        self._slowness = site.network.slowness
        self._flags = flags
        self._sent = sent
        self._busy = False
        self._looks_again = False
        draw = end.process.world.random.choice
        record_bytes = draw([MAX_RECORD_BYTES // 7, MAX_RECORD_BYTES])
        self.rate = draw([0.1, 1, 4]) * record_bytes / ANNOUNCE_S
        self.outbox.pace(record_bytes, 1, self.rate)
        self._record_s = draw([0.00002, 0.0002])
        self._pad()

    def _pad(self) -> None:
        if self._end.open:
            self._end.send(IDLE_PADDING)
            self._end.process.after(PAD_S, self._pad)

    def write(self) -> None:
        process = self._end.process
        if self._busy or not self._end.open:
            return
        turn = self.outbox.take_record(0, process.clock)
        if isinstance(turn, tuple):
            self._busy = True
            self._end.send(record := Record(*turn[:3], memoryview(turn[3])))
            record_s = self._record_s * self._slowness.get(process.machine, 1)
            process.after(record_s, partial(self._written, record))
        elif turn is not None:
            if turn:
                self._flags.when_done(turn, lambda outcome: process.after(0, self.write))
            self._look_again()

    def _look_again(self) -> None:
        def look() -> None:
            self._looks_again = False
            self.write()

        if not self._looks_again:
            self._looks_again = True
            self._end.process.after(PATIENCE_S, look)

    def _written(self, record: Record) -> None:
        self._busy = False
        if record.kind == ABORT:
            self._end.process.world.reached["rows that never came"] += 1
        for ticket in self.outbox.take_news()[0]:
            self._sent(ticket)
        self.write()


class SimDataPlane:
    def __init__(
        self,
        process: Process,
        site: Site,
        name: str,
        incarnation: int,
        core: AgentCore,
        drain: Callable[[], None],
        flags: Flags,
    ) -> None:
        self.pools: dict[RingId, SimPool] = {}
        self._process = process
        self._site = site
        self._hello = partial(site.hello, "agent", name, incarnation)
        self._core = core
        self._drain = drain
        self._flags = flags
        self._dialling: dict[tuple[str, Purpose], tuple[str, Dialler]] = {}
        self._incoming: dict[str, list[End]] = {}
        self._records: dict[str, int] = {}
        self._wires: dict[str, _Wire] = {}
        self._receivers: dict[str, tuple[End, Arrivals[SimPool], Inbox[SimPool]]] = {}

    def _feed(self, event: Callable[[float], None]) -> None:
        event(self._process.clock)
        self._drain()

    def open(self, ring: RingId, row_bytes: int) -> SimPool:
        if ring not in self.pools:
            self.pools[ring] = SimPool(self._process, row_bytes)
        return self.pools[ring]

    def close(self, ring: RingId) -> None:
        self.pools.pop(ring, None)

    def connect(
        self, peers: frozenset[str], row_peers: frozenset[str], addresses: dict[str, str]
    ) -> None:
        wanted: dict[tuple[str, Purpose], str] = {}
        wanted |= {(host, "ring"): addresses[host] for host in sorted(peers & addresses.keys())}
        wanted |= {(host, "rows"): addresses[host] for host in sorted(row_peers & addresses.keys())}
        for key, (address, dialler) in list(self._dialling.items()):
            if wanted.get(key) != address:
                del self._dialling[key]
                was_up = dialler.link is not None
                dialler.stop()
                if was_up:
                    self._process.after(0, partial(self._changed, *key, False))
        for (host, purpose), address in wanted.items():
            if (host, purpose) not in self._dialling:
                dialler = Dialler(
                    self._site.network,
                    self._process,
                    [address],
                    (self._hello(purpose), host, None),
                    on_open=partial(self._changed, host, purpose, True),
                    on_message=partial(self._from_peer, host),
                    on_close=partial(self._changed, host, purpose, False),
                )
                self._dialling[host, purpose] = address, dialler

    def _changed(self, host: str, purpose: Purpose, up: bool) -> None:
        if purpose == "ring":
            self._feed(partial(self._core.peer_changed, host, up))
            return
        self._core.links.closed(host)
        if up and (end := self._dialling[host, purpose][1].link):
            self._wires[host] = _Wire(end, self._site, self._flags, partial(self._sent, host))
            self._core.links.opened(host)
        self._feed(partial(self._core.row_link_changed, host, True, up))

    def _sent(self, host: str, ticket: int) -> None:
        self._core.links.sent(host, ticket)
        self._drain()

    def send(self, host: str, message: PeerMessage) -> None:
        _, dialler = self._dialling.get((host, "ring"), (None, None))
        answers = isinstance(message, Refused) and host in self._incoming
        if dialler and dialler.link and not answers:
            dialler.send(message)
        elif goes_back(message, must_dial=dialler is not None):
            for end in self._incoming.get(host, ()):
                end.send(message)

    def carry_out(self, order: LinkOrder) -> None:
        batch = order.batch
        pool = self.pools[batch.ring.unplaced]
        frame = pool.frame(order.index, batch.rows, batch.attachment_bytes)
        wire = self._wires[order.host]
        wire.outbox.add(order.ticket, *order_for(batch, frame, order.flag, wire.rate))
        wire.write()

    def accept(self, end: End, hello: Hello) -> bool:
        """Take a connection that another agent has dialled, or return False."""
        host = hello.name
        if hello.purpose == "rows":
            return self._accept_rows(end, host)
        self._incoming.setdefault(host, []).append(end)
        end.on_message = partial(self._from_peer, host)
        end.on_close = partial(self._peer_left, host, end)
        return True

    def _from_peer(self, host: str, message: PeerMessage) -> None:
        if isinstance(message, Pulse):
            end, _, _ = self._receivers.get(host, (None, None, None))
            intake = Intake(self._records[host] if end else 0)
            if self._core.pulsed(host, message, intake, self._process.clock) and end:
                self._process.world.reached["stuck link for rows dropped"] += 1
                end.drop()
            self._drain()
            return
        if isinstance(message, Refused) and message.notice and message.ring.unplaced in self.pools:
            self._process.world.reached["agent fenced by a peer"] += 1
        self._feed(partial(self._core.from_peer, host, message))

    def _peer_left(self, host: str, end: End) -> None:
        self._incoming[host].remove(end)
        if not self._incoming[host]:
            del self._incoming[host]
            self._feed(partial(self._core.peer_left, host))

    def _accept_rows(self, end: End, host: str) -> bool:
        if not self._core.accepts_rows(host, end.other.process.machine):
            return False
        self._stop_receiving(host)
        arrivals = Arrivals(host, self._core, self.pools, lambda event, _: self._feed(event))
        inbox = Inbox(self._flags, arrivals)
        self._receivers[host] = end, arrivals, inbox
        self._records[host] = 0

        def read(record: Record) -> None:
            receive(inbox, record)
            self._records[host] += 1

        def closed() -> None:
            self._stop_receiving(host)
            self._feed(partial(self._core.row_link_changed, host, False, False))

        end.on_message = read
        end.on_close = closed
        self._feed(partial(self._core.row_link_changed, host, False, True))
        return True

    def _stop_receiving(self, host: str) -> None:
        if host in self._receivers:
            end, arrivals, inbox = self._receivers.pop(host)
            end.close()
            arrivals.is_current = False
            inbox.close()
