"""Reading request bodies."""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from ringserve.backends.stand_in.tokens import StandInTokenizer
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.fields import NEUTRAL
from ringserve.gateway.api.prompt import prepare
from ringserve.gateway.api.request import ChatBody, parse

HELLO = [{"role": "user", "content": "Hello, ring."}]
SUPPORTED = set(ChatBody.__struct_fields__)
OPTIONS = sorted(SUPPORTED - {"messages", "prompt"})
TOOLS = [{"type": "function", "function": {"name": "f"}}]
CALL = {"id": "1", "type": "function", "function": {"name": "f", "arguments": "{}"}}


def read(**body):
    return parse(json.dumps(body).encode(), chat=None)


def refusal(data):
    with pytest.raises(ApiError) as caught:
        ask = parse(data if isinstance(data, bytes) else json.dumps(data).encode(), chat=None)
        prepare(ask, StandInTokenizer(), 100, bytes(16))
    assert caught.value.status == 400
    return caught.value


def test_every_spelling_of_a_request_is_the_same_request():
    parts = [{"type": "text", "text": "Hello, ring."}]
    plain = read(messages=HELLO, max_tokens=5)
    nulls = dict.fromkeys([*OPTIONS, *NEUTRAL])
    neutral = {name: values[-1] for name, values in NEUTRAL.items() if "." not in name}
    neutral |= {"top_k": -1, "min_p": 0, "repetition_penalty": 1, "logit_bias": {}, "tools": []}
    neutral |= {"logprobs": False, "response_format": {"type": "text"}, "tool_choice": "auto"}
    saved = b"\xef\xbb\xbf" + json.dumps({"messages": HELLO, "max_tokens": 5}, indent=1).encode()
    assert plain == read(messages=[{"role": "user", "content": parts}], max_completion_tokens=5)
    assert plain == read(messages=HELLO, **{**nulls, "max_tokens": 5})
    assert plain == read(messages=HELLO, max_tokens=5, stop="", **neutral)
    labelled = read(messages=HELLO, max_tokens=5, user="me", metadata=[{}])
    assert plain != labelled and plain == replace(labelled, labels_hash=plain.labels_hash)
    assert plain == parse(saved.replace(b"\n", b"\r\n"), chat=True)
    assert read(prompt="hi") == read(prompt=["hi"]) and read(prompt=[1]) == read(prompt=[[1]])


def test_a_whole_number_may_be_written_with_a_point():
    numbers = {"max_tokens": 4, "max_completion_tokens": 5, "min_tokens": 2, "seed": -7, "n": 1}
    for name, number in numbers.items():
        plain, pointed = (
            read(prompt=[1], **{name: number}),
            read(prompt=[1.0], **{name: number * 1.0}),
        )
        assert plain.input_hash("t") == pointed.input_hash("t")


def test_the_defaults_that_routers_fill_in_ask_for_nothing():
    filled = {"separate_reasoning": True, "stream_reasoning": True, "skip_special_tokens": True}
    filled |= {"no_stop_trim": False, "continue_final_message": False, "logprobs": False}
    assert read(prompt="x", **filled) == read(prompt="x")


def test_a_front_end_s_samplers_that_are_switched_off_ask_for_nothing():
    off = {"seed": -1, "top_k": -1, "max_tokens": -1, "n_predict": -1, "top_a": 0, "tfs_z": 1}
    off |= {"typical_p": 1, "mirostat": 0, "dry_multiplier": 0, "xtc_probability": 0, "n_probs": 0}
    off |= {"grammar": "", "logit_bias": [], "stop": [], "reasoning_format": "auto"}
    off |= {"repetition_penalty_range": 0, "top_n_sigma": -1, "reasoning_budget": -1}
    assert read(messages=HELLO, **off) == read(messages=HELLO)
    idle = {"mirostat_tau": 5, "dry_base": 1.75, "xtc_threshold": 0.1, "cache_prompt": True}
    assert read(messages=HELLO, **idle).input_hash("t") == read(messages=HELLO).input_hash("t")


@pytest.mark.parametrize(
    ("name", "off", "on"),
    [
        ("n_cmpl", 1, 3),
        ("n_indent", 0, 4),
        ("t_max_predict_ms", -1, 500),
        ("adaptive_target", -1, 0.5),
        ("thinking_budget_tokens", -1, 100),
        ("return_tokens", False, True),
    ],
)
def test_an_option_of_llama_cpp_that_changes_the_answer_is_not_ignored(name, off, on):
    assert read(messages=HELLO, **{name: off}) == read(messages=HELLO)
    with pytest.raises(ApiError, match=name):
        read(messages=HELLO, **{name: on})


def test_a_seed_of_minus_one_is_drawn_anew_for_each_request_and_kept_for_a_resend(monkeypatch):
    monkeypatch.setattr(StandInTokenizer, "random_seed", True)

    def seeds(seed):
        ask, requests = read(messages=HELLO, seed=seed), (b"a" * 16, b"a" * 16, b"b" * 16)
        return [prepare(ask, StandInTokenizer(), 100, each).options.seed for each in requests]

    first, resent, other = seeds(-1)
    assert first == resent != other
    assert seeds(0) == [0] * 3 and seeds(-2) == [2**64 - 2] * 3


def test_a_limit_of_minus_one_lets_a_plain_completion_fill_the_context():
    prompt = prepare(read(prompt="a b", max_tokens=-1), StandInTokenizer(), 100, bytes(16))
    assert len(prompt.tokens) + prompt.options.max_tokens == 100


def test_an_earlier_refusal_is_the_assistants_text():
    said = read(messages=[{"role": "assistant", "content": "No."}])
    part = {"type": "refusal", "refusal": "No."}
    assert said == read(messages=[{"role": "assistant", "content": [part]}])
    assert said == read(messages=[{"role": "assistant", "content": None, "refusal": "No."}])


def test_a_resend_across_a_change_of_the_rules_for_schemas_is_another_request(monkeypatch):
    bodies = {}, {"top_k": 3}, {"tools": TOOLS}, {"response_format": {"type": "json_object"}}
    before = [read(messages=HELLO, **body).input_hash("t") for body in bodies]
    monkeypatch.setattr("ringserve.gateway.api.request.RULES", b"next")
    after = [read(messages=HELLO, **body).input_hash("t") for body in bodies]
    assert [a == b for a, b in zip(before, after, strict=True)] == [True, True, False, False]


def test_the_hash_covers_what_shapes_the_answer_and_nothing_else():
    base = read(messages=HELLO).input_hash("t")
    changes = {"max_tokens": 3, "min_tokens": 2, "ignore_eos": True, "stop": "x", "seed": 0}
    changes |= {"temperature": 0, "top_p": 0.5, "top_k": 3, "min_p": 0.1, "logprobs": True}
    changes |= {"presence_penalty": 1, "frequency_penalty": 1, "repetition_penalty": 2}
    changes |= {"logit_bias": {"1": 1}, "stop_token_ids": [1], "tools": TOOLS}
    changes |= {"response_format": {"type": "json_object"}, "chat_template_kwargs": {"a": 1}}
    changes |= {"add_generation_prompt": False, "add_special_tokens": True}
    changes |= {"reasoning_effort": "none", "separate_reasoning": False, "include_reasoning": False}
    hashes = {read(messages=HELLO, **{name: to}).input_hash("t") for name, to in changes.items()}
    hashes |= {base, read(messages=HELLO).input_hash("u"), read(prompt="Hello").input_hash("t")}
    streamed = read(messages=HELLO, stream=True, stream_options={"include_usage": True})
    assert len(hashes) == len(changes) + 3 and streamed.input_hash("t") == base


def test_the_stand_in_runs_text_parts_together_and_a_template_gets_lines():
    parts = [{"type": "text", "text": "12"}, {"type": "text", "text": "3"}]
    ask = read(messages=[{"role": "user", "content": parts}])
    tokens = prepare(ask, StandInTokenizer(), 100, bytes(16)).tokens
    assert tokens.tolist() == StandInTokenizer().chat([("user", "123")]).tolist()
    assert ask.extras.chat.messages == [{"role": "user", "content": "12\n3"}]


def test_each_salt_reaches_the_head_as_its_own():
    bodies = [{}, {"cache_salt": "a"}, {"cache_salt": "b"}, {"extra_key": "a"}]
    asks = [read(messages=HELLO, **body) for body in bodies]
    salts = {prepare(ask, StandInTokenizer(), 100, bytes(16)).options.cache_salt for ask in asks}
    assert len(salts) == len(bodies)


def test_the_hash_stays_as_released():
    """Clients hold ids across upgrades."""
    assert read(messages=HELLO, max_tokens=6, ignore_eos=True).input_hash("default").hex() == (
        "ce9ef073a6f1078c34bee342ad3fef6a"
    )


@pytest.mark.parametrize(
    ("body", "param"),
    [
        ({"n": 129}, "n"),
        ({"tools": TOOLS}, "tools"),
        ({"tools": [{"type": "function"}]}, "tools[0]"),
        ({"tools": [{"type": "custom", "custom": {}}]}, "tools[0].type"),
        ({"tools": TOOLS * 2}, "tools[1].function.name"),
        ({"tool_choice": "required"}, "tool_choice"),
        ({"tools": TOOLS, "tool_choice": {"function": {"name": "g"}}}, "tool_choice"),
        ({"response_format": {"type": "json_schema"}}, "response_format"),
        ({"response_format": {"type": "structural_tag"}}, "response_format.type"),
        ({"response_format": {"type": "json_object"}, "min_tokens": 1}, "min_tokens"),
        ({"top_logprobs": 2}, "top_logprobs"),
        ({"logprobs": True, "top_logprobs": 21}, "top_logprobs"),
        ({"logit_bias": {"word": 1}}, "logit_bias"),
        ({"top_k": 5}, "top_k"),
        ({"stop_token_ids": [5]}, "stop_token_ids"),
        ({"chat_template_kwargs": {"a": 1}}, "chat_template_kwargs"),
        ({"add_special_tokens": True}, "add_special_tokens"),
        ({"reasoning_effort": "vast"}, "reasoning_effort"),
        ({"regex": "a+"}, "regex"),
        ({"lora_path": "a"}, "lora_path"),
        ({"return_token_offsets": True}, "return_token_offsets"),
        ({"repetition_detection": {"min_count": 2}}, "repetition_detection"),
        ({"max_token": 5}, "max_token"),
        ({"maxTokens": 5}, "maxTokens"),
        ({"temprature": 0}, "temprature"),
        ({"prompt": "Hello", "messages": HELLO}, "messages"),
        ({"prompt": "Hello", "tools": TOOLS}, "tools"),
        ({"messages": [{"role": "User", "content": "x"}]}, "messages[0].role"),
        ({"messages": [{"role": "user", "contnet": "x"}]}, "messages[0].contnet"),
        (
            {"messages": [{"role": "assistant", "content": "x", "prefix": True}]},
            "messages[0].prefix",
        ),
        (
            {
                "messages": [
                    {
                        "role": "assistant",
                        "tool_calls": [CALL | {"function": {"name": "f", "arguments": 7}}],
                    }
                ]
            },
            "messages[0].tool_calls[0].function.arguments",
        ),
        ({"response_format": {"type": "json_object"}}, "response_format"),
        ({"logprobs": True}, "logprobs"),
        ({"logprobs": 0}, "logprobs"),
        ({"frequency_penalty": 0.5}, "frequency_penalty"),
        ({"logprobs": 0.0}, "logprobs"),
        ({"moderation": {"model": "any"}}, "moderation"),
        ({"max_tokens": 0}, "max_tokens"),
        ({"max_tokens": -2}, "max_tokens"),
        ({"max_tokens": 5, "max_completion_tokens": 0}, "max_completion_tokens"),
        ({"reasoning_format": "deepseek-legacy"}, "reasoning_format"),
        ({"top_a": 0.1}, "top_a"),
        ({"xtc_probability": 0.5}, "xtc_probability"),
        ({"dry_multiplier": 0.8}, "dry_multiplier"),
        ({"tfs_z": 0.9}, "tfs_z"),
        ({"do_sample": False}, "do_sample"),
        ({"think": False}, "think"),
        ({"n_predict": 5}, "n_predict"),
        ({"grammar": "root ::= x"}, "grammar"),
        ({"logit_bias": [[1, 2]]}, "logit_bias[0]"),
        ({"max_tokens": 4.5}, "max_tokens"),
        ({"max_tokens": True}, "max_tokens"),
        ({"seed": 1e300}, "seed"),
        ({"prompt": [1.5]}, "prompt[0]"),
        ({"max_tokens": "5"}, "max_tokens"),
        ({"max_tokens": 2, "min_tokens": 3}, "min_tokens"),
        ({"max_tokens": 97}, "messages"),
        ({"temperature": -1}, "temperature"),
        ({"stop": ["x" * 300]}, "stop"),
        ({"stop": ["x"] * 100}, "stop"),
        ({"messages": []}, "messages"),
        ({"messages": [{"content": "x"}]}, "messages[0]"),
        ({"messages": [{"role": "assistant", "tool_calls": [CALL]}]}, "messages[0].tool_calls"),
        (
            {"messages": [{"role": "user", "content": [{"type": "image_url", "image_url": {}}]}]},
            "messages[0].content[0]",
        ),
        ({"prompt": ["one", 2]}, "prompt"),
        ({"prompt": [-1]}, "prompt"),
        ({"prompt": ""}, "prompt"),
        ({"prompt": "x" * 10_000}, "prompt"),
    ],
)
def test_a_refusal_names_the_field(body, param):
    error = refusal(body if "prompt" in body else {"messages": HELLO, **body})
    assert json.loads(error.body())["error"]["param"] == param


@pytest.mark.parametrize(
    "data",
    [
        b"",
        b"[]",
        b'{"prompt": "\xff"}',
        b'{"prompt": "\\ud800"}',
        b'{"prompt": "x", "seed": ' + b"9" * 5000 + b"}",
        b'{"prompt": "x", "temperature": 1e999}',
        b'{"prompt": "x", "n": 1e999}',
        b'{"prompt": "x", "other": ' + b"[" * 400_000,
        b'{"prompt": "x", "tools": ' + b"[" * 100_000 + b"]" * 100_000 + b"}",
        '{"prompt": "x"}'.encode("utf-16"),
    ],
    ids=lambda data: repr(data[:30]),
)
def test_malformed_bodies_are_refused(data):
    assert json.loads(refusal(data).body())["error"]["message"]


def survives(data):
    try:
        ask = parse(data, chat=None)
        prompt = prepare(ask, StandInTokenizer(), 64, bytes(16))
    except ApiError as error:
        assert error.status == 400 and json.loads(error.body())
    else:
        options = prompt.options
        assert len(ask.input_hash("t")) == 16 and 0 <= options.seed < 1 << 64 and all(options.stop)
        assert 0 < len(prompt.tokens) <= 64 - options.max_tokens
        assert options.min_tokens <= options.max_tokens


NAMES = st.sampled_from([*OPTIONS, "messages", "prompt", "n", "role", "content", "type", "text"])
VALUES = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text() | st.just("text"),
    lambda inner: st.lists(inner, max_size=3) | st.dictionaries(NAMES, inner, max_size=3),
    max_leaves=8,
)


@settings(max_examples=500, deadline=None)
@given(st.dictionaries(NAMES, VALUES, max_size=3))
def test_any_values_give_a_sound_request_or_a_400(fields):
    survives(json.dumps({"messages": HELLO, **fields}).encode())


@settings(max_examples=500, deadline=None)
@given(
    st.lists(st.tuples(st.integers(0, 130), st.integers(0, 3), st.binary(max_size=3)), max_size=3)
)
def test_any_damage_gives_a_sound_request_or_a_400(edits):
    body = {"messages": HELLO, "max_tokens": 12, "stop": ["é"], "seed": -7, "tool_choice": "none"}
    data = bytearray(json.dumps(body).encode())
    for at, length, replacement in edits:
        data[at : at + length] = replacement
    survives(data)
