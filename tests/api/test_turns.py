"""What a model says comes back as it meant it, and can be sent again in the next turn."""

import json

import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from ringserve.backends.reference import Reference
from ringserve.cli.reference import answer
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.request import parse
from tests.api.turns import HI, OPENING, PLACE, THINKS, choice, pieces, prompt, scripted, tools
from tests.backends.models import CALLING_TEMPLATES, edit_json, real_model, scripted_model

ROLES = ("user", "assistant")


def with_results(message):
    calls = enumerate(message["tool_calls"])
    results = [{"role": "tool", "tool_call_id": c["id"], "content": f"R{n}"} for n, c in calls]
    return [*HI, message, *results]


def test_a_schema_changes_neither_a_spelling_nor_the_order_of_keys(tmp_path):
    said = ['{"unit": "\\u', "00b0", 'C", "c', 'ity": "S\\u00', "e3o\\/", "\\ud83d", '\\ude42"}']
    model = scripted(tmp_path, ["<:>", *said])
    for form in ({"type": "json_object"}, {"type": "json_schema", "schema": PLACE}):
        assert choice(model, response_format=form)["message"]["content"] == "".join(said)


def test_the_real_model_copies_escapes_and_keys_under_a_schema_as_it_does_freely():
    real, value = Reference(real_model()), {"unit": "°C", "city": "José/Zürich"}
    body = {"prompt": f"{json.dumps(value)}\n" * 4, "temperature": 0, "max_tokens": 60}
    body["response_format"] = {"type": "json_schema", "schema": PLACE}
    [found] = json.loads(answer(real, json.dumps(body).encode(), 8192, "m"))["choices"]
    assert found["text"] == json.dumps(value)


@pytest.mark.parametrize(
    ("stop", "content"),
    [("<|turn|>", "ok"), ("k<|turn|>z", "o"), ("<|end|>", "okzzz"), ("turn", "okzzz")],
)
def test_a_stop_string_may_hold_a_special_token(tmp_path, stop, content):
    model = scripted(tmp_path, ["<:>", "ok", "<|turn|>", "zzz"], special=["<|turn|>"])
    for logprobs in (False, True):
        found = choice(model, stop=stop, logprobs=logprobs)
        assert (found["message"]["content"], found["finish_reason"]) == (content, "stop")


@pytest.mark.parametrize(
    ("arguments", "body"),
    [
        ("{'city': 'Oslo'}}", {}),
        ('{"city": "Os\nlo"}}', {}),
        ('{"city": True}}', {}),
        ('{"city": "\\ud83d"}}', {}),
        ('"[1]"}', {}),
        ('{"city": "Os', {}),
        ('{"city": "Oslo"}}', {"stop": "lo"}),
    ],
)
def test_a_call_that_is_not_whole_says_so_and_can_be_sent_back(tmp_path, arguments, body):
    model = scripted(tmp_path, ["<asked>", OPENING, arguments], ["<told>", "Sorry."])
    first = choice(model, tools=tools(), **body)
    assert first["finish_reason"] == "length"
    chat = with_results(first["message"])
    written = first["message"]["tool_calls"][0]["function"]["arguments"]
    assert json.dumps({"invalid_json": written}) in prompt(model, chat, tools=tools())
    assert choice(model, chat, tools=tools())["message"]["content"] == "Sorry."


def test_several_calls_go_back_through_a_template_that_takes_one_a_turn(tmp_path):
    calls = [f'{{"name": "f", "parameters": {{"city": "{city}"}}}}' for city in ("Oslo", "Rome")]
    model = scripted(tmp_path, ["<asked>", "; ".join(calls)], call_format="llama3")
    *chat, first, second = with_results(choice(model, tools=tools())["message"])
    text = prompt(model, [*chat, second, first], tools=tools())
    assert text.index("Oslo") < text.index("R0") < text.index("Rome") < text.index("R1")


def test_a_system_prompt_that_needs_a_last_user_turn_stays_after_a_tools_result(tmp_path):
    template = CALLING_TEMPLATES["mistral"].replace(
        "{% for m in messages %}<|start|>{{ m.role }}<:>",
        "{% for m in messages if m.role != 'system' %}<|start|>{{ m.role }}<:>"
        "{% if loop.last and m.role == 'user' and messages[0].role == 'system' %}"
        "{{ messages[0].content + '\\n\\n' }}{% endif %}",
    )
    script = ["<asked>", '[TOOL_CALLS][{"name": "f", "arguments": {}}]']
    model = scripted(tmp_path, script, template=template)
    system = [{"role": "system", "content": "Be brief."}]
    first = choice(model, system + HI, tools=tools())["message"]
    asked = prompt(model, system + HI, tools=tools(), add_generation_prompt=False)
    assert "Be brief.\n\nHi" in asked
    assert prompt(model, system + with_results(first), tools=tools()).startswith(asked)


def test_an_empty_answer_goes_back_through_a_template_that_refuses_one(tmp_path):
    check = "{{ raise_exception('empty') if messages | rejectattr('content') | list }}"
    model = scripted(tmp_path, ["<:>"], template=check + CALLING_TEMPLATES["hermes"])
    said = choice(model)["message"]
    assert said["content"] == "" == choice(model, [*HI, said, *HI])["message"]["content"]


def test_results_that_a_client_wraps_itself_keep_their_tags_only_after_a_call(tmp_path):
    framed = "{{ '<tool_response>%s</tool_response>' % m.content if m.role == 'tool' else m.content"
    template = CALLING_TEMPLATES["hermes"].replace("{{ m.content", framed)
    model = scripted(tmp_path, ["<tool_response>", "</tool_response>"], template=template)

    def tags(said, wrapped):
        chat = [*HI, {"role": "assistant", "content": said}, {"role": "user", "content": wrapped}]
        found = pieces(model, chat)["token_strs"]
        return found.count("<tool_response>"), found.count("<|end|>")

    result = "<tool_response>9<|end|></tool_response>"
    assert tags(OPENING + "{}}</tool_call>", f"{result}\n{result}") == (2, 3)
    assert tags(OPENING + "{}}</tool_call>", f"See {result}") == tags("Hello.", result) == (0, 3)


OFF = [
    {"reasoning_effort": "none"},
    {"chat_template_kwargs": {"enable_thinking": False}},
    {"chat_template_kwargs": {"enable_thinking": False, "thinking": False}},
]
ON = {"chat_template_kwargs": {"enable_thinking": True}}


def test_thinking_that_a_template_always_opens_is_closed_where_none_is_wanted(tmp_path):
    model = scripted(tmp_path, ["<think>"], template=THINKS)
    at_once = [
        {"response_format": {"type": "json_object"}},
        {"tools": tools(), "tool_choice": "required"},
    ]
    for body in OFF + at_once:
        assert prompt(model, **body).endswith("<think>\n\n</think>\n\n")
    for body in ({}, ON, {"tools": tools(strict=True)}):
        assert prompt(model, **body).endswith("<think>")


def test_a_model_that_never_thinks_may_be_told_not_to(tmp_path):
    model = scripted(tmp_path, ["<:>"])
    assert {prompt(model, **body) for body in OFF} == {prompt(model)}
    assert prompt(model, reasoning_effort="high") == prompt(model)
    with pytest.raises(ApiError, match="does not take `enable_thinking`"):
        prompt(model, **ON)


def test_a_model_that_opens_its_own_thinking_gets_an_empty_block(tmp_path):
    model = scripted(tmp_path, ["<:>", "<think>", "Hm.", "</think>"])
    assert choice(model)["message"]["reasoning"] == "Hm."
    for body in OFF:
        assert prompt(model, **body) == prompt(model) + "<think>\n\n</think>\n\n"


def test_a_template_with_a_switch_decides_itself_how_thinking_is_off(tmp_path):
    template = CALLING_TEMPLATES["hermes"] + "{{ '/off' if enable_thinking is false }}"
    model = scripted(tmp_path, ["<think>"], template=template)
    assert {prompt(model, **body) for body in OFF} == {prompt(model) + "/off"}


def test_an_effort_turns_thinking_on_and_reaches_a_template_that_reads_it(tmp_path):
    ending = "{{ '/on' if enable_thinking }}/{{ reasoning_effort | default('usual') }}"
    model = scripted(tmp_path, ["<think>"], template=CALLING_TEMPLATES["hermes"] + ending)
    endings = {None: "/usual", "none": "/usual", "default": "/on/usual", "low": "/on/low"}
    for effort, expected in endings.items():
        assert prompt(model, reasoning_effort=effort).endswith("<:>" + expected)


@pytest.mark.parametrize("given", ["reasoning_content", "thinking", "reasoning"])
@pytest.mark.parametrize("printed", ["reasoning_content", "thinking"])
def test_reasoning_reaches_a_template_under_either_name(tmp_path, given, printed):
    template = f"{CALLING_TEMPLATES['hermes']}{{{{ messages[-1].{printed} }}}}"
    model = scripted(tmp_path, ["<:>"], template=template)
    said = {"role": "assistant", "content": "No.", given: "BECAUSE"}
    assert prompt(model, [*HI, said]).endswith("BECAUSE")


def test_a_past_calls_type_may_be_null(tmp_path):
    call = {"id": "1", "type": None, "function": {"name": "fetch", "arguments": "{}"}}
    chat = with_results({"role": "assistant", "tool_calls": [call]})
    assert "fetch" in prompt(scripted(tmp_path, ["<:>"]), chat)


def test_an_answer_in_json_that_holds_a_tools_name_is_content(tmp_path):
    said = '{"name": "f", "age": 3}'
    model = scripted(tmp_path, ["<asked>", said], call_format="llama3")
    found = choice(model, tools=tools(), response_format={"type": "json_object"})
    assert (found["message"]["content"], found["finish_reason"]) == (said, "stop")


def test_a_call_s_arguments_are_an_object_even_if_its_schema_allows_more(tmp_path):
    null, whole = "null}</tool_call>", '{"city": "X"}}</tool_call>'
    model = scripted(tmp_path, ["<asked>", OPENING, null], [OPENING, null], [OPENING, whole])
    parameters = PLACE | {"type": ["object", "null"], "required": ["city"]}
    body = {"tools": tools(strict=True, parameters=parameters), "tool_choice": "required"}
    (call,) = choice(model, **body)["message"]["tool_calls"]
    assert call["function"]["arguments"] == '{"city": "X"}'


@pytest.mark.parametrize("value", [True, {"type": "enabled"}, [{"signature": "x"}]])
def test_thinking_that_is_no_text_is_not_reasoning(tmp_path, value):
    model = scripted(tmp_path, ["<:>"])
    assert prompt(model, [HI[0] | {"thinking": value}]) == prompt(model)


def test_an_end_token_has_no_text_even_if_it_is_not_special(tmp_path):
    scripted_model(tmp_path, [["<:>", "ok", "<|eot|>"]])
    edit_json(tmp_path / "generation_config.json", eos_token_id=[260])
    model = Reference(tmp_path)
    assert choice(model)["message"]["content"] == "ok"
    last = choice(model, logprobs=True)["logprobs"]["content"][-1]
    assert last["token"] == "<|eot|>" and not last["bytes"]


@pytest.mark.parametrize("listed", [None, ["<tool_call>"], ["<other>"], []])
def test_the_tokens_that_a_folder_guards_stay_text_as_in_transformers(tmp_path, listed):
    transformers = pytest.importorskip("transformers")
    scripted_model(tmp_path, [["<tool_call>", "<other>", "<think>"]], special=["<think>"])
    settings = {"sanitize_control_tokens": True, "chat_control_tokens": listed}
    edit_json(tmp_path / "tokenizer_config.json", **settings)
    chat = [{"role": role, "content": "a<tool_call>b<other><think>"} for role in ROLES]
    theirs = transformers.AutoTokenizer.from_pretrained(tmp_path).apply_chat_template(
        chat, add_generation_prompt=True, return_dict=False
    )
    assert pieces(Reference(tmp_path), chat)["tokens"] == theirs


@pytest.mark.parametrize(
    ("printed", "texts"),
    [
        ("m.content.replace('/no_think', '')", ["a<|e/no_thinknd|>"]),
        ("m.content.replace('<think>', '')", ["<<think>|end|>"]),
        ("m.content | lower", ["<|END|>"]),
        ("m.content", ["a<|e", "nd|>b"]),
    ],
)
def test_a_template_that_edits_text_cannot_be_led_to_write_a_control_token(
    tmp_path, printed, texts
):
    template = f"<|start|>{{% for m in messages %}}{{{{ {printed} }}}}{{% endfor %}}<|end|>"
    template += "{{ '<|start|>' if '<image>' in messages[0].content }}"
    model = scripted(tmp_path, ["<:>"], template=template)
    with pytest.raises(ApiError, match=r"would make <\|end\|> of"):
        pieces(model, [{"role": "user", "content": text} for text in texts])
    honest = [{"role": "user", "content": "1 < 2 <b>[x]</b> <image> /no_think <|end|>"}]
    found = pieces(model, honest)["token_strs"]
    assert (found.count("<|start|>"), found.count("<|end|>")) == (2, 1)


def test_a_plain_request_that_spells_a_token_is_another_one_under_other_rules(monkeypatch):
    def hashes():
        bodies = [{"messages": HI, "stop": stop} for stop in ("\n", "<|turn|>", "[INST]")]
        for text in ("a < b", "<tool_response>9</tool_response>", "Hm.</think>"):
            bodies.append({"messages": [{"role": "user", "content": text}]})
        return [parse(json.dumps(body).encode(), chat=True).input_hash("t") for body in bodies]

    before = hashes()
    monkeypatch.setattr("ringserve.gateway.api.request.RULES", b"next")
    assert [a == b for a, b in zip(before, hashes(), strict=True)] == [True, False, False] * 2


def test_a_normalizer_cannot_be_led_to_make_a_control_token(tmp_path):
    path = scripted_model(tmp_path, [["<:>"]]) / "tokenizer.json"
    added = [each | {"normalized": True} for each in json.loads(path.read_text())["added_tokens"]]
    edit_json(path, normalizer={"type": "NFKC"}, added_tokens=added)
    model = Reference(tmp_path)
    with pytest.raises(ApiError, match=r"would make <\|end\|> of"):
        pieces(model, [{"role": "user", "content": "\uff1c|end|>"}])
    found = pieces(model, [{"role": "user", "content": "\uff1c|end|> <|end|>"}])
    assert found["token_strs"].count("<|end|>") == 1


@pytest.mark.parametrize("edit", ["upper", "truncate(20, true)"])
def test_a_template_that_edits_a_spelled_token_gives_one_prompt_on_every_gateway(tmp_path, edit):
    model = scripted(tmp_path, ["<:>"], template=f"<|start|>{{{{ messages[0].content | {edit} }}}}")
    chat = [{"role": "user", "content": "a<|end|>b"}]
    assert pieces(model, chat) == pieces(Reference(tmp_path), chat)
    assert "<|end|>" not in pieces(model, chat)["token_strs"]
