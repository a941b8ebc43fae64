"""A gateway that has used up its core refuses at once, and says so."""

import asyncio
import contextlib
from unittest.mock import Mock

import httpx
import pytest

from ringserve.gateway.saturation import REPORTED_S, Saturation
from ringserve.gateway.shell import Shell
from ringserve.gateway.tenants import Budget
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.plans import ring
from ringserve.system import clock
from tests.gateway.slowed import restart_slowed
from tests.gateway.wire import HELLO, connect, post, receive


def after(ticks):
    """Each tick is how late it came, and the share of a core that was used since the last."""
    saturation, now, cpu_s = Saturation(), 0, 0
    for late_s, share in [(0, 0)] * 5 + ticks:
        now += 0.25 + late_s
        cpu_s += (0.25 + late_s) * share
        saturation.tick(now, late_s, cpu_s)
    return saturation, now


@pytest.mark.parametrize(
    ("ticks", "is_full"),
    [
        pytest.param([(0.1, 1)] * 3, True, id="behind"),
        pytest.param([(1, 0.2)] * 4, True, id="behind on a fifth of a core"),
        pytest.param([(5, 0), (0.1, 1), (0.1, 1)], False, id="catching up after one pause"),
        pytest.param([(0.01, 0.95)] * 9, False, id="busy but in time"),
        pytest.param([(2, 1), (0.1, 1)], False, id="one burst"),
        pytest.param([(0.5, 0.05)] * 9, False, id="a machine that stutters"),
        pytest.param([(0.08, 0.7)] * 5, False, id="a surge on a busy machine"),
        pytest.param([(0.2, 0.35)] * 10, False, id="a surge beside a neighbour on its core"),
        pytest.param([(0.2, 0.35)] * 16, True, id="still behind beside that neighbour"),
        pytest.param([(0.1, 1)] * 3 + [(0, 0.3)] * 5 + [(0.2, 0.35)] * 3, True, id="full again"),
    ],
)
def test_a_gateway_is_full_only_if_its_own_work_keeps_it_behind(ticks, is_full):
    assert after(ticks)[0].is_full == is_full


def test_it_takes_requests_again_at_once_but_is_reported_for_a_while():
    saturation, now = after([(0.1, 1)] * 9 + [(0, 0.8)] * 3)
    assert not saturation.is_full
    assert saturation.was_full(now) and not saturation.was_full(now + REPORTED_S)


def test_a_tenant_with_few_requests_is_still_let_in():
    connections = Budget(1000)
    connections.take("large", 99)
    connections.take("gone", 1)
    connections.give_back("gone", 1)
    connections.take("small", 30)
    assert connections.is_small("small") and connections.is_small("new")
    connections.take("small", 10)
    assert not (connections.is_small("small") or connections.is_small("large"))


def test_a_full_gateway_answers_every_request_and_status_names_it(cluster):
    cluster.up(cluster.plan(ring("east", "h1", 1), stand_in={"batch_ms": 200}))
    url = cluster.gateways[0]
    restart_slowed(cluster, "gw1")

    def status(**body):
        with contextlib.suppress(httpx.ConnectError):
            return httpx.post(f"{url}/v1/chat/completions", json=HELLO | body, timeout=HANG_S)

    wait_for(lambda: (got := status(max_tokens=1)) and got.is_success, "the gateway")
    with contextlib.ExitStack() as sockets:

        def crowd(count):
            clients = [sockets.enter_context(connect(url)) for _ in range(count)]
            for client in clients:
                client.sendall(post(HELLO | {"stream": True, "max_tokens": 300}))
            return [got for got in map(receive, clients) if got.status != 200]

        refusal = wait_for(lambda: crowd(30), "a refusal", within_s=30)[0]
        assert (refusal.status, refusal.getheader("Retry-After")) == (503, "1")
        assert b"gateway_full" in refusal.read()
        assert httpx.get(f"{url}/live", timeout=HANG_S).is_success
        wait_for(lambda: "gateway_full" in cluster.problems(), "the problem")
    wait_for(lambda: status(max_tokens=1).is_success, "room again")


def test_a_backlog_from_one_head_lets_other_work_run(monkeypatch):
    read = []

    async def receive(_):
        read.append(None)
        assert len(read) < 100, "the backlog was read in one turn"

    async def other_work():
        shell = Mock(_heads={})
        reading = asyncio.create_task(Shell._talk_to_head(shell, "h1", Mock(receive=receive)))
        await asyncio.sleep(0)
        shell._heads.clear()
        await reading

    monkeypatch.setattr(clock, "now", lambda: 0.1 * len(read))
    asyncio.run(other_work())
    assert len(read) == 3
