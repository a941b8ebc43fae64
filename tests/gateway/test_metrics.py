"""What the metrics say, and to whom."""

import asyncio
from unittest.mock import Mock

import pytest
from prometheus_client.parser import text_string_to_metric_families

from ringserve.backends.answer import Finish
from ringserve.gateway import metrics
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.grants import Grant
from ringserve.gateway.origins import Origins
from ringserve.gateway.site import Access, Site
from ringserve.gateway.tenants import ApiKeys
from ringserve.gateway.web.connection import Connection
from ringserve.gateway.web.output import Flusher
from tests.gateway.rig import SERVING, Rig, load


def samples(page, name):
    families = text_string_to_metric_families(page.decode())
    found = (sample for family in families for sample in family.samples if sample.name == name)
    return {tuple(sample.labels.values()): sample.value for sample in found if sample.value}


def scrape(rig, access, peer, key, host="x"):
    """The response to a scraper at `peer`. The socket is a mock, so that it can be anywhere."""

    async def main():
        transport = Mock(**{"is_closing.return_value": False})
        transport.get_extra_info.return_value = (peer, 1)
        connection = Connection(Site(rig.core, rig.drain, access, 10, Mock(), Mock()), Flusher())
        connection.connection_made(transport)
        authorization = f"Authorization: Bearer {key}\r\n" if key else ""
        request = f"GET /metrics HTTP/1.1\r\nHost: {host}\r\n{authorization}\r\n"
        connection.data_received(request.encode())
        await asyncio.sleep(0)
        return b"".join(call.args[0] for call in transport.write.call_args_list)

    return asyncio.run(main())


@pytest.mark.parametrize(
    ("peer", "key", "public", "tenants"),
    [
        ("192.0.2.1", "", False, None),
        ("192.0.2.1", "", True, set()),
        ("192.0.2.1", "a", False, {"ann"}),
        ("192.0.2.1", "o", False, {"ann", "bob"}),
        ("192.0.2.1", "o", True, {"ann", "bob"}),
        ("::ffff:127.0.0.1", "", False, set()),
        ("127.0.0.1", "a", False, {"ann"}),
        ("127.0.0.1", "o", False, {"ann", "bob"}),
    ],
)
def test_who_may_read_the_metrics_and_which_tenants_they_see(tmp_path, peer, key, public, tenants):
    (path := tmp_path / "keys.toml").write_text('ann="a"\nbob="b"\nops={key="o", monitor=true}')
    rig = Rig(load(1, a=SERVING))
    for tenant in ("ann", "bob"):
        rig.core.tally.refused(rig.now, 1, tenant, ApiError("overloaded", "busy"))
    response = scrape(rig, Access(ApiKeys(path), Origins(keys=True), public), peer, key)
    head, _, page = response.partition(b"\r\n\r\n")
    assert head.split()[1] == (b"401" if tenants is None else b"200")
    if tenants is not None:
        refusals = samples(page, "ringserve_gateway_refusals_total")
        assert {label for labels in refusals for label in labels} - {"overloaded"} == tenants


def test_a_canary_s_latency_and_errors_are_apart():
    rig = Rig(load(1, a=SERVING), load(2, share=0.0, b=SERVING))
    for generation, wait_s in ((2, 3), (1, 0.25), (2, 0.25)):
        rig.ask(generation=generation)
        rig.wait(wait_s)
        rig.give(rig.opens[-1], 0, finish=Finish.LENGTH)
    rig.core.tally.cut(rig.now, 2, ApiError("stalled", "no token"))
    rig.core.tally.refused(rig.now, 2, "t", ApiError("invalid_value", "the client's mistake"))
    page, name = metrics.render(rig.core, 0, 0, None), "ringserve_gateway_generation"
    ended = {("1", "completed"): 1, ("2", "completed"): 2, ("2", "cut"): 1}
    assert samples(page, f"{name}_requests_total") == ended
    assert samples(page, f"{name}_late_answers_total") == {("2",): 1}
    assert samples(page, f"{name}_first_token_seconds_sum") == {("1",): 0.25, ("2",): 3.25}
    rig.wait(1)
    endings = {each.generation: +each.long.endings for each in rig.status.traffic}
    assert endings == {1: {"completed": 1}, 2: {"completed": 2, "late": 1, "cut": 1}}


@pytest.mark.parametrize(
    ("host", "status"),
    [
        *((host, b"200") for host in ("localhost:8000", "127.0.0.1:8000", "[::1]:8000")),
        *((host, b"401") for host in ("rebound.example:8000", "127.0.0.1.example")),
        ("localhost\r\nX-Forwarded-For: 192.0.2.1", b"401"),
        *(
            (f"localhost\r\n{name}: x", b"401")
            for name in ("X-Real-IP", "Via", "X-Forwarded-Proto")
        ),
    ],
)
def test_loopback_opens_the_metrics_to_no_web_page_or_proxy(tmp_path, host, status):
    (path := tmp_path / "keys.toml").write_text('ann="a"')
    access = Access(ApiKeys(path), Origins(keys=True), False)
    assert scrape(Rig(), access, "127.0.0.1", "", host).split()[1] == status


@pytest.mark.parametrize(
    ("key", "models"), [("a", "n"), ("b", ""), ("c", "mn"), ("o", "mn"), ("", "mn")]
)
def test_a_key_sees_only_its_models_and_their_rings_unless_it_monitors(tmp_path, key, models):
    (path := tmp_path / "keys.toml").write_text(
        'ann={key="a", models=["n"]}\nbob={key="b", models=[]}\ncy="c"\n'
        'ops={key="o", monitor=true, models=[]}'
    )
    rig = Rig()
    rig.assign(load(1, of_m=SERVING), load(2, name="n", of_n=SERVING), models=("m", "n"))
    rig.ask(), rig.ask(model="n")
    response = scrape(rig, Access(ApiKeys(path), Origins(keys=True), True), "192.0.2.1", key)
    page = response.partition(b"\r\n\r\n")[2]
    for name in "mn":
        assert (f'"{name}"' in page.decode()) == (f"of_{name}" in page.decode()) == (name in models)
    assert samples(page, "vllm:num_requests_running") == {(name,): 1 for name in models}


def test_a_key_sees_no_generation_of_another_model_even_once_it_has_ended():
    rig = Rig()
    rig.assign(load(1, a=SERVING), load(2, name="n", b=SERVING), models=("m", "n"))
    rig.ask(), rig.give(rig.opens[0], 0, finish=Finish.LENGTH)
    rig.assign(load(2, name="n", b=SERVING), load(3, a=SERVING), retired=[1], models=("m", "n"))
    for model, shown in ("m", [1, 3]), ("n", [2]):
        page = metrics.render(rig.core, 0, 0, "t", Grant(models=(model,)))
        assert [n for n in (1, 2, 3) if b'generation="%d"' % n in page] == shown


def test_a_page_has_the_most_recent_tenants_and_loses_no_count():
    def refusals(only=None):
        return samples(metrics.render(rig.core, 0, 0, only), "ringserve_gateway_refusals_total")

    rig, error = Rig(), ApiError("overloaded", "")
    for number in range(3 * metrics.MAX_TENANTS):
        rig.core.tally.refused(0, 0, f"t{number}", error)
    assert len(refusals()) == metrics.MAX_TENANTS and ("overloaded", "t0") not in refusals()
    assert refusals("t0") == {("overloaded", "t0"): 1}
    rig.core.tally.refused(0, 0, "t0", error)
    assert refusals()["overloaded", "t0"] == 2
    omitted = samples(metrics.render(rig.core, 0, 0, None), "ringserve_gateway_tenants_omitted")
    assert omitted == {(): 2 * metrics.MAX_TENANTS}


def test_scrapes_wait_for_the_loop_s_next_turn_once_this_one_is_long(monkeypatch):
    async def main():
        rig, flusher = Rig(), Flusher()
        site = Site(rig.core, Mock(), Access(None, Origins(keys=False), True), 99, Mock(), Mock())
        for _ in range(5):
            connection = Connection(site, flusher)
            connection.connection_made(Mock(**{"is_closing.return_value": False}))
            connection.data_received(b"GET /metrics HTTP/1.1\r\nHost: x\r\n\r\n")
        assert render.call_count == 1
        for _ in range(10):
            await asyncio.sleep(0)
        assert render.call_count == 5

    monkeypatch.setattr("ringserve.gateway.site.TURN_S", 0)
    monkeypatch.setattr(metrics, "render", render := Mock(return_value=b""))
    asyncio.run(main())
