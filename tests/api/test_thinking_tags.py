"""Seeded texts full of thinking tags, read by the parser, by the grammar and by version 3."""

from random import Random

import pytest

pytest.importorskip("llguidance")
from llguidance import LLTokenizer
from msgspec.json import encode

from ringserve.api.constraints import Constraint, Function
from ringserve.api.grammar.answers import write
from ringserve.api.tool_calls import CallParser
from ringserve.backends.features import NEWEST
from ringserve.backends.llama.matcher import compiled

CALLS = {
    "hermes": '<tool_call>{"name": "f", "arguments": {"a":1}}</tool_call>',
    "mistral": '[TOOL_CALLS][{"name": "f", "arguments": {"a":1}}]',
    "mistral_args": '[TOOL_CALLS]f[ARGS]{"a":1}',
}
CALL = CALLS["hermes"]
TOOL = Function("f", {"properties": {"a": {"type": "integer"}}}, strict=True)
WORDS = [
    *["<think>"] * 5,
    *["</think>"] * 3,
    *[" `<think>...</think>`", " `</think>`", "the ", " a ", "word", "\n- ", "...", "\u2026", " `"],
    *"  \n`\"',.:(<[\xe9\u3002",
]
TEXTS = 1500
every_model = pytest.mark.parametrize("knows", [False, True])
every_prompt = pytest.mark.parametrize("thinking", [False, True])
every_format = pytest.mark.parametrize("call_format", CALLS)


def texts():
    random = Random(1)
    for _ in range(TEXTS):
        yield "".join(random.choices(WORDS, k=random.randint(1, 9)))


def calls(text, call_format="hermes", *, knows=False, step=1000, **how):
    parser = CallParser(call_format, {"f"}, False, knows_thinking=knows, **how)
    for at in range(0, len(text), step):
        parser.feed(text[at : at + step], False)
    parser.feed("", True)
    return parser.calls


@every_model
@every_prompt
@every_format
def test_a_grammar_holds_just_the_calls_that_the_parser_returns(call_format, thinking, knows):
    grammar = write(encode(Constraint((TOOL,))), call_format, thinking, NEWEST, knows)
    matcher = compiled(LLTokenizer("byte"), grammar)
    right = CALLS[call_format]

    def takes(text):
        copy, data = matcher.deep_copy(), list(text.encode())
        return copy.try_consume_tokens(data) == len(data) and copy.is_accepting()

    for text in texts():
        assert takes(text + right), text
        is_held = not takes(text + right.replace("1", '"x"'))
        for step in (1, 1000):
            how = {"knows": knows, "thinking": thinking, "masked": True, "step": step}
            assert calls(text + right, call_format, **how) == is_held, text


@every_model
@every_prompt
@every_format
def test_with_no_grammar_only_a_later_closing_tag_takes_a_call_of_version_3(
    call_format, thinking, knows
):
    how = {"knows": knows, "thinking": thinking}
    for text in texts():
        text += f" {CALLS[call_format]}"
        found = calls(text, call_format, **how)
        assert calls(text, call_format, step=1, **how) == found, text
        assert found >= calls(text, call_format, version=3, **how), text


@pytest.mark.parametrize("masked", [False, True])
def test_a_quoted_block_neither_swallows_a_call_nor_frees_a_draft(masked):
    assert calls(f"It has `<think>...</think>` in it.\n{CALL}", masked=masked)
    for quote in ("`<think>...</think>`", "`</think>`"):
        assert not calls(f"<think>I use {quote}.\n{CALL} No.</think>No.", masked=masked)


@pytest.mark.xfail(strict=True, reason="a mask cannot wait to see whether a block is closed")
@pytest.mark.parametrize("text", ["It has a stray <think>\n", "<think> opens, `</think>` ends.\n"])
def test_a_strict_tool_s_call_follows_a_mention_that_looks_like_an_open_block(text):
    assert calls(text + CALL, masked=True)
