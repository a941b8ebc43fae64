"""A resend with another body is refused."""

import json

import pytest
from msgspec.structs import replace

from ringserve.gateway.api.request import parse
from ringserve.protocol.control import Bind, Bound
from tests.gateway.rig import SERVING, Rig, load

CHANGES = [
    *(
        ({field: "one"}, {field: "two"})
        for field in ("cache_salt", "extra_key", "user", "safety_identifier")
    ),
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


def earlier_id():
    rig = Rig(load(1, a=SERVING))
    name = answered(rig, user="one")
    (request,) = rig.core.answers.requests.values()
    return replace(name, input_hash=request.arrival.ask.input_hash("t"), born=0)


def test_an_earlier_release_s_id_gets_its_answer():
    name = earlier_id()
    assert answered(Rig(load(1, a=SERVING)), key=str(name), user="one") == name


@pytest.mark.parametrize("has_begun", [False, True])
def test_an_earlier_release_s_key_gets_its_answer_even_if_the_request_had_begun(has_begun):
    stored = earlier_id().input_hash
    rig = Rig(load(1, a=SERVING))
    rig.keys_are_free = has_begun
    client = rig.ask("hello", key="k", user="one")
    if has_begun:
        rig.give(rig.opens[0], 0)
    rig.call("from_loader", Bound(rig.sent[Bind][-1].question, stored, 1, load_id=1001))
    assert client.heading is None and len(rig.opens) == 1 + has_begun
    rig.give(rig.opens[-1], 0)
    assert client.heading.id.input_hash == stored
    assert client.heading.id.request == rig.opens[-1].request


def test_an_id_with_a_birth_holds_the_hash_of_the_labels_too():
    key = str(replace(earlier_id(), born=1))
    assert Rig(load(1, a=SERVING)).ask("hello", key=key).code == "idempotency_key_reused"


SCHEMA = {"type": "object", "properties": {"a": {"type": "integer"}}}
TOOLS = [{"type": "function", "function": {"name": "f", "parameters": SCHEMA}}]
HI = {"role": "user", "content": "hi"}
RELEASED = {
    "3189f28227c7655496ecd89ac2aba51a": {"tools": TOOLS},
    "2f00b6f025c6ca67b8bcbb0fb74564c6": {"response_format": {"type": "json_object"}},
    "7edef8e3146bcf819bed20687e076aea": {
        "response_format": {"type": "json_schema", "json_schema": {"name": "x", "schema": SCHEMA}}
    },
    "451aa8a6cd761789470c1f8fb4d66524": {"logprobs": True, "top_logprobs": 2},
    "aeef601f77187d4d5e5e6f408fa2bbd1": {"presence_penalty": 0.5, "top_k": 4},
    "b8dbd49db923f836c25dd9a7418e676f": {"chat_template_kwargs": {"enable_thinking": False}},
    "0d17b195ee3da7393882844812d56cfb": {"cache_salt": "s"},
    "a8dcd43d2afbdbf6b8d22e4309fac0ba": {"user": "u", "metadata": {"a": "b"}},
    "754a3843062641e7febea009fc53e60d": {
        "messages": [HI | {"content": [{"type": "text", "text": text} for text in "ab"]}]
    },
    "c61ff9b1c0cd14166055cd4515a1b775": {"messages": [HI | {"content": "a", "name": "n"}]},
    "89a3df8eb6f3d12e95229247372abe07": {
        "messages": [HI, {"role": "assistant", "content": "b", "reasoning_content": "r"}, HI]
    },
}


@pytest.mark.parametrize("stored", RELEASED)
def test_a_chat_with_extra_fields_has_the_hash_that_0_7_0_gave_it(stored):
    """Keys and ids hold it, so another would refuse their resends."""
    ask = parse(json.dumps({"messages": [HI]} | RELEASED[stored]).encode(), chat=True)
    assert ask.body_hash(ask.input_hash("t")).hex() == stored
