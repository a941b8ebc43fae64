"""How a link between machines behaves in a cut that it survives."""

import socket
import struct
from contextlib import closing

import pytest

from ringserve.proof.local import wait_for
from ringserve.protocol.tcp import RETRANSMIT_S, TCP_RTO_MAX_MS, tune
from tests.hosts.network import Network


def retransmission(sock):
    """The unanswered tries, and the seconds between two, from the kernel's `tcp_info`."""
    tries, pause_us = struct.unpack("2xB5xI", sock.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 12))
    return tries, pause_us / 1e6


def test_a_cut_does_not_make_tcp_wait_ever_longer():
    with socket.socket() as probe:
        try:
            probe.getsockopt(socket.SOL_TCP, TCP_RTO_MAX_MS)
        except OSError:
            pytest.skip("Linux before 6.15 cannot limit the pause")
    with closing(Network()) as network:
        with network.on("h2"):
            listener = socket.create_server((network.address("h2"), 0))
        with network.on("h1"):
            sender = socket.create_connection(listener.getsockname())
        with listener, sender, listener.accept()[0] as receiver:
            tune(sender)
            with network.cut("h1"):
                sender.sendall(b"lap")
                # With no limit, the pause after four tries is at least 3.2 s.
                wait_for(lambda: retransmission(sender)[0] >= 4, "four tries")
                _, pause_s = retransmission(sender)
            assert pause_s <= RETRANSMIT_S
            assert receiver.recv(3) == b"lap"
