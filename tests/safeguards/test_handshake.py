"""Each check of the handshake, alone."""

import queue
import socket
from contextlib import closing
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ringserve import credentials
from ringserve.agent.row_links import Receiver, Sender
from ringserve.cluster import Cluster, Settings
from ringserve.protocol.handshake import Identity, RejectedError
from ringserve.protocol.ring import Lane, Route
from tests.agent.legs import new_leg
from tests.safeguards.rig import RING

CLUSTER = SimpleNamespace(id="ours")
LOADER = Identity(CLUSTER, "loader", "l")
AGENT = Identity(CLUSTER, "agent", "h1")
REFUSALS = {
    "version": ({"version": 0}, "wire version 0"),
    "cluster": ({"cluster_id": "theirs"}, "another cluster"),
    "credential": ({"role": "operator", "purpose": "operator"}, "does not hold a credential"),
    "dialler": ({"purpose": "operator"}, "may not open"),
    "listener": ({"purpose": "ring"}, "may not open"),
}


@pytest.mark.parametrize("wrong", REFUSALS)
def test_a_greeting_is_refused_for_its(wrong):
    hello, certificate = AGENT.hello("control"), {"subject": ((("commonName", "agent"),),)}
    assert LOADER.check(hello, certificate, dialled=None) == hello
    change, reason = REFUSALS[wrong]
    with pytest.raises(RejectedError, match=reason):
        LOADER.check(replace(hello, **change), certificate, dialled=None)


def test_a_credential_for_one_name_serves_no_other():
    certificate = {"subject": ((("commonName", "agent"),), (("userId", "h1"),))}
    hello = AGENT.hello("control")
    assert LOADER.check(hello, certificate, dialled=None) == hello
    with pytest.raises(RejectedError, match="agent h2 holds the credential of agent h1"):
        LOADER.check(replace(hello, name="h2"), certificate, dialled=None)


def test_no_rows_go_to_another_host_that_has_taken_the_address(tmp_path):
    credentials.issue(tmp_path)
    listener = socket.create_server(("127.0.0.1", 0))
    address = "{}:{}".format(*listener.getsockname())
    Settings("c", (address,)).write(tmp_path)
    cluster, leg, news = Cluster(tmp_path), new_leg(16), queue.SimpleQueue()
    events = SimpleNamespace(
        accept=lambda *_: leg,
        route_changed=lambda route, up: news.put("linked"),
        receiver_ended=lambda *_: news.put("ended"),
    )
    sender = Sender(Identity(cluster, "agent", "h1"), events, Route(RING, 1, Lane.BULK), leg, "h2")
    with listener, closing(sender):
        sender.aim(address)
        sock, _ = listener.accept()
        sock.recv(1)
        Receiver(Identity(cluster, "agent", "h3"), events, sock)
        assert news.get(timeout=60) == "ended"
