"""Credentials give one role's rights alone, and rotate with no outage."""

import itertools
import os
import shutil
import ssl
import sys
from contextlib import suppress

import pytest

from ringserve import credentials
from ringserve.cluster import Cluster, Settings
from ringserve.proof.local import HANG_S
from ringserve.proof.plans import ring
from tests.cli.clients import answered_by, unharmed_traffic


@pytest.fixture(scope="module")
def running(module_cluster):
    module_cluster.up(module_cluster.plan(ring("east", "h1 h2", 12)), "--spare-hosts", "h3")
    return module_cluster


def test_a_hosts_credential_gives_no_operator_rights(running, tmp_path):
    running.run("credentials", "export", tmp_path, "--role", "agent")
    held = tmp_path / "credentials"
    assert sorted(path.name for path in held.iterdir()) == ["agent.pem", "trusted.pem"]
    assert (held / "agent.pem").stat().st_mode & 0o077 == 0
    generation = answered_by(running)
    unload = ("unload", generation, "--cluster", tmp_path)
    assert "cannot use the operator credential" in running.run(*unload, check=False).stderr
    shutil.copy(held / "agent.pem", held / "operator.pem")
    assert "does not hold a credential for that role" in running.run(*unload, check=False).stderr
    assert answered_by(running) == generation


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
        credentials.export(Cluster(tmp_path), ["agent"], tmp_path / str(step))
        machines.append(Cluster(tmp_path / str(step)))
        credentials.rotate(Cluster(tmp_path))
    for behind, ahead in itertools.pairwise(machines):
        shake_hands(behind, ahead)
        shake_hands(ahead, behind)
    with pytest.raises(ssl.SSLCertVerificationError):
        shake_hands(machines[1], machines[3])


@pytest.mark.parametrize("writes", range(11))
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
