"""Credentials give one role's rights alone, and rotate with no outage."""

import asyncio
import itertools
import json
import os
import re
import shutil
import ssl
import subprocess
import sys
from contextlib import suppress

import pytest
import uvloop
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.msgpack import Decoder
from msgspec.structs import replace

from ringserve.host.net.joining import SOCKETS
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from ringserve.protocol import credentials
from ringserve.protocol.cluster import Cluster, Settings
from ringserve.protocol.control import Join
from ringserve.protocol.fence import Refused, Tombstones
from ringserve.protocol.handshake import Identity, LinkError, RejectedError
from ringserve.protocol.link import dial
from ringserve.protocol.ring import Ask
from ringserve.protocol.sessions import Cancel, HeadToGateway
from ringserve.protocol.signing import Signer, refusal
from ringserve.protocol.state_file import StateFile
from tests.cli.clients import answered_by, unharmed_traffic


@pytest.fixture(scope="module")
def running(module_cluster):
    module_cluster.up(module_cluster.plan(ring("east", "h1 h2", 12)), "--spare-hosts", "h3")
    return module_cluster


def test_a_hosts_credential_gives_no_operator_rights(running, tmp_path):
    running.run("credentials", "export", tmp_path, "--role", "agent", "--name", "h8")
    held = tmp_path / "credentials"
    assert sorted(path.name for path in held.iterdir()) == ["agent.pem", "trusted.pem"]
    assert (held / "agent.pem").stat().st_mode & 0o077 == 0
    generation = answered_by(running)
    unload = ("unload", generation, "--cluster", tmp_path)
    assert "cannot use the operator credential" in running.run(*unload, check=False).stderr
    shutil.copy(held / "agent.pem", held / "operator.pem")
    assert "does not hold a credential for that role" in running.run(*unload, check=False).stderr
    assert answered_by(running) == generation


def test_a_credential_for_one_host_stays_so_through_later_exports(running, tmp_path):
    running.run("credentials", "export", tmp_path, "--role", "agent", "--name", "h8")
    running.run("credentials", "export", tmp_path, "--role", "agent")

    async def join(name):
        identity = Identity(Cluster(tmp_path), "agent", name)
        (await dial(identity, running.node("loader").address, "control")).abort()

    uvloop.run(join("h8"))
    with pytest.raises(RejectedError, match="agent h9 holds the credential of agent h8"):
        uvloop.run(join("h9"))


@pytest.mark.parametrize("role", credentials.NAMED_ROLES)
def test_a_credential_for_any_node_is_exported_only_on_request(running, tmp_path, role):
    export = "credentials", "export", tmp_path / "new", "--role", role, "--role", "loader"
    assert "say with --name" in running.run(*export, check=False).stderr
    assert not (tmp_path / "new").exists()
    nameless = ["--any-name"], None
    for options, name in nameless, (["--name", "n"], "n"), ([], "n"), nameless:
        running.run(*export, *options)
        assert credentials._bound_name(tmp_path / f"new/credentials/{role}.pem") == name


def test_a_host_cannot_invent_a_retirement(running):
    generation, stages = answered_by(running), running.stages()
    folder = Cluster(running.folder)
    known = StateFile(running.node("gw1").state_dir, folder.id).read()
    east, lie = known.loads[-1].load.ring_id("east"), Tombstones(((1, generation),))
    forged = Signer(Ed25519PrivateKey.generate()).sign(replace(known, tombstones=lie))

    async def tell(role, node, purpose, *messages):
        link = await dial(Identity(folder, role, "liar"), running.node(node).address, purpose)
        for message in messages:
            link.send(message)
        try:
            while not isinstance(await link.receive(Decoder(HeadToGateway), HANG_S), Refused):
                pass
        finally:
            link.abort()

    stranger = replace(east, ring="none")  # Its refusal shows that the lies have been read.
    lies = Refused(east), refusal(forged, east)
    with unharmed_traffic(running):
        for host in {stage.host for stage in stages}:
            uvloop.run(tell("agent", host, "ring", *lies, Ask(stranger)))
            uvloop.run(tell("gateway", host, "sessions", *lies, Cancel(stranger, 1)))
        with pytest.raises(LinkError, match="closed"):
            uvloop.run(tell("agent", "loader", "control", Join("127.0.0.1:1", forged)))
    assert (answered_by(running), running.stages()) == (generation, stages)


def test_open_links_of_old_credentials_end_and_the_journal_can_still_be_rebuilt(running, tmp_path):
    running.run("credentials", "export", tmp_path, "--role", "gateway", "--name", "old")
    generation, stages = answered_by(running), running.stages()

    async def outstay():
        head = running.node(min(stages, key=lambda stage: stage.index).host)
        link = await dial(Identity(Cluster(tmp_path), "gateway", "old"), head.address, "sessions")
        await asyncio.to_thread(running.run, "credentials", "rotate", "--all")
        async with asyncio.timeout(HANG_S):
            while True:
                await link.receive(Decoder(HeadToGateway))

    with unharmed_traffic(running):
        with pytest.raises(LinkError, match="closed"):
            uvloop.run(outstay())
        running.wipe("loader")
        running.run("credentials", "rotate", "--all")
        running.restart("loader")
        wait_for(lambda: running.problems() == [] and running.all_joined(), "the loader's log")
        assert running.json("history")["loads"][-1]["generation"] == generation
    assert running.stages() == stages


def test_another_wire_version_is_refused_by_name(running):
    future = (
        "from ringserve.protocol import handshake; handshake.WIRE_VERSION = 999; "
        "from ringserve.cli import main; main()"
    )
    command = running.spawn(
        [sys.executable, "-c", future, "unload", 1, "--cluster", running.folder]
    )
    error = command.communicate(timeout=HANG_S)[1]
    assert command.returncode
    assert "with wire version 999, but loader loader runs" in error


def test_rotation_under_traffic_fails_no_request_and_locks_the_old_credential_out(
    running, tmp_path
):
    running.run("credentials", "export", tmp_path, "--role", "operator")
    with unharmed_traffic(running):
        for step, hosts in (("prepare", "h2 h3"), ("switch", "h3 h1"), ("finish", "h1 h2")):
            assert running.json("credentials", "rotate")["step"] == step
            running.load(running.plan(ring("east", hosts, 12)))
        running.run("credentials", "rotate", "--all")
        running.restart("loader")
        running.load(running.plan(ring("east", "h3 h2", 12)))
    # The old operator is even given the new trust, so that only the loader can be refusing.
    shutil.copy(running.folder / "credentials" / "trusted.pem", tmp_path / "credentials")
    stale = running.run("unload", answered_by(running), "--cluster", tmp_path, check=False)
    assert stale.returncode
    assert "credential" in stale.stderr


@pytest.mark.parametrize("options", [(), ("--encrypt-rows",)])
def test_a_rotation_moves_every_link_and_replays_nothing(cluster, options):
    cluster.up(cluster.plan(ring("east", "h1 h2 h3", 12), stand_in={"batch_ms": 1}), *options)
    agents = [node.process for node in cluster.role("agent")]

    def connections():
        found = (each for agent in agents for each in agent.net_connections("tcp"))
        return {(each.laddr, each.raddr) for each in found if each.raddr}

    # The sockets for rows hold no credential, and stay. Two links have two ends each.
    kept = 2 * 2 * SOCKETS if options else 0
    with unharmed_traffic(cluster):
        for _ in range(3):
            old = connections()
            cluster.run("credentials", "rotate")
            wait_for(lambda old=old: len(old & connections()) == kept, "the TLS links to move")
    assert not any(stage["repeated_rows"] for stage in cluster.json("usage")["stages"])
    assert not re.search("broke|cutting|link for rows ended", cluster.logs(10_000))


def shake_hands(dialler, listener):
    there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = dialler.tls("agent", server=False).wrap_bio(back, there)
    server = listener.tls("agent", server=True).wrap_bio(there, back, server_side=True)
    for end in (client, server, client):
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()
    server.do_handshake()


def test_machines_one_step_apart_trust_each_other_and_the_last_step_ends_the_old_trust(tmp_path):
    credentials.issue(tmp_path)
    Settings("id", ("127.0.0.1:1",)).write(tmp_path)
    machines = []
    for step in range(4):
        credentials.export(Cluster(tmp_path), ["agent"], tmp_path / str(step), "h1")
        machines.append(Cluster(tmp_path / str(step)))
        credentials.rotate(Cluster(tmp_path))
    for behind, ahead in itertools.pairwise(machines):
        shake_hands(behind, ahead)
        shake_hands(ahead, behind)
    with pytest.raises(ssl.SSLCertVerificationError):
        shake_hands(machines[1], machines[3])


@pytest.mark.parametrize("writes", range(14))
def test_a_rotation_that_is_cut_short_anywhere_can_be_run_again(tmp_path, monkeypatch, writes):
    credentials.issue(tmp_path)
    Settings("id", ("127.0.0.1:1",)).write(tmp_path)
    cluster, write, done = Cluster(tmp_path), credentials.write_durably, itertools.count()
    old = (tmp_path / "credentials" / "trusted.pem").read_bytes()

    def failing_write(path, data):
        if next(done) == writes:
            raise OSError("the disk is full")
        write(path, data)

    monkeypatch.setattr(credentials, "write_durably", failing_write)
    with pytest.raises(OSError, match="full"):
        while True:
            credentials.rotate(cluster)
    shake_hands(cluster, cluster)
    while credentials.rotate(cluster) != "finish":
        shake_hands(cluster, cluster)
    shake_hands(cluster, cluster)
    assert old not in (tmp_path / "credentials" / "trusted.pem").read_bytes()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write in another user's folder")
def test_a_rotation_by_root_leaves_the_files_to_the_user_that_nodes_run_as(tmp_path):
    credentials.issue(tmp_path)
    Settings("id", ("127.0.0.1:1",)).write(tmp_path)
    os.chown(tmp_path / "credentials", 4242, 4242)
    for _ in range(3):
        credentials.rotate(Cluster(tmp_path))
    assert {path.stat().st_uid for path in (tmp_path / "credentials").iterdir()} == {4242}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write in another user's folder")
def test_an_export_by_root_leaves_the_settings_to_the_user_that_nodes_run_as(tmp_path):
    credentials.issue(tmp_path)
    Settings("id", ("127.0.0.1:1",)).write(tmp_path)
    target = tmp_path / "node"
    credentials.export(Cluster(tmp_path), ["agent"], target, "h1")
    for path in target, *target.rglob("*"):
        os.chown(path, 4242, 4242)
    credentials.export(Cluster(tmp_path), ["agent"], target, "h1")
    assert {path.stat().st_uid for path in target.rglob("*")} == {4242}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write in another user's folder")
def test_a_first_export_by_root_belongs_to_the_owner_of_its_folder(tmp_path):
    credentials.issue(tmp_path)
    Settings("id", ("127.0.0.1:1",)).write(tmp_path)
    (target := tmp_path / "node").mkdir()
    os.chown(target, 4242, 4242)
    credentials.export(Cluster(tmp_path), ["agent"], target, "h1")
    assert {path.stat().st_uid for path in target.rglob("*")} == {4242}


@pytest.mark.parametrize("step", ["prepare", "switch"])
@pytest.mark.parametrize("death", ["SIGINT", "SIGKILL"])
def test_a_step_that_was_taken_in_silence_is_reported_by_the_next_run(tmp_path, step, death):
    credentials.issue(tmp_path)
    Settings("id", ("127.0.0.1:1",)).write(tmp_path)
    dies = (
        "import signal; from ringserve.protocol import credentials as c; real = c.rotate; "
        "signal.signal(signal.SIGINT, signal.default_int_handler); "
        f"c.rotate = lambda cluster: (real(cluster), signal.raise_signal(signal.{death})); "
    )

    def rotate(first=""):
        words = "credentials", "rotate", "--json", "--cluster", tmp_path
        program = [sys.executable, "-c", f"{first}import ringserve.__main__", *words]
        return subprocess.run(program, capture_output=True)

    for each in "prepare", "switch", "finish":
        assert each != step or rotate(dies).returncode
        assert json.loads(rotate().stdout)["step"] == each
