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
from ringserve.agent.leg import Leg
from ringserve.agent.row_links import Receiver, Sender
from ringserve.cluster import Cluster, Settings
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import DEAD_PEER_S
from ringserve.protocol.ring import Batch, Lane, Route

ROUTE = Route(RingId(1, 2, "east"), 1, Lane.BULK)
WAIT_S = 60


class Hop:
    """A sender and a receiver. `relay` puts a proxy between them that may change what it passes."""

    def __init__(self, folder, relay=None):
        credentials.issue(folder)
        (folder / "cluster.json").write_bytes(msgspec.json.encode(Settings("test", ("h:1",))))
        self.cluster, self.events = Cluster(folder), queue.SimpleQueue()
        self.changes = queue.SimpleQueue()
        self.near, self.far = Leg(16384), Leg(16384)
        self.listeners = []
        address = self.listen(self.receive)
        if relay:
            address = self.listen(lambda sock, to=address: self.proxy(sock, to, relay))
        self.sender = Sender(Identity(self.cluster, "agent", "h1"), self, ROUTE, self.near, "h2")
        self.sender.aim("{}:{}".format(*address))
        assert self.changes.get(timeout=WAIT_S)

    def listen(self, take):
        listener = socket.create_server(("127.0.0.1", 0))
        self.listeners.append(listener)
        threading.Thread(target=lambda: take(listener.accept()[0]), daemon=True).start()
        return listener.getsockname()

    def receive(self, sock):
        sock.recv(1)
        self.receiver = Receiver(Identity(self.cluster, "agent", "h2"), self, sock)

    def proxy(self, near, address, relay):
        def copy(source, sink, change):
            with contextlib.suppress(OSError):
                while data := source.recv(1 << 16):
                    sink.sendall(change(data))

        far = socket.create_connection(address)
        threading.Thread(target=copy, args=(far, near, bytes), daemon=True).start()
        copy(near, far, relay)

    def send(self, rows):
        batch = Batch(ROUTE.ring, 1, ROUTE.lane, 0, rows, stage=1, buffer=self.near.take(rows))
        self.near.arena.rows(batch.buffer, rows)[:] = ord("r")
        self.sender.send(batch)

    def next(self):
        return self.events.get(timeout=WAIT_S)

    def route_changed(self, route, up):
        self.changes.put(up)

    def accept(self, receiver, host, offer):
        return self.far

    def arrived(self, receiver, route, leg, batch):
        self.events.put(leg.arena.rows(batch.buffer, batch.rows))

    def receiver_ended(self, receiver):
        self.events.put("ended")

    def close(self):
        self.sender.close()
        self.receiver.interrupt()
        for each in *self.listeners, self.near, self.far:
            each.close()


@pytest.mark.parametrize("rows", [1, 256])
def test_rows_arrive_whole(tmp_path, rows):
    with contextlib.closing(Hop(tmp_path)) as hop:
        hop.send(rows)
        assert np.array_equal(hop.next(), np.full((rows, 16384), ord("r")))


def test_an_idle_sender_sees_its_link_end(tmp_path):
    with contextlib.closing(Hop(tmp_path)) as hop:
        hop.receiver.interrupt()
        assert hop.changes.get(timeout=WAIT_S) is False


def test_a_sender_that_is_blocked_sees_its_link_end(tmp_path):
    with contextlib.closing(Hop(tmp_path)) as hop:
        stuck, release = threading.Event(), threading.Event()
        hop.arrived = lambda *batch: (stuck.set(), release.wait())
        for _ in range(20):
            hop.send(256)
        assert stuck.wait(WAIT_S)
        time.sleep(0.5)  # For the window to close.
        hop.receiver.interrupt()
        try:
            assert hop.changes.get(timeout=DEAD_PEER_S / 2) is False
        finally:
            release.set()


def test_rows_stay_encrypted_through_a_proxy_on_the_same_machine(tmp_path):
    seen = bytearray()

    def watch(data):
        seen.extend(data)
        return data

    with contextlib.closing(Hop(tmp_path, watch)) as hop:
        hop.send(100)
        assert (hop.next() == ord("r")).all()
    assert len(seen) > 100 * 16384
    assert b"r" * 16 not in seen


def test_a_flipped_bit_ends_the_link_and_delivers_nothing(tmp_path):
    def flip(data):
        return data if len(data) < 10_000 else data[:-50] + bytes([data[-50] ^ 1]) + data[-49:]

    with contextlib.closing(Hop(tmp_path, flip)) as hop:
        hop.send(100)
        assert hop.next() == "ended"
