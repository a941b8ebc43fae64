"""One conversation has one prompt, by any API. Two that mean different things never do."""

import json
import re
from itertools import count, groupby
from random import Random

import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from ringserve.backends.interface import ModelError
from ringserve.gateway.api.errors import ApiError
from tests.api.conversations import CHAT_APIS, NAMES, TEMPLATES, prepared, tokenizer_of
from tests.api.turns import HI, STRICT, THINKS, calling, prompt, result, say, scripted, tools
from tests.backends.models import CALLING_TEMPLATES

WORD = re.compile("W[0-9]+W")
IDS = [
    lambda random, _: f"call_{random.randbytes(12).hex()}",
    lambda random, _: f"toolu_01{random.randbytes(11).hex()}",
    lambda _, place: f"call_{place}",
    lambda _, place: f"{11 - place}:functions.lookup",
]
ENDINGS = ["", ".", ' said "no"', "\n\n- café 🙂", ' {"a": [1]}', " <b>&amp;", " {{ x }} %s \\n"]


def conversation(random, has_tools):
    """Each text begins with a `WORD` of its own."""
    numbers, call_id = count(), random.choice(IDS)

    def text():
        return f"W{next(numbers)}W{random.choice(ENDINGS)}"

    chat = [say("system", text()) for _ in range(random.choice([0, 1, 1, 2]))]
    chat += [say("assistant", text()) for _ in range(random.random() < 0.3)]
    for left in reversed(range(random.randint(1, 2))):
        chat += [say("user", text()) for _ in range(random.choice([1, 1, 2]))]
        for _ in range(random.randint(0, 2) * has_tools):
            said, calls = text() if random.random() < 0.3 else None, []
            for place in range(random.randint(1, 3)):
                function = {"name": random.choice(NAMES), "arguments": json.dumps({"who": text()})}
                calls.append({"id": call_id(random, place), "function": function})
            chat.append(say("assistant", said, tool_calls=calls))
            chat += [result(call["id"], text()) for call in calls]
        chat += [say("assistant", text()) for _ in range(left and random.random() < 0.8)]
    return chat


def as_they_finish(random, chat):
    runs = [(role, list(run)) for role, run in groupby(chat, lambda message: message["role"])]
    return [m for role, r in runs for m in (random.sample(r, len(r)) if role == "tool" else r)]


def other_meanings(chat):
    for at, (message, after) in enumerate(zip(chat, [*chat[1:], {}], strict=True)):
        if message["role"] == "tool" == after.get("role"):
            one, other = message["tool_call_id"], after["tool_call_id"]
            moved = result(other, message["content"])
            swapped, empty = result(one, after["content"]), result(one, "")
            for results in ([moved, swapped], [moved, empty], [moved], [message]):
                yield [*chat[:at], *results, *chat[at + 2 :]]
        elif message["role"] == "assistant" and "tool_calls" not in message:
            yield [*chat[:at], message | {"role": "user"}, *chat[at + 1 :]]


@pytest.mark.parametrize("name", TEMPLATES)
def test_a_conversation_has_one_prompt_by_every_api_and_shares_it_with_no_other(tmp_path, name):
    try:
        tokenizer = tokenizer_of(tmp_path, name)
    except ModelError as error:
        pytest.skip(f"no load takes this template: {error}")

    def shown(chat, api="chat"):
        try:
            return tokenizer.decode(prepared(tokenizer, api, chat, has_tools)[1].tokens.tolist())
        except ApiError as error:
            assert error.status == 400 and error.param
            return None

    random, has_tools = Random(name), tokenizer.call_format is not None
    for _ in range(12 if has_tools else 6):
        chat = conversation(random, has_tools)
        text = shown(chat)
        assert text or not has_tools, chat
        for api in CHAT_APIS:
            assert shown(as_they_finish(random, chat), api) == text, (api, chat)
        if text:
            assert all(word in text for word in WORD.findall(str(chat)))
            # Some templates put the instructions in the last turn, or each result after its call.
            for role in ("assistant", "tool"):
                turns = [message for message in chat if message["role"] in ("user", role)]
                places = list(map(text.index, WORD.findall(str(turns))))
                assert places == sorted(places), chat
            prompts = [text, *filter(None, map(shown, other_meanings(chat)))]
            assert len(set(prompts)) == len(prompts), chat


@pytest.fixture(params=[*CALLING_TEMPLATES.values(), STRICT], ids=[*CALLING_TEMPLATES, "strict"])
def shown(request, tmp_path):
    model = scripted(tmp_path, ["<:>"], template=request.param)
    return lambda *chat: prompt(model, [*HI, *chat], tools=tools())


def test_a_result_keeps_its_place_when_an_earlier_call_has_none(shown):
    text = shown(calling("a", "b"), result("b", "SECOND"))
    assert text.index("[no result]") < text.index("SECOND")


def test_calls_in_messages_of_their_own_are_one_answer(shown):
    results = result("a", "FIRST"), result("b", "SECOND")
    assert shown(calling("a"), calling("b"), *results[::-1]) == shown(calling("a", "b"), *results)


def test_results_that_no_id_tells_apart_go_by_name_and_then_by_order(shown):
    calls = calling("a", "b", "c")
    calls["tool_calls"][2]["function"]["name"] = "g"
    expected = shown(calls, *(result(call_id, call_id.upper() * 3) for call_id in "abc"))
    unpaired = say("tool", "CCC", name="g"), say("tool", "BBB"), result("a", "AAA")
    assert shown(calls, *unpaired) == expected
    alike = shown(calling("a", "a"), result("a", "AAA"), result("a", "BBB"))
    apart = shown(calling("a", "b"), result("a", "AAA"), result("b", "BBB"))
    assert alike == apart.replace("0b", "0a")


def test_a_result_may_come_after_the_user_has_typed_again(tmp_path):
    chat = [*HI, calling("a", "b"), say("user", "HURRY"), result("b", "TWO"), result("a", "ONE")]
    text = prompt(scripted(tmp_path, ["<:>"]), chat, tools=tools())
    assert text.index("HURRY") < text.index("ONE") < text.index("TWO")


@pytest.mark.parametrize(
    "chat",
    [
        [calling("a", "b"), result("x", "1")],
        [calling("a", "b"), result("a", "1"), result("a", "2")],
        [calling("a"), *HI, calling("b"), result("a", "1")],
    ],
)
def test_a_result_that_would_be_read_as_another_call_s_is_refused_by_name(shown, chat):
    with pytest.raises(ApiError) as caught:
        shown(*chat)
    assert (caught.value.status, caught.value.param) == (400, f"messages[{len(chat)}]")


@pytest.mark.parametrize("usual", ["none", "high"])
def test_thinking_goes_on_and_off_where_an_effort_is_the_only_switch(tmp_path, usual):
    template = CALLING_TEMPLATES["hermes"] + (
        f"{{% set effort = reasoning_effort or '{usual}' %}}/{{{{ effort }}}}"
        "{{ raise_exception('no such effort') if effort not in ['none', 'high'] }}"
    )
    tokenizer = scripted(tmp_path, ["<think>"], template=template).tokenizer
    for kind, ending in (("enabled", "/high"), ("disabled", "/none"), (None, "/none")):
        _, made = prepared(tokenizer, "messages", HI, thinking=kind and {"type": kind})
        assert tokenizer.decode(made.tokens.tolist()).endswith(ending)


def test_ids_that_end_alike_stay_apart_where_a_template_wants_short_ones(tmp_path):
    ids = "1_get_weather", "2_get_weather"
    model = scripted(tmp_path, ["<:>"], call_format="mistral_args")
    text = prompt(model, [*HI, calling(*ids), *(result(each, "R") for each in ids)], tools=tools())
    assert len(set(re.findall(r"\[CALL_ID\](.{9})\[", text))) == 2


@pytest.mark.parametrize("said", ["Hm.</think>12", "Hm, so</think>12", "Hm.\n</think>\n\nYes"])
def test_a_bare_closing_tag_ends_past_thinking_only_if_thinking_is_kept_inline(tmp_path, said):
    template = THINKS.replace("m.content", "m.content.split('</think>')[-1]")
    model, chat = scripted(tmp_path, ["<:>"], template=template), [*HI, say("assistant", said), *HI]
    assert said in prompt(model, chat)
    assert "Hm" not in prompt(model, chat, separate_reasoning=False)


@pytest.mark.parametrize("name", CALLING_TEMPLATES)
def test_results_that_a_message_parts_are_shown_in_the_order_of_calls(tmp_path, name):
    model = scripted(tmp_path, ["<:>"], template=CALLING_TEMPLATES[name])
    start, a, b = [*HI, calling("a", "b")], result("a", "ONE"), result("b", "TWO")
    text = prompt(model, [*start, b, *HI, a], tools=tools())
    assert text == prompt(model, [*start, *HI, a, b], tools=tools())
    assert text.index("ONE") < text.index("TWO") and "[no result]" not in text


@pytest.mark.parametrize(
    "said",
    [
        "Hm, use </think>.",
        "````\n</think>\n````",
        "~~~\n</think>\n~~~",
        "好。</think>是标签。",
        "Hm.\n```\n</think>\n```",
        "Hm.\n</think> closes it.",
    ],
)
def test_a_past_answer_that_shows_a_closing_tag_loses_nothing(tmp_path, said):
    template = THINKS.replace("m.content", "m.content.split('</think>')[-1]")
    chat = [*HI, say("assistant", said), *HI]
    assert said in prompt(scripted(tmp_path, ["<:>"], template=template), chat)


@pytest.mark.parametrize("template", [STRICT, "llama3"], ids=["strict", "one call a turn"])
def test_a_result_that_follows_the_user_s_text_is_moved_up_to_its_call(tmp_path, template):
    model = scripted(tmp_path, ["<:>"], template=CALLING_TEMPLATES.get(template, template))
    start, late = [*HI, calling("a", "b")], result("a", "ONE")
    expected = prompt(model, [*start, late, *HI], tools=tools())
    assert prompt(model, [*start, *HI, late], tools=tools()) == expected
