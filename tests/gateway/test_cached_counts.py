"""The count of cached tokens that a gateway states."""

import json

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from ringserve.gateway.answers import ANNOUNCE_S
from ringserve.gateway.api.blocks import Summary
from ringserve.gateway.api.endpoints import APIS
from ringserve.gateway.api.events import End
from ringserve.gateway.api.ids import CompletionId
from ringserve.gateway.api.response import Heading
from ringserve.gateway.api.streams import EventIds
from ringserve.gateway.arrivals import resuming
from ringserve.gateway.requests import KeyState, Origin
from ringserve.protocol.control import Bind, Bound
from ringserve.protocol.sessions import Progress
from tests.gateway.rig import END, SERVING, Client, Rig, load

HI = {"role": "user", "content": "Hi"}


def test_the_ledger_is_told_a_bound_key_s_count_for_several_choices():
    rig = Rig(load(1, a=SERVING))
    rig.ask("word " * 100, key="k", n=2)
    (request,) = rig.core.answers.requests.values()
    request.key_state, request.origin, request.cached = KeyState.BOUND, Origin(1001), 64
    request.draft.cached_by_choice = 16, 0
    request.settle_cached(request.draft)
    assert (request.draft.cached_tokens, request.draft.cached_by_choice) == (64, (64, 0))


def test_a_resend_by_an_id_that_left_before_its_first_token_states_no_count():
    rig = Rig(load(1, a=SERVING))
    first = rig.ask("word " * 100)
    (opened,) = rig.opens
    for _ in range(int(ANNOUNCE_S) + 2):
        rig.hear(Progress(opened.ring, [opened.session], advancing=[opened.session]))
        rig.wait(1)
    rig.give(opened, 0, finish=END, cached=64)
    again = rig.ask("word " * 100, key=str(first.announced.name))
    rig.give(rig.opens[1], 0, finish=END, cached=96)
    assert (first.heading.cached_tokens, again.heading.cached_tokens) == (64, None)


@pytest.mark.parametrize("stored", [64, None])
@pytest.mark.parametrize("by", ["id", "key"])
def test_a_resend_states_the_count_of_its_id_or_key_or_else_none(by, stored):
    rig = Rig(load(1, a=SERVING))
    first = rig.ask("word " * 100)
    rig.give(rig.opens[0], 0, finish=END, cached=64)
    name = replace(first.heading.id, cached=stored)
    rig.keys_are_free = False
    again = rig.ask("word " * 100, key=str(name) if by == "id" else "k")
    for look in rig.sent[Bind]:
        bound = Bound(look.question, look.input_hash, 1, load_id=1001, cached=stored)
        rig.call("from_loader", bound)
    rig.give(rig.opens[1], 0, finish=END, cached=96)
    assert again.finish and again.heading.cached_tokens == stored


def test_a_stream_that_states_no_count_states_none_after_it_is_resumed():
    rig = Rig(load(1, a=SERVING))
    first = rig.ask("word " * 100)
    arrival = rig.core.answers.requests[first.number].arrival
    rig.give(rig.opens[0], 0, finish=END, cached=64)
    ids = EventIds(None)
    ids.name(replace(first.heading.id, cached=None), None, 7)
    event_id = ids.label(b"data: {}\n\n", 1, False).split()[1]
    again = rig.clients[9] = Client(9)
    rig.call("arrived", resuming(replace(arrival, client=9), event_id))
    rig.give(rig.opens[1], 0, cached=96)
    rig.give(rig.opens[1], 1, finish=END)
    assert again.finish and again.heading.cached_tokens is None


@pytest.mark.parametrize(
    ("api", "body", "field"),
    [
        ("completions", {"prompt": "Hi"}, "prompt_tokens_details"),
        ("responses", {"input": "Hi"}, "input_tokens_details"),
        ("messages", {"messages": [HI], "max_tokens": 9}, "cache_read_input_tokens"),
    ],
)
def test_each_api_omits_a_count_that_is_not_known(api, body, field):
    def usage(cached):
        ask = APIS[api].parse(json.dumps({"model": "m", **body}).encode())
        name = CompletionId(api, 1, bytes(8), bytes(8), 1001, 1, cached)
        encoder = APIS[api].encoder(Heading(name, "m", 100, cached, None), 0, ask)
        notes = b"" if api == "completions" else msgpack.encode(Summary(END, 0, b""))
        return json.loads(bytes(encoder.whole([End("stop")], 1, notes)))["usage"]

    known = usage(0)
    del known[field]
    assert usage(None) == known
