"""A session that has ended under one head does not count against its tenant under another."""

import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Options
from ringserve.gateway.allowances import RECOUNT_S
from ringserve.gateway.api.request import parse
from ringserve.gateway.grants import Grant
from ringserve.gateway.requests import Arrival
from ringserve.head.work import Work
from ringserve.host.agent.allowances import Allowances
from ringserve.host.agent.instructions import ToGateway
from ringserve.protocol.plan.schema import Ring, Stage
from ringserve.protocol.sessions import (
    Confirm,
    Ended,
    Freed,
    Holdings,
    Open,
    Recount,
    RingReport,
    Share,
    Tokens,
)
from tests.gateway.rig import SERVING, Client, Rig, load, ring_id
from tests.safeguards.rig import GATEWAY, RING, Leader

ONE = Share(sessions=1)


def test_a_head_tells_other_gateways_of_a_session_s_end_before_its_last_token_leaves():
    leader, other = Leader(), GATEWAY + 1
    leader.call("gateway_joined", other)
    for gateway in (GATEWAY, other):
        leader.call("from_gateway", gateway, Confirm(RING, 0, elsewhere={}))
    opened = Open(RING, 1, bytes(16), "t", bytes(8), Options(1), share=ONE)
    leader.call("from_gateway", GATEWAY, opened)
    leader.heartbeat()
    leader.heartbeat()
    assert [each.tenants for each in leader.take(RingReport)[-2:]] == [{}, {"t": Holdings(1, 2)}]
    leader.finish()
    told = [o for o in leader.out if isinstance(getattr(o, "message", None), Freed | Tokens)]
    assert told[:-1] == [ToGateway(other, Freed(RING, {"t": Holdings()}))]


def test_a_head_counts_nothing_for_a_gateway_that_has_not_asked():
    leader = Leader()
    leader.call("gateway_joined", GATEWAY + 1)
    leader.call(
        "from_gateway", GATEWAY, Open(RING, 1, bytes(16), "t", bytes(8), Options(1), share=ONE)
    )
    leader.heartbeat()
    leader.heartbeat()
    leader.finish()
    assert not (any(each.tenants for each in leader.take(RingReport)) or leader.take(Freed))


def test_a_paused_gateway_s_last_count_does_not_outlast_another_s_word():
    allowances, work = Allowances(RING), Work(16)
    allowances.hear(1, {"t": Holdings(2, 0)}, work)
    assert work.allowance.is_used_up("t", ONE)
    allowances.hear(2, None, work)
    assert not work.allowance.is_used_up("t", ONE)


def beside_a_canary_on_another_host():
    canary = load(2, share=0.5, a=SERVING)
    plan = replace(canary.load.plan, rings=(Ring("a", (Stage("b", 0, 0),)),))
    rig = Rig()
    canary = replace(canary, load=replace(canary.load, plan=plan))
    rig.assign(load(1, a=SERVING), canary, addresses={"a": "a:1", "b": "b:1"})
    return rig


def test_flex_work_leaves_room_for_all_ordinary_sessions_and_for_an_older_head_s_flex_work():
    rig = beside_a_canary_on_another_host()
    for generation, host, count in 2 * [(1, "a", 1), (2, "b", 10)]:
        held = {"t": Holdings(count, count)}
        report = RingReport(ring_id(generation, "a"), 0, True, tenants=held, flex_tenants=held)
        rig.call("from_head", host, report)
    assert [each.elsewhere["t"].sessions for each in rig.sent[Confirm][-2:]] == [10, 2]


def test_a_head_sends_a_recount_back():
    leader = Leader()
    leader.call("from_gateway", GATEWAY, asked := Recount(RING, 7))
    assert leader.take(Recount) == [asked]


@pytest.mark.parametrize("answers", [True, False])
@pytest.mark.parametrize(
    "news", ["before the request", "before the refusal", "after the refusal", "never"]
)
def test_a_gateway_refuses_only_for_sessions_whose_end_it_has_not_heard_of(news, answers):
    def hear(moment):
        if news == moment:
            rig.call("from_head", "b", Freed(ring_id(2, "a"), {"t": Holdings()}))

    rig = beside_a_canary_on_another_host()
    report = RingReport(ring_id(2, "a"), 0, healthy=True, tenants={"t": Holdings(1, 2)})
    rig.call("from_head", "b", report)
    hear("before the request")
    client = rig.clients[1] = Client(1)
    ask = parse(b'{"model": "m", "prompt": "hello"}', chat=False)
    rig.call(
        "arrived", Arrival(1, "t", ask, 0.0, generation=1, credential=lambda: Grant(share=ONE))
    )
    hear("before the refusal")
    if (opened := rig.opens[-1]).elsewhere.sessions:
        rig.hear(Ended(opened.ring, opened.session, "overloaded", 1))
    hear("after the refusal")
    asked = rig.sent[Recount]
    assert asked == [Recount(ring_id(2, "a"), opened.session)] * ("before" not in news)
    if not answers:
        rig.wait(RECOUNT_S + 0.3)
    elif asked:
        rig.call("from_head", "b", *asked)
    expected = ("overloaded", 1) if news == "never" else (None, 0)
    assert (client.code, rig.opens[-1].elsewhere.sessions) == expected
