"""A request holds only its credential while it waits. Its rights are read when it starts."""

import asyncio
from unittest.mock import Mock

import pytest

from ringserve.gateway.grants import Grant
from ringserve.gateway.origins import Origins
from ringserve.gateway.site import Access, Site
from ringserve.gateway.tenants import ApiKeys
from ringserve.gateway.web.connection import Connection
from ringserve.gateway.web.output import Flusher
from ringserve.protocol.sessions import Cancel, Share
from ringserve.system.files import SETTLED_LOOKS
from tests.gateway.rig import END, LIMITS, SERVING, Rig, begun, load

FLEX = {"service_tier": "flex"}
CHANGES = [(None, "invalid_api_key"), (Grant(models=("other",)), "permission_denied")]


@pytest.mark.parametrize(("later", "code"), CHANGES)
@pytest.mark.parametrize("obstacle", ["its rate", "a full ring", "no ring"])
def test_waiting_work_does_not_start_once_its_key_forbids_it(obstacle, later, code):
    rig, key = Rig(load(1, a=SERVING)), Mock(return_value=Grant(tokens_per_minute=60))
    if obstacle == "its rate":
        rig.ask("word " * 100, grant=key)
    rig.report(1, "a", obstacle != "no ring", flex_waiting=LIMITS.sessions * ("full" in obstacle))
    rig.opens.clear()
    client = rig.ask(grant=key, **FLEX)
    rig.wait(2)
    assert not (client.error or rig.opens)
    key.return_value = later
    rig.report(1, "a")
    rig.wait(0.25)
    assert client.code == code and not rig.opens


@pytest.mark.parametrize(("later", "code"), CHANGES)
@pytest.mark.parametrize("gets_a_token", [False, True])
def test_work_that_waits_at_a_head_is_taken_back(gets_a_token, later, code):
    rig, key = Rig(load(1, a=SERVING)), Mock(return_value=Grant())
    client = rig.ask(grant=key, **FLEX)
    key.return_value = later
    rig.give(rig.opens[0], 0) if gets_a_token else rig.wait(0.5)
    assert client.code == code and not client.heading
    assert rig.sent[Cancel][-1].session == rig.opens[0].session


@pytest.mark.parametrize(("later", "code"), CHANGES)
def test_an_answer_that_is_under_way_goes_on_even_through_a_replay(later, code):
    rig, key = Rig(load(1, a=SERVING, b=SERVING)), Mock(return_value=Grant())
    client, opened = begun(rig, grant=key)
    key.return_value = later
    rig.call("head_lost", opened.ring.ring)
    rig.wait(2)
    rig.give(rig.opens[1], 2, finish=END)
    assert client.finish and rig.ask(grant=key).code == code


def test_work_that_names_a_held_generation_is_taken_back_once_its_key_may_not():
    rig = Rig(load(1, a=SERVING), load(2, share=0.0, b=SERVING))
    client = rig.ask(grant=(key := Mock(return_value=Grant())), generation=2, **FLEX)
    key.return_value = Grant(canaries=False)
    rig.wait(0.5)
    assert rig.opens and client.code == "permission_denied"


def test_waiting_work_starts_under_its_tenant_s_new_limits():
    rig, key = Rig(load(1, a=SERVING)), Mock(return_value=Grant(tokens_per_minute=1))
    for _ in range(3):
        rig.ask(grant=key, **FLEX)
    assert len(rig.opens) == 1
    key.return_value = Grant(share=Share(sessions=7))
    rig.wait(0.25)
    assert [each.share.sessions for each in rig.opens] == [0, 7, 7]
    rig.give(rig.opens[1], 0)
    rig.wait(2)  # Only the first still waits at its head under the old limits.
    assert [(each.request, each.share.sessions) for each in rig.opens[3:]] == [
        (rig.opens[0].request, 7)
    ]


def test_a_waiting_request_keeps_the_prompts_of_only_two_loads():
    rig = Rig(load(1, a=SERVING))
    rig.ask(**FLEX)
    for number in range(2, 9):
        rig.assign(load(number, a=SERVING), retired=range(1, number))
        rig.wait(1)
    [request] = rig.core.roster.requests.values()
    assert rig.opens[-1].ring.generation == 8 and len(request.prompts) == 2


@pytest.mark.parametrize("later", ['ann = "sk-new"', 'ann = "sk-new"\nbob = "sk-old"'])
@pytest.mark.parametrize(
    "line", [b"GET /v1/models", b"GET /metrics", b"POST /v1/completions", b"POST /tokenize"]
)
def test_a_pipelined_request_is_refused_if_its_key_is_revoked_before_its_turn(
    tmp_path, line, later
):
    async def main():
        rig, keys = Rig(load(1, a=SERVING)), ApiKeys(path)
        site = Site(rig.core, Mock(), Access(keys, Origins(keys=True), False), 10, Mock(), Mock())
        connection = Connection(site, Flusher())
        connection.connection_made(transport)
        connection.blocked = True  # An earlier response has yet to leave.
        head = b"%b HTTP/1.1\r\nHost: x\r\nx-api-key: sk-old\r\nContent-Length: 14\r\n\r\n" % line
        connection.data_received(head + b'{"prompt":"a"}')
        path.write_text(later)
        for _ in range(SETTLED_LOOKS):
            keys.refresh()
        connection.blocked = False
        connection.data_received(b"")
        await asyncio.sleep(0)
        assert transport.write.call_args.args[0].startswith(b"HTTP/1.1 401")

    (path := tmp_path / "keys.toml").write_text('ann = ["sk-old", "sk-new"]')
    transport = Mock(**{"is_closing.return_value": False, "get_extra_info.return_value": None})
    asyncio.run(main())
