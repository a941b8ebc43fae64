"""A paused peer's machine still acknowledges, so its links have no cause to break."""

import socket

import pytest

from ringserve.net import tcp


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="TCP's limit covers a full window too"
)
def test_a_link_outlasts_a_pause_of_its_reader(monkeypatch):
    monkeypatch.setattr(tcp, "DEAD_PEER_S", 1)
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname(), timeout=30) as sender,
        server.accept()[0],
    ):
        tcp.tune(sender)
        with pytest.raises(TimeoutError) as ended:
            sender.sendall(bytes(64 << 20))
        assert ended.value.errno is None, "the kernel broke the link, while the sender still waited"
