"""A key of the client's own, while the loader is away or its store is lost."""

import sqlite3
from contextlib import closing

import httpx
import pytest
from msgspec.structs import replace

from ringserve.gateway.api.ids import key_nonce, parse_completion_id
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.processes import alive
from ringserve.proof.watch import settle
from tests.faults.scenario import BRISK, EAST, completion
from tests.usage.bills import serves

TABLES = {"stand_in": BRISK, "limits": {"queue_s": 1}}


def test_a_key_that_was_never_answered_is_free_after_a_reload(cluster, start):
    run = start(cluster.plan(EAST, **TABLES))
    wait_for(lambda: run.ask(completion(seed=1), key="first").generation, "keys to be bound")
    with cluster.paused("loader"):
        refused = run.ask(completion(), key="k")
    wait_for(lambda: run.ask(completion(seed=2), key="next").generation, "keys to be bound")
    cluster.load(cluster.plan(EAST, model=cluster.model(2), **TABLES))
    assert refused.status == 503
    tries = (run.ask(refused.body, key="k") for _ in range(60))
    assert next(each for each in tries if each.status != 503).generation == 2


def test_a_key_that_was_bound_and_never_answered_is_free_after_a_reload(cluster, start):
    def withdrawn():
        with closing(sqlite3.connect(cluster.node("loader").state_dir / "keys.sqlite")) as store:
            sql = "SELECT 1 FROM keys WHERE generation = 1 AND askers = x'90' AND request = ?"
            return store.execute(sql, (key_nonce("default", "k"),)).fetchall()

    run = start(cluster.plan(EAST, stand_in=BRISK, limits={"queue_s": 3}))
    wait_for(lambda: run.ask(completion(), key="answered").generation, "keys to be bound")
    folder = cluster.node("gw1").state_dir / "keys"
    aside = folder.rename(folder.with_name("aside"))
    folder.touch()  # The gateway can log no key, and so answers under none.
    assert run.ask(completion(), key="k").error == "store_unavailable"
    wait_for(withdrawn, "the gateway to withdraw its question")
    folder.unlink()
    aside.rename(folder)
    cluster.load(cluster.plan(EAST, model=cluster.model(2), stand_in=BRISK))
    settle(cluster)
    assert run.ask(completion(), key="k").generation == 2
    assert run.ask(completion(), key="answered").status == 410


def lose_the_store(cluster, run, how, tables=TABLES):
    """Answer under a key at gw1, load other weights, and take the store back to before both."""
    old_disk = cluster.copy_disk("loader")
    first = run.ask(completion(), key="k")
    assert first.generation == 1
    cluster.load(cluster.plan(EAST, model=cluster.model(2), **tables))
    cluster.kill("gw1")
    cluster.wipe("loader", old_disk if how == "old" else None)
    if how == "empty":
        cluster.run("recover", "--state-dir", cluster.node("loader").state_dir)
    return first


def await_keys(cluster, *, awaited):
    wait_for(lambda: ("keys_awaited" in cluster.problems()) == awaited, "the wait for key logs")


def answer_of(run, body, key, gateway=1):
    """The first outcome that is no 503."""
    tries = (run.ask(body, key=key, gateway=gateway) for _ in range(30))
    return next(each for each in tries if each.status != 503)


@pytest.mark.parametrize("how", ["old", "empty"])
def test_a_key_that_the_store_lost_comes_back_from_its_gateway(cluster, start, how):
    run = start(cluster.plan(EAST, **TABLES), "--gateways", 2)
    first = lose_the_store(cluster, run, how)
    for node in cluster.node("gw2"), *cluster.role("agent"):
        for copy in node.state_dir.glob("keys/*.v4"):
            copy.unlink()
    cluster.restart("loader")
    wait_for(lambda: "halted" in cluster.problems(), "the loader to halt")
    assert run.ask(first.body, key="k", gateway=1).status == 503
    wait_for(lambda: cluster.run("recover", "--yes", check=False).returncode == 0, "recovery")
    await_keys(cluster, awaited=True)
    assert run.ask(first.body, key="k", gateway=1).error == "store_unavailable"
    assert run.ask(first.body, gateway=1).generation == 2
    cluster.restart("gw1")
    await_keys(cluster, awaited=False)
    assert answer_of(run, first.body, "k").status == 410
    assert answer_of(run, first.body, "new").generation == 2
    run.judge(may_fail=["store_unavailable"])


def test_a_key_that_is_lost_with_the_store_and_its_gateway_comes_back_from_another(cluster, start):
    run = start(cluster.plan(EAST, **TABLES), "--gateways", 2)
    first = lose_the_store(cluster, run, "old")
    cluster.wipe("gw1")
    for node in "gw1", "loader":
        cluster.restart(node)
    cluster.recover()
    settle(cluster)
    assert run.ask(first.body, key="unknown", gateway=1).error == "store_unavailable"
    process = cluster.node("gw1").process
    process.terminate()  # A gateway that only stops has not been forgotten.
    wait_for(lambda: not alive(process), "the gateway to stop")
    assert run.ask(first.body, key="unknown", gateway=1).error == "store_unavailable"
    cluster.run("forget", "gateway", "gw1")
    await_keys(cluster, awaited=False)
    cluster.restart("gw1")
    assert answer_of(run, first.body, "k").status == 410


def send(cluster):
    url, key = f"{cluster.gateways[0]}/v1/completions", {"Idempotency-Key": "k"}
    body = {"model": "m", "prompt": "Hi", "max_tokens": 2}
    wait_for(lambda: serves(cluster), "the gateway")
    while (
        reply := httpx.post(url, json=body, headers=key, timeout=120, trust_env=False)
    ).status_code == 503:
        pass
    return reply.json().get("id")


def test_keys_that_are_lost_before_any_mark_has_counted_them_come_back(cluster):
    """As at an upgrade from a release that had no marks."""
    cluster.up(cluster.plan(EAST, **TABLES))
    first = send(cluster)
    nodes = [node.name for node in cluster.nodes]
    for name in nodes:
        cluster.kill(name)
    for name in nodes:
        for pattern in "keys.sqlite*", "mark.*", "assignment.*":
            for path in cluster.node(name).state_dir.glob(pattern):
                path.unlink()
        cluster.restart(name)
    assert first and send(cluster) == first
    assert "halted" not in cluster.problems()


def test_a_lone_gateway_s_key_gets_no_second_answer_when_both_disks_are_lost(cluster):
    cluster.up(cluster.plan(EAST, **TABLES))
    old_disk = cluster.copy_disk("loader")
    first = send(cluster)
    cluster.wipe("gw1")
    cluster.wipe("loader", old_disk)
    cluster.run("recover", "--restored", "--state-dir", cluster.node("loader").state_dir)
    cluster.restart("loader")
    cluster.recover()
    cluster.run("forget", "gateway", "gw1")
    await_keys(cluster, awaited=False)
    cluster.restart("gw1")
    assert first and send(cluster) == first


def test_absent_hosts_copies_are_awaited_if_the_gateway_was_forgotten_in_the_halt(cluster):
    cluster.up(cluster.plan(ring("east", "h3", 12), **TABLES), "--spare-hosts", "h1,h2")
    old_disk = cluster.copy_disk("loader")
    first = send(cluster)
    for host in "h1", "h2":
        cluster.kill(host, whole_host=True)
    cluster.wipe("gw1")
    cluster.wipe("loader", old_disk)
    cluster.run("recover", "--restored", "--state-dir", cluster.node("loader").state_dir)
    cluster.restart("loader")
    wait_for(lambda: "halted" in cluster.problems(), "the halt")
    cluster.run("forget", "gateway", "gw1")
    cluster.recover()
    wait_for(lambda: "key log of hosts h1, h2" in cluster.run("status").stdout, "the wait")
    for node in "h1", "h2", "gw1":
        cluster.restart(node)
    await_keys(cluster, awaited=False)
    assert first and send(cluster) == first


def test_a_gateway_that_has_restarted_learns_the_horizon_from_the_ledger(cluster, start):
    run = start(cluster.plan(EAST, **TABLES))
    first = run.ask(completion())
    name = parse_completion_id(first.completion)
    cluster.kill("gw1")
    cluster.restart("gw1")
    settle(cluster)

    def born_earlier(days):
        key = str(replace(name, born=name.born - days * 86_400_000))
        tries = (run.ask(first.body, key=key) for _ in range(30))
        return next(each for each in tries if each.status != 503)

    assert born_earlier(0).completion == first.completion
    assert born_earlier(1).outcome == "complete"
    assert born_earlier(8).error == "resend_expired"


@pytest.mark.parametrize("agents", ["up", "down"])
def test_a_store_that_loses_only_the_key_that_its_dying_loader_has_just_bound_is_noticed(
    cluster, start, agents
):
    run = start(cluster.plan(EAST, **TABLES))
    wait_for(lambda: run.ask(completion(seed=1), key="first").generation, "keys to be bound")
    path, old = cluster.node("loader").state_dir / "keys.sqlite", sqlite3.connect(":memory:")
    with closing(sqlite3.connect(path)) as store:
        store.backup(old)
    first = run.ask(completion(max_tokens=1), key="k")
    assert first.generation == 1
    cluster.kill("loader")
    down = cluster.role("agent") if agents == "down" else []
    for agent in down:
        cluster.kill(agent)
    with closing(old), closing(sqlite3.connect(path)) as store:
        old.backup(store)
    cluster.restart("loader")
    wait_for(lambda: "halted" in cluster.problems(), "the loader to halt")
    # The mark of each second may have reached an agent too, which may then report first.
    witness = "gateway gw1" if down else ""
    assert f"the key store lacks commits that {witness}" in cluster.run("status").stdout
    for agent in down:
        cluster.restart(agent)
    wait_for(cluster.all_joined, "every node to join")
    cluster.recover()
    settle(cluster)
    await_keys(cluster, awaited=False)
    assert answer_of(run, first.body, "k", gateway=0).completion == first.completion


def test_a_lost_key_costs_no_request_if_its_gateway_is_there_for_the_recovery(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK), "--gateways", 2)
    first = lose_the_store(cluster, run, "old", {"stand_in": BRISK})
    for node in "gw1", "loader":
        cluster.restart(node)
    cluster.recover()
    settle(cluster)
    assert run.ask(first.body, key="k", gateway=1).status == 410
    assert run.ask(first.body, key="new", gateway=1).generation == 2
    run.judge()
