"""With thinking hidden, a block after the answer's start is left out too."""

from random import Random

import pytest
from msgspec.json import encode

from ringserve.backends.answer import Finish
from ringserve.backends.features import THINK, THOUGHT
from ringserve.gateway.api.endpoints import APIS
from ringserve.gateway.api.events import Arguments, Content, End, joined
from ringserve.gateway.api.reading import Reader, Style
from ringserve.gateway.api.thinking import Thinking
from ringserve.gateway.api.tool_calls import Calling
from tests.api.answers import CALLS, read
from tests.api.turns import HI, choice, say, scripted

HIDDEN = Style(Thinking(shown="hidden"))
WITH_TOOLS = Style(HIDDEN.thinking, Calling("hermes", frozenset("f")))


@pytest.mark.parametrize(
    ("text", "content"),
    [
        ("<think>a</think>One.<think>b</think>Two.", "One.Two."),
        ("<think>a</think>\n<think>\nb\n</think>\n\n12", "12"),
        ("Sure.\n<think>b `</think>\n\nOne.<think>c</think>\nTwo.", "Sure.\nOne.\nTwo."),
        ("a <think> b<think>c<think>d</think>e</think>", "a <think> be</think>"),
        (f"One.<think>b {CALLS['hermes']}</think>Two.", "One.Two."),
    ],
)
def test_a_second_block_of_thinking_is_hidden_too(text, content):
    for step in range(1, len(text) + 1):
        assert read(text, HIDDEN, step) == read(text, WITH_TOOLS, step) == [Content(content)]


@pytest.mark.parametrize(
    "text",
    [
        "Use `<think>why</think>`, or\n```\n<think>\nwhy\n</think>\n```",
        "It writes <think> and </think>, as in <think>...</think> or <think></think>.",
        'As in <think>why</think>, or "<think>why</think>".',
        "One.<think>A tag that is never closed.",
        "It ends in <think>",
        "``<think>why</think>``",
        "````md\n```\n<think>\nwhy\n</think>\n```\n````",
        "~~~\n<think>\nwhy\n</think>\n~~~",
    ],
)
def test_tags_that_an_answer_shows_stay_text(text):
    for step in range(1, len(text) + 1):
        assert read(text, HIDDEN, step) == [Content(text)]


def test_a_call_s_arguments_keep_their_tags_and_a_call_follows_the_text_before_it():
    arguments = '{"a": "<think>b</think>"}'
    text = f'See:<think>x <tool_call>{{"name": "f", "arguments": {arguments}}}</tool_call>'
    for step in (1, len(text)):
        said, _, given = read(text, WITH_TOOLS, step)
        assert (said, given) == (Content("See:<think>x"), Arguments(0, arguments))


def test_a_block_that_is_cut_short_is_hidden():
    assert Reader(HIDDEN).read("One.<think>b", Finish.LENGTH) == [Content("One."), End("length")]


def test_what_has_been_said_depends_on_the_text_alone():
    words, random = [THINK, THINK, THOUGHT, "\n", " ", "<", "`", "b", CALLS["hermes"]], Random(1)
    for _ in range(400):
        text, style = "".join(random.choices(words, k=9)), random.choice([HIDDEN, WITH_TOOLS])
        reader, said = Reader(style), []
        for end, character in enumerate(text, 1):
            said += reader.read(character, 0)
            assert joined(said) == Reader(style).read(text[:end], 0), text[:end]


def test_a_chat_that_spells_a_tag_gets_the_tags_back(tmp_path):
    model = scripted(tmp_path, ["<:>", "<think>a</think>", "So:<think>b", "</think>12"])
    asked = [say("user", "What does <think> do?")]
    found = (choice(model, chat, include_reasoning=False)["message"] for chat in (HI, asked))
    assert [each["content"] for each in found] == ["So:12", "So:<think>b</think>12"]


@pytest.mark.parametrize("max_tokens", [3, 4, 60])
def test_log_probabilities_spell_only_what_is_sent(tmp_path, max_tokens):
    script = ["<:>", "<think>a</think>", "Oné<thi", "nk>b", "c", "</think>2<think>d</think>3<", "!"]
    model = scripted(tmp_path, script)
    found = choice(model, include_reasoning=False, logprobs=True, max_tokens=max_tokens)
    spelled = b"".join(bytes(each["bytes"]) for each in found["logprobs"]["content"])
    content = "Oné23<!" if max_tokens == 60 else "Oné"
    assert spelled.decode() == found["message"]["content"] == content


@pytest.mark.parametrize(
    ("endpoint", "more", "hides"),
    [
        ("chat", {"include_reasoning": False}, True),
        ("chat", {"include_reasoning": False, "continue_final_message": True}, False),
        ("chat", {}, False),
        ("messages", {"thinking": {"type": "adaptive", "display": "omitted"}}, True),
        ("messages", {}, False),
    ],
)
def test_only_a_request_whose_text_can_differ_from_0_14_0_s_has_a_new_hash(endpoint, more, hides):
    chat = [*HI, say("assistant", "```")] if "continue_final_message" in more else HI
    ask = APIS[endpoint].parse(encode({"messages": chat, "max_tokens": 9} | more))
    assert (b"hides_later_thinking" in encode(ask.extras)) == hides
