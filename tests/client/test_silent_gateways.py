"""A stream leaves a gateway that answers nothing long before its own silence would show that."""

import asyncio

import pytest

from ringserve.client import failover
from tests.client import scripted
from tests.client.scripted import DONE, HANG, event

URLS = ["http://lost", "http://lost-too", "http://other"]


def test_a_stream_does_not_wait_out_its_silence_at_a_gateway_that_is_down(
    script, read, monkeypatch
):
    for module, name in (scripted, "SILENT_S"), (failover, "SILENT_S"), (failover, "ANSWER_S"):
        monkeypatch.setattr(module, name, 600)
    script.steps = [[event(1), HANG], [event(2), DONE, b""]]
    assert (read(script.urls), script.ids) == ("12", [None, "e1"])


def next_gateway(monkeypatch, statuses, data=b"id: e1\ndata: 1\n\n"):
    """Where a stream is after a quiet minute. Gateways with no status never answer."""

    async def status_of(url):
        gateway = url.rpartition("/")[0]
        return statuses[gateway] if gateway in statuses else await asyncio.Future()

    async def run():
        gateways = failover.Gateways(URLS, status_of)
        attempts = failover.Attempts(gateways)
        attempts.url = URLS[0]
        attempts.whole_events(data)
        while now[0] < 60 and not attempts.is_forsaken(now[0]):
            await asyncio.sleep(0)
            now[0] += failover.LOOK_S
        if now[0] < 60:
            await attempts.move_on()
        await gateways.close()
        return attempts.url, now[0]

    now = [0]
    monkeypatch.setattr(failover, "time", type("Clock", (), {"monotonic": lambda: now[0]}))
    monkeypatch.setattr(failover, "ANSWER_S", 600)
    return asyncio.run(run())


def test_it_goes_after_3_s_to_a_gateway_that_answers(monkeypatch):
    assert {next_gateway(monkeypatch, {URLS[2]: 200}) for _ in range(20)} == {(URLS[2], 3)}


@pytest.mark.parametrize(
    "statuses",
    [
        {},
        {URLS[2]: 503},
        {URLS[0]: 404, URLS[2]: 200},
        {URLS[0]: failover.PORT_CLOSED, URLS[2]: 200},
    ],
    ids=["none answers", "no other has a ring", "its own answers", "its own is stopping"],
)
def test_it_stays_unless_only_its_own_gateway_is_down(monkeypatch, statuses):
    assert next_gateway(monkeypatch, statuses) == (URLS[0], 60)


@pytest.mark.parametrize("data", [b"data: 1\n\n", b": keep-alive\n"])
def test_a_stream_with_no_event_id_stays(monkeypatch, data):
    assert next_gateway(monkeypatch, {URLS[2]: 200}, data) == (URLS[0], 60)
