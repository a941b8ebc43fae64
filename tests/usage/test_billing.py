"""Tokens and results on real processes, against what the clients got, whatever is stopped."""

import json
import os
import shutil
import signal
import time
from collections import Counter
from contextlib import contextmanager, suppress
from pathlib import Path

import httpx
import pytest

from ringserve.proof.local import wait_for
from ringserve.proof.processes import alive
from tests.usage.bills import COLUMNS, RING, ask, assert_billed, gaps_have_ended, recover, serves


def stop(cluster, *names):
    for name in names:
        cluster.node(name).process.send_signal(signal.SIGTERM)
    wait_for(lambda: not any(alive(cluster.node(name).process) for name in names), "them to stop")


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
    (gap,) = assert_billed(cluster, got, complete=False)["gap_details"]
    assert "gateway gw1" in gap["cause"]
    cluster.run("usage", "--accept", gap["id"])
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


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")
def test_a_stage_that_was_adopted_from_another_sandbox_loses_nothing_in_a_crash(cluster):
    cluster.up(cluster.plan(RING))
    cluster.node("h1").argv[:0] = "unshare", "--mount"  # As systemd does at each start.
    cluster.restart("h1")
    wait_for(lambda: "it was adopted" in cluster.logs(10**6) and serves(cluster), "the adoption")
    stop(cluster, "loader")
    got = ask(cluster, 60)
    cluster.kill("h1", whole_host=True)
    for node in "h1", "loader":
        cluster.restart(node)
    wait_for(lambda: serves(cluster), "the ring")
    assert_billed(cluster, got)


def test_the_heads_disk_may_be_lost_with_all_that_it_had_not_reported(cluster):
    cluster.up(cluster.plan(RING))
    cluster.kill("loader")
    got = ask(cluster, 60)
    cluster.wipe("h1")
    for node in "h1", "loader":
        cluster.restart(node)
    wait_for(lambda: serves(cluster), "the ring")
    (gap,) = assert_billed(cluster, got, complete=False)["gaps"]
    assert "h1 lost power or its disk" in gap


@pytest.mark.parametrize("store", ["lost", "backup"])
def test_the_ledger_catches_up_on_a_generation_that_its_journal_never_had(cluster, store):
    cluster.up(cluster.plan(RING))
    got = ask(cluster, 20)
    copied = cluster.json("backup", cluster.root / "last night")
    assert "log.sqlite" in copied["files"]
    assert cluster.run("backup", copied["folder"], check=False).returncode
    for seed in 2, 3:
        cluster.load(plan := cluster.plan(RING, model=cluster.model(seed)))
        got += ask(cluster, 20)
    before = cluster.json("usage")
    cluster.lose_log(Path(copied["folder"]) if store == "backup" else None)
    recover(cluster, "--plan", plan.path)
    assert_billed(cluster, got)
    stages = cluster.json("usage")["stages"]  # The plan is a new generation, which has no rows.
    assert [line for line in stages if line["rows"]] == before["stages"]
    if store == "backup":
        wait_for(lambda: "backup" in cluster.run("history").stdout, "the history to say so")


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_loader_on_an_old_or_empty_disk_repeats_every_export_with_no_operator(cluster, disk):
    """The gateway and the head have lost their logs too, so only the store has the tokens."""

    def exports():
        keys = "tenant", "stage", "request"
        return [cluster.run("usage", "--by", by, "--json", "--until", end).stdout for by in keys]

    cluster.up(cluster.plan(RING))
    got = ask(cluster, 20)
    old_disk = cluster.copy_disk("loader") if disk == "old" else None
    got += ask(cluster, 20)
    end = time.time()
    first = exports()
    assert all(json.loads(each)["complete"] for each in first)
    cluster.wipe("loader", old_disk)
    for name in "gw1", "h1":
        cluster.kill(name)
        shutil.rmtree(cluster.node(name).state_dir / "usage")
    for name in "gw1", "h1", "loader":
        cluster.restart(name)
    wait_for(lambda: serves(cluster), "the ring")
    assert exports() == first and "halted" not in cluster.problems()
    assert_billed(cluster, got + ask(cluster, 5), complete=False)


def test_a_month_can_be_closed_after_a_busy_host_is_lost(cluster):
    cluster.up(cluster.plan(RING, stand_in={"batch_ms": 3}))
    before = ask(cluster, 5)
    lost_from = time.time()
    assert_billed(cluster, before)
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
    assert "h3" in gap["cause"] and gap["since"] >= lost_from
    assert cluster.json("usage", "--until", lost_from)["complete"]
    closing = "usage", "--by", "day,tenant", "--until", "0s", "--csv", "--require-complete"
    assert gap["id"] in cluster.run(*closing, check=False).stderr
    cluster.run("usage", "--accept", gap["id"], "--reason", "the disk is gone")
    header, *_ = cluster.run(*closing).stdout.splitlines()
    assert header.startswith("day,tenant,rows,")
    later, same = cluster.json("usage")["gap_details"]
    assert same["id"] == gap["id"] and later["cause"].startswith("host h3 has had its gap accepted")
    history = cluster.run("history").stdout
    assert gap["id"] in history and "the disk is gone" in history


@contextmanager
def stream(cluster, tokens, **headers):
    body = {"model": "m", "prompt": "word " * 32, "max_tokens": tokens, "ignore_eos": True}
    body |= {
        "stream": True,
        "stream_options": {"include_usage": True, "continuous_usage_stats": True},
    }
    url = f"{cluster.gateways[0]}/v1/completions"
    with httpx.stream(
        "POST", url, json=body, headers=headers, timeout=120, trust_env=False
    ) as reply:
        events = (json.loads(line[5:]) for line in reply.iter_lines() if '"usage":{' in line)
        yield (event["usage"]["completion_tokens"] for event in events)


def export(cluster, *period):
    return cluster.run("usage", "--by", "tenant", "--json", "--require-complete", *period).stdout


def test_a_resend_after_an_export_is_billed_in_the_next_period_and_changes_no_byte(cluster):
    cluster.up(cluster.plan(RING, stand_in={"batch_ms": 10}))
    with stream(cluster, 200, **{"Idempotency-Key": "k"}) as counts:
        next(counts)
    wait_for(lambda: cluster.json("usage", "--by", "tenant")["tenants"][0]["cancelled"], "its end")
    end = time.time()
    first = export(cluster, "--until", end)
    with stream(cluster, 200, **{"Idempotency-Key": "k"}) as counts:
        assert max(counts) == 200
    lines = [json.loads(each)["tenants"][0] for each in (first, export(cluster, "--since", end))]
    assert lines[0]["completion_tokens"] + lines[1]["completion_tokens"] == 200
    assert [line["cached_tokens"] for line in lines] == [0, 0]
    assert [line["completed"] for line in lines] == [0, 1]
    assert export(cluster, "--until", end) == first
    cluster.lose_log()
    recover(cluster, "--plan", cluster.plan(RING).path)
    again = json.loads(export(cluster, "--until", end))
    assert again["tenants"] == json.loads(first)["tenants"] and again["accepted_gaps"]


def test_a_stream_is_billed_what_its_gateway_passed_on(cluster):
    """The head goes on for a gateway that has fallen silent."""
    cluster.up(cluster.plan(RING, stand_in={"batch_ms": 10}))
    got = [0]
    with suppress(httpx.TransportError), stream(cluster, 150) as counts:
        for count in counts:
            got.append(count)
            if len(got) == 40:
                cluster.pause("gw1")
                time.sleep(5)
                cluster.kill("gw1")
    cluster.restart("gw1")
    (line,) = json.loads(export(cluster))["tenants"]
    assert got[-1] <= line["completion_tokens"] <= got[-1] + 1, "one may have been on its way out"
    assert (line["failed"], line["completed"]) == (1, 0)


def test_a_failover_names_each_host_and_a_lost_disk_is_a_gap_that_ends(cluster):
    cluster.up(cluster.plan(RING, stand_in={"batch_ms": 3}), "--spare-hosts", "h9")
    ask(cluster, 5)
    before = cluster.json("usage")["stages"][1]["rows"]
    cluster.wipe("h2")
    cluster.replace("h2", "h9")
    wait_for(lambda: gaps_have_ended(cluster), "the gap to end")
    moved_at = time.time()
    ask(cluster, 3)
    report = cluster.json("usage")
    rows = {stage["host"]: stage["rows"] for stage in report["stages"]}
    assert rows["h2"] == before and rows["h9"] == rows["h1"] - before > 0
    (gap,) = report["gap_details"]
    assert "h2" in gap["cause"] and gap["until"] < moved_at
    cluster.run("usage", "--accept", gap["id"])
    with stream(cluster, 150) as counts:
        next(counts)
        cluster.wipe("h9")
        cluster.restart("h9")
        assert max(counts) == 150
    (gap,) = cluster.json("usage")["gaps"]
    assert "h9 lost power or its disk" in gap
