"""Promise 4 under overload: bounded memory, quick refusals, and no one starved."""

import asyncio
import json
import socket
import statistics
import time
from dataclasses import replace
from random import Random

from ringserve.proof.history import now
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.proof.processes import title
from ringserve.protocol.handshake import split_address
from tests.faults.scenario import BRISK, COUNTABLE, completion, http_status

MIB = 1 << 20
FOUR = ring("east", "h1 h2 h3 h4", 12)
DELAY = {"batch_ms": 1, "row_us": 30}
SLOW_ROWS_PER_S = 1e6 / (5 * 3 * DELAY["row_us"])
"""What a stage of three layers allows at 5x, if batches cost nothing."""
PROMPTS = replace(COUNTABLE, prompt=230, answer=20, sigma=0.4, may_stop=0, resent=0, pause_s=0)
ROWS_PER_REQUEST = 270


def start_arrivals(traffic, per_s, mix):
    """Conversations start at random, whatever the cluster is doing."""

    async def arrive(random):
        due = now()
        async with asyncio.TaskGroup() as group:
            while not traffic._stopping:
                due += random.expovariate(per_s)
                await asyncio.sleep(due - now())
                group.create_task(traffic._converse(Random(random.getrandbits(64)), mix))

    traffic._clients.append(traffic._start(arrive(next(traffic._seeds))))


def memory(cluster):
    return {(each.pid, title(each)): each.memory_info().rss for each in cluster.family.members()}


def rows_per_s(run, start, end):
    done = [
        e for e in run.traffic.exchanges if e.outcome == "complete" and start < e.ended_at < end
    ]
    return sum(each.tokens[0] + each.tokens[2] - 1 for each in done) / (end - start)


def slow_stages(cluster):
    return [(s["ring"], s["index"]) for s in cluster.json("status")["stages"] if s["slow"]]


def test_two_minutes_at_three_times_what_a_slow_stage_allows(cluster, start, record_property):
    run = start(cluster.plan(FOUR, stand_in=DELAY))
    cluster.run("slow", "--ring", "east", "--stage", 2, "--factor", 5)
    start_arrivals(run.traffic, 3 * SLOW_ROWS_PER_S / ROWS_PER_REQUEST, PROMPTS)
    wait_for(lambda: slow_stages(cluster) == [("east", 2)], "status to name the slow stage")

    with cluster.paused("loader"):
        began_at, samples = now(), []
        while now() < began_at + 120:
            time.sleep(5)
            samples.append((memory(cluster), len(run.traffic.calls)))
            assert http_status(f"{cluster.gateways[0]}/live") == 200
    ended_at, half = now(), len(samples) // 2
    for process in samples[-1][0]:
        sizes = [sample[process] for sample, _ in samples]
        assert max(sizes[half:]) < 1.1 * max(sizes[:half]) + 16 * MIB, (
            f"{process}: {[size // MIB for size in sizes]} MiB"
        )
    waiting = [calls for _, calls in samples]
    assert max(waiting[half:]) < 1.5 * max(waiting[:half]), waiting
    assert slow_stages(cluster) == [("east", 2)]

    cluster.run("slow", "--ring", "east", "--stage", 2, "--factor", 1)
    wait_for(lambda: rows_per_s(run, now() - 5, now()) > 1.5 * SLOW_ROWS_PER_S, "throughput")
    wait_for(lambda: not slow_stages(cluster), "status to clear the stage")
    run.judge(may_fail=["overloaded"])
    refusals = [each.ended_at - each.at for each in run.traffic.exchanges if each.status == 429]
    assert len(refusals) > len(run.traffic.exchanges) / 3
    record_property(
        "seconds to refuse: median, p99 and longest (aim 1)",
        [round(statistics.quantiles(refusals, n=100)[p], 3) for p in (49, 98)]
        + [round(max(refusals), 3)],
    )
    kept = rows_per_s(run, began_at + 30, ended_at) / SLOW_ROWS_PER_S
    record_property("share of the slow stage's rows/s (aim 0.85)", round(kept, 2))
    run.assert_exact_usage()


def test_new_work_prefers_the_ring_with_no_slow_stage(cluster, start, record_property):
    run = start(cluster.plan(FOUR, ring("west", "h5 h6 h7 h8", 12), stand_in=BRISK))
    run.load_up(40, COUNTABLE)
    cluster.run("slow", "--ring", "east", "--stage", 1, "--factor", 5)
    wait_for(lambda: slow_stages(cluster) == [("east", 1)], "status to name the slow stage")

    def share_of_east():
        def rows():
            heads = (s for s in cluster.json("usage")["stages"] if s["index"] == 0)
            return {"east": 0} | {stage["ring"]: stage["rows"] for stage in heads}

        before = rows()
        run.answers(100)
        grown = {name: count - before[name] for name, count in rows().items()}
        return grown["east"] / sum(grown.values())

    wait_for(lambda: share_of_east() < 0.2, "work to leave the slow ring")
    cluster.run("slow", "--ring", "east", "--stage", 1, "--factor", 1)
    healed_at = now()
    wait_for(lambda: share_of_east() > 0.3, "work to return")
    record_property("seconds until work returned", round(now() - healed_at, 1))
    run.judge()


def test_a_flood_and_a_huge_prompt_starve_no_other_tenant(cluster, start, record_property):
    run = start(cluster.plan(FOUR, stand_in={"row_us": 100}), tenants=["flood", "huge", "quiet"])
    # This is 60 s of work. A burst may wait for four times `queue_s`, so 40 s need not be refused.
    flood = [run.send(completion(400, 2, seed=n), tenant="flood") for n in range(500)]
    wait_for(lambda: run.failures(), "the flood to be refused")
    huge = run.send(completion(30_000, 2, seed=-1), tenant="huge")
    quiet = []
    for number in range(10):
        flood += [run.send(completion(400, 2, seed=(number, n)), tenant="flood") for n in range(20)]
        quiet.append(run.ask(completion(20, 2, seed=-2 - number), tenant="quiet"))
    assert {each.outcome for each in quiet} == {"complete"}
    assert any(not each.done() for each in flood)
    assert quiet[3].ended_at < huge.result().ended_at, "short prompts waited for the huge one"
    record_property(
        "the quiet tenant's longest wait", round(max(e.ended_at - e.at for e in quiet), 2)
    )
    wait_for(lambda: not run.traffic.calls, "the flood to end")
    run.judge(may_fail=["overloaded"])


def test_clients_that_never_read_hold_nothing_up(cluster, start):
    run = start(cluster.plan(ring("east", "h1", 12)))
    gateway = cluster.node("gw1")
    before = gateway.process.memory_info().rss
    deaf = []
    for number in range(20):
        body = json.dumps(completion(answer=30_000, seed=number)).encode()
        deaf.append(client := socket.socket())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.connect(split_address(gateway.address))
        client.sendall(
            b"POST /v1/completions HTTP/1.1\r\nHost: localhost\r\n"
            b"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)
        )
    wait_for(lambda: cluster.json("status")["rings"][0]["running"], "the streams to start")
    answers = []

    def ended():
        answers.append(run.ask(completion(seed=100 + len(answers))))
        return not cluster.json("status")["rings"][0]["running"]

    wait_for(ended, "the streams to finish or be dropped", 400)
    # Kept whole, their events would take over 100 MiB.
    assert gateway.process.memory_info().rss < before + 48 * MIB
    assert {each.outcome for each in answers} == {"complete"}
    for client in deaf:
        client.close()
