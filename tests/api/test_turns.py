"""What a model says comes back as it meant it, and can be sent again in the next turn."""

import json

import pytest
from msgspec.structs import replace

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from ringserve.api import tokenize
from ringserve.api.errors import ApiError
from ringserve.api.request import parse
from ringserve.api.tool_calls import CallParser
from ringserve.backends.interface import ModelError
from ringserve.backends.llama.backend import Llama
from ringserve.backends.llama.checkpoint import Checkpoint
from ringserve.backends.llama.fingerprint import arithmetic
from ringserve.backends.reference import Reference
from ringserve.cli.reference import answer
from ringserve.plan.diff import same_model
from tests.backends.models import CALLING_TEMPLATES, edit_json, real_model, scripted_model

HI = [{"role": "user", "content": "Hi"}]
ROLES = ("user", "assistant")
PLACE = {
    "type": "object",
    "properties": {"city": {"type": "string"}, "unit": {"enum": ["°C", "°F"]}},
}
OPENING = '<tool_call>{"name": "f", "arguments": '
THINKS = CALLING_TEMPLATES["hermes"] + "{% if add_generation_prompt %}<think>{% endif %}"


def tools(**function):
    return [{"type": "function", "function": {"name": "f", "parameters": PLACE, **function}}]


def scripted(folder, *scripts, template=None, **options):
    scripted_model(folder, scripts, **options)
    if template:
        (folder / "chat_template.jinja").write_text(template)
    return Reference(folder)


def choice(model, messages=HI, **body):
    body = {"messages": messages, "temperature": 0, "max_tokens": 60} | body
    return json.loads(answer(model, json.dumps(body).encode(), 8192, "m"))["choices"][0]


def pieces(model, messages=HI, **body):
    body = json.dumps({"messages": messages, "return_token_strs": True} | body).encode()
    job = tokenize.parse(body, detokenize=False)
    return json.loads(job.answer(model.tokenizer, 8192))


def prompt(model, messages=HI, **body):
    return model.tokenizer.decode(pieces(model, messages, **body)["tokens"])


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


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize("special", [(), ("<think>", "</think>")])
@pytest.mark.parametrize("template", [None, THINKS])
def test_a_draft_in_the_thinking_is_not_the_call(tmp_path, template, special, strict):
    draft, call = (f'{OPENING}{{"city": {city}}}}}</tool_call>' for city in ("7", '"Oslo"'))
    script = ["<asked>", "<think>", draft, "</think>", call]
    model = scripted(tmp_path, script, template=template, special=special)
    found = choice(model, tools=tools(strict=strict), parallel_tool_calls=False)
    [made] = found["message"]["tool_calls"]
    assert (made["function"]["arguments"], found["finish_reason"]) == (
        '{"city": "Oslo"}',
        "tool_calls",
    )
    assert found["message"]["content"].endswith(draft + "</think>")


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
    with pytest.raises(ApiError, match="does not take `enable_thinking`"):
        prompt(model, **ON)


def test_a_model_that_opens_its_own_thinking_gets_an_empty_block(tmp_path):
    model = scripted(tmp_path, ["<:>", "<think>", "Hm.", "</think>"])
    assert "Hm." in choice(model)["message"]["content"]
    for body in OFF:
        assert prompt(model, **body) == prompt(model) + "<think>\n\n</think>\n\n"


def test_a_template_with_a_switch_decides_itself_how_thinking_is_off(tmp_path):
    template = CALLING_TEMPLATES["hermes"] + "{{ '/off' if enable_thinking is false }}"
    model = scripted(tmp_path, ["<think>"], template=template)
    assert {prompt(model, **body) for body in OFF} == {prompt(model) + "/off"}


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


def of_version_1(folder, version=1):
    """The model as a generation that an earlier release loaded."""
    old = arithmetic(Checkpoint(folder, None).config, version)
    pin = Reference(folder).pin
    digests = {name: digest.split()[0] for name, digest in pin.digests.items()}
    return Reference(folder, pin=replace(pin, arithmetic=old, digests=digests))


def test_a_gateway_that_lacks_a_generation_s_rules_refuses_it(tmp_path, monkeypatch):
    pin = scripted(tmp_path, ["<:>"]).pin
    assert same_model(pin, of_version_1(tmp_path).pin), "or it could not be amended"
    Llama().tokenizer(tmp_path, pin)
    monkeypatch.setattr("ringserve.backends.llama.checkpoint.VERSION", 2)
    with pytest.raises(ModelError, match="upgrade a node"):
        Llama().tokenizer(tmp_path, pin)


@pytest.mark.parametrize("version", [1, 4])
def test_a_generation_of_an_earlier_release_keeps_taking_its_steps(tmp_path, version):
    scripted(tmp_path, ["<:>", '{"a":', "null", "}"])
    size = {"type": "integer", "minimum": 0, "multipleOf": 2**26 * 7}
    form = {"type": "json_schema", "schema": {"type": "object", "properties": {"size": size}}}
    found = choice(of_version_1(tmp_path, version), response_format=form)
    assert (found["message"]["content"], found["finish_reason"]) == ('{"a":null}', "stop")
    with pytest.raises(ApiError, match="multipleOf"):
        choice(Reference(tmp_path), response_format=form)


def test_a_generation_of_an_earlier_release_keeps_its_prompts(tmp_path):
    names = ("reasoning_content", "thinking", "reasoning")
    printed = "|".join(f"{{{{ messages[-1].{name} }}}}" for name in names)
    scripted(tmp_path, ["<:>", "<think>"], template=f"{CALLING_TEMPLATES['hermes']}={printed}")
    old = of_version_1(tmp_path)
    assert {prompt(old, **body) for body in OFF} == {prompt(old)}
    said = [[*HI, {"role": "assistant", "content": "No.", name: "X"}] for name in names]
    assert [prompt(old, chat).rpartition("=")[2] for chat in said] == ["X||", "||", "X||"]


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize(
    ("lead", "known"),
    [
        ("See `<think>`.", ["<think>"]),
        ('See "<think>".', ["<think>"]),
        ("See `<think>`.", []),
        ("See the <think> tag.", []),
        ("See <a>, <think> too.", []),
        ("See: <think> too.", []),
        ("Voilà (<think>).", []),
    ],
)
def test_a_mention_of_thinking_swallows_no_call(tmp_path, lead, known, strict):
    call = ['{"unit": "K"}}</tool_call>', '{"unit": "°C"}}</tool_call>']
    pieces = [lead[:-6], lead[-6:], OPENING]
    # The model would rather write what a strict tool forbids.
    model = scripted(
        tmp_path, ["<asked>", *pieces, call[0]], [OPENING, call[0]], [OPENING, call[1]], known
    )
    found = choice(model, tools=tools(strict=strict))
    assert (found["message"]["content"], found["finish_reason"]) == (lead, "tool_calls")
    assert ("°C" in found["message"]["tool_calls"][0]["function"]["arguments"]) == strict
    with pytest.raises(ApiError, match="earlier release"):
        choice(of_version_1(tmp_path, 2), tools=tools(strict=strict))
    for version in (1, 3):
        assert choice(of_version_1(tmp_path, version), tools=tools(strict=strict)) == found


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize("known", [[], ["<think>"]])
@pytest.mark.parametrize("lead", ["", "Well. ", "So\n  ", "\u597d\u3002", '"Go"', "```\nx\n```"])
def test_a_tag_between_sentences_or_after_a_quotation_opens_a_draft(tmp_path, lead, known, strict):
    said = f'{lead}<think>\n{OPENING}{{"city": 7}}}}</tool_call></think>No.'
    found = choice(scripted(tmp_path, ["<asked>", said], known), tools=tools(strict=strict))
    assert (found["message"]["content"], found["finish_reason"]) == (said, "stop")


DRAFT = f'{OPENING}{{"unit": "K"}}}}</tool_call>'


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize("opened", ["Why: <think>\n", "So <think>\n", "Sure, <think>\n"])
def test_a_block_that_begins_within_a_sentence_holds_drafts(tmp_path, opened, strict):
    said = f"{opened}{DRAFT}\nToo risky.</think>No."
    found = choice(scripted(tmp_path, ["<asked>", said], []), tools=tools(strict=strict))
    assert (found["message"]["content"], found["finish_reason"]) == (said, "stop")
    with pytest.raises(ApiError, match="earlier release"):
        choice(of_version_1(tmp_path, 3), tools=tools())


@pytest.mark.parametrize("quote", [" `</think>`", "\n`</think>`", " `<think>...</think>`"])
def test_a_quoted_closing_tag_ends_no_block_of_a_model_that_knows_no_thinking(tmp_path, quote):
    said = f"<think>\nI end with{quote}. {DRAFT}</think>No."
    found = choice(scripted(tmp_path, ["<asked>", said], []), tools=tools())
    assert (found["message"]["content"], found["finish_reason"]) == (said, "stop")


@pytest.mark.parametrize(
    ("lead", "known"),
    [("See `<think> ...`.", []), ("See `<think> ...`.", ["<think>"]), ("See:\n- <think>\n", [])],
)
def test_a_tag_in_a_span_of_code_or_a_list_swallows_no_call(tmp_path, lead, known):
    said = f"{lead}{OPENING}{{}}}}</tool_call>"
    found = choice(scripted(tmp_path, ["<asked>", said], known), tools=tools())
    assert found["finish_reason"] == "tool_calls"


@pytest.mark.parametrize("size", [1, 3, 1000])
@pytest.mark.parametrize("knows_thinking", [False, True])
@pytest.mark.parametrize(
    ("rest", "calls"),
    [
        (f"{DRAFT}\nToo risky.</think>No.", []),
        (f"{DRAFT}</think>", []),
        (f'{OPENING}{{"unit": "K}}}}</tool_call></think>No.', []),
        (f"{DRAFT}{DRAFT}</think>Yes.{OPENING}{{}}}}</tool_call>", ["{}"]),
        (f'{OPENING}{{"find": "</think>"}}}}</tool_call>', ['{"find": "</think>"}']),
    ],
)
def test_a_closing_tag_shows_that_a_mention_was_a_block(rest, calls, knows_thinking, size):
    said = f"Take a <think> first. {rest}"
    parser = CallParser("hermes", (), False, knows_thinking=knows_thinking)
    fed = [parser.feed(said[at : at + size], False) for at in range(0, len(said), size)]
    fed.append(parser.feed("", True))
    assert "".join(a for _, pieces in fed for each in pieces for a in each.arguments) == "".join(
        calls
    )
    assert parser.calls == len(calls)
    content = "".join(text for text, _ in fed)
    assert content == (said.rpartition(OPENING)[0].rstrip() if calls else said)


@pytest.mark.parametrize(
    "strict",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, reason="too costly a mask"))],
)
@pytest.mark.parametrize("lead", ["See the <think> tag.", "A <think> tag is left."])
def test_a_thinking_model_s_tag_after_an_article_swallows_no_call(tmp_path, lead, strict):
    script = ["<asked>", lead, OPENING + "{}}</tool_call>"]
    found = choice(scripted(tmp_path, script, ["<think>"]), tools=tools(strict=strict))
    assert (found["message"]["content"], found["finish_reason"]) == (lead, "tool_calls")
    with pytest.raises(ApiError, match="earlier release"):
        choice(of_version_1(tmp_path, 3), tools=tools())


@pytest.mark.xfail(strict=True, reason="it reads like a block that the model forgot to close")
def test_a_thinking_model_s_bare_mention_of_thinking_swallows_no_call(tmp_path):
    said = f"First <think> must go.{OPENING}{{}}}}</tool_call>"
    model = scripted(tmp_path, ["<asked>", said], ["<think>"])
    assert choice(model, tools=tools())["finish_reason"] == "tool_calls"


@pytest.mark.xfail(strict=True, reason="the mask must decide before the block is closed")
def test_a_strict_tool_leaves_a_block_free_that_begins_like_a_mention(tmp_path):
    pieces = ["So <think> maybe ", OPENING + "{}}</tool_call>", " no</think>No."]
    found = choice(scripted(tmp_path, ["<asked>", *pieces], []), tools=tools(strict=True))
    assert found["message"]["content"] == "".join(pieces)


def test_a_call_s_arguments_are_an_object_even_if_its_schema_allows_more(tmp_path):
    null, whole = "null}</tool_call>", '{"city": "X"}}</tool_call>'
    model = scripted(tmp_path, ["<asked>", OPENING, null], [OPENING, null], [OPENING, whole])
    parameters = PLACE | {"type": ["object", "null"], "required": ["city"]}
    body = {"tools": tools(strict=True, parameters=parameters), "tool_choice": "required"}
    (call,) = choice(model, **body)["message"]["tool_calls"]
    assert call["function"]["arguments"] == '{"city": "X"}'
    with pytest.raises(ApiError, match="earlier release"):
        choice(of_version_1(tmp_path, 2), **body)


def formatted(**schema):
    return {"response_format": {"type": "json_schema", "schema": schema}}


@pytest.mark.parametrize(
    ("said", "body"),
    [
        ('"PT1.5S"', formatted(format="duration")),
        ('"http://a:b/"', formatted(format="uri")),
        ('"a\\rb"', formatted(pattern="^a.b$")),
        ('"\\ufeff"', formatted(pattern=r"^\S$")),
        (str(2**54), formatted(type="number", minimum=2**54 + 1, maximum=2**54 + 99)),
        (f"So <think>{OPENING}{{}}}}</tool_call>", {"tools": tools()}),
        (f"So <think>{OPENING}{{}}}}</tool_call>", {"tools": tools(strict=True)}),
    ],
)
def test_an_earlier_release_s_generation_refuses_what_it_got_wrong(tmp_path, said, body):
    scripted_model(tmp_path, [["<:>", said], ["<asked>", said], ["<think>"]])
    choice(Reference(tmp_path), **body)
    with pytest.raises(ApiError, match="earlier release"):
        choice(of_version_1(tmp_path), **body)


@pytest.mark.parametrize("strict", [False, True])
def test_a_first_generation_that_knows_no_thinking_keeps_a_call_after_a_lone_tag(tmp_path, strict):
    said = f"Well. <think>{OPENING}{{}}}}</tool_call>"
    for name, text in (("open", said), ("closed", f"{said}</think>")):
        scripted_model(tmp_path / name, [["<asked>", text]])
    body = {"tools": tools(strict=strict)}
    assert choice(of_version_1(tmp_path / "open"), **body)["finish_reason"] == "tool_calls"
    if not strict:  # A strict tool's grammar of that version lets no text follow the call.
        with pytest.raises(ApiError, match="earlier release"):
            choice(of_version_1(tmp_path / "closed"), **body)


@pytest.mark.parametrize(("version", "leap"), [(1, '"23:59:60Z"'), (2, '"15:59:60-08:00"')])
def test_an_earlier_release_s_generation_keeps_its_grammars(tmp_path, version, leap):
    scripted_model(tmp_path, [["<:>", leap]])
    body = formatted(type="string", format="time")
    assert choice(Reference(tmp_path), **body)["message"]["content"] == leap
    assert choice(of_version_1(tmp_path, version), **body)["message"]["content"] != leap


@pytest.mark.parametrize(
    ("said", "body"),
    [
        ('"PT2S"', formatted(format="duration")),
        ('"PT2S"', formatted(format="duration") | {"stop": "S"}),
        ('"a-b"', formatted(pattern="^a.b$")),
        (f"{OPENING}{{}}}}</tool_call>", {"tools": tools()}),
        (f"<think>{OPENING}</think>{OPENING}{{}}}}</tool_call>", {"tools": tools(strict=True)}),
    ],
)
def test_an_earlier_release_s_generation_goes_on_giving_valid_answers(tmp_path, said, body):
    scripted_model(tmp_path, [["<:>", said], ["<asked>", said]])
    found = choice(of_version_1(tmp_path), **body)
    assert found == choice(Reference(tmp_path), **body)
    assert found["finish_reason"] == ("tool_calls" if "tools" in body else "stop")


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
    assert choice(of_version_1(tmp_path))["message"]["content"] == "ok<|eot|>"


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
    old = of_version_1(tmp_path)
    assert pieces(old) == pieces(Reference(tmp_path))
    if listed != []:
        with pytest.raises(ApiError, match="loaded again"):
            pieces(old, chat)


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
    monkeypatch.setattr("ringserve.api.request.RULES", b"next")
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
