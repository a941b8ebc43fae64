"""Both ends of a link for rows, on real sockets, with and without something in between."""

import contextlib
import queue
import socket
import threading
import time

import msgspec
import numpy as np
import pytest

from ringserve import credentials
from ringserve.agent import row_links
from ringserve.agent.link_cost import FRAMES
from ringserve.agent.row_links import SOCKETS, Offer, Receiver, Sender
from ringserve.cluster import Cluster, Settings
from ringserve.net.tcp import DEAD_PEER_S
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import Identity, LinkError
from ringserve.protocol.ring import NEVER, Batch, Lane, Route
from ringserve.protocol.trust import UNTRUSTED_CHECKS
from ringserve.stage.arena import BUFFERS
from tests.agent.legs import new_leg

ROUTE = Route(RingId(1, 2, "east"), 1, Lane.BULK)
WAIT_S = 60


class Hop:
    """A sender and a receiver. `relay` puts a proxy between them that may change what it passes."""

    def __init__(self, folder, relay=None):
        credentials.issue(folder)
        (folder / "cluster.json").write_bytes(msgspec.json.encode(Settings("test", ("h:1",))))
        self.cluster, self.events = Cluster(folder), queue.SimpleQueue()
        self.changes, self.reading = queue.SimpleQueue(), threading.Event()
        self.reading.set()
        self.stuck = threading.Event()
        self.near, self.far = new_leg(16384), new_leg(16384)
        self.listeners, self.proxied, self.receiver = [], [], None
        address = self.listen(self.receive)
        if relay:
            address = self.listen(lambda sock, to=address: self.proxy(sock, to, relay))
        self.sender = Sender(Identity(self.cluster, "agent", "h1"), self, ROUTE, self.near, "h2")
        self.sender.aim("{}:{}".format(*address))
        assert self.changes.get(timeout=WAIT_S)

    def listen(self, take):
        listener = socket.create_server(("127.0.0.1", 0))
        self.listeners.append(listener)

        def accept():
            with contextlib.suppress(OSError):
                while True:
                    threading.Thread(target=take, args=listener.accept()[:1], daemon=True).start()

        threading.Thread(target=accept, daemon=True).start()
        return listener.getsockname()

    def receive(self, sock):
        sock.recv(1)
        Receiver(Identity(self.cluster, "agent", "h2"), self, sock)

    def proxy(self, near, address, relay):
        def copy(source, sink, change):
            with contextlib.suppress(OSError):
                while data := source.recv(1 << 16):
                    sink.sendall(change(data))
                sink.shutdown(socket.SHUT_WR)

        self.proxied.append(near)
        far = socket.create_connection(address)
        threading.Thread(target=copy, args=(far, near, bytes), daemon=True).start()
        copy(near, far, relay)

    def send(self, rows, byte=b"r", gate=0):
        buffer = self.near.take(rows)
        batch = Batch(ROUTE.ring, 1, ROUTE.lane, 0, rows, stage=1, buffer=buffer, gate=gate)
        self.near.arena.rows(buffer, rows)[:] = ord(byte)
        self.sender.send(batch)
        return batch

    def next(self):
        return self.events.get(timeout=WAIT_S)

    def route_changed(self, route, up):
        self.changes.put(up)

    def accept(self, receiver, host, offer):
        self.receiver, receiver.renews = receiver, offer.renews
        return self.far

    def arrived(self, receiver, route, leg, batch):
        if not self.reading.is_set():
            self.stuck.set()
            self.reading.wait()
        self.events.put(leg.arena.rows(batch.buffer, batch.rows))

    def filled(self, batch, gate):
        self.events.put(self.far.gates.wait(gate))

    def receiver_ended(self, receiver, goodbye):
        if receiver is self.receiver:
            self.events.put("ended")

    def close(self):
        self.sender.close()
        self.receiver.interrupt()
        for each in self.listeners:
            each.shutdown(socket.SHUT_RDWR)
            each.close()


@pytest.mark.parametrize("rows", [1, 256])
def test_rows_arrive_whole(tmp_path, rows):
    with contextlib.closing(Hop(tmp_path)) as hop:
        hop.send(rows)
        assert np.array_equal(hop.next(), np.full((rows, 16384), ord("r")))


@pytest.mark.parametrize("rows", [1, 256])
@pytest.mark.parametrize("relay", [None, bytes])
def test_a_header_goes_ahead_but_its_rows_wait_for_their_gate(tmp_path, rows, relay):
    with contextlib.closing(Hop(tmp_path, relay)) as hop:
        batch = hop.send(rows, b"x", gate=hop.near.gates.new())
        arrived = hop.next()
        time.sleep(0.1)
        assert not arrived.any() and hop.events.empty()
        hop.near.arena.rows(batch.buffer, rows)[:] = ord("r")
        hop.near.gates.open(batch.gate)
        assert hop.next() is True
        assert (arrived == ord("r")).all()


def test_rows_that_are_never_released_end_the_link(tmp_path):
    with contextlib.closing(Hop(tmp_path)) as hop:
        batch = hop.send(10, gate=hop.near.gates.new())
        arrived = hop.next()
        batch.gate = NEVER
        assert hop.next() == "ended"
        assert not arrived.any()


@pytest.mark.parametrize("link_breaks", [False, True])
def test_a_paused_reader_gets_the_rows_as_they_were_sent(tmp_path, link_breaks):
    """The socket refers to the sender's own pages, which later batches must not overwrite."""
    with contextlib.closing(Hop(tmp_path)) as hop:
        for _ in range(50):  # Until the window is wide, and the buffers have huge pages.
            hop.send(40)
            hop.next()
        hop.reading.clear()
        hop.send(1)
        hop.send(40, b"a")
        time.sleep(0.5)
        if link_breaks:
            hop.sender.interrupt()
            assert hop.changes.get(timeout=WAIT_S) is False
        for _ in range(10):
            hop.near.arena.rows(hop.near.take(40), 40)[:] = ord("b")
        hop.reading.set()
        hop.next()
        rows = hop.next()
        assert (link_breaks and isinstance(rows, str)) or (rows == ord("a")).all()


def test_lent_buffers_come_back(tmp_path):
    with contextlib.closing(Hop(tmp_path)) as hop:
        buffers, take = [], hop.far.take
        hop.far.take = lambda rows: buffers.append(take(rows)) or buffers[-1]
        for _ in range(BUFFERS + 1):
            hop.send(32)
            assert (hop.next()[-1] == ord("r")).all()
            hop.far.free(buffers.pop())


def test_a_receiver_times_its_link(tmp_path):
    cable = threading.Lock()

    def crawl(data):
        with cable:
            time.sleep(len(data) / 16384 * 0.002)
        return data

    with contextlib.closing(Hop(tmp_path, crawl)) as hop:
        for _ in range(FRAMES):
            hop.send(20)
            hop.next()
        assert hop.far.link.row_s > 0.001


def test_an_idle_sender_sees_its_link_end(tmp_path):
    with contextlib.closing(Hop(tmp_path)) as hop:
        hop.receiver.interrupt()
        assert hop.changes.get(timeout=WAIT_S) is False


def test_a_link_that_stays_under_the_old_authority_is_cut(tmp_path):
    with contextlib.closing(Hop(tmp_path)) as hop:
        for step in range(3):
            credentials.rotate(hop.cluster)
            for _ in range(UNTRUSTED_CHECKS - (step == 2)):
                hop.receiver.check(hop.cluster.standing("agent"))
            hop.send(1)
            assert (hop.next() == ord("r")).all()
        hop.receiver.check(hop.cluster.standing("agent"))
        assert hop.changes.get(timeout=WAIT_S) is False


def test_a_sender_follows_a_host_that_moves_during_their_handshake(tmp_path):
    with contextlib.closing(Hop(tmp_path)) as hop:
        reached = queue.SimpleQueue()
        hop.sender.aim("{}:{}".format(*hop.listen(reached.put)))
        old = reached.get(timeout=WAIT_S)
        old.recv(2, socket.MSG_PEEK | socket.MSG_WAITALL)  # The handshake has begun.
        hop.sender.aim("{}:{}".format(*hop.listen(reached.put)))
        hop.receive(old)
        reached.get(timeout=WAIT_S).close()


def test_a_sender_that_is_blocked_sees_its_link_end(tmp_path):
    with contextlib.closing(Hop(tmp_path)) as hop:
        hop.reading.clear()
        for _ in range(20):
            hop.send(256)
        assert hop.stuck.wait(WAIT_S)
        time.sleep(0.5)  # For the window to close.
        hop.receiver.interrupt()
        try:
            assert hop.changes.get(timeout=DEAD_PEER_S / 2) is False
        finally:
            hop.reading.set()


def as_release_0_2_0(monkeypatch):
    """Its dialler never says `seals`, and its listener skips that field."""
    monkeypatch.setattr(
        row_links, "Offer", lambda *fields, **more: Offer(*fields, **more | {"seals": False})
    )


@pytest.mark.parametrize("sealed", [True, False])
def test_rows_stay_encrypted_through_a_proxy_on_the_same_machine(tmp_path, monkeypatch, sealed):
    seen = bytearray()
    if not sealed:
        as_release_0_2_0(monkeypatch)

    def watch(data):
        seen.extend(data)
        return data

    with contextlib.closing(Hop(tmp_path, watch)) as hop:
        hop.send(100)
        assert (hop.next() == ord("r")).all()
    assert len(seen) > 100 * 16384
    assert b"r" * 16 not in seen
    assert len(hop.proxied) == (SOCKETS if sealed else 1)


def flip(data):
    return data if len(data) < 10_000 else data[:-50] + bytes([data[-50] ^ 1]) + data[-49:]


def test_a_flipped_bit_ends_the_link_and_delivers_nothing(tmp_path):
    with contextlib.closing(Hop(tmp_path, flip)) as hop:
        hop.send(100)
        assert hop.next() == "ended"


def test_a_flipped_bit_leaves_the_gate_of_its_rows_shut(tmp_path):
    with contextlib.closing(Hop(tmp_path, flip)) as hop:
        gates, opened = hop.near.gates, []
        hop.far.gates.open = opened.append
        gates.open(hop.send(100, gate=gates.new()).gate)
        hop.next()
        assert hop.next() == "ended"
        assert not opened


@pytest.mark.parametrize("which", range(SOCKETS))
def test_the_loss_of_any_one_socket_ends_an_idle_link_at_both_ends(tmp_path, which):
    with contextlib.closing(Hop(tmp_path, bytes)) as hop:
        hop.send(1)
        hop.next()
        hop.proxied[which].shutdown(socket.SHUT_RDWR)
        assert hop.changes.get(timeout=WAIT_S) is False
        assert hop.next() == "ended"


def test_a_pause_of_one_socket_outlasts_the_handshakes_timeout(tmp_path, monkeypatch):
    pauses = []

    def hold(data):
        with contextlib.suppress(IndexError):
            time.sleep(pauses.pop())
        return data

    monkeypatch.setattr(row_links, "HANDSHAKE_S", 2)
    with contextlib.closing(Hop(tmp_path, hold)) as hop:
        hop.send(1)
        hop.next()  # The listener has ended its handshakes too.
        pauses.append(3)
        for byte in b"abcdefgh":
            hop.send(256, bytes([byte]))
        for byte in b"abcdefgh":
            assert (hop.next() == byte).all()
        assert hop.changes.empty()


def test_a_sealed_link_loses_no_batch_in_a_rotation(tmp_path):
    with contextlib.closing(Hop(tmp_path, bytes)) as hop:
        for step in range(1, 4):
            credentials.rotate(hop.cluster)
            hop.sender.check(hop.cluster.standing("agent"))
            for byte in b"abcd":
                hop.send(20, bytes([byte]))
            for byte in b"abcd":
                assert (hop.next() == byte).all()
            assert len(hop.proxied) == (1 + step) * SOCKETS
        assert hop.changes.empty()


def test_each_link_has_its_own_key_and_a_ticket_serves_once(tmp_path, monkeypatch):
    seals, make = [], row_links.Seal
    monkeypatch.setattr(row_links, "Seal", lambda *each: seals.append(make(*each)) or seals[-1])
    with contextlib.closing(Hop(tmp_path, bytes)) as hop:
        hop.sender.interrupt()
        assert [hop.changes.get(timeout=WAIT_S) for _ in range(2)] == [False, True]
        assert seals[0].key != seals[-1].key
        with pytest.raises(LinkError, match="closed"):
            hop.sender._offer(hop.sender._address, joins=seals[-1].tickets[0])
