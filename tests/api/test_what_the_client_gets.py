"""A call is returned only if the model made it, whole and outside its thinking.

All else that it wrote, but for framing, reaches the client as it was written, by every API.
"""

import json
from itertools import pairwise
from random import Random

import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")
from msgspec import msgpack

from ringserve.backends.answer import Ending, Finish
from ringserve.backends.reference import Reference
from ringserve.cli.reference import answer
from ringserve.gateway.api.tool_calls import read_arguments
from tests.api.answers import by_chat, by_messages, by_responses, sent
from tests.api.conversations import CHAT_APIS, NAMES, TEMPLATES, prepared, tokenizer_of
from tests.api.turns import HI, OPENING, choice, scripted, tools
from tests.backends.models import CALLING_TEMPLATES, edit_json, scripted_model, tiny_model

VALUES = ["Ann", 'a "}" \\', "</think>", "<think>", "</tool_call>", "café 🙂", [1, {"a": {}}], 7]
PROSE = [
    *("Let me look.", ", and then", "] is a bracket", "; so", "a < b", "café 🙂", "[1] says"),
    *("- one\n    - two", "<tool", "[TOOL", "</thi", "Use `</think>` there."),
    'See {"name": "delete_rows", "arguments": {}}',
    '{"name": "delete_rows"}',
    '{"name": "delete_rows", "advice": "never run this"}',
    '{"name": "delete_rows", "description": "Deletes", "parameters": {"type": "object"}}',
    '{"name": "delete_rows", "parameters": {"type": "object"}, "description": "Deletes"}',
]
MALFORMED = [
    '{"name": "delete_rows", "args": {"where": "KEPT"}}',
    '{"name": "delete_rows", "where": "KEPT"}',
    '{"name": "delete_rows", "id": "KEPT"}',
    '{"name": "delete_rows", "type": "KEPT"}',
    '{"name": "delete_rows", "arguments": {}, "where": "KEPT"}',
    '{"name": "delete_rows", "arguments": null, "parameters": {"where": "KEPT"}}',
    '{"name": "delete_rows", "arguments": {}, "arguments": {"where": "KEPT"}}',
    '{"arguments": {"where": "KEPT"}, "name": "delete_rows", "arguments": {}}',
    '{"name": "delete_rows", "arguments": {}{"where": "KEPT"}}',
    '{"name": "delete_rows", "arguments": ["KEPT"]}',
    '{"name": "delete_rows", "arguments": {"where": KEPT}}',
    "{'name': 'delete_rows', 'arguments': {'where': 'KEPT'}}",
]
FRAMES = {"hermes": "<tool_call>\n%s\n</tool_call>", "mistral": "[TOOL_CALLS][%s]", "llama3": "%s"}
BROKEN = {name: [frame % text for text in MALFORMED] for name, frame in FRAMES.items()}
BROKEN["mistral"] += ['[TOOL_CALLS]["name": "delete_rows", "arguments": {"where": "KEPT"}}]']
BROKEN["hermes"] += [
    '<tool_call>\n"name": "delete_rows", "arguments": {"where": "KEPT"}}\n</tool_call>',
    "<tool_call><function=delete_rows>KEPT</function></tool_call>",
    '<tool_call>{"name": "delete_rows", "arguments": {}}, "where": "KEPT"}</tool_call>',
    '<tool_call>{"name": "delete_rows"}\n{"where": "KEPT"}</tool_call>',
]
BROKEN["mistral_args"] = [
    "[TOOL_CALLS]delete_rows" + rest
    for rest in ('{"a": "KEPT"}', '[ARGS]["KEPT"]', "[ARGS]{KEPT}", '[ARGS]{}, "a": "KEPT"}')
]
CUT = {"length", "incomplete", "max_tokens", "model_context_window_exceeded"}


def written(random, call_format):
    """A sound call, as text and as a client should get it."""
    name, arguments = random.choice(NAMES), {"who": random.choice(VALUES)}
    if call_format == "mistral_args":
        return f"[TOOL_CALLS]{name}[ARGS]{json.dumps(arguments)}", (name, arguments)
    members = [
        ("name", name),
        ("parameters" if call_format == "llama3" else "arguments", arguments),
    ]
    members += [("id", "a1B2c3D4e")] * (call_format == "mistral")
    if random.random() < 0.3:
        random.shuffle(members)
    text = json.dumps(dict(members), ensure_ascii=False, indent=random.choice([None, 2]))
    return FRAMES[call_format] % text, (name, arguments)


def divided(random, text):
    data = text.encode()
    cuts = sorted(random.sample(range(1, len(data)), random.randrange(len(data)) // 2))
    return [data[start:end] for start, end in pairwise([0, *cuts, len(data)])]


class Model:
    def __init__(self, folder, call_format):
        self.format, self.random = call_format, Random(call_format)
        self.tokenizer = scripted(folder, ["<:>"], call_format=call_format).tokenizer
        self._asked = [prepared(self.tokenizer, api, HI) for api in CHAT_APIS]

    def call(self):
        return written(self.random, self.format)

    def answer(self, text, finish=Finish.END_TOKEN):
        """The thinking, the content, the calls and whether it is cut, on which all APIs agree."""
        found = []
        for asked, read in zip(self._asked, (by_chat, by_responses, by_messages), strict=True):
            *texts, calls, reason = read(*sent(*asked, divided(self.random, text), finish))
            calls = [(n, a if read_arguments(a) is None else json.loads(a)) for n, a in calls]
            found.append((*texts, calls, reason in CUT))
        assert found[0] == found[1] == found[2], text
        return found[0]


@pytest.fixture(params=CALLING_TEMPLATES)
def model(request, tmp_path):
    return Model(tmp_path, request.param)


def test_just_the_calls_that_were_made_are_returned_and_all_else_is_text(model):
    random = model.random
    for _ in range(400):
        thought = random.choice(["", "Hm.", f"Perhaps {model.call()[0]}".replace("</think>", "")])
        text, content, calls = f"<think>\n{thought}\n</think>\n\n" * bool(thought), "", []
        gap = random.choice([" ", "\n", "\n\n"])
        for place in range(random.randint(1, 5)):
            kind, (piece, call) = random.choice(["call", "call", "prose", "draft"]), model.call()
            if kind == "prose":
                piece = random.choice(PROSE)
            elif kind == "draft":
                piece = f"Well:<think>{piece}{random.choice(['', ' No, too risky.'])}</think>"
            text += gap * bool(place) + piece
            if kind == "call" and not (content and model.format == "llama3"):
                calls.append(call)
            else:
                content += gap * bool(content) + piece
        assert model.answer(text) == (thought, content, calls, False), text


def test_just_the_call_after_a_draft_in_late_thinking_is_made(model):
    for _ in range(100):
        draft, (piece, call) = model.call()[0].replace("</think>", ""), model.call()
        draft += model.random.choice(["", " No, too risky."])
        gap = model.random.choice([" ", "\n", "\n\n"])
        block = f"Well.<think>{draft}</think>"
        said, calls = (gap + piece, []) if model.format == "llama3" else ("", [call])
        assert model.answer(block + gap + piece) == ("", block + said, calls, False)


def test_a_draft_in_late_thinking_is_never_made_whatever_its_arguments_say(model):
    for _ in range(100):
        text = f"Well.<think>{model.call()[0]}{model.random.choice(['', ' No.'])}</think>"
        assert model.answer(text)[2:] == ([], False), text


def test_a_malformed_call_cannot_be_run_and_loses_nothing(model):
    for broken in BROKEN[model.format]:
        for before in ([], [model.call()]):
            text = "".join(piece for piece, _ in before) + broken
            _, content, calls, is_cut = model.answer(text)
            assert [c for c in calls if isinstance(c[1], dict)] == [c for _, c in before], text
            assert "KEPT" in content + str(calls), text
            assert is_cut or (model.format == "llama3" and content == broken), text


@pytest.mark.parametrize("finish", [Finish.LENGTH, Finish.STOP_STRING])
@pytest.mark.parametrize("lead", ["", "Well. ", "<think>Hm.</think>"])
def test_thinking_that_is_cut_off_anywhere_makes_no_call(model, lead, finish):
    text = f"{lead}<think>{model.call()[0].replace('</think>', '')} No.</think>I will not."
    for end in range(1, len(text) + 1):
        assert not model.answer(text[:end], finish)[2], text[:end]


def test_a_draft_that_is_rejected_makes_no_call_though_its_thinking_is_never_closed(model):
    text = f"Well.<think>{model.call()[0]} No, too risky."
    assert model.answer(text) == ("", text, [], model.format != "llama3")


@pytest.mark.parametrize("lead", ["Use `<think>` there.", "The <think> tag.", "Well.<think>\nSo"])
def test_after_an_open_tag_a_call_is_made_only_if_the_model_ends_its_answer_with_it(tmp_path, lead):
    model = Model(tmp_path, "hermes")
    text, call = model.call()
    assert model.answer(lead + text) == ("", lead, [call], False)
    assert model.answer(lead + text, Finish.STOP_STRING) == ("", lead + text, [], True)
    assert model.answer(f"{lead}{text} Or not.") == ("", f"{lead}{text} Or not.", [], True)


def test_a_call_that_a_stop_string_cuts_is_never_said_to_be_fit_with_other_arguments(model):
    for text, call in (model.call() for _ in range(4)):
        for end in range(1, len(text)):
            *_, calls, is_cut = model.answer(text[:end], Finish.STOP_STRING)
            assert is_cut or calls in ([], [call]), text[:end]


def test_calls_as_any_template_writes_them_are_read_back(tmp_path):
    calls = [(name, {"who": 'Ann "}" é'}) for name in NAMES[:2]]
    made = [{"id": "a1B2c3D4e", "function": {"name": n, "arguments": a}} for n, a in calls]
    marks = {"hermes": "<tool_call>", "llama3": '{"name"'}
    formats = set()
    for name in TEMPLATES:
        if not name.startswith(("own", "qwen", "llama3", "mistral", "smollm")):
            continue
        tokenizer = tokenizer_of(tmp_path / name, name)
        if call_format := tokenizer.call_format:
            formats.add(call_format)
            count = 1 if call_format == "llama3" else 2
            chat = [*HI, {"role": "assistant", "content": None, "tool_calls": made[:count]}]
            tokens = prepared(tokenizer, "chat", chat)[1].tokens.tolist()
            text = tokenizer.decode(tokens).rpartition("Hi")[2]
            text = text[text.index(marks.get(call_format, "[TOOL_CALLS]")) :]
            asked = prepared(tokenizer, "chat", HI, reasoning_effort="none")
            *_, found, reason = by_chat(*sent(*asked, [text.encode()]))
            assert [(n, json.loads(a)) for n, a in found] == calls[:count], name
            assert reason == "tool_calls", name
    assert formats == set(CALLING_TEMPLATES)


@pytest.mark.parametrize("shown", ["hidden", "none"])
def test_log_probabilities_spell_just_the_content(tmp_path, shown):
    tokenizer, random = scripted(tmp_path, ["<:>"]).tokenizer, Random(1)
    for _ in range(300):
        text = random.choice(["", "<think>\nSecret é\n</think>\n\n", " <think>Secret"])
        text = random.choice(["", "", "Voilà. "]) + text
        text += "".join(random.choices(["No", " idé", " ST", "OP", "\n", "<thi"], k=6))
        body = {"logprobs": True, "top_logprobs": 1, "reasoning_format": shown}
        body["stop"] = random.choice([None, "STOP", "é\n"])
        ask, prompt = prepared(tokenizer, "chat", HI, False, **body)
        ending, tokens = Ending(prompt.options), []
        for piece in [*divided(random, text), b""]:
            tokens.append(msgpack.encode((piece, [(piece, -1.0, "" if piece else "<|end|>")] * 2)))
            if finish := ending.judge(tokens[-1], not piece):
                break
        whole, events = sent(ask, prompt, tokens, finish)
        [choice] = whole["choices"]
        entries = choice["logprobs"]["content"]
        assert entries == [
            e for event in events for e in event["choices"][0]["logprobs"]["content"]
        ]
        for spelled in (entries, [entry["top_logprobs"][0] for entry in entries]):
            data = bytes(byte for entry in spelled for byte in entry["bytes"])
            assert data.decode() == choice["message"]["content"], text


@pytest.mark.parametrize("strips", [0, 1])
def test_a_new_message_loses_the_space_that_the_folder_s_decoder_removes(tmp_path, strips):
    steps = [
        {"type": "Replace", "pattern": {"String": "▁"}, "content": " "},
        {"type": "Fuse"},
        {"type": "Strip", "content": " ", "start": strips, "stop": 0},
    ]
    path = scripted_model(tmp_path, [["<:>"]]) / "tokenizer.json"
    edit_json(path, decoder={"type": "Sequence", "decoders": steps})
    tokenizer = Reference(tmp_path).tokenizer

    def content(*begun):
        return by_messages(*sent(*prepared(tokenizer, "messages", [*HI, *begun]), [b" Yes"]))[1]

    assert content() == " Yes"[strips:]
    assert content({"role": "assistant", "content": "Oh."}) == " Yes"


@pytest.mark.parametrize("echo", [False, True])
def test_a_plain_completion_lists_the_likeliest_token_first(tmp_path, echo):
    body = {"prompt": "Hello", "max_tokens": 8, "logprobs": 4, "seed": 1, "temperature": 2}
    data = json.dumps(body | {"echo": echo}).encode()
    found = json.loads(answer(Reference(tiny_model(tmp_path)), data, 99, "m"))
    for top in found["choices"][0]["logprobs"]["top_logprobs"][echo:]:
        assert len(top) > 1 and list(top.values()) == sorted(top.values(), reverse=True)


def test_a_stop_string_within_min_tokens_is_not_sent(tmp_path):
    model = scripted(tmp_path, ["<:>", "a", ".", "b", "..", "c"])
    assert "." not in choice(model, stop=".", min_tokens=3)["message"]["content"]


@pytest.mark.parametrize("strict", [False, True])
def test_a_grammar_lets_llama_begin_a_call_with_its_silent_marker(tmp_path, strict):
    calls = ["<asked>", "<|python_tag|>", '{"name": "f", "parameters": {}}']
    scripts = calls, calls, ["<asked>", "I cannot."]
    model = scripted(tmp_path, *scripts, call_format="llama3", special=[calls[1]])
    for skip in True, False:
        found = choice(model, tools=tools(strict=strict), skip_special_tokens=skip)
        assert found["finish_reason"] == "tool_calls"


def test_a_model_that_begins_its_json_with_a_space_is_not_steered_to_a_call(tmp_path):
    answers = ["<asked>", ' {"city": "Oslo"}']
    model = scripted(tmp_path, answers, answers, ["<asked>", OPENING + "{}}</tool_call>"])
    found = choice(model, tools=tools(), response_format={"type": "json_object"})
    assert found["finish_reason"] == "stop"


def test_a_call_that_a_stop_string_cuts_at_its_marker_is_said_to_be_cut(tmp_path):
    answer = Model(tmp_path, "hermes").answer("<tool_call>", Finish.STOP_STRING)
    assert answer == ("", "<tool_call>", [], True)


def test_a_stop_string_that_never_matches_changes_nothing(tmp_path):
    model = scripted(tmp_path, ["<:>", "Yes.", "<|turn|>", " Bye."], special=["<|turn|>"])
    assert choice(model, stop="<|turn|>user")["message"]["content"] == "Yes. Bye."


def test_only_a_block_at_the_answer_s_start_is_thinking_and_no_text_is_lost(model):
    for _ in range(10):
        draft = model.call()[0].replace("</think>", "")
        block = f"<think>\n{draft} No.\n</think>\n\n"
        assert model.answer(f"{block}{block}12") == (f"{draft} No.", f"{block}12", [], False)
        assert model.answer("Well.<think>Hm", Finish.LENGTH) == ("", "Well.<think>Hm", [], True)
        for shown in (
            f"Well. {block}12",
            f"Well:{block}12",
            "Like this:\n<think>a</think>b",
            "See.\n```\nHi.\n<think>a</think>\n```",
            "Yes. <think> and </think> are tags.",
            "有两个。<think>\uff1a开始</think>结束。",
            "有两个。<think>和</think>。",
            "Yes. <think></think> is empty.",
            "Yes. <think>...</think> is a block.",
            "So. " * 70 + "<think>a</think>",
        ):
            assert model.answer(shown) == ("", shown, [], False)


@pytest.mark.parametrize("logprobs", [False, True])
@pytest.mark.parametrize(
    ("stop", "content"),
    [("<|turn|> Bye!", "Yes. Bye."), ("<|turn|> Bye", "Yes."), ("s.<|turn|> B", "Ye")],
)
def test_a_special_token_is_matched_but_never_sent(tmp_path, stop, content, logprobs):
    model = scripted(tmp_path, ["<:>", "Yes.", "<|turn|>", " Bye."], special=["<|turn|>"])
    found = choice(model, stop=stop, logprobs=logprobs)
    assert found["message"]["content"] == content
    if logprobs:
        assert (
            bytes(b for e in found["logprobs"]["content"] for b in e["bytes"]).decode() == content
        )


def test_a_closing_tag_as_a_stop_token_cuts_no_enum_that_spells_it(tmp_path):
    begun, tag = '\n{"name": "f", "arguments": {"tag": "', "</tool_call>"
    model = scripted(tmp_path, ["<asked>", "<tool_call>", begun, tag])
    schema = {"properties": {"tag": {"enum": [tag]}}, "required": ["tag"], "type": "object"}
    function = {"name": "f", "strict": True, "parameters": schema | {"additionalProperties": False}}
    found = choice(
        model,
        tools=[{"type": "function", "function": function}],
        stop_token_ids=model.tokenizer.text(tag, False).tolist(),
        max_tokens=300,
    )
    assert json.loads(found["message"]["tool_calls"][0]["function"]["arguments"]) == {"tag": tag}


@pytest.mark.parametrize(
    "shown", [r"<think>[\s\S]*?</think>", "<think>\nYour reasoning\n</think>\nYour answer"]
)
def test_an_answer_that_shows_the_tags_right_after_its_thinking_is_whole(tmp_path, shown):
    model = scripted(tmp_path, ["<:>", "<think>They want the format.</think>", "\n\n" + shown])
    assert choice(model, include_reasoning=False)["message"]["content"] == shown


def test_a_malformed_first_call_shows_though_only_one_call_is_allowed(tmp_path):
    model = Model(tmp_path, "hermes")
    asked = prepared(model.tokenizer, "chat", HI, parallel_tool_calls=False)
    text = BROKEN["hermes"][0] + model.call()[0] * 2
    assert by_chat(*sent(*asked, [text.encode()]))[3] == "length"


@pytest.mark.parametrize(
    ("name", "marker"), [("hermes", "<tool_call>"), ("mistral", "[TOOL_CALLS]")]
)
def test_a_mention_of_the_marker_spoils_no_later_call(tmp_path, name, marker):
    model = Model(tmp_path, name)
    text, call = model.call()
    assert model.answer(f"{text}\nIt needs a {marker} too.\n{text}")[2:] == ([call, call], False)
