"""Promise 4 at the gateway: deaths, resends, hang-ups, and what the stock client makes of them."""

import signal
import time
from dataclasses import replace
from urllib.parse import urlsplit

import openai
import pytest

from ringserve.proof.check.usage import rows_by_layer
from ringserve.proof.history import now
from ringserve.proof.local import wait_for
from ringserve.proof.oracle import Oracle
from ringserve.proof.processes import alive
from ringserve.proof.watch import usage
from tests.faults.scenario import BRISK, COUNTABLE, EAST, WEST, completion, listens


def kill_a_gateway_mid_stream(run):
    """Return each broken request's body and key: its own, or else its completion's id."""
    sent = [
        run.send(completion(answer=150, seed=n), key=f"key-{n}" if n % 2 else None)
        for n in range(20)
    ]
    run.streams(20)
    run.cluster.kill("gw1")
    broken = [each.result() for each in sent]
    assert {each.outcome for each in broken} == {"broken"}
    return broken


def resend(run, broken):
    sent = [run.send(each.body, gateway=1, key=each.key or each.completion) for each in broken]
    return [each.result() for each in sent]


def test_resends_to_another_gateway_give_the_same_answer_and_count_once(cluster, start):
    run = start(cluster.plan(EAST, WEST, stand_in=BRISK), "--gateways", 2)
    broken = kill_a_gateway_mid_stream(run)
    for first, again in zip(broken, resend(run, broken), strict=True):
        assert (again.outcome, again.completion) == ("complete", first.completion)
        assert again.text.startswith(first.text)
    cluster.restart("gw1")
    run.judge(may_fail=["broken"])
    assert run.assert_exact_usage().complete
    for first in broken[:2]:
        other = run.ask(first.body | {"seed": 5}, gateway=1, key=first.key or first.completion)
        assert other.status == 422
    run.judge(may_fail=["broken", "idempotency_key_reused"])


@pytest.mark.parametrize("moment", ["draining", "retired"])
def test_after_a_reload_a_resend_gets_the_same_answer_or_a_410(cluster, start, moment):
    run = start(cluster.plan(EAST, stand_in=BRISK), "--gateways", 2)
    broken = kill_a_gateway_mid_stream(run)
    cluster.restart("gw1")
    new = cluster.plan(EAST, model=cluster.model(2), stand_in=BRISK)
    if moment == "draining":
        run.send(completion(answer=30_000), gateway=1)
        run.streams(1)
        cluster.load(new, "--no-wait")
        wait_for(lambda: run.state(1) == "draining", "the old generation to drain")
    else:
        cluster.load(new)
    for first, again in zip(broken, resend(run, broken), strict=True):
        same = (again.outcome, again.completion, again.generation) == (
            "complete",
            first.completion,
            1,
        )
        assert same or again.status == 410
    run.traffic.hang_up()
    cluster.load(new)
    run.judge(may_fail=["broken", "generation_retired"])


def test_one_key_raced_through_two_gateways_during_reloads_has_one_answer(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK), "--gateways", 2)
    pairs = []
    for seed in (2, 3, 4):
        new = cluster.plan(EAST, model=cluster.model(seed), stand_in=BRISK)
        # The paused gateway wakes with its request and the news of the reload both waiting.
        with cluster.paused("gw2"):
            late = [run.send(completion(seed=n), gateway=1, key=f"{seed}-{n}") for n in range(10)]
            cluster.load(new, "--no-wait")
            wait_for(lambda seed=seed: len(run.stages(seed)) == 4, "the new stages")
            early = [run.send(completion(seed=n), key=f"{seed}-{n}") for n in range(10)]
        pairs += [(a.result(), b.result()) for a, b in zip(early, late, strict=True)]
        cluster.load(new)
    assert any(a.outcome == b.outcome == "complete" for a, b in pairs)
    run.judge(may_fail=["generation_retired"])


def test_gateways_killed_under_load_cost_no_answer_and_no_row(cluster, start):
    run = start(cluster.plan(EAST, WEST, stand_in=BRISK), "--gateways", 2)
    run.load_up(40, replace(COUNTABLE, keyed=0.5))
    for gateway in ("gw1", "gw2"):
        cluster.restart(gateway)
        wait_for(lambda: run.health(0) == run.health(1) == 200, "the gateway to be back")
        run.answers()
    run.judge(may_fail=["broken", "no_ring"])
    assert any(each.outcome == "broken" and each.chunks for each in run.traffic.exchanges)


def test_a_gateway_finishes_its_streams_on_sigterm(cluster, start):
    run = start(cluster.plan(EAST, stand_in=BRISK), "--gateways", 2)
    sent = [run.send(completion(answer=150, seed=n)) for n in range(20)]
    run.streams(20)
    gateway = cluster.node("gw1").process
    gateway.send_signal(signal.SIGTERM)
    stopped_at = now()
    # The kernel resets a connection that is queued as the port closes, so no request goes first.
    port = urlsplit(cluster.gateways[0]).port
    wait_for(lambda: not listens(port), "the gateway to close its port")
    assert run.health() != 200
    assert all(e.result().outcome == "complete" and e.result().ended_at > stopped_at for e in sent)
    wait_for(lambda: not alive(gateway), "the gateway to exit")
    cluster.load(cluster.plan(EAST, model=cluster.model(2)))
    cluster.restart("gw1")
    run.judge()


@pytest.mark.parametrize("fault", ["kill the ring", "unload", "kill the gateway", "stop it"])
def test_a_cut_stream_never_looks_whole_to_the_stock_client(cluster, start, fault):
    plan = cluster.plan(EAST, stand_in=BRISK, limits={"stall_s": 3})
    start(plan)
    strike = {
        "kill the ring": lambda: cluster.kill("h2", whole_host=True),
        "unload": lambda: cluster.unload(1),
        "kill the gateway": lambda: cluster.kill("gw1"),
        "stop it": lambda: cluster.node("gw1").process.terminate(),
    }[fault]
    length = 200 if fault == "stop it" else 20_000
    body = {"model": "m", "messages": [{"role": "user", "content": "Hello"}], "max_tokens": length}
    client = openai.OpenAI(base_url=f"{cluster.gateways[0]}/v1", api_key="none", max_retries=0)
    stream = client.chat.completions.create(**body, stream=True, extra_body={"ignore_eos": True})
    pieces, raised = [], False
    try:
        for chunk in stream:
            pieces.append(chunk.choices[0].delta.content or "")
            if len(pieces) == 5:
                strike()
    except Exception:
        raised = True
    got = "".join(pieces)
    expected = Oracle().answer(str(plan.model), body | {"ignore_eos": True}, len(got) + 1).text
    assert len(pieces) >= 5 and expected.startswith(got)
    assert raised == (got != expected) == (fault != "stop it")


def test_no_work_is_done_for_200_clients_that_left(cluster, start, record_property):
    room_for_all = {"cache_rows": 200 * 21_000}
    run = start(cluster.plan(EAST, stand_in=BRISK | {"row_us": 30}, limits=room_for_all))

    def send(numbers, prompt):
        return [run.send(completion(prompt, 20_000, seed=n, stream=n % 2 == 0)) for n in numbers]

    def ring():
        return cluster.json("status")["rings"][0]

    sent = send(range(100), prompt=10)
    run.streams(50)
    sent += send(range(100, 200), prompt=500)
    wait_for(lambda: len(run.traffic.calls) == 200 and run.traffic.streaming() > 50, "a prompt")
    run.traffic.hang_up()
    left_at = now()
    exchanges = [each.result() for each in sent]
    assert {each.outcome for each in exchanges} == {"hung_up"}
    assert sum(not each.chunks for each in exchanges[100::2]) > 10, "none was still queued"

    wait_for(lambda: not any(map(ring().get, ["running", "waiting", "cache_used"])), "an idle ring")
    record_property("seconds until status shows an idle ring", round(now() - left_at, 2))
    rows = rows_by_layer(usage(cluster), 1)
    time.sleep(2)
    assert rows_by_layer(usage(cluster), 1) == rows
    assert rows[0] < 100 * 500, "the queued prompts ran all the same"
    assert run.ask(completion(seed=999)).outcome == "complete"
    run.judge()


def test_one_prompt_in_every_ordinary_form_gets_one_answer(cluster, start):
    run = start(cluster.plan(EAST))
    parts = [{"type": "text", "text": "Tell me a"}, {"type": "text", "text": " story"}]
    nulls = dict.fromkeys(["stream", "stop", "seed", "temperature", "top_p", "n", "min_tokens"])
    nulls |= dict.fromkeys(["stream_options", "tools", "max_tokens", "max_completion_tokens"])

    def chat(content, options):
        return run.ask({"model": "m", "messages": [{"role": "user", "content": content}]} | options)

    answers = [
        chat(content, others | {field: 12})
        for content in ("Tell me a story", parts)
        for field in ("max_tokens", "max_completion_tokens")
        for others in ({}, nulls, {"stream": True})
    ]
    assert len({(each.outcome, each.text) for each in answers}) == 1
    run.judge()
    image = {"type": "image_url", "image_url": {"url": "data:image/png;base64,AAAA"}}
    refused = chat([*parts, image], {"max_tokens": 12})
    assert (refused.status, refused.error) == (400, "unsupported_parameter")
