"""One fault in a drain loses no stream, on real processes."""

from contextlib import ExitStack, contextmanager

import httpx
import pytest

from ringserve.client.failover import COPY_HEADER
from ringserve.loader.rollout.drains import UNHEARD_S
from ringserve.proof.history import now
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from tests.faults.endless import ENDLESS, event_ids
from tests.faults.holders import keep_most_copies_off

KEY = {"Idempotency-Key": "k"}


def state(cluster, index=0):
    return cluster.json("status")["loads"][index]["state"]


@contextmanager
def stream_in_a_drain(cluster, **headers):
    """Yield the id of its first event. It runs through the first of two gateways."""
    pace = {"batch_ms": 20}
    old = cluster.plan(ring("east", "h1 h2", 2), stand_in=pace)
    new = cluster.plan(ring("east", "h1", 2), model=cluster.model(2, 2), stand_in=pace)
    cluster.up(old, "--gateways", 2, "--spare-hosts", "h3")
    with event_ids(cluster.gateways[0], **headers) as ids:
        first = next(ids)
        cluster.load(new, "--no-wait")
        wait_for(lambda: state(cluster) == "draining", "a drain")
        yield first


def crash(cluster):
    cluster.kill("h2")
    restart_later(cluster)


def restart_later(cluster):
    back_at = now() + 12
    wait_for(lambda: now() > back_at, "the agent's next start")
    cluster.restart("h2")


def pause(cluster):
    with cluster.paused("h2"):
        wait_for(lambda: "ring_broken" in cluster.problems(), "the ring to break")


def replace(cluster):
    cluster.spawn(cluster.argv("replace", "h2", "--with", "h3"))
    wait_for(lambda: "as placement 1" in str(cluster.json("history")), "the move")


@pytest.mark.parametrize("event", [crash, pause, replace])
def test_another_gateway_can_still_resume_a_stream_of_the_draining_ring(cluster, event):
    with stream_in_a_drain(cluster) as first:
        event(cluster)
        with event_ids(cluster.gateways[1], **{"Last-Event-ID": first}) as ids:
            assert all(next(ids, None) for _ in range(50))


@pytest.mark.parametrize("event", [crash, pause, replace])
def test_another_gateway_still_takes_a_resend_for_the_draining_ring(cluster, event):
    with stream_in_a_drain(cluster, **KEY) as first:
        event(cluster)
        for headers in KEY, KEY | {"Last-Event-ID": first}:
            with event_ids(cluster.gateways[1], **headers) as ids:
                assert all(next(ids, None) for _ in range(25))


def test_an_answer_that_ends_while_its_only_gateway_is_dead_can_be_resumed(cluster):
    east, pace = ring("east", "h1", 2), {"batch_ms": 40}
    cluster.up(cluster.plan(east, stand_in=pace))
    new = cluster.plan(east, model=cluster.model(2, 2), stand_in=pace)
    gateway, body = cluster.gateways[0], ENDLESS | {"max_tokens": 100}
    with event_ids(gateway, body, **KEY) as ids:
        count = len(list(ids))
    with event_ids(gateway, ENDLESS | {"stream_options": {"include_event_ids": False}}):
        cluster.load(new, "--no-wait")
        wait_for(lambda: state(cluster) == "draining", "a drain")
        with event_ids(gateway, body, **KEY) as ids:
            first = next(ids)
            cluster.kill("gw1")
    back_at = now() + 10
    wait_for(lambda: now() > back_at, "the gateway's next start")
    cluster.restart("gw1")
    wait_for(cluster.all_joined, "the gateway")
    with event_ids(gateway, body, **KEY, **{"Last-Event-ID": first}) as ids:
        assert len(list(ids)) == count - 1


def test_a_swap_round_a_lost_head_does_not_wait_for_streams_whose_clients_have_left(cluster):
    """`stall_s` outlasts the test's wait."""
    tables = {"stand_in": {"batch_ms": 20}, "limits": {"stall_s": 3 * HANG_S}}
    old = cluster.plan(ring("east", "h1 h2", 2), **tables)
    tables |= {"model": cluster.model(2, 2), "reload": {"strategy": "swap"}}
    new = cluster.plan(ring("east", "h3 h2", 2), **tables)
    cluster.up(old, "--gateways", 2, "--spare-hosts", "h3")
    with ExitStack() as clients:
        streams = [clients.enter_context(event_ids(gateway)) for gateway in cluster.gateways]
        assert all(next(ids, None) for ids in streams for _ in range(25))
        with cluster.paused("h1"):
            clients.close()
            cluster.load(new, "--no-wait")
            wait_for(lambda: state(cluster, -1) == "serving", "generation 2")


def test_a_swap_waits_for_the_streams_of_an_agent_that_has_just_crashed(cluster):
    tables = {"stand_in": {"batch_ms": 20}}
    old = cluster.plan(ring("east", "h1 h2", 2), **tables)
    tables |= {"model": cluster.model(2, 2), "reload": {"strategy": "swap"}}
    new = cluster.plan(ring("east", "h1 h3", 2), **tables)
    cluster.up(old, "--spare-hosts", "h3")
    with event_ids(cluster.gateways[0]) as ids:
        first = next(ids)
        cluster.kill("h2")
        cluster.load(new, "--no-wait")
        wait_for(lambda: state(cluster) != "serving", "a drain")
        restart_later(cluster)
        with event_ids(cluster.gateways[0], **{"Last-Event-ID": first}) as again:
            assert all(next(again, None) for _ in range(50))


def test_a_swap_round_a_lost_head_waits_only_stall_s_for_a_silent_gateway(cluster):
    tables = {"limits": {"stall_s": 5}}
    old = cluster.plan(ring("east", "h1 h2", 2), **tables)
    tables |= {"model": cluster.model(2, 2), "reload": {"strategy": "swap"}}
    cluster.up(old, "--gateways", 2, "--spare-hosts", "h3")
    keep_most_copies_off(cluster, "h1", "gw2")
    with cluster.paused("h1"), cluster.paused("gw2"):
        cluster.load(cluster.plan(ring("east", "h3 h2", 2), **tables), "--no-wait")
        assert HANG_S < UNHEARD_S
        wait_for(lambda: state(cluster, -1) == "serving", "generation 2")


def test_a_swap_waits_for_a_silent_gateway_that_has_yet_to_read_an_answer_s_end(cluster):
    east, tables = ring("east", "h1", 2), {"stand_in": {"batch_ms": 20}}
    cluster.up(cluster.plan(east, **tables), "--gateways", 2)
    new = cluster.plan(east, model=cluster.model(2, 2), reload={"strategy": "swap"}, **tables)
    body = ENDLESS | {"max_tokens": 120, "stream_options": {"include_event_ids": False}}
    url = f"{cluster.gateways[1]}/v1/completions"
    with httpx.stream("POST", url, json=body, timeout=HANG_S) as response:
        lines = response.iter_lines()
        next(lines)
        with cluster.paused("gw2"):
            back_at = now() + 15
            cluster.load(new, "--no-wait")
            wait_for(lambda: now() > back_at, "the pause's end")
            assert any(stage.generation == 1 for stage in cluster.stages())
        assert "data: [DONE]" in list(lines)
    wait_for(lambda: state(cluster, -1) == "serving", "generation 2")


def test_a_drain_s_only_stream_can_be_resumed_after_its_connection_broke(cluster):
    with stream_in_a_drain(cluster) as first:
        pass
    back_at = now() + 1
    wait_for(lambda: now() > back_at, "the client's next try")
    with event_ids(cluster.gateways[1], **{"Last-Event-ID": first}) as ids:
        assert all(next(ids, None) for _ in range(25))


def test_a_drain_s_only_stream_can_be_resumed_for_as_long_as_a_transport_tries(cluster):
    with stream_in_a_drain(cluster, **{COPY_HEADER: "true"}) as first:
        pass
    back_at = now() + 25
    wait_for(lambda: now() > back_at or state(cluster) != "draining", "the client's last try")
    with event_ids(cluster.gateways[1], **{"Last-Event-ID": first}) as ids:
        assert next(ids, None)
