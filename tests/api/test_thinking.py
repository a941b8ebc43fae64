"""Thinking is known by its position alone, and comes back apart from the answer."""

import json
from random import Random

import pytest

pytest.importorskip("llguidance")
pytest.importorskip("ml_dtypes")
from llguidance import LLTokenizer
from msgspec.json import encode

from ringserve.backends.sampling.matcher import compiled
from ringserve.backends.text.vocabulary import THINK_TAGS
from ringserve.cli.reference import answer
from ringserve.gateway.api.constraints import Constraint
from ringserve.gateway.api.events import Call, Content, Reasoning
from ringserve.gateway.api.grammar.answers import write
from ringserve.gateway.api.reading import Style
from ringserve.gateway.api.thinking import Thinking
from ringserve.gateway.api.tool_calls import Calling
from tests.api.answers import CALLS, TOOL, read
from tests.api.turns import OPENING, THINKS, choice, scripted, tools

TAGS = [("<think>", "</think>"), ("[THINK]", "[/THINK]")]
DRAFT = f'{OPENING}{{"unit": "K"}}}}</tool_call>'
"""A strict tool forbids this unit."""


@pytest.mark.parametrize("step", [1, 3, 1000])
@pytest.mark.parametrize(
    ("opened", "text", "thought", "content"),
    [
        (False, "<think>perhaps 7</think>12", "perhaps 7", "12"),
        (False, " \n<think>\na\n\nb\n</think>\n\n  12\n", "a\n\nb", "  12\n"),
        (False, "<think>\n\n</think>\n\n12", "", "12"),
        (False, "<think>cut </thi", "cut </thi", ""),
        (False, "<think>a <think> b</think>c</think><think>d", "a <think> b", "c</think><think>d"),
        (False, "So <think>a</think>b", "", "So <think>a</think>b"),
        (False, "a</think>b", "", "a</think>b"),
        (False, "\n <thin", "", "\n <thin"),
        (False, "\n\n12", "", "\n\n12"),
        (True, "\na < b</think>c", "a < b", "c"),
        (True, "a `</think>` b", "a `", "` b"),
        (True, "never closed", "never closed", ""),
    ],
)
def test_a_block_is_where_the_answer_begins_and_ends_at_the_first_closing_tag(
    opened, text, thought, content, step
):
    def shown(how):
        return read(text, Style(Thinking(opened=opened, shown=how)), step)

    said = [Content(content)] if content else []
    assert shown("apart") == ([Reasoning(thought)] if thought else []) + said
    assert shown("hidden") == said
    assert shown("inline") == [Content(text)]


@pytest.mark.parametrize("tags", TAGS)
@pytest.mark.parametrize("opened", [False, True])
@pytest.mark.parametrize("call_format", CALLS)
def test_a_grammar_holds_just_the_calls_that_are_returned(call_format, opened, tags):
    grammar = write(encode(Constraint((TOOL,))), call_format, opened, tags)
    matcher = compiled(LLTokenizer("byte"), grammar)
    style = Style(Thinking(tags, opened), Calling(call_format, frozenset("f")))
    words = [*tags * 4, f" `{tags[1]}`", "the ", "word", "\n- ", *"  \n`\"'.<[\xe9"]
    right, random, outcomes = CALLS[call_format], Random(1), set()

    def takes(text):
        copy, data = matcher.deep_copy(), list(text.encode())
        return copy.try_consume_tokens(data) == len(data) and copy.is_accepting()

    for _ in range(1500):
        text = "".join(random.choices(words, k=random.randint(1, 9)))
        assert takes(text + right), text
        is_held = not takes(text + right.replace("1", '"x"'))
        outcomes.add(is_held)
        for step in (1, 1000):
            events = read(text + right, style, step)
            assert any(isinstance(event, Call) for event in events) == is_held, text
    assert outcomes == {False, True}


@pytest.mark.parametrize("special", [False, True])
@pytest.mark.parametrize("tags", THINK_TAGS)
def test_thinking_comes_back_apart_also_if_its_tags_are_special_tokens(tmp_path, tags, special):
    script = ["<:>", tags[0], "perhaps 7", tags[1], "12"]
    model, whole = scripted(tmp_path, script, special=tags * special), "".join(script[1:])
    said = {"role": "assistant", "content": "12", "refusal": None}
    thought = {"reasoning": "perhaps 7", "reasoning_content": "perhaps 7"}
    for body in ({}, {"top_k": 1}, {"reasoning_format": "deepseek"}, {"separate_reasoning": True}):
        assert choice(model, **body)["message"] == said | thought
    for body in ({"include_reasoning": False}, {"reasoning_format": "hidden"}):
        assert choice(model, **body)["message"] == said
    for body in ({"separate_reasoning": False}, {"reasoning_format": "none"}):
        assert choice(model, **body)["message"] == said | {"content": whole}
    plain = answer(model, b'{"prompt": "<:>", "temperature": 0}', 8192, "m")
    assert json.loads(plain)["choices"][0]["text"] == whole


def test_thinking_that_the_prompt_opened_comes_back_apart(tmp_path):
    model = scripted(tmp_path, ["<think>", "Hm.", "</think>", "12"], template=THINKS)
    said = choice(model)["message"]
    assert (said.get("reasoning"), said["content"]) == ("Hm.", "12")
    cut = choice(model, max_tokens=1)
    assert (cut["message"]["reasoning"], cut["message"]["content"]) == ("Hm.", "")
    assert cut["finish_reason"] == "length"


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize("special", [False, True])
@pytest.mark.parametrize("opened", [False, True])
@pytest.mark.parametrize("tags", [TAGS[0], THINK_TAGS[-1]])
def test_a_draft_in_the_thinking_is_not_the_call(tmp_path, tags, opened, special, strict):
    call = f'{OPENING}{{"city": "Oslo"}}}}</tool_call>'
    script = ["<asked>", tags[0], DRAFT, tags[1], call]
    template = THINKS.replace("<think>", tags[0]) if opened else None
    model = scripted(tmp_path, script, template=template, special=tags * special)
    found = choice(model, tools=tools(strict=strict), parallel_tool_calls=False)
    [made] = found["message"]["tool_calls"]
    assert made["function"]["arguments"] == '{"city": "Oslo"}'
    assert (found["message"]["reasoning"], found["message"]["content"]) == (DRAFT, None)
    assert found["finish_reason"] == "tool_calls"


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize("known", [[], ["<think>"]])
@pytest.mark.parametrize(
    "lead",
    [
        "See `<think>`.",
        "See `<think>...</think>`.",
        'See "<think>".',
        "Voilà (<think>).",
        "See the <think> tag.",
        "First <think> must go.",
        "It has a stray <think>",
        "Well. <think>\nMaybe:",
        "See:\n- <think>",
    ],
)
def test_a_tag_after_the_answer_has_begun_swallows_no_call(tmp_path, lead, known, strict):
    forbidden, allowed = '{"unit": "K"}}</tool_call>', '{"unit": "°C"}}</tool_call>'
    script = ["<asked>", lead, OPENING, forbidden]
    model = scripted(tmp_path, script, [OPENING, forbidden], [OPENING, allowed], known)
    found = choice(model, tools=tools(strict=strict))
    assert (found["message"]["content"], found["finish_reason"]) == (lead, "tool_calls")
    assert ("°C" in found["message"]["tool_calls"][0]["function"]["arguments"]) == strict


@pytest.mark.parametrize(
    "tags", [("<|think|>", "<|/think|>"), ("<|REASONING_START|>", "<|REASONING_END|>")]
)
def test_special_thinking_tags_of_no_known_pair_keep_their_text(tmp_path, tags):
    script = ["<:>", tags[0], "perhaps 7", tags[1], "12"]
    said = choice(scripted(tmp_path, script, special=tags))["message"]
    assert said["content"] == "".join(script[1:])


@pytest.mark.parametrize("body", [{}, {"tools": tools(), "tool_choice": "none"}, {"stop": "<x>"}])
def test_any_special_token_but_the_end_has_its_text_if_that_is_asked_for(tmp_path, body):
    said = ["<|inner|>", "perhaps 7", "<|outer|>", "12"]
    model = scripted(tmp_path, ["<:>", *said], ["<asked>", *said], special=said[::2])
    for skip, content in ((True, "perhaps 712"), (False, "".join(said))):
        assert choice(model, skip_special_tokens=skip, **body)["message"]["content"] == content


@pytest.mark.parametrize("unused", ["[THINK]", "<reasoning>"])
def test_the_tags_that_the_template_spells_win_over_an_unused_token(tmp_path, unused):
    """As in a model that was taught to think after its vocabulary was made."""
    template = THINKS + "{% if add_generation_prompt %}\n\n{% endif %}"
    scripts = ["\n", DRAFT + "</think>No."], [unused]
    model = scripted(tmp_path, *scripts, template=template, special=[unused])
    said = choice(model, tools=tools())["message"]
    assert (said.get("reasoning"), said["content"], said.get("tool_calls")) == (DRAFT, "No.", None)
