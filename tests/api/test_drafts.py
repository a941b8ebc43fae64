"""Thinking holds no call, also where it comes late, is continued, or meets a grammar."""

import json
import re
from random import Random

import pytest

pytest.importorskip("llguidance")
pytest.importorskip("ml_dtypes")

from ringserve.gateway.api.anthropic.request import parse
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.events import Arguments
from ringserve.gateway.api.prompt import prepare
from ringserve.gateway.api.reading import Style
from ringserve.gateway.api.thinking import Thinking
from ringserve.gateway.api.tool_calls import Calling
from tests.api.answers import CALLS, TOOL, by_chat, by_messages, read, sent
from tests.api.conversations import NAMES, TEMPLATES, prepared, tokenizer_of
from tests.api.grammars import compiled, takes
from tests.api.turns import HI, THINKS, prompt, say, scripted

MARKED = ["hermes", "mistral", "mistral_args"]
CONTINUES = {"continue_final_message": True, "separate_reasoning": False}
OFFERED = CALLS | {"llama3": CALLS["llama3"].replace('"f"', f'"{NAMES[0]}"')}
"""Llama's JSON is a call only if it names one of the request's tools."""


@pytest.mark.parametrize("one_call", [False, True])
@pytest.mark.parametrize("call_format", MARKED)
def test_a_grammar_lets_a_model_reject_a_draft_and_holds_each_call_that_is_made(
    call_format, one_call
):
    matcher = compiled(None, call_format, functions=(TOOL,), one_call=one_call)
    right, random = CALLS[call_format], Random(1)
    wrong = right.replace("1", '"x"')
    draft = f"Well.<think>{right}\nNo, too risky.</think>"
    assert takes(matcher, draft + "I will not.") and takes(matcher, draft + right)
    assert not takes(matcher, draft + wrong)
    style = Style(Thinking(), Calling(call_format, frozenset("f"), one_call))
    for _ in range(1500):
        text = "".join(random.choices(["<think>", "</think>", "So ", right, wrong], k=5))
        if takes(matcher, text):
            made = [event.text for event in read(text, style, 7) if isinstance(event, Arguments)]
            assert set(made) <= {'{"a":1}'} and len(made) <= (1 if one_call else 5), text


def calls_after(tokenizer, begun, rest):
    asked = prepared(tokenizer, "chat", [*HI, {"role": "assistant", "content": begun}], **CONTINUES)
    return len(by_chat(*sent(*asked, [rest.encode()]))[2])


@pytest.mark.parametrize(
    "name",
    sorted(
        {"qwen3", "qwen3_thinking_2507", "mistral_medium_3_5", "llama3_1"} & TEMPLATES.keys()
        | {f"own_{call_format}" for call_format in CALLS}
    ),
)
def test_thinking_that_is_continued_from_any_place_holds_no_call(tmp_path, name):
    tokenizer = tokenizer_of(tmp_path, name)
    (think, thought), call = tokenizer.think_tags, OFFERED[tokenizer.call_format]
    is_opened = prepared(tokenizer, "chat", HI)[1].style.thinking.opened
    for lead in [""] if is_opened else [think, f"Well.{think}"]:
        text = f"{lead}\nI could, \ufb01nally, {call} but no.{thought}"
        for cut in range(1, text.index(thought) + 1):
            assert calls_after(tokenizer, text[:cut], text[cut:] + "No.") == 0, text[:cut]
            if tokenizer.call_format in MARKED:
                assert calls_after(tokenizer, text[:cut], text[cut:] + call) == 1, text[:cut]


def test_thinking_that_the_prompt_opened_is_continued_after_that_prompt(tmp_path):
    tokenizer = scripted(tmp_path, ["<:>"], template=THINKS).tokenizer
    first, again = (
        tokenizer.decode(prepared(tokenizer, "chat", chat, **more)[1].tokens.tolist())
        for chat, more in ((HI, {}), ([*HI, {"role": "assistant", "content": "Hm"}], CONTINUES))
    )
    assert again == first + "Hm"


def test_json_in_the_middle_of_a_continued_message_is_no_call(tmp_path):
    tokenizer, call = tokenizer_of(tmp_path, "own_llama3"), OFFERED["llama3"]
    assert by_chat(*sent(*prepared(tokenizer, "chat", HI), [call.encode()]))[2]
    assert calls_after(tokenizer, "Never send", call) == 0


def test_a_required_call_cannot_continue_thinking(tmp_path):
    chat = [*HI, {"role": "assistant", "content": "<think>Hm"}]
    with pytest.raises(ApiError, match="must begin one"):
        prepared(
            tokenizer_of(tmp_path, "own_hermes"), "chat", chat, tool_choice="required", **CONTINUES
        )


def test_a_continued_mention_opens_no_thinking_wherever_it_was_cut(tmp_path):
    tokenizer, text = tokenizer_of(tmp_path, "own_hermes"), "It opens with: <think> and goes on."
    for cut in range(1, len(text)):
        chat = [*HI, {"role": "assistant", "content": text[:cut]}]
        asked = prepared(tokenizer, "chat", chat, continue_final_message=True)
        assert by_chat(*sent(*asked, [text[cut:].encode()]))[:2] == ("", text[cut:])


def test_continued_thinking_keeps_the_line_breaks_at_its_cut(tmp_path):
    chat = [*HI, {"role": "assistant", "content": "<think>One."}]
    asked = prepared(
        tokenizer_of(tmp_path, "own_hermes"), "chat", chat, continue_final_message=True
    )
    assert by_chat(*sent(*asked, [b"\n\nTwo.</think>\n\n3"]))[:2] == ("\n\nTwo.", "3")


@pytest.mark.parametrize("apart", [False, True])
@pytest.mark.parametrize(
    "text",
    [
        "Well.<think>So a </b.</think>12",
        "Well. <think>\nSo.</think>12",
        "<think>So.</think></12",
        "<think>\nSo a </b.</think>12",
        "Well.<think> is a tag.",
        "Well.<thin>",
    ],
)
def test_a_message_that_is_cut_within_a_tag_goes_on_with_nothing_lost_or_repeated(
    tmp_path, text, apart
):
    def answer(cut):
        chat = [*HI, {"role": "assistant", "content": text[:cut]}]
        asked = prepared(tokenizer, "chat", chat, **CONTINUES | {"separate_reasoning": apart})
        return by_chat(*sent(*asked, [each.encode() for each in text[cut:]]))[:2]

    tokenizer = tokenizer_of(tmp_path, "own_hermes")
    block = re.match(r"<think>\n?(.*)</think>", text) if apart else None
    for cut in range(1, len(text)):
        rest = "", text[cut:]
        if block:
            said = text[cut : block.start()] + text[max(cut, block.end()) :]
            rest = text[max(cut, block.start(1)) : block.end(1)], said
        assert answer(cut) == rest, text[:cut]


@pytest.mark.parametrize(
    "name", sorted({"qwen3", "qwen3_thinking_2507", "own_hermes"} & TEMPLATES.keys())
)
def test_a_message_that_was_cut_in_its_thinking_block_goes_on_thinking(tmp_path, name):
    def asked(*blocks, kind="adaptive"):
        begun = [{"role": "assistant", "content": blocks}] * bool(blocks)
        body = {"messages": HI + begun, "max_tokens": 9, "thinking": kind and {"type": kind}}
        ask = parse(json.dumps(body).encode())
        return ask, prepare(ask, tokenizer, 8192, bytes(16))

    tokenizer = tokenizer_of(tmp_path, name, *["<think>"] * (name == "own_hermes"))
    block = {"type": "thinking", "thinking": "So"}
    first, again = (tokenizer.decode(asked(*b)[1].tokens.tolist()) for b in ([], [block]))
    assert again.removeprefix(first) in ("So", "<think>So", "<think>\nSo")
    assert by_messages(*sent(*asked(block), [b"on.</think>12"]))[:2] == ("on.", "12")
    assert not asked(block, {"type": "text", "text": "1"})[1].style.thinking.opened
    assert not asked(block, kind="disabled")[1].style.thinking.opened
    assert not asked(block, kind=None)[1].style.thinking.opened


@pytest.mark.parametrize(
    ("switch", "effort", "goes_on"),
    [
        ("{% if thinking %}End your thought with </think>.{% endif %}", None, False),
        ("{% if thinking %}End your thought with </think>.{% endif %}", "high", True),
    ],
)
def test_a_thinking_block_stays_open_only_if_the_model_thinks(tmp_path, switch, effort, goes_on):
    template = switch + "{% for each in messages %}{{ each.content }}{% endfor %}"
    model = scripted(tmp_path, ["<:>"], template=template)
    begun = {"role": "assistant", "content": [{"type": "thinking", "thinking": "So"}]}
    text = prompt(model, [*HI, begun], continue_final_message=True, reasoning_effort=effort)
    assert text.endswith("<think>So") == goes_on


@pytest.mark.parametrize(
    ("known", "before", "words"),
    [([], [], "no thinking tags"), (["<think>"], [{"type": "text", "text": "Well."}], "follows")],
)
def test_a_thought_that_cannot_be_continued_is_refused(tmp_path, known, before, words):
    model = scripted(tmp_path, ["<:>", *known])
    begun = say("assistant", [*before, {"type": "thinking", "thinking": "So"}])
    with pytest.raises(ApiError, match=words) as refusal:
        prompt(model, [*HI, begun], continue_final_message=True, reasoning_effort="high")
    assert (refusal.value.status, refusal.value.param) == (400, "continue_final_message")


@pytest.mark.parametrize("thinking", [None, {"type": "disabled"}])
def test_a_thought_that_the_template_drops_leaves_the_prompt_as_it_was(tmp_path, thinking):
    def asked(*more):
        body = {"messages": [*HI, *more], "max_tokens": 9, "thinking": thinking}
        ready = prepare(parse(json.dumps(body).encode()), tokenizer, 8192, bytes(16))
        return tokenizer.decode(ready.tokens.tolist()), ready.style.thinking.opened

    template = "{% for m in messages %}[{{ m.role }}]{{ m.content }}{% endfor %}"
    template += "{% if add_generation_prompt %}[assistant]<think>\n{% endif %}"
    tokenizer = scripted(tmp_path, ["<:>"], template=template).tokenizer
    begun = {"role": "assistant", "content": [{"type": "thinking", "thinking": "So"}]}
    assert asked(begun) == asked()


@pytest.mark.parametrize(
    "cut",
    [
        {"content": "", "reasoning_content": "So"},
        {"content": None, "reasoning": "So"},
        {"content": [{"type": "thinking", "thinking": "So"}, {"type": "text", "text": ""}]},
    ],
)
def test_a_chat_whose_reasoning_the_template_drops_begins_afresh(tmp_path, cut):
    template = "{% for m in messages %}[{{ m.role }}]{{ m.content }}{% endfor %}"
    template += "{% if add_generation_prompt %}[assistant]<think>\n{% endif %}"
    model = scripted(tmp_path, ["<:>"], template=template)
    continued = prompt(model, [*HI, {"role": "assistant", **cut}], continue_final_message=True)
    assert continued == prompt(model, HI)
