"""A stream that 0.14.0 began keeps its layout, and 0.14.0 continues none that has another."""

import json
import re

import pytest
from msgspec.structs import replace

from ringserve.gateway import reply
from ringserve.gateway.api import streams
from ringserve.gateway.api.request import parse
from tests.choices import joined
from tests.known.marks import known

BODY = {"messages": [{"role": "user", "content": "Hi"}], "seed": 1, "max_tokens": 8}
BODY |= {"stream": True, "ignore_eos": True, "return_token_ids": True}
HELD_BACK = {"logprobs": True, "stop": "##!", "logit_bias": {"2": 100}}
"""Every token is a `#`, which may begin the stop string."""
READ_BY_0_14_0 = re.compile(rb".*\.[0-9]+(-[0-9]+-[0-9]+)?\.[0-9a-f]{4}")
each_layout = pytest.mark.parametrize(("more", "helper"), [(HELD_BACK, b""), ({}, b"js")])


@pytest.fixture
def stream(tiny, tmp_path, monkeypatch):
    ring = joined.Joined(tiny, tmp_path)
    ring.gateway.heard_horizon(0)

    def events(body, helper=b"", after=None):
        monkeypatch.setattr(reply, "_helper", lambda _: helper)
        call = ring.post(body, after)
        ring.run_dry()
        assert call.has_ended, call.error
        return call.events

    return events


def choices(events):
    return [json.loads(data)["choices"] for _, data in events[:-1]]


def resumes_after_every_event(stream, body, helper, events):
    return all(
        choices(events[:had] + stream(body, helper, event_id)) == choices(events)
        for had, (event_id, _) in enumerate(events[:-1], 1)
    )


@each_layout
def test_a_stream_that_0_14_0_began_goes_on_in_its_layout(stream, monkeypatch, more, helper):
    with monkeypatch.context() as earlier:
        earlier.setattr(streams, "_MARK", b"")
        earlier.setattr(joined, "parse", lambda *a, **k: replace(parse(*a, **k), holds_notes=True))
        events = stream(BODY | more)
    assert choices(events) != choices(stream(BODY | more, helper))
    assert resumes_after_every_event(stream, BODY | more, helper, events)


@each_layout
def test_a_stream_in_the_new_layout_has_ids_that_0_14_0_refuses(stream, more, helper):
    events = stream(BODY | more, helper)
    assert not any(READ_BY_0_14_0.fullmatch(event_id) for event_id, _ in events)
    assert resumes_after_every_event(stream, BODY | more, helper, events)


@known("the new layout does not wait for an upgrade's last step")
@each_layout
def test_a_stream_with_token_ids_can_move_to_0_14_0(stream, more, helper):
    assert all(READ_BY_0_14_0.fullmatch(event_id) for event_id, _ in stream(BODY | more, helper))


@pytest.mark.parametrize(
    ("more", "helper"),
    [({"logprobs": True}, b""), (HELD_BACK | {"return_token_ids": False}, b"python")],
)
def test_any_other_stream_can_move_to_0_14_0(stream, more, helper):
    assert all(READ_BY_0_14_0.fullmatch(event_id) for event_id, _ in stream(BODY | more, helper))


@pytest.mark.parametrize(("has_ids", "helper"), [(False, b"js"), (True, b"python")])
def test_a_helper_s_stream_can_move_to_0_14_0_only_between_pieces(stream, has_ids, helper):
    body = BODY | {"return_token_ids": has_ids, "n": 2}
    events = stream(body, helper)
    moves = [bool(READ_BY_0_14_0.fullmatch(event_id)) for event_id, _ in events]
    assert moves == [not streams.parse_event_id(event_id).events for event_id, _ in events]
    assert any(moves) and resumes_after_every_event(stream, body, helper, events)


def test_a_first_piece_that_0_14_0_began_is_not_divided_for_python_s_helper(stream):
    events = stream(body := BODY | {"max_tokens": 1})
    assert resumes_after_every_event(stream, body, b"python", events)
