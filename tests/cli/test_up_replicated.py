"""`up --replicated`, and what the shipped store lets in."""

import http.client
import json
import shutil
import signal
import ssl
from contextlib import closing

import psutil
import pytest

from ringserve.loader.journal import head_memo, stored
from ringserve.log.etcd import folders, member
from ringserve.proof.bench.control_plane import leaders
from ringserve.proof.local import RINGSERVE, wait_for
from ringserve.proof.plans import ring
from ringserve.proof.processes import alive, send_signal
from ringserve.protocol.cluster import Cluster
from ringserve.system.errors import RingserveError
from tests.cli.clients import answered_by, unharmed_traffic
from tests.postgres import need_replicated_store

EAST = ring("east", "h1", 12)


@pytest.fixture
def cluster(cluster):
    """The members' data takes 400 MB, and pytest keeps its folders."""
    yield cluster
    assert cluster.down() == []
    for data in cluster.folder.glob("*/data"):
        shutil.rmtree(data)


def problems(cluster):
    return [problem["text"] for problem in cluster.json("status")["problems"]]


def test_its_members_can_be_killed_and_restarted_and_it_resumes(cluster):
    need_replicated_store()
    plan = cluster.plan(EAST)
    cluster.up(plan, "--replicated")
    assert [len(cluster.role(role)) for role in ("loader", "etcd")] == [3, 3]
    old_disk = cluster.copy_disk("etcd1")
    with unharmed_traffic(cluster):
        victims = [leaders(cluster)[0], cluster.node("etcd1")]
        for node in victims:
            cluster.kill(node)
        generation = cluster.load(plan, "--force").generation
        host = victims[1].address.partition(":")[0]
        wait_for(lambda: host in str(problems(cluster)), "status to miss a member")
        cluster.wipe(victims[1])
        for node in victims:
            cluster.restart(node)
        wait_for(lambda: not problems(cluster), "a whole store")
    processes = [process for node in cluster.nodes for process in node.family()]
    assert cluster.down() == []
    assert not any(map(alive, processes))
    # The others know etcd1 by the identity that it took at its restart.
    shutil.rmtree(cluster.folder / "etcd-etcd1")
    old_disk.rename(cluster.folder / "etcd-etcd1")
    cluster.up(plan)
    wait_for(
        lambda: "as a new member" in (cluster.folder / "etcd-etcd1/node.log").read_text(), "etcd1"
    )
    assert len(cluster.role("etcd")) == 3
    assert answered_by(cluster) == generation


def test_unload_succeeds_with_two_of_the_three_machines_gone_and_outlasts_its_loader(cluster):
    need_replicated_store()
    cluster.up(cluster.plan(EAST), "--replicated")
    survivor = next(node for node in cluster.role("loader") if node is not leaders(cluster)[0])
    gone = [*(n for n in cluster.role("loader") if n is not survivor), *cluster.role("etcd")[:2]]
    for node in gone:
        cluster.kill(node)
    wait_for(lambda: "store_down" in cluster.problems(), "a loader to answer with no quorum")
    cluster.run("unload", 1)
    wait_for(lambda: not cluster.stages(), "the stages to stop")
    cluster.kill(survivor)
    for node in gone:
        cluster.restart(node)
    # A command gives up sooner than etcd can start and the last lead can lapse.
    wait_for(lambda: not cluster.run("history", check=False).returncode, "a leader")
    wait_for(
        lambda: [row["state"] for row in cluster.json("history")["loads"]] == ["retired"],
        "another loader to journal the unload",
    )
    assert not cluster.stages()


@pytest.mark.parametrize("carrier", ["agent", "gateway"])
def test_an_unload_after_a_blackout_reaches_the_next_leader_through_rebooted_nodes(
    cluster, carrier
):
    need_replicated_store()
    cluster.up(cluster.plan(EAST), "--replicated")
    for node in cluster.nodes:
        cluster.kill(node, whole_host=True)
    for node in cluster.role("gateway"):  # A reboot leaves no memo.
        cluster.wipe(node, cluster.copy_disk(node))
    first = cluster.role("loader")[0]
    early = [first, *cluster.role(carrier)]
    for node in early:
        cluster.restart(node)

    def have_joined():
        status = json.loads(cluster.run("status", "--json", check=False).stdout or "{}")
        return sum(node["connected"] for node in status.get("nodes", ())) == len(early) - 1

    wait_for(have_joined, "a loader to answer with no quorum")
    assert cluster.json("unload", 1)["has_copy"] is False
    cluster.kill(first)
    for node in cluster.nodes:
        if node not in early:
            cluster.restart(node)
    wait_for(lambda: "nothing_loaded" in cluster.problems() or cluster.stages(), "another leader")
    assert not cluster.stages()
    assert [row["state"] for row in cluster.json("history")["loads"]] == ["retired"]


def test_a_standby_hands_the_leader_an_unload_that_no_surviving_node_has_heard(cluster):
    need_replicated_store()
    cluster.up(cluster.plan(EAST), "--replicated")
    for node in cluster.nodes:
        cluster.kill(node, whole_host=True)
    first, witness = cluster.role("loader")[0], cluster.role("gateway")[0]
    for node in first, witness:
        cluster.restart(node)
    wait_for(cluster.problems, "a loader to answer with no quorum")
    assert cluster.json("unload", 1, "--reason", "bad weights")["has_copy"] is False
    cluster.kill(first)
    cluster.wipe(witness)
    for node in cluster.nodes:
        if node is not first:
            cluster.restart(node)
    wait_for(cluster.stages, "another leader, which knows of no unload")
    cluster.restart(first)
    wait_for(lambda: not cluster.stages(), "the standby to hand its unload over")
    wait_for(lambda: not stored.read_pending(first.state_dir), "the standby to let it go")
    assert first not in leaders(cluster)
    events = cluster.json("history")["events"]
    assert [each["reason"] for each in events if each["action"] == "unload"] == ["bad weights"]


def test_no_number_is_reused_after_a_restore_beside_a_host_that_was_cut_off(cluster):
    def load(seed):
        (cluster.folder / "highest-generation").unlink(missing_ok=True)
        wait_for(lambda: not cluster.run("history", check=False).returncode, "a leader")
        return cluster.load(cluster.plan(EAST, model=cluster.model(seed))).generation

    need_replicated_store()
    cluster.up(cluster.plan(EAST), "--replicated", "--spare-hosts", "h2")
    cluster.pause("h2")
    wait_for(lambda: not cluster.all_joined(), "the loader to drop h2")
    disks = [(node, cluster.copy_disk(node)) for node in cluster.nodes if node.name != "h2"]
    assert load(2) == 2
    for node, disk in disks:
        cluster.wipe(node, disk)
        shutil.rmtree(disk)
    for lost in cluster.root.glob("lost-*"):
        shutil.rmtree(lost)
    head_memo.path_of(Cluster(cluster.folder).id).unlink()
    cluster.resume("h2")
    for node, _ in disks:
        cluster.restart(node)
    assert (jumped := load(3)) > 2
    cluster.restart(leaders(cluster)[0])
    assert load(4) == jumped + 1


def test_recover_fills_a_lost_etcd_from_the_loaders(cluster):
    need_replicated_store()
    cluster.up(plan := cluster.plan(EAST), "--replicated")
    for node in cluster.role("etcd"):
        cluster.wipe(node)
    for node in cluster.role("etcd"):
        cluster.restart(node)
    wait_for(lambda: "store_lost" in cluster.problems(), "a loader to miss the log")
    cluster.run("recover", "--yes")
    assert answered_by(cluster) == 1
    assert cluster.load(plan, "--force").generation == answered_by(cluster) > 1


def test_a_first_start_that_was_interrupted_goes_on(cluster):
    need_replicated_store()
    plan = cluster.plan(EAST)
    argv = [*RINGSERVE, "up", plan.path, "--replicated", "--port", "0", "--cluster", cluster.folder]
    with (cluster.root / "first.txt").open("wb") as log:
        first = cluster.spawn(argv, log)

    wait_for(lambda: any(cluster.folder.glob("etcd-*/data/member/wal")), "a member to start")
    send_signal(psutil.Process(first.pid).children(recursive=True), signal.SIGKILL)
    first.wait()
    cluster.up(plan, "--replicated")
    assert answered_by(cluster) == 1


def test_it_listens_on_loopback_and_each_certificate_opens_only_its_own_doors(cluster):
    need_replicated_store()
    cluster.up(cluster.plan(EAST), "--replicated")
    for process in [process for node in cluster.role("etcd") for process in node.family()]:
        for each in process.net_connections():
            assert each.status != "LISTEN" or each.laddr.ip.startswith("127.")
    host = cluster.node("etcd1").address.partition(":")[0]
    store = cluster.folder / "store"
    certificates = store / host / "member", store / "loaders" / "loader", None

    def opens(port, certificate):
        tls = ssl.create_default_context(cafile=store / "authority.crt")
        if certificate:
            tls.load_cert_chain(f"{certificate}.crt", f"{certificate}.key")
        with closing(http.client.HTTPSConnection(host, port, timeout=60, context=tls)) as link:
            try:
                link.request("POST", "/v3/wait")
                return bool(link.getresponse().status)
            except OSError:
                return False

    assert [opens(folders.ETCD_PORT, each) for each in certificates] == [True, True, False]
    for port in (folders.ETCD_PEER_PORT, folders.MEMBER_PORT):
        assert [opens(port, each) for each in certificates] == [True, False, False]


def test_a_missing_program_is_named(monkeypatch):
    monkeypatch.setattr(shutil, "which", lambda *_, **__: None)
    with pytest.raises(RingserveError, match=r"`etcd` \(Debian's package etcd-server\)"):
        member.etcd_program()


def test_a_cluster_keeps_the_store_that_it_began_with(cluster):
    plan = cluster.plan(EAST)
    cluster.up(plan)
    assert cluster.down() == []
    assert "another store" in cluster.run("up", plan, "--replicated", check=False).stderr
    assert not (cluster.folder / "store").exists()


def test_writing_again_keeps_the_certificates(cluster):
    def write(hosts):
        cluster.run("store", "write", cluster.root / "store", "--members", hosts)
        files = (cluster.root / "store").rglob("*.[ck][re][ty]")
        return {path: path.read_bytes() for path in files}

    before = write("db1,db2,db3")
    assert write("db1,db2,db3") == before
    assert "/etc/ringserve-store/member.crt" in (cluster.root / "store/db3/etcd.env").read_text()
    for hosts in ("db1,db2", "db1,db1,db2", "db1,db2,../db3"):
        assert cluster.run("store", "write", "x", "--members", hosts, check=False).returncode == 2
