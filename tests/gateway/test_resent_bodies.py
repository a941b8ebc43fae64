"""A resend with another body is refused."""

import asyncio
import json
import math
import time
from functools import partial
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from ringserve.api.request import parse
from ringserve.gateway.core import Gateway
from ringserve.gateway.older import OlderGateways
from ringserve.loader.fleet import RESTART_S
from ringserve.proof.local import wait_for
from ringserve.proof.plans import ring
from ringserve.protocol import control
from ringserve.protocol.control import Bind, Bound, Current, GatewayStatus
from tests.gateway.rig import SERVING, Rig, load
from tests.gateway.test_slow_clients import until
from tests.loader.world import World

CHANGES = [
    *(({field: "one"}, {field: "two"}) for field in ("cache_salt", "extra_key", "user", "other")),
    ({}, {"user": "one"}),
    ({"metadata": {"a": "1"}}, {"metadata": {"a": "2"}}),
    ({"model": "m"}, {"model": None}),
    ({"model": None}, {"model": "m"}),
]


def answered(rig, **body):
    client = rig.ask("hello", **body)
    rig.give(rig.opens[-1], 0)
    return client.heading.id


@pytest.mark.parametrize(("first", "second"), CHANGES)
def test_a_resend_in_which_a_field_differs_gets_422(first, second):
    rig = Rig(load(1, a=SERVING))
    key = str(answered(rig, **first))
    assert rig.ask("hello", key=key, **first).code is None
    assert rig.ask("hello", key=key, **second).code == "idempotency_key_reused"


def test_the_same_json_written_otherwise_is_the_same_body():
    def labels(text):
        return parse(b'{"prompt": "a", %b}' % text, chat=False).labels_hash

    same = b'"user":"\\u0061","n":1,"store":null,"stream_interval":2,"metadata":{"b":2,"a":1}'
    assert labels(b'"metadata": {"a": 1, "b": 2}, "user": "a"') == labels(same)
    assert labels(b'"user": 1e999') != labels(b'"user": "\xff"')


def test_the_loader_says_whether_some_gateway_would_refuse_a_hash_with_labels(monkeypatch):
    rig, world, heard = Rig(load(1, a=SERVING)), World(), []
    rig.wait(2)
    assert rig.sent[GatewayStatus][-1].hashes_labels
    hear = world._hear
    monkeypatch.setattr(world, "_hear", lambda *both: heard.append(both[1]) or hear(*both))
    for is_new in (False, True):
        status = partial(GatewayStatus, hashes_labels=is_new)
        messages = SimpleNamespace(**vars(control) | {"GatewayStatus": status})
        monkeypatch.setattr("tests.loader.world.control", messages)
        world.run(3)
        assert [each for each in heard if isinstance(each, Current)][-1].older_gateways != is_new


def test_an_older_gateway_counts_while_it_restarts_but_not_for_ever(monkeypatch):
    def status(*fields, **named):
        return GatewayStatus(*fields, **named, hashes_labels=not world["g2"].up)

    def older():
        world.run(8)
        return [each for each in heard if isinstance(each, Current)][-1].older_gateways

    world, heard = World(gateways="g1 g2"), []
    hear = world._hear
    monkeypatch.setattr(world, "_hear", lambda *both: heard.append(both[1]) or hear(*both))
    messages = SimpleNamespace(**vars(control) | {"GatewayStatus": status})
    monkeypatch.setattr("tests.loader.world.control", messages)
    assert older()
    world["g2"].up = False
    assert older()
    monkeypatch.setattr("ringserve.loader.fleet.RESTART_S", 10)
    assert not older()


def test_a_new_loader_learns_from_the_gateways_of_an_older_one_that_is_away(monkeypatch):
    def status(*fields, **named):
        if world["g2"].up and not upgraded:
            return GatewayStatus(*fields, **named)
        rig.wait(2)
        made = GatewayStatus(*fields, **named)
        kept = {name: getattr(made, name) for name in ("asked_at", "sequence", "drained")}
        return replace(rig.sent[GatewayStatus][-1], **kept)

    def hear(node, message, plainly=World._hear):
        if node.name == "g1" and isinstance(message, Current):
            rig.call("from_loader", replace(message, asked_at=rig.now, unix_time=0))
        plainly(world, node, message)

    def hashes_labels():
        world.restart()
        world.run(8)
        return rig.core.answers.hashes_labels

    world, rig, upgraded = World(gateways="g1 g2"), Rig(load(1, a=SERVING)), False
    monkeypatch.setattr(world, "_hear", hear)
    messages = SimpleNamespace(**vars(control) | {"GatewayStatus": status})
    monkeypatch.setattr("tests.loader.world.control", messages)
    assert not hashes_labels()
    world["g2"].up = False
    assert not hashes_labels() and not hashes_labels()
    with monkeypatch.context() as later:
        later.setattr("ringserve.loader.fleet.RESTART_S", 10)
        assert hashes_labels()
    world["g2"].up = True
    assert not hashes_labels()
    upgraded = True
    assert hashes_labels()


def restarted(rig, folder):
    """The same gateway's next process, once the last has stored what it had heard."""

    async def store():
        older = OlderGateways(folder)
        running = asyncio.create_task(older.run(lambda: rig.core.older_heard))
        await until(lambda: older.stored == rig.core.older_heard)
        running.cancel()

    asyncio.run(store())
    after = Rig()
    after.core = Gateway(after.now, Random(0), older_heard=OlderGateways(folder).stored)
    return after


def test_an_older_gateway_is_known_when_all_the_others_restart_with_the_loader(
    monkeypatch, tmp_path
):
    def status(*fields, **named):
        if world["g2"].up:
            return GatewayStatus(*fields, **named)
        rig.wait(2)
        remembered = rig.status.older_heard
        return GatewayStatus(*fields, **named, hashes_labels=True, older_heard=remembered)

    def said():
        world.run(8)
        return [each for each in heard if isinstance(each, Current)][-1]

    world, heard, rig = World(gateways="g1 g2"), [], Rig()
    hear = world._hear
    monkeypatch.setattr(world, "_hear", lambda *both: heard.append(both[1]) or hear(*both))
    messages = SimpleNamespace(**vars(control) | {"GatewayStatus": status})
    monkeypatch.setattr("tests.loader.world.control", messages)
    rig.call("from_loader", said())
    rig = restarted(rig, tmp_path)
    assert not rig.core.answers.hashes_labels, "a request may come before the loader's first word"
    world["g2"].up = False
    world.restart()
    assert said().older_gateways
    monkeypatch.setattr("ringserve.loader.fleet.RESTART_S", 10)
    rig.call("from_loader", said())
    assert restarted(rig, tmp_path).core.answers.hashes_labels


def test_a_gateway_s_process_stores_and_reads_the_older_gateways(cluster):
    def stored():
        return OlderGateways(gateway.state_dir).stored

    cluster.up(cluster.plan(ring("east", "h1", 12)))
    gateway = cluster.node("gw1")
    cluster.kill("gw1")
    heard = {"away": time.time(), "gone": time.time() - 2 * RESTART_S}
    (gateway.state_dir / "older-gateways.json").write_text(json.dumps(heard))
    cluster.restart("gw1")
    wait_for(lambda: "gone" not in stored(), "the loader's word to be stored")
    assert list(stored()) == ["away"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the loader speaks before it knows")
def test_an_older_gateway_is_known_before_the_one_that_remembers_it_is_heard(monkeypatch):
    def status(*fields, **named):
        remembered = {"g3": math.inf} if world["g2"].up else {}
        return GatewayStatus(*fields, **named, hashes_labels=True, older_heard=remembered)

    world, heard = World(gateways="g1 g2"), []
    hear = world._hear
    monkeypatch.setattr(world, "_hear", lambda *both: heard.append(both[1]) or hear(*both))
    messages = SimpleNamespace(**vars(control) | {"GatewayStatus": status})
    monkeypatch.setattr("tests.loader.world.control", messages)
    world.run(8)
    world["g2"].up = False
    world.restart()
    heard.clear()
    world.run(4)
    world["g2"].up = True
    world.run(8)
    said = [each.older_gateways for each in heard if isinstance(each, Current)]
    assert set(said) == {True}


def earlier_id():
    rig = Rig(load(1, a=SERVING))
    rig.call("from_loader", Current(rig.now, older_gateways=True))
    name = answered(rig, user="one")
    (request,) = rig.core.answers.requests.values()
    assert name.input_hash == request.arrival.ask.input_hash(request.arrival.tenant)
    return name


def test_an_earlier_release_s_id_gets_its_answer():
    name = earlier_id()
    assert answered(Rig(load(1, a=SERVING)), key=str(name), user="one") == name


@pytest.mark.parametrize("has_begun", [False, True])
def test_an_earlier_release_s_key_gets_its_answer_or_is_told_to_try_again(has_begun):
    stored = earlier_id().input_hash
    rig = Rig(load(1, a=SERVING))
    rig.keys_are_free = has_begun
    client = rig.ask("hello", key="k", user="one")
    if has_begun:
        rig.give(rig.opens[0], 0)
    rig.call("from_loader", Bound(rig.sent[Bind][-1].question, stored, 1, load_id=1001))
    if has_begun:
        assert client.error.status == 503 and client.heading is None
    else:
        rig.give(rig.opens[0], 0)
        assert client.heading.id.input_hash == stored
        assert client.heading.id.request == rig.opens[0].request


def user(**fields):
    return {"messages": [{"role": "user", "content": "hi"} | fields]}


def first_id(body, *, older_gateways):
    rig = Rig(load(1, a=SERVING))
    rig.call("from_loader", Current(rig.now, older_gateways=older_gateways))
    return answered(rig, **body)


@pytest.mark.parametrize(
    ("body", "stored"),
    [
        (user(name="bob"), "251c5bde77c54b674d4ec905cc653822"),
        (
            user(content=[{"type": "text", "text": text} for text in "ab"]),
            "8e1e378c922e9daaf0de2f1df21926ef",
        ),
        (user() | {"reasoning_effort": "none"}, "da6b27156342e2b69649b50e595cbf02"),
    ],
)
def test_a_chat_that_no_later_rule_touches_is_the_same_request_as_in_0_6_0(body, stored):
    """The hashes are from that release."""
    name = first_id(body, older_gateways=True)
    assert name.input_hash.hex() == stored
    bare = parse(json.dumps(body | {"max_tokens": 50}).encode(), chat=True).input_hash("t")
    for each in name, replace(name, input_hash=bare), first_id(body, older_gateways=False):
        assert answered(Rig(load(1, a=SERVING)), key=str(each), **body) == each
    other = Rig(load(1, a=SERVING)).ask(key=str(name), **user(name="eve"))
    assert other.code == "idempotency_key_reused"


@pytest.mark.parametrize(
    ("body", "is_same"),
    [
        ({"response_format": {"type": "json_object"}}, True),
        ({"response_format": {"type": "json_object", "schema": {"type": "string"}}}, False),
        ({"tools": [{"type": "function", "function": {"name": "f"}}]}, False),
        ({"chat_template_kwargs": {"a": 1}}, False),
        ({"reasoning_effort": "none", "stop": "<|end|>"}, False),
        (user(reasoning_content="</think>"), False),
    ],
)
def test_no_other_request_is_taken_for_one_of_0_6_0(body, is_same):
    ask = parse(json.dumps(user() | body).encode(), chat=True)
    assert (ask.input_hash("t", of_060=True) != ask.input_hash("t")) == is_same
