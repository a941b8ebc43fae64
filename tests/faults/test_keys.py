"""A key of the client's own, while the loader is away or its store is lost."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import httpx
import msgspec
import pytest
from msgspec.structs import replace

from ringserve.gateway.api.ids import key_nonce, parse_completion_id
from ringserve.idempotency.rules import Batch
from ringserve.log.reader import Reader
from ringserve.proof.local import wait_for
from ringserve.proof.watch import settle
from ringserve.protocol.cluster import Cluster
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


def logged(cluster, key):
    """Each state of that key in the loader's log, as its generation and askers."""
    folder, request = cluster.node("loader").state_dir, key_nonce("default", key)
    reader = Reader.beside_loader(folder, Cluster(cluster.folder).id)
    with closing(reader), closing(reader.copy):
        records = reader.read_blocking("keys", 0)
    keys = (k for r in records for k in msgspec.msgpack.decode(r.payload, type=Batch).keys)
    return [(each.generation, each.askers) for each in keys if each.request == request]


def test_a_key_that_was_bound_and_never_answered_is_free_after_a_reload(cluster, start):
    run = start(cluster.plan(EAST, stand_in={"batch_ms": 100}, limits={"queue_s": 1}))
    wait_for(lambda: run.ask(completion(2, 1), key="answered").generation, "keys to be bound")
    with ThreadPoolExecutor(1) as pool:
        asking = pool.submit(run.ask, completion(2, 1, seed=1), key="k")
        wait_for(lambda: logged(cluster, "k"), "the lookup, a second before the first token")
        with cluster.paused("loader"):
            assert asking.result().error == "store_unavailable"
    wait_for(lambda: (1, ()) in logged(cluster, "k"), "the gateway to withdraw its question")
    cluster.load(cluster.plan(EAST, model=cluster.model(2), stand_in=BRISK))
    settle(cluster)
    assert run.ask(completion(2, 1, seed=1), key="k").generation == 2
    assert run.ask(completion(2, 1), key="answered").status == 410


def answer_of(run, body, key, gateway=1):
    """The first outcome that is no 503."""
    return wait_for(
        lambda: (outcome := run.ask(body, key=key, gateway=gateway)).status != 503 and outcome,
        "an answer or a final refusal",
    )


def await_holders(cluster):
    wait_for(lambda: len(cluster.json("status")["holders"]) == 3, "three copies of the log")
    return [name.split()[1] for name in cluster.json("status")["holders"]]


@pytest.mark.parametrize("gateway", ["dead", "emptied"])
@pytest.mark.parametrize("how", ["old", "empty"])
def test_a_key_outlives_the_loader_s_disk_and_its_gateway(cluster, start, how, gateway):
    run = start(cluster.plan(EAST, **TABLES), "--gateways", 2)
    await_holders(cluster)
    old_disk = cluster.copy_disk("loader")
    first = run.ask(completion(), key="k")
    assert first.generation == 1
    cluster.load(cluster.plan(EAST, model=cluster.model(2), **TABLES))
    cluster.kill("gw1")
    cluster.wipe("loader", old_disk if how == "old" else None)
    if gateway == "emptied":
        cluster.wipe("gw1")
        cluster.restart("gw1")
    cluster.restart("loader")
    assert answer_of(run, first.body, "k").status == 410
    assert answer_of(run, first.body, "new").generation == 2
    assert not {"halted", "keys_awaited"} & set(cluster.problems())
    if gateway == "dead":
        cluster.restart("gw1")  # The report of usage needs its log.
    run.judge(may_fail=["store_unavailable"])


def test_an_old_disk_of_the_loader_costs_no_keyed_request(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK), "--gateways", 2)
    old_disk = cluster.copy_disk("loader")
    first = run.ask(completion(), key="k")
    assert first.generation == 1
    cluster.load(cluster.plan(EAST, model=cluster.model(2), stand_in=BRISK))
    cluster.kill("gw1")
    cluster.wipe("loader", old_disk)
    for node in "gw1", "loader":
        cluster.restart(node)
    settle(cluster)
    assert run.ask(first.body, key="k", gateway=1).status == 410
    assert run.ask(first.body, key="new", gateway=1).generation == 2
    run.judge()


def send(cluster, key="k", may_refuse=True):
    url, headers = f"{cluster.gateways[0]}/v1/completions", {"Idempotency-Key": key} if key else {}
    body = {"model": "m", "prompt": "Hi", "max_tokens": 2}
    wait_for(lambda: serves(cluster), "the gateway")
    while (
        reply := httpx.post(url, json=body, headers=headers, timeout=120, trust_env=False)
    ).status_code == 503 and may_refuse:
        pass
    return reply.json().get("id") or reply.json()["error"]["message"]


@pytest.mark.parametrize("agents", ["up", "down"])
def test_the_key_that_a_dying_loader_has_just_bound_outlives_its_disk(cluster, agents):
    cluster.up(cluster.plan(EAST, **TABLES))
    await_holders(cluster)
    send(cluster, "earlier")
    old_disk = cluster.copy_disk("loader")
    first = send(cluster)
    cluster.wipe("loader", old_disk)
    down = cluster.role("agent") if agents == "down" else []
    for agent in down:
        cluster.kill(agent)
    for node in "loader", *down:
        cluster.restart(node)
    assert first.startswith("cmpl-") and send(cluster) == first


def test_keys_outlive_every_cache_and_mark(cluster):
    cluster.up(cluster.plan(EAST, **TABLES))
    first = send(cluster)
    for node in cluster.nodes:
        cluster.kill(node)
    for node in cluster.nodes:
        for pattern in "idempotency.sqlite*", "head.*", "assignment.*":
            for path in node.state_dir.glob(pattern):
                path.unlink()
        cluster.restart(node)
    assert first.startswith("cmpl-") and send(cluster) == first
    assert "halted" not in cluster.problems()


def test_a_lone_gateway_s_key_gets_no_second_answer_when_every_copy_of_it_is_lost(cluster):
    cluster.up(cluster.plan(EAST, **TABLES | {"limits": {"queue_s": 600}}))
    await_holders(cluster)
    known = send(cluster, "known")
    old_disk = cluster.copy_disk("loader")
    lost = send(cluster)
    cluster.wipe("gw1")
    cluster.wipe("loader", old_disk)
    for agent in cluster.role("agent"):
        cluster.kill(agent)
        shutil.rmtree(agent.state_dir / "log-copy", ignore_errors=True)
    for node in cluster.nodes:
        cluster.restart(node)
    wait_for(lambda: "awaiting_copies" in cluster.problems(), "the loader to wait")
    assert "refused for a day" in cluster.run("recover", "--yes").stdout
    for _ in range(2):
        assert send(cluster, "known") == known and send(cluster, None).startswith("cmpl-")
        assert "may have lost idempotency keys" in send(cluster, may_refuse=False)
        assert "keys_awaited" in cluster.problems()
        cluster.restart("loader")
    cluster.run("recover", "--accept-keys")
    assert "keys_awaited" not in cluster.problems()
    assert send(cluster, "known") == known
    assert (again := send(cluster)).startswith("cmpl-") and again != lost


def test_a_key_is_answered_though_its_gateway_s_disk_fails(cluster, start):
    run = start(cluster.plan(EAST, **TABLES))
    await_holders(cluster)
    folder = cluster.node("gw1").state_dir
    with cluster.paused("gw1"):
        folder.rename(folder.with_name("aside"))
        folder.touch()
    first = answer_of(run, completion(), "k", gateway=0)
    assert first.outcome == "complete"
    assert answer_of(run, completion(), "k", gateway=0).completion == first.completion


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
