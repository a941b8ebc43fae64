"""Tokens and results on real processes, against what the clients got, whatever is stopped."""

import asyncio
import json
import shutil
import signal
import time
from collections import Counter

import httpx
import pytest

from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.processes import alive

RING = ring("east", "h1 h2 h3", 12)
COLUMNS = ("prompt_tokens", "cached_tokens", "completion_tokens", "completed")


def ask(cluster, count, words=8):
    """Send these at once, and add up what comes back."""

    async def one(client, number):
        body = {"model": "m", "prompt": f"{time.time()} {number} " + "word " * words}
        body |= {"max_tokens": 5, "ignore_eos": True}
        reply = await client.post(f"{cluster.gateways[0]}/v1/completions", json=body)
        if not reply.is_success:
            return Counter({reply.json()["error"]["code"]: 1})
        used = reply.json()["usage"]
        cached = used["prompt_tokens_details"]["cached_tokens"]
        counts = used["prompt_tokens"], cached, used["completion_tokens"], 1
        return Counter(dict(zip(COLUMNS, counts, strict=True)))

    async def everyone():
        limits = httpx.Limits(max_connections=None)
        async with httpx.AsyncClient(timeout=120, trust_env=False, limits=limits) as client:
            return sum(await asyncio.gather(*(one(client, n) for n in range(count))), Counter())

    return asyncio.run(everyone())


def assert_billed(cluster, got, *, complete=True):
    report = cluster.json("usage", "--by", "tenant")
    (line,) = report["tenants"]
    assert {name: line[name] for name in COLUMNS} == {name: got[name] for name in COLUMNS}
    assert (line["failed"], line["cancelled"]) == (0, 0)
    assert not complete or report["complete"], report["gaps"]
    return report


def stop(cluster, *names):
    for name in names:
        cluster.node(name).process.send_signal(signal.SIGTERM)
    wait_for(lambda: not any(alive(cluster.node(name).process) for name in names), "them to stop")


def serves(cluster):
    try:
        return httpx.get(f"{cluster.gateways[0]}/health", trust_env=False).is_success
    except httpx.TransportError:
        return False


def test_refused_requests_have_no_tokens(cluster):
    cluster.up(cluster.plan(RING, limits={"queue_s": 1}, stand_in={"batch_ms": 3, "row_us": 100}))
    got = ask(cluster, 120, words=1000)
    assert got["overloaded"] > got["completed"] > 0
    assert_billed(cluster, got)


@pytest.mark.parametrize("how", ["stopped", "killed", "wiped"])
def test_a_gateway_that_ends_with_the_loader_and_never_returns_loses_nothing(cluster, how):
    cluster.up(cluster.plan(RING))
    got = ask(cluster, 90)
    if how == "stopped":
        stop(cluster, "loader", "gw1")
    else:
        cluster.kill("loader")
        (cluster.kill if how == "killed" else cluster.wipe)("gw1")
    cluster.restart("loader")
    assert_billed(cluster, got)


def test_every_process_may_be_killed_while_the_loader_is_away(cluster):
    cluster.up(cluster.plan(RING))
    stop(cluster, "loader")
    got = ask(cluster, 60)
    for node in "gw1", "h1", "h2", "h3":
        cluster.kill(node, whole_host=True)
    for node in "gw1", "h1", "h2", "h3", "loader":
        cluster.restart(node)
    wait_for(lambda: serves(cluster), "the ring")
    assert_billed(cluster, got + ask(cluster, 30))


def test_the_heads_disk_may_be_lost_with_all_that_it_had_not_reported(cluster):
    cluster.up(cluster.plan(RING))
    cluster.kill("loader")
    got = ask(cluster, 60)
    cluster.wipe("h1")
    for node in "h1", "loader":
        cluster.restart(node)
    wait_for(lambda: serves(cluster), "the ring")
    assert_billed(cluster, got)


@pytest.mark.parametrize("store", ["lost", "backup"])
def test_the_ledger_catches_up_on_a_generation_that_its_journal_never_had(cluster, store):
    cluster.up(cluster.plan(RING))
    got = ask(cluster, 20)
    copied = cluster.json("backup", cluster.root / "last night")
    assert {"journal.sqlite", "ledger.sqlite"} <= set(copied["files"])
    assert cluster.run("backup", copied["folder"], check=False).returncode
    for seed in 2, 3:
        cluster.load(cluster.plan(RING, model=cluster.model(seed)))
        got += ask(cluster, 20)
    before = cluster.json("usage")
    cluster.wipe("loader")
    state_dir = cluster.node("loader").state_dir
    if store == "lost":
        cluster.run("recover", "--state-dir", state_dir)
    else:
        shutil.copytree(copied["folder"], state_dir, dirs_exist_ok=True)
    cluster.restart("loader")
    assert_billed(cluster, got)
    assert cluster.json("usage")["stages"] == before["stages"]
    if store == "backup":
        wait_for(lambda: "backup" in cluster.run("history").stdout, "the history to say so")


def test_a_month_can_be_closed_after_a_busy_host_is_lost(cluster):
    cluster.up(cluster.plan(RING, stand_in={"batch_ms": 3}))
    before = ask(cluster, 5)
    lost_from = time.time()
    body = {"model": "m", "prompt": "go", "max_tokens": 60, "ignore_eos": True, "stream": True}
    body["stream_options"] = {"include_usage": True}
    url = f"{cluster.gateways[0]}/v1/completions"
    with httpx.stream("POST", url, json=body, timeout=120, trust_env=False) as reply:
        lines = reply.iter_lines()
        next(lines)
        with cluster.paused("h3"):  # So that rows are on their way through it.
            time.sleep(0.3)
            cluster.wipe("h3")
        cluster.restart("h3")
        used = json.loads([line for line in lines if '"usage":{' in line][-1][5:])["usage"]
    got = before + Counter({name: used.get(name, 0) for name in COLUMNS} | {"completed": 1})
    report = assert_billed(cluster, got, complete=False)
    (gap,) = report["gap_details"]
    assert "h3" in gap["cause"] and gap["requests"] == 1 and gap["since"] >= lost_from
    assert cluster.json("usage", "--until", lost_from)["complete"]
    closing = "usage", "--by", "day,tenant", "--csv", "--require-complete"
    assert gap["id"] in cluster.run(*closing, check=False).stderr
    cluster.run("usage", "--accept", gap["id"], "--reason", "the disk is gone")
    header, *_ = cluster.run(*closing).stdout.splitlines()
    assert header.startswith("day,tenant,rows,")
    assert cluster.json("usage")["accepted_gaps"] == report["gaps"]
    history = cluster.run("history").stdout
    assert gap["id"] in history and "the disk is gone" in history
