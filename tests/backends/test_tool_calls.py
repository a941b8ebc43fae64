"""Tool calls are found in an answer's text, however that text is divided."""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ringserve.backends.answer import Finish
from ringserve.gateway.api.events import Arguments, Call, Content
from ringserve.gateway.api.reading import Reader, Style
from ringserve.gateway.api.thinking import Thinking
from ringserve.gateway.api.tool_calls import Calling, CallParser

ARGUMENTS = r'{"a": {"b": "}\" </tool_call> \\"}, "c": [1, {}]}'
CALL = '{"name": "f", "arguments": ' + ARGUMENTS + "}"
F = ("f", ARGUMENTS)


def parsed(call_format, pieces, one_call=False, or_json=False, opened=False):
    calling = Calling(call_format, frozenset("fg"), one_call, or_json=or_json)
    reader, content, calls = Reader(Style(Thinking(opened=opened, shown="inline"), calling)), "", []
    for number, piece in enumerate(pieces, 1):
        for event in reader.read(piece, Finish.END_TOKEN if number == len(pieces) else 0):
            if isinstance(event, Content):
                content += event.text
            elif isinstance(event, Call):
                calls.append((event.name, ""))
            elif isinstance(event, Arguments):
                assert event.index == len(calls) - 1
                calls[-1] = (calls[-1][0], calls[-1][1] + event.text)
    return content, calls


@pytest.mark.parametrize(
    ("call_format", "text", "content", "calls"),
    [
        ("hermes", f"<tool_call>\n{CALL}\n</tool_call>", "", [F]),
        ("hermes", f"a < b.\n\n<tool_call>{CALL}</tool_call>\n<tool_call>{CALL}", "a < b.", [F, F]),
        ("hermes", f"<tool_call>{CALL}</tool_call>\nDone. ", "Done. ", [F]),
        ("hermes", '<tool_call>{"arguments": {"x": 1}, "name": "g"}', "", [("g", '{"x": 1}')]),
        ("hermes", '<tool_call>{"name": "g"}</tool_call>', "", [("g", "{}")]),
        ("hermes", '<tool_call>{"name": "g", "arguments": "{}"}', "", [("g", "{}")]),
        ("hermes", '<tool_call>{"name": "g", "arguments": {}\n</tool_call>', "", [("g", "{}")]),
        ("hermes", '<tool_call>{"name": "g", "arguments": {"cut', "", [("g", '{"cut')]),
        ("hermes", "Write <tool_call> first, or <tool_", None, []),
        ("hermes", '<tool_call>{"no": "name"}</tool_call>', None, []),
        ("hermes", '<tool_call>\n{"na', None, []),
        ("hermes", CALL, None, []),
        ("mistral", f'[TOOL_CALLS] [{CALL[:-1]}, "id": "abc"}}, {CALL}]', "", [F, F]),
        ("hermes", f"\n<think><tool_call>{CALL}</tool_call>?</think>\nNo.", None, []),
        ("hermes", f"<think><tool_call>{CALL}", None, []),
        (
            "hermes",
            f"<think><tool_call>{{}}</think>\n<tool_call>{CALL}",
            "<think><tool_call>{}</think>",
            [F],
        ),
        ("hermes", f"a <think><tool_call>{CALL}", "a <think>", [F]),
        ("hermes", f"<think></think><think><tool_call>{CALL}", "<think></think><think>", [F]),
        (
            "hermes",
            'a <think> <tool_call>{"name": "f", "arguments": {"find": "</think>"}}</tool_call>',
            "a <think>",
            [("f", '{"find": "</think>"}')],
        ),
        ("hermes", f"a <think>b</think> <tool_call>{CALL}", "a <think>b</think>", [F]),
        (
            "hermes",
            f"<tool_call>{CALL}</tool_call><think><tool_call>{CALL}",
            "<think>",
            [F, F],
        ),
        (
            "mistral_args",
            "[TOOL_CALLS] <think> { [TOOL_CALLS]f[ARGS]{}",
            "[TOOL_CALLS] <think> {",
            [("f", "{}")],
        ),
        ("hermes", '<tool_call>{"name": "no name", "arguments": {}}', None, []),
        ("llama3", f"<think>{CALL}</think>\n{CALL}", f"<think>{CALL}</think>", [F]),
        (
            "mistral_args",
            f"Hm.[TOOL_CALLS]f[ARGS]{ARGUMENTS}[TOOL_CALLS]g[CALL_ID]a1[ARGS] {{}}",
            "Hm.",
            [F, ("g", "{}")],
        ),
        ("mistral_args", "[TOOL_CALLS] is a {word}", None, []),
        ("mistral", "[1] and [TOOL] ", None, []),
        ("llama3", " " + CALL.replace("arguments", "parameters"), "", [F]),
        ("llama3", f"{CALL}; {CALL}", "", [F, F]),
        ("llama3", '{"type": "function", "name": "g", "parameters": {}}', "", [("g", "{}")]),
        ("llama3", '{"name": "Ann", "parameters": {}}', None, []),
        ("llama3", f"Like this: {CALL}", None, []),
    ],
)
def test_calls_are_told_from_content(call_format, text, content, calls):
    expected = (text if content is None else content, calls)
    assert parsed(call_format, [text]) == parsed(call_format, list(text)) == expected


@pytest.mark.parametrize(
    ("call_format", "text", "calls"),
    [
        ("mistral_args", '["[TOOL_CALLS]f[ARGS]{}"]', []),
        ("mistral_args", "[TOOL_CALLS]f[ARGS]{}[TOOL_CALLS]g[ARGS]{}", [("f", "{}"), ("g", "{}")]),
        ("mistral", f"[TOOL_CALLS][{CALL}]", [F]),
        ("hermes", f"<tool_call>{CALL}</tool_call>", [F]),
        ("hermes", CALL, []),
        ("llama3", '{"name": "f"}', []),
        ("llama3", '{"name": "f", "age": 3}', []),
        ("llama3", '{"name": "Ann", "parameters": {}}', []),
        ("llama3", CALL, []),
        ("llama3", CALL.replace("arguments", "parameters"), [F]),
    ],
)
def test_an_answer_in_json_is_never_read_as_a_call(call_format, text, calls):
    for pieces in ([text], list(text)):
        assert parsed(call_format, pieces, or_json=True) == ("" if calls else text, calls)


def test_arguments_are_released_as_they_come():
    parser = CallParser(Calling("hermes", frozenset("f")))
    call, first = parser.feed('<tool_call>{"name": "f", "arguments": {"a', False)
    [second] = parser.feed('": 1', False)
    assert (call.name, first.text + second.text) == ("f", '{"a": 1')


def test_only_the_first_call_is_kept_if_one_is_asked_for():
    assert parsed("hermes", [f"<tool_call>{CALL}</tool_call>" * 2], one_call=True) == ("", [F])


def test_thinking_that_the_prompt_has_opened_holds_no_call():
    thought = f"<tool_call>{CALL}</think>"
    found = parsed("hermes", [thought + '<tool_call>{"name": "g"}'], one_call=True, opened=True)
    assert found == (thought, [("g", "{}")])


WORDS = [
    "<think>",
    "</think>",
    "f[ARGS]",
    "<tool_call>",
    "</tool_call>",
    "[TOOL_CALLS]",
    CALL,
    json.dumps({"name": "g"}),
]
WORDS += [*' \n<[]{}",\\x', "<tool", '{"name": "f", "arguments": ']


@settings(max_examples=1000, deadline=None)
@given(
    st.sampled_from(["hermes", "mistral", "mistral_args", "llama3"]),
    st.lists(st.sampled_from(WORDS), min_size=1),
)
def test_any_division_of_any_text_gives_the_same_result(call_format, words):
    text = "".join(words)
    content, calls = parsed(call_format, [text])
    assert (content, calls) == parsed(call_format, words) == parsed(call_format, list(text))
    assert calls or content == text
