"""Sampling options, log probabilities, schemas and tools, from a request's body to its response."""

import json
import threading
from random import Random

import jsonschema
import numpy as np
import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from ringserve.backends.answer import Finish, Options
from ringserve.backends.attachments import attachment
from ringserve.backends.conformance import Conformance
from ringserve.backends.features import Sampling
from ringserve.backends.reference import Reference, sequence_table
from ringserve.backends.registry import backend_for
from ringserve.backends.sampling import grammar
from ringserve.gateway.api import tokenize
from ringserve.gateway.api.errors import ApiError
from ringserve.head.tables import probe_table
from ringserve.rows import HAS_SAMPLER, SAMPLE
from tests.backends.choosing import HI, ask, choice, with_schema
from tests.backends.models import (
    CALLING_TEMPLATES,
    edit_json,
    logits_of,
    real_model,
    scripted_model,
    tiny_model,
)

PROMPT = [5, 6, 7, 8, 9]
SHAPE = {
    "type": "object",
    "properties": {
        "unit": {"enum": ["°C", "°F"]},
        "days": {"type": "array", "items": {"$ref": "#/$defs/day"}, "minItems": 2, "maxItems": 4},
        "note": {"type": "string", "maxLength": 8},
    },
    "required": ["unit", "days", "note"],
    "additionalProperties": False,
    "$defs": {"day": {"type": "integer", "minimum": 1, "maximum": 31}},
}
TOOLS = [
    {"type": "function", "function": {"name": "forecast", "parameters": SHAPE}},
    {"type": "function", "function": {"name": "clock"}},
]


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tiny_model(tmp_path_factory.mktemp("tiny"))


@pytest.fixture(scope="module")
def model(folder):
    return Reference(folder)


def picked(model, sampling, count, min_tokens=0, **options):
    sampler = model.tokenizer.sampler(sampling, len(PROMPT), min_tokens)
    options = Options(count, sampler=sampler, ignore_eos=True, **options)
    return [token for token, _, _ in model.generate(PROMPT, options)]


def test_penalties_and_biases_follow_their_definitions(folder, model):
    sampling = Sampling(
        presence_penalty=0.7,
        frequency_penalty=-0.4,
        repetition_penalty=1.6,
        logit_bias={5: 3.0, 40: 2.5},
    )
    tokens = picked(model, sampling, 60, temperature=0)
    [logits] = logits_of(folder, [PROMPT + tokens[:-1]])
    for index, row in enumerate(logits[len(PROMPT) - 1 :]):
        row[[5, 40, 257]] += [3, 2.5, -np.inf]
        for token in {*PROMPT, *tokens[:index]}:
            row[token] *= 1.6 if row[token] < 0 else 1 / 1.6
            count = tokens[:index].count(token)
            row[token] -= -0.4 * count + 0.7 * (count > 0)
        assert tokens[index] == row.argmax()
    assert tokens != picked(model, Sampling(), 60, temperature=0)


@pytest.mark.parametrize(
    "options", [{"top_k": 4}, {"min_p": 0.3}, {"top_k": 6, "min_p": 0.05, "top_p": 0.7}]
)
def test_the_tokens_that_can_be_picked_are_those_that_transformers_keeps(folder, model, options):
    transformers, torch = pytest.importorskip("transformers"), pytest.importorskip("torch")
    scores = torch.tensor(logits_of(folder, [PROMPT])[0][-1:] / 1.5)
    scores[0, 257] = -np.inf
    for name, warper in {"min_p": "MinP", "top_k": "TopK", "top_p": "TopP"}.items():
        if name in options:
            scores = getattr(transformers, f"{warper}LogitsWarper")(options[name])(None, scores)
    sampling = Sampling(options.get("top_k", 0), options.get("min_p", 0.0))
    plain = {"temperature": 1.5, "top_p": options.get("top_p", 1)}
    seen = {picked(model, sampling, 1, seed=seed, **plain)[0] for seed in range(600)}
    assert seen == set(np.flatnonzero(np.isfinite(scores[0].numpy())))


def test_a_stop_token_ends_the_answer_unsaid_and_not_before_min_tokens(model):
    body = {"prompt": PROMPT, "logit_bias": {"64": 100}, "stop_token_ids": [64], "ignore_eos": True}
    assert (choice(model, **body)["text"], choice(model, **body)["finish_reason"]) == ("", "stop")
    assert ask(model, **body, min_tokens=3)["usage"]["completion_tokens"] == 4


@pytest.mark.parametrize("least", [1, 2, 7])
def test_min_tokens_come_before_the_end_token(model, least):
    reply = ask(model, prompt=PROMPT, logit_bias={"257": 100, "64": 50}, min_tokens=least)
    assert reply["choices"][0]["text"] == "a" * least
    assert reply["choices"][0]["finish_reason"] == "stop"


def test_log_probabilities_are_the_models_own_and_change_no_token(folder, model):
    body = {"messages": HI, "max_tokens": 20, "seed": 1, "top_k": 9, "ignore_eos": True}
    found = choice(model, **body, logprobs=True, top_logprobs=3)
    assert found["message"] == choice(model, **body)["message"]
    content = found["logprobs"]["content"]
    said = b"".join(bytes(entry["bytes"]) for entry in content)
    assert said.decode(errors="replace") == found["message"]["content"]
    texts = model.tokenizer.vocabulary.texts()
    tokens = [
        texts.index(bytes(entry["bytes"])) if entry["bytes"] else 256 + 2 * (not entry["token"])
        for entry in content[:5]
    ]
    [logits] = logits_of(folder, [[*model.tokenizer.chat([("user", "Hi")]), *tokens[:-1]]])
    for entry, token, row in zip(content, tokens, logits[-5:].astype(float), strict=False):
        row -= np.log(np.exp(row).sum())
        assert entry["logprob"] == pytest.approx(row[token], abs=1e-6)
        likeliest = [each["logprob"] for each in entry["top_logprobs"]]
        assert likeliest == pytest.approx(np.sort(row)[:-4:-1], abs=1e-6)


def test_a_plain_completion_has_log_probabilities_in_its_own_shape(model):
    found = choice(
        model, prompt=PROMPT, logprobs=1, logit_bias={"64": 100}, max_tokens=3, stop="ab"
    )
    logprobs = found["logprobs"]
    assert (logprobs["tokens"], logprobs["text_offset"]) == (["a"] * 3, [0, 1, 2])
    assert [top["a"] for top in logprobs["top_logprobs"]] == logprobs["token_logprobs"]
    assert [len(top) for top in logprobs["top_logprobs"]] == [2] * 3


@pytest.mark.parametrize("seed", range(8))
def test_random_weights_are_held_to_a_schema(model, seed):
    found = choice(model, messages=HI, response_format=with_schema(SHAPE), seed=seed)
    assert found["finish_reason"] == "stop"
    jsonschema.validate(json.loads(found["message"]["content"]), SHAPE)


def test_json_mode_gives_an_object_and_leaves_a_right_answer_as_it_is():
    real = Reference(real_model())
    body = {"prompt": 'Ann is 30. As JSON: {"name": "Ann", "age": 30}\nBob is 41. As JSON: '}
    body |= {"temperature": 0, "max_tokens": 60, "logit_bias": {}}
    body["prompt"] = body["prompt"].replace("JSON: ", "JSON:\n")
    held = choice(real, **body, response_format={"type": "json_object"})["text"]
    assert json.loads(held) == {"name": "Bob", "age": 41}
    assert choice(real, **body)["text"].startswith(held)


@pytest.mark.parametrize(
    ("body", "param", "named"),
    [
        ({"response_format": with_schema({"uniqueItems": True})}, "response_format", "uniqueItems"),
        ({"response_format": with_schema({"type": "text"})}, "response_format", "`type`"),
        ({"response_format": with_schema({"$ref": "#/none"})}, "response_format", "none"),
        (
            {"response_format": with_schema({"enum": list(range(200_000))})},
            "response_format",
            "larger",
        ),
        ({"logit_bias": {"260": 1}}, "logit_bias", "no token 260"),
        ({"stop_token_ids": [260]}, "stop_token_ids", "no token 260"),
        ({"tools": TOOLS[1:]}, "tools", "leave out"),
    ],
)
def test_what_the_model_cannot_do_is_refused_by_name(model, body, param, named):
    with pytest.raises(ApiError, match=named) as caught:
        ask(model, messages=HI, **body)
    assert (caught.value.status, caught.value.param) == (400, param)


def test_a_grammar_survives_any_split_batch_prefix_and_rewind(folder, monkeypatch):
    monkeypatch.setattr(grammar, "COMPILE_WAIT_S", 600)
    held = Sampling(grammar=f"start: %json {json.dumps(SHAPE)}", presence_penalty=1.0, logprobs=1)
    conformance = Conformance(folder, prompt_rows=20, samplings=[held, Sampling()])
    for seed in range(12):
        conformance.trial(Random(seed))
    assert conformance.rewinds > 10


def test_a_probe_leaves_the_session_in_its_seat_alone(folder):
    backend = backend_for(folder)
    pin = backend.pin(folder, {})
    whole = backend.load(folder, pin, range(3), blocks=2, device="", settings={})
    sampler = backend.tokenizer(folder, pin).sampler(Sampling(logit_bias={64: 100}), 1, 0)
    table = sequence_table([1, 64], Options(1), [1])
    table["flags"] = SAMPLE | HAS_SAMPLER
    probe = np.frombuffer(probe_table(1), table.dtype)
    whole.attach(attachment(1, 0, sampler))
    for step in (table[:1], probe, table[1:]):
        [[token]] = whole.run([(step, np.zeros((1, pin.row_bytes), np.uint8))])
    assert token == (64, b"a", False)


def test_a_slow_grammar_holds_up_no_other_session(folder, monkeypatch):
    backend = backend_for(folder)
    pin = backend.pin(folder, {})
    sampler = backend.tokenizer(folder, pin).sampler(Sampling(grammar='start: "a"'), 1, 0)
    whole = backend.load(folder, pin, range(3), blocks=2, device="", settings={})
    release, compile_now = threading.Event(), grammar._compile
    monkeypatch.setattr(grammar, "_compile", lambda *job: release.wait(60) and compile_now(*job))
    table = np.concatenate([sequence_table([1], Options(1), [block]) for block in (0, 1)])
    table["session"] = table["seat"] = [1, 2]
    table["flags"] = [SAMPLE | HAS_SAMPLER, SAMPLE]

    def step():
        whole.attach(attachment(1, 1, sampler))
        return whole.run([(table, np.zeros((2, pin.row_bytes), np.uint8))])[0]

    assert [ends for _, _, ends in step()] == [Finish.RETRY, False]
    release.set()
    while (token := step()[0])[2] == Finish.RETRY:
        pass
    assert token[1] == b"a"


def test_a_grammar_is_not_pushed_out_before_its_session_comes_back(monkeypatch):
    monkeypatch.setattr(grammar, "KEPT_GRAMMARS", 1)
    monkeypatch.setattr(grammar, "COMPILE_WAIT_S", 600)
    monkeypatch.setattr(grammar, "CLAIM_S", 3600)
    grammars, first, second = grammar.Grammars([b"a", b"b"]), 'start: "a"', 'start: "b"'
    grammars.start(first)
    assert grammars.masks(second, []) is None  # By now the first is compiled.
    grammars.start(second)
    assert grammars.masks(second, []) is None and grammars.masks(first, [])
    grammars.start(second)
    assert grammars.masks(second, [])


@pytest.mark.parametrize("call_format", CALLING_TEMPLATES)
@pytest.mark.parametrize(
    ("tool_choice", "names"),
    [
        ("required", {"forecast", "clock"}),
        ({"type": "function", "function": {"name": "forecast"}}, {"forecast"}),
        (
            {"type": "allowed_tools", "allowed_tools": {"mode": "required", "tools": TOOLS[1:]}},
            {"clock"},
        ),
    ],
)
def test_random_weights_make_the_calls_that_are_required(tmp_path, call_format, tool_choice, names):
    edit_json(
        tiny_model(tmp_path, max_position_embeddings=4096) / "tokenizer_config.json",
        chat_template=CALLING_TEMPLATES[call_format],
    )
    model, called = Reference(tmp_path), set()
    for seed in range(12):
        body = {"tools": TOOLS, "tool_choice": tool_choice, "logit_bias": {"257": 100}}
        found = choice(model, messages=HI, seed=seed, temperature=2, **body)
        assert (found["finish_reason"], found["message"]["content"]) == ("tool_calls", None)
        for call in found["message"]["tool_calls"]:
            called.add(name := call["function"]["name"])
            arguments = json.loads(call["function"]["arguments"])
            jsonschema.validate(arguments, SHAPE if name == "forecast" else {"maxProperties": 0})
    assert called == names


SCRIPTS = {
    "hermes": ["<tool_call>", '\n{"name": "clock", "argu', 'ments": {}}\n', "</tool_call>"],
    "mistral": ["[TOOL_CALLS]", ' [{"name": "clock", "argu', 'ments": {}}]'],
    "mistral_args": ["[TOOL_CALLS]", "clock", "[ARGS]", "{}"],
    "llama3": ["<|python_tag|>", '{"name": "clock", "para', 'meters": {}}'],
}


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize("call_format", SCRIPTS)
def test_a_model_may_choose_to_call_or_to_speak(tmp_path, call_format, strict):
    calling = SCRIPTS[call_format][strict and call_format == "llama3" :]
    scripts = [["<asked>", *calling], ["<told>", "It is ", "noon."]]
    special = ["[TOOL_CALLS]", "[ARGS]", "<|python_tag|>"]
    model = Reference(scripted_model(tmp_path, scripts, call_format, special))
    tools = [{"type": "function", "function": {"name": "clock", "strict": strict}}]
    first = choice(model, messages=HI, tools=tools)
    [call] = first["message"]["tool_calls"]
    assert call["function"] == {"name": "clock", "arguments": "{}"}
    result = {"role": "tool", "tool_call_id": call["id"], "content": "12:00"}
    second = choice(model, messages=[*HI, first["message"], result], tools=tools)
    assert (second["message"]["content"], second["finish_reason"]) == ("It is noon.", "stop")
    assert (
        "tool_calls" not in choice(model, messages=HI, tools=tools, tool_choice="none")["message"]
    )
    cued = choice(model, messages=HI, tools=tools, chat_template_kwargs={"cue": "<told>"})
    assert cued["message"]["content"] == "It is noon."


@pytest.mark.parametrize("call_format", SCRIPTS)
def test_a_strict_tool_is_called_rightly_by_a_model_that_would_not(tmp_path, call_format):
    opening = [piece.replace("clock", "watch") for piece in SCRIPTS[call_format]]
    script = ["<asked>", *opening[call_format == "llama3" :]]
    model = Reference(scripted_model(tmp_path, [script], call_format))
    tools = [{"type": "function", "function": {"name": "f", "parameters": SHAPE, "strict": True}}]
    # With no marker, the first token would be the whole mistake.
    bias = {"90": 100} if call_format == "llama3" else {}
    found = choice(model, messages=HI, tools=tools, parallel_tool_calls=False, logit_bias=bias)
    [call] = found["message"]["tool_calls"]
    jsonschema.validate(json.loads(call["function"]["arguments"]), SHAPE)


def test_tokenize_gives_the_ids_that_a_request_runs_as(model):
    def job(detokenize=False, **body):
        parsed = tokenize.parse(json.dumps(body).encode(), detokenize=detokenize)
        return json.loads(parsed.answer(model.tokenizer, 5))

    chat = job(messages=HI)
    assert chat["count"] == ask(model, messages=HI, max_tokens=1)["usage"]["prompt_tokens"] > 5
    assert job(True, tokens=chat["tokens"])["prompt"].startswith("<|start|>user\nHi<|end|>")
    assert job(prompt="a b", return_token_strs=True)["token_strs"] == ["a", "Ġ", "b"]
    assert job(prompt="")["tokens"] == []
    with pytest.raises(ApiError, match="no token 260"):
        job(True, tokens=[260])
