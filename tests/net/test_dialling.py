"""Dials on ordinary networks: they succeed where a plain client would, or say why not."""

import asyncio
import resource
import socket
from contextlib import ExitStack, contextmanager

import pytest
import uvloop

from ringserve.proof.local import HANG_S
from ringserve.protocol import credentials, link, tcp
from ringserve.protocol.cluster import Cluster, Settings
from ringserve.protocol.control import Unreachable
from ringserve.protocol.handshake import MESSAGES, Identity, LinkError
from ringserve.system.errors import RingserveError


@contextmanager
def silent(host, port):
    """A listener whose queue is full, so that it drops every further SYN."""
    with ExitStack() as held:
        listener = held.enter_context(socket.create_server((host, port), backlog=0))
        held.enter_context(socket.create_connection(listener.getsockname()))
        yield listener


def connect(port, hosts, within_s):
    async def look_up(host, port, **_):
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (each, port)) for each in hosts]

    async def run():
        asyncio.get_running_loop().getaddrinfo = look_up
        return await tcp.connect(f"h2:{port}", within_s)

    return asyncio.run(run())


def test_a_name_is_reached_on_its_last_address_though_others_drop_or_refuse():
    with silent("127.0.0.2", 0) as dead:
        port = dead.getsockname()[1]
        with (
            socket.create_server(("127.0.0.4", port)),
            connect(port, ["127.0.0.2", "127.0.0.3", "127.0.0.4"], 60) as sock,
        ):
            assert sock.getpeername() == ("127.0.0.4", port)


def test_a_failure_names_what_each_address_did():
    with silent("127.0.0.2", 0) as dead, pytest.raises(LinkError) as failure:
        connect(port := dead.getsockname()[1], ["127.0.0.3", "127.0.0.2"], 2)
    causes = "127.0.0.3 refused the connection; 127.0.0.2 gave no answer"
    assert str(failure.value) == f"cannot reach h2:{port}: {causes}"


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="this machine has no IPv6")
def test_listening_on_every_ipv6_address_takes_ipv4_too():
    with link.bind("[::]:0") as listener:
        port = listener.getsockname()[1]
        with socket.create_connection(("127.0.0.1", port)) as sock:
            assert sock.getpeername() == ("127.0.0.1", port)


def test_trial_dials_report_a_refusal_and_another_host_at_the_address(tmp_path):
    async def hang_up(_):
        pass

    async def run():
        serving = asyncio.create_task(link.serve(Identity(cluster, "agent", "h2"), there, hang_up))
        agents = {"h2": taken, "h3": taken, "h4": nobody}
        failures = await link.try_dials(Identity(cluster, "agent", "h1"), agents)
        serving.cancel()
        return failures

    credentials.issue(tmp_path)
    Settings("c", ("localhost:7400",)).write(tmp_path)
    cluster = Cluster(tmp_path)
    with link.bind("127.0.0.1:0") as there, socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        taken = link.advertised(there, None)
        nobody = link.advertised(deaf, None)
        assert uvloop.run(run()) == (
            Unreachable("h3", taken, "it is agent h2, not h3"),
            Unreachable("h4", nobody, "127.0.0.1 refused the connection"),
        )


@pytest.mark.parametrize("said", [b"", MESSAGES])
def test_strangers_take_only_a_share_of_the_files_and_keep_no_node_out(tmp_path, monkeypatch, said):
    async def hang_up(_):
        pass

    async def run():
        serving = asyncio.create_task(link.serve(Identity(cluster, "agent", "h2"), there, hang_up))
        strangers = [await asyncio.open_connection(*there.getsockname()) for _ in range(12)]
        for _, writer in strangers:
            writer.write(said)
        address = link.advertised(there, None)
        (await link.dial(Identity(cluster, "agent", "h1"), address, "rows")).abort()
        async with asyncio.timeout(HANG_S):
            for reader, _ in strangers[:4]:
                assert await reader.read() == b""
        for _, writer in strangers:
            writer.close()
        serving.cancel()

    monkeypatch.setattr(resource, "getrlimit", lambda _: (64, 64))
    monkeypatch.setattr(link, "HANDSHAKE_S", 10 * HANG_S)
    credentials.issue(tmp_path)
    Settings("c", ("localhost:7400",)).write(tmp_path)
    cluster = Cluster(tmp_path)
    with link.bind("127.0.0.1:0") as there:
        uvloop.run(run())


def names_taken_by(credential, cluster):
    """Of two that it tries."""

    async def hear(peer):
        names.append(peer.peer.name)

    async def run():
        serving = asyncio.create_task(link.serve(Identity(cluster, "agent", "h2"), there, hear))
        for name in ("h1", "h3"):
            await link.try_dials(Identity(credential, "agent", name), {"h2": address})
        serving.cancel()

    names = []
    with link.bind("127.0.0.1:0") as there:
        address = link.advertised(there, None)
        uvloop.run(run())
    return names


def test_an_exported_credential_cannot_be_two_nodes(tmp_path):
    credentials.issue(tmp_path)
    Settings("c", ("localhost:7400",)).write(tmp_path)
    cluster = Cluster(tmp_path)
    with pytest.raises(RingserveError, match="--name"):
        credentials.export(cluster, ["agent"], tmp_path / "h1")
    credentials.export(cluster, ["agent"], tmp_path / "h1", "h1")
    assert "h3" not in names_taken_by(Cluster(tmp_path / "h1"), cluster)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="credentials need no name")
def test_a_credential_with_no_name_cannot_be_two_nodes(tmp_path):
    credentials.issue(tmp_path)
    Settings("c", ("localhost:7400",)).write(tmp_path)
    assert len(names_taken_by(Cluster(tmp_path), Cluster(tmp_path))) < 2
