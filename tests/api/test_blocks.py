"""Answers of `/v1/responses` and `/v1/messages`, from a gateway's core to the stock clients."""

import json
import re
from random import Random
from unittest.mock import Mock

import anthropic
import httpx2
import openai
import pytest
from msgspec.structs import replace

from ringserve.backends.answer import Ending
from ringserve.gateway import placing
from ringserve.gateway.api.endpoints import APIS
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.prompt import prepare
from ringserve.gateway.api.request import PLAIN
from ringserve.gateway.api.tool_calls import Calling
from ringserve.gateway.arrivals import resuming
from ringserve.gateway.instructions import Begin, Text
from ringserve.gateway.reply import Reply
from ringserve.gateway.requests import Arrival
from ringserve.protocol.sessions import Ended, Resume
from tests.gateway.rig import SERVING, Client, Rig, load

BODIES = {
    "responses": {"model": "m", "input": "Hi", "max_output_tokens": 5000},
    "messages": {"model": "m", "messages": [{"role": "user", "content": "Hi"}], "max_tokens": 5000},
}
OPTIONS = {
    "responses": {"stop": ["STOP"]},
    "messages": {"stop_sequences": ["STOP", "other"], "thinking": {"type": "adaptive"}},
}
OPENING, CLOSING = b'<tool_call>{"name": "f", "arguments": {"a": "', b'"}}</tool_call>'
THINKS = [b"<think>", b"\nHm", b".</thi", b"nk>\n\n"]
PHRASES = [[b"100%b"], [b'"\n\n'], [b"\xc3", b"\xa9"], [b"ST"], [b"OP"], [OPENING, b"%d", CLOSING]]
each_api = pytest.mark.parametrize("api", BODIES)


@pytest.fixture(autouse=True)
def calls_are_read(monkeypatch):
    def calling(ask, *work):
        prompt = prepare(replace(ask, extras=PLAIN), *work)
        return replace(prompt, style=replace(prompt.style, calling=Calling("hermes", frozenset())))

    monkeypatch.setattr(placing, "prepare", calling)


class Exchange(Rig):
    """One request, which a ring answers with these tokens."""

    def __init__(self, api, tokens, after=None, ends=True, **changes):
        super().__init__(load(1, a=SERVING), seed=bool(after))
        self.pieces = []
        ask = APIS[api].parse(json.dumps(BODIES[api] | OPTIONS[api] | changes).encode())
        arrival = Arrival(1, "t", ask, 5.0)
        arrival = resuming(arrival, after) if after else arrival
        connection = Mock(stream=self._write, end_stream=self._write, current=Mock(headers={}))
        self.reply = Reply(connection, arrival, Mock(), lambda _: True)
        self.clients[1] = Client(1)
        self.call("arrived", arrival)
        for asked in self.sent[Resume]:
            self.hear(Ended(asked.ring, asked.session, "not_held"))
        ending = Ending(self.core.answers.requests[1].draft.prompt.options)
        for index, token in enumerate(tokens):
            finish = ending.judge(token, ends and index == len(tokens) - 1)
            self.give(self.opens[-1], index, token, finish, cached=2)
            if finish:
                break

    @property
    def data(self):
        return b"".join(data for data, _ in self.pieces)

    @property
    def events(self):
        """The id and the data of each."""
        found = re.findall(rb"id: (.*)\nevent: (.*)\ndata: (.*)\n\n", self.data)
        assert len(found) == self.data.count(b"\n\n")
        assert all(json.loads(data)["type"] == name.decode() for _, name, data in found)
        return [(event_id, json.loads(data)) for event_id, _, data in found]

    def _write(self, data, tokens=0):
        self.pieces.append((data, tokens))

    def _tell(self, client, instruction):
        super()._tell(client, instruction)
        if isinstance(instruction, Begin):
            self.reply.begin(instruction.heading, instruction.known)
        elif isinstance(instruction, Text):
            self.reply.add(instruction)


def whole(api, tokens, **changes):
    return json.loads(Exchange(api, tokens, **changes).data)


def stock(api, data, kind="text/event-stream"):
    """That API in its stock client, which gets this response and checks it against its types."""
    response = httpx2.Response(200, headers={"content-type": kind}, content=data)
    http = httpx2.Client(transport=httpx2.MockTransport(lambda _: response))
    options = {"base_url": "http://any", "api_key": "k", "_strict_response_validation": True}
    client = (openai.OpenAI if api == "responses" else anthropic.Anthropic)(
        http_client=http, **options
    )
    return getattr(client, api)


def answers_of_all_kinds(count):
    random = Random(1)
    for _ in range(count):
        phrases = [THINKS * random.randint(0, 1), *random.choices(PHRASES, k=random.randint(0, 5))]
        yield [token for phrase in phrases for token in phrase] + [b""]


def given(value):
    """Without the nulls, some of which a client adds."""
    if isinstance(value, dict):
        return {name: given(each) for name, each in value.items() if each is not None}
    return list(map(given, value)) if isinstance(value, list) else value


@each_api
def test_a_stream_adds_up_to_the_whole_answer_in_the_stock_client(api):
    for tokens in answers_of_all_kinds(40):
        body, stream = (Exchange(api, tokens, stream=each).data for each in (False, True))
        answer = stock(api, body, "application/json").create(**BODIES[api])
        with stock(api, stream).stream(**BODIES[api]) as events:
            deltas = [each.delta for each in events if each.type.endswith(".delta")]
            final = (
                events.get_final_response() if api == "responses" else events.get_final_message()
            )
        if api == "responses":
            texts = (getattr(i, "arguments", None) or i.content[0].text for i in answer.output)
            assert "".join(deltas) == "".join(texts)
        assert given(final.to_dict(warnings=False)) == given(json.loads(body))


@each_api
def test_a_stream_is_resumed_exactly_after_any_event(api):
    for tokens in answers_of_all_kinds(15):
        events = Exchange(api, tokens, stream=True).events
        for count, (event_id, _) in enumerate(events, 1):
            assert Exchange(api, tokens, event_id, stream=True).events == events[count:]


def test_events_are_numbered_on_across_a_resend_and_into_an_error():
    first = Exchange("responses", [b"a", b"b", b"c"], ends=False, stream=True).events
    rest = Exchange("responses", [b"a", b"b", b"c", b"d"], first[-1][0], ends=False, stream=True)
    rest.reply.fail(ApiError("stalled", "too slow"))
    events = [data for _, data in first + rest.events]
    assert [each["sequence_number"] for each in events] == list(range(9))
    assert (events[-2]["delta"], events[-1]["code"]) == ("d", "stalled")


@each_api
@pytest.mark.parametrize("tokens", [[], [b"a"]], ids=["after an early 200", "after some text"])
def test_an_error_in_a_stream_raises_in_the_stock_client(api, tokens):
    exchange = Exchange(api, tokens, ends=False, stream=True)
    exchange.reply.keep_alive()
    exchange.reply.fail(ApiError("stalled", "too slow"))
    with pytest.raises((openai.APIError, anthropic.APIError), match="too slow"):
        list(stock(api, exchange.data).create(**BODIES[api], stream=True))


def test_a_response_has_an_item_for_each_part_of_the_answer_in_order():
    call = OPENING.replace(b'"f"', b'"maps.f"')
    tools = [{"type": "namespace", "name": "maps", "tools": [{"type": "function", "name": "f"}]}]
    answer = whole("responses", [*THINKS, b"So", call, CLOSING, b"Done", b""], tools=tools)
    thought, before, called, after = answer["output"]
    assert thought["content"] == [{"type": "reasoning_text", "text": "Hm."}]
    assert [each["content"][0]["text"] for each in (before, after)] == ["So", "Done"]
    assert (called["namespace"], called["name"], called["arguments"]) == ("maps", "f", '{"a": ""}')
    assert len({item["id"] for item in answer["output"]}) == 4
    assert (answer["status"], answer["tools"], answer["store"]) == ("completed", tools, False)
    assert answer["usage"] == {
        "input_tokens": 3,
        "input_tokens_details": {"cached_tokens": 2, "cache_write_tokens": 0},
        "output_tokens": 9,
        "output_tokens_details": {"reasoning_tokens": 4},
        "total_tokens": 12,
    }


def test_a_message_has_a_block_for_each_part_of_the_answer_in_order():
    answer = whole("messages", [*THINKS, b"So", OPENING, CLOSING, b"Done", b""])
    thought, before, called, after = answer["content"]
    assert (thought["thinking"], before["text"], after["text"]) == ("Hm.", "So", "Done")
    assert (called["name"], called["input"], answer["stop_reason"]) == ("f", {"a": ""}, "tool_use")
    assert answer["usage"] == {
        "input_tokens": 1,
        "cache_read_input_tokens": 2,
        "cache_creation_input_tokens": 0,
        "output_tokens": 9,
        "output_tokens_details": {"thinking_tokens": 4},
    }


def test_a_call_that_is_cut_off_does_not_look_whole():
    tokens = [OPENING, b"x", b"y", CLOSING]
    response = whole("responses", tokens, max_output_tokens=2)
    assert [response["status"], response["output"][0]["status"]] == ["incomplete"] * 2
    assert response["incomplete_details"] == {"reason": "max_output_tokens"}
    message = whole("messages", tokens, max_tokens=2)
    assert message["content"][0]["input"] == {"invalid_json": '{"a": "x'}
    assert message["stop_reason"] == "max_tokens"


@pytest.mark.parametrize(
    ("tokens", "reason", "sequence"),
    [([b"a", b""], "end_turn", None), ([b"aST", b"OP", b"b"], "stop_sequence", "STOP")],
)
def test_a_message_says_what_ended_it(tokens, reason, sequence):
    answer = whole("messages", tokens)
    assert answer["content"] == [{"type": "text", "text": "a"}]
    assert (answer["stop_reason"], answer["stop_sequence"]) == (reason, sequence)


def test_a_limit_beyond_the_context_lets_the_answer_fill_it():
    context = Exchange("messages", []).core.rings.generations[1].context_tokens
    answer = whole("messages", [b"a"] * context, max_tokens=10**6)
    assert answer["stop_reason"] == "model_context_window_exceeded"
    assert answer["usage"]["output_tokens"] == context - 3


@each_api
def test_no_piece_of_a_body_is_billed_for_tokens_that_come_after_it(api):
    marks = [b"#"] * 300
    tokens = [
        b"<think>",
        *[b" \n #"] * 300,
        b"</think>",
        OPENING,
        *marks,
        CLOSING,
        *[b"   #"] * 300,
    ]
    *pieces, last = Exchange(api, tokens).pieces
    got = 0
    for data, billed in pieces:
        got += data.count(b"#")
        assert got - 4 <= sum(b"#" in token for token in tokens[:billed]) <= got
    assert got > 700 and last[1] == len(tokens)
