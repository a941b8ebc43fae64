"""Whatever a client makes of an answer can be sent back, also through a strict template."""

import itertools

import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from ringserve.gateway.api.errors import ApiError
from tests.api.turns import (
    HI,
    STRICT,
    THINKS,
    calling,
    choice,
    prompt,
    result,
    say,
    scripted,
    tools,
)
from tests.backends.models import CALLING_TEMPLATES

OUTCOMES = [
    [],
    [say("assistant", "ANSWER")],
    [say("assistant", "HALF"), say("assistant", "REST")],
    [say("assistant", None)],
    [{"role": "assistant", "reasoning_content": "Hm", "tool_calls": []}],
    [calling("a", arguments=None)],
    [calling("a", arguments='{"city": "Os')],
    [calling("a"), result("a", "FOUND")],
    [calling("a"), result("a", None)],
    [calling("a", "b"), result("b", "SECOND")],
    [calling("a", content="LOOKING"), result("a", "FOUND")],
    [calling("a"), result("a", "FOUND"), say("assistant", "DONE")],
]
"""What may be left of a turn when the user types again."""


@pytest.mark.parametrize(
    "opening",
    [[], [say("system", "BRIEF"), say("developer", "KIND")], [say("assistant", "WELCOME")]],
)
def test_any_interrupted_chat_reaches_a_strict_template_with_all_its_text(tmp_path, opening):
    model = scripted(tmp_path, ["<:>"], template=STRICT)
    for first, second in itertools.product(OUTCOMES, repeat=2):
        users = [say("user", text) for text in ("ONE", "TWO", "THREE")]
        chat = [*opening, users[0], *first, users[1], *second, users[2]]
        rest = prompt(model, chat, tools=tools())
        for text in filter(None, (message.get("content") for message in chat)):
            _, found, rest = rest.partition(text)
            assert found, chat


@pytest.mark.parametrize("call_format", CALLING_TEMPLATES)
def test_text_beside_a_call_comes_before_it_though_the_template_has_no_place_for_it(
    tmp_path, call_format
):
    model = scripted(tmp_path, ["<:>"], call_format=call_format)
    chat = [
        *HI,
        calling("a", content="LOOKING", arguments='{"city": "OSLO"}'),
        result("a", "FOUND"),
    ]
    text = prompt(model, chat, tools=tools())
    assert text.index("LOOKING") < text.index("OSLO") < text.index("FOUND")
    assert text.count("<|start|>user") == 1


@pytest.mark.parametrize(
    ("printed", "changed", "param"),
    [
        ("c.function.arguments | tojson", "'{}'", r"messages\[1\].tool_calls`, in its arguments"),
        ("tools | tojson", "tools[0].function.name", "tools`, in a description"),
        ("m.content", "m.content if m.role != 'assistant'", r"messages\[1\]`, whose role"),
    ],
)
def test_text_that_no_form_brings_out_is_refused_by_name(tmp_path, printed, changed, param):
    template = CALLING_TEMPLATES["mistral_args"].replace(printed, changed)
    chat = [*HI, calling("a", content="LOOKING", arguments='{"city": "X"}'), result("a", "FOUND")]
    with pytest.raises(ApiError, match=f"would leave out `{param}"):
        prompt(scripted(tmp_path, ["<:>"], template=template), chat, tools=tools(description="D"))


@pytest.mark.parametrize("thinking", ["", "<think>Hm.</think>"])
@pytest.mark.parametrize("special", [(), ("<think>", "</think>")])
def test_a_template_drops_past_thinking_but_no_text_before_a_later_tag(tmp_path, thinking, special):
    template = CALLING_TEMPLATES["hermes"].replace("m.content", "m.content.split('</think>')[-1]")
    model = scripted(tmp_path, ["<think>", "</think>"], template=template, special=special)
    said = "End with </think>, and begin with <think>."
    text = prompt(model, [*HI, say("assistant", thinking + said), *HI])
    assert f"assistant<:>{said}<|end|>" in text


def test_inline_thinking_that_the_prompt_opened_is_thinking_when_it_is_sent_back(tmp_path):
    template = THINKS.replace("m.content", "m.content.split('</think>')[-1]")
    model = scripted(tmp_path, ["<think>", "Hm.", "</think>", "12"], template=template)
    inline = {"separate_reasoning": False}
    chat = [*HI, choice(model, **inline)["message"], *HI]
    assert chat[1]["content"] == "Hm.</think>12"
    assert "assistant<:>12<|end|>" in prompt(model, chat, **inline)
    chat = [*HI, say("assistant", "Use </think> 12"), *HI]
    assert "assistant<:>Use </think> 12<|end|>" in prompt(model, chat), "this one mentions the tag"


def test_an_answer_is_not_cut_at_the_thinking_of_the_one_that_it_is_joined_with(tmp_path):
    template = STRICT.replace("{{ m.content }}", "{{ m.content.split('</think>')[-1] }}")
    model = scripted(tmp_path, ["<:>"], template=template)
    answers = [say("assistant", f"<think>Hm.</think>{text}") for text in ("HALF", "REST")]
    text = prompt(model, [*HI, *answers, *HI])
    assert 0 < text.find("HALF") < text.find("REST")


def test_a_chat_that_a_template_takes_as_it_is_stays_so(tmp_path):
    text = prompt(scripted(tmp_path, ["<:>"]), HI * 2)
    assert text.count("<|start|>user") == 2


def test_a_chat_that_no_form_fits_is_refused_with_the_template_s_reason(tmp_path):
    model = scripted(tmp_path, ["<:>"], template=STRICT)
    with pytest.raises(ApiError, match="turns must alternate"):
        prompt(model, [*HI, say("function", "Late."), *HI])


@pytest.mark.parametrize(
    "part",
    [
        {"type": "thinking", "thinking": "BECAUSE"},
        {"type": "reasoning", "reasoning": "BECAUSE"},
        {"type": "reasoning", "text": "BECAUSE"},
    ],
)
def test_thinking_that_a_client_keeps_as_a_part_is_reasoning(tmp_path, part):
    template = CALLING_TEMPLATES["hermes"] + "{{ messages[-1].reasoning_content }}"
    model = scripted(tmp_path, ["<:>"], template=template)
    as_part = say("assistant", [part, {"type": "text", "text": "No."}])
    as_field = say("assistant", "No.", reasoning="BECAUSE")
    assert prompt(model, [*HI, as_part]) == prompt(model, [*HI, as_field])
    assert prompt(model, [*HI, as_part]).endswith("BECAUSE")
