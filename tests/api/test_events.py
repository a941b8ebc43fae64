"""An answer's events depend on its tokens alone, and every way to write them says the same."""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ringserve.backends.answer import Finish
from ringserve.gateway.api.completions import ChatEncoder, CompletionEncoder
from ringserve.gateway.api.events import Arguments, Call, Content, End, Reasoning, joined
from ringserve.gateway.api.ids import CompletionId
from ringserve.gateway.api.reading import Reader, Style
from ringserve.gateway.api.request import Ask
from ringserve.gateway.api.response import Heading
from ringserve.gateway.api.thinking import Thinking
from ringserve.gateway.api.tool_calls import Calling

CALL = '{"name": "f", "arguments": {"a": 1}}'
WORDS = [
    *("<think>", "</think>", "</thi", "nk>", "<tool_call>", "</tool_call>", "<tool"),
    *("[TOOL_CALLS]", "f[ARGS]", CALL, '{"name": "f", "arguments": ', "word", *' \n<[]{}",\\'),
]
FORMATS = st.sampled_from(["hermes", "mistral", "mistral_args", "llama3"])
STYLES = st.builds(
    Style,
    st.builds(Thinking, opened=st.booleans(), shown=st.sampled_from(["apart", "inline", "hidden"])),
    st.none() | st.builds(Calling, FORMATS, st.just(frozenset("f")), st.booleans()),
)
TOKENS = st.lists(st.sampled_from(WORDS), min_size=1, max_size=12)


def heading(style):
    return Heading(CompletionId("chat", 1, bytes(16), bytes(16)), "m", 3, 0, None, style)


def chunks(encoder, style, tokens):
    reader, data = Reader(style), b""
    for count, token in enumerate(tokens, 1):
        finish = Finish.END_TOKEN if count == len(tokens) else 0
        data += encoder.chunk(reader.read(token, finish), count, b"")
    *lines, done, _ = data.split(b"\n\n")
    assert done == b"data: [DONE]"
    return [json.loads(line.removeprefix(b"data: "))["choices"][0] for line in lines]


def whole(encoder, style, tokens):
    events = Reader(style).read("".join(tokens), Finish.END_TOKEN)
    return json.loads(bytes(encoder.whole(events, len(tokens), b"")))["choices"][0]


def test_events_come_in_the_order_in_which_the_model_wrote():
    text = f"<think>Hm.</think>First.<tool_call>{CALL}</tool_call>Then."
    style = Style(Thinking(), Calling("hermes", frozenset("f")))
    events = Reader(style).read(text, Finish.END_TOKEN)
    assert events == [
        Reasoning("Hm."),
        Content("First."),
        Call(0, events[2].id, "f"),
        Arguments(0, '{"a": 1}'),
        Content("Then."),
        End("tool_calls"),
    ]


@settings(max_examples=500, deadline=None, derandomize=True)
@given(STYLES, TOKENS)
def test_the_events_after_each_token_are_the_same_however_the_tokens_were_batched(style, tokens):
    reader, events = Reader(style), []
    for count, token in enumerate(tokens, 1):
        finish = Finish.END_TOKEN if count == len(tokens) else 0
        events += reader.read(token, finish)
        assert joined(events) == joined(Reader(style).read("".join(tokens[:count]), finish))


@settings(max_examples=500, deadline=None, derandomize=True)
@given(STYLES, TOKENS)
def test_a_chat_s_stream_adds_up_to_its_whole_answer(style, tokens):
    states = pytest.importorskip("openai.lib.streaming.chat._completions")
    streamed = chunks(ChatEncoder(heading(style), 0, Ask()), style, tokens)
    expected = whole(ChatEncoder(heading(style), 0, Ask()), style, tokens)
    message = {"refusal": None}
    for each in streamed:
        states.accumulate_delta(message, each["delta"])
    for call in message.get("tool_calls", ()):
        del call["index"]
    assert message == expected["message"]
    reasons = [each["finish_reason"] for each in streamed]
    assert reasons == [None] * (len(reasons) - 1) + [expected["finish_reason"]]


def test_a_plain_completion_is_its_text_and_nothing_else():
    tokens = ["<think>", "a", "</think>", "\n", CALL]
    streamed = chunks(CompletionEncoder(heading(Style()), 0, Ask()), Style(), tokens)
    assert [each["text"] for each in streamed] == tokens
    answer = whole(CompletionEncoder(heading(Style()), 0, Ask()), Style(), tokens)
    assert (answer["text"], answer["finish_reason"]) == ("".join(tokens), "stop")
