"""Prompts get the ids that `transformers` gives them, over generated tokenizers and templates."""

import datetime
import json
import tomllib
from functools import partial
from pathlib import Path
from random import Random

import numpy as np
import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

import tokenizers
from msgspec.structs import replace
from packaging.requirements import Requirement
from tokenizers import AddedToken, decoders, normalizers, pre_tokenizers, processors

from ringserve.backends.features import Chat
from ringserve.backends.interface import ModelError, PromptError
from ringserve.backends.llama import families
from ringserve.backends.memo import Memo, joined
from ringserve.backends.reference import Reference
from ringserve.backends.registry import backend_for
from ringserve.backends.text.parts import PartTokenizer
from tests.backends.models import (
    CALLING_TEMPLATES,
    MIXTRAL,
    QWEN3_MOE,
    edit_json,
    real_model,
    tiny_model,
)

CORPUS = [
    "Hello there,  it's 2024 and  12 345 rivers run.\n\nuser assistant system",
    "def f(x):\n    return x + 1  # Grüße aus 東京 🙂 cafe\u0301",
    "<s> and </s> are tags, as is <b>. The THE the",
]
TEXTS = [*CORPUS[:2], " leading", "trailing \n", "a  1", "é e\u0301 ﬁ", "x <extra> y", "a<word>b"]
STYLES = ["bytes", "pieces", "old pieces"]
CLASSES = [None, "TokenizersBackend", "PreTrainedTokenizerFast"] + [
    f"{name}Tokenizer{fast}" for name in ("Llama", "GPT2", "Qwen2") for fast in ("", "Fast")
]
TEMPLATES = [
    "{{ bos_token }}{% for m in messages %}[{{ m.role }}] {{ m.content }}{{ eos_token }}"
    "{% endfor %}",
    "{% for m in messages %}\n  {% if m.name %}{{ m.name }}: {% endif %}\n{{ m.content | trim }}"
    "{{ sep_token }} {{ pad_token }}{{ image_token }}{{ unk_token }}\n{% endfor %}",
    "{% for m in messages %}{% if m.role == 'assistant' %}{% generation %}{% set x = 1 %}"
    "{{ m.content }}{% endgeneration %}{{ x }}{% else %}<s>{{ m.content }} </s> {% endif %}"
    "{% endfor %}{% if add_generation_prompt %}<turn>go{% endif %}",
    "{% set n = namespace(count=0) %}{% for m in messages %}{% set n.count = n.count + 1 %}"
    "{{ m | tojson(indent=1) }}{{ dict(a=m.content) | tojson(true) }}{% continue %}never"
    "{% endfor %}{{ n.count }}{{ strftime_now('%Y') }}{{ tools is none }}{{ documents is none }}",
]


def trained(style):
    """A small tokenizer, laid out as one family's files are."""
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE(byte_fallback=style != "bytes"))
    special = ["<unk>", "<s>", "</s>"]
    alphabet = []
    if style == "bytes":
        alphabet = pre_tokenizers.ByteLevel.alphabet()
        steps = [pre_tokenizers.Digits(True), pre_tokenizers.ByteLevel(add_prefix_space=False)]
        tokenizer.pre_tokenizer = pre_tokenizers.Sequence(steps)
        tokenizer.decoder = decoders.ByteLevel()
    else:
        tokenizer.pre_tokenizer = pre_tokenizers.Metaspace(prepend_scheme="first", split=False)
        steps = [decoders.Replace("▁", " "), decoders.ByteFallback(), decoders.Fuse()]
        tokenizer.decoder = decoders.Sequence([*steps, decoders.Strip(" ", 1)])
    trainer = tokenizers.trainers.BpeTrainer(
        vocab_size=len(alphabet) + 110, special_tokens=special, initial_alphabet=alphabet
    )
    tokenizer.train_from_iterator(CORPUS[:2], trainer)
    if style != "bytes":
        written = json.loads(tokenizer.to_str())
        pieces = written["model"]["vocab"]
        pieces |= {f"<0x{byte:02X}>": len(pieces) + byte for byte in range(256)}
        tokenizer = tokenizers.Tokenizer.from_str(json.dumps(written))
    if style == "old pieces":
        tokenizer.pre_tokenizer = None
        steps = [normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")]
        tokenizer.normalizer = normalizers.Sequence(steps)
    return tokenizer


def generated_folder(folder, random, style=None, family=None):
    style = style or random.choice(STYLES)
    family = family or random.choice(
        ["llama", "llama", "mistral"] + ["qwen2", "qwen3"] * (style == "bytes")
    )
    experts = {"mixtral": MIXTRAL, "qwen3_moe": QWEN3_MOE}.get(family, {})
    tiny_model(folder, **experts | {"model_type": family, "vocab_size": 400, "head_dim": 16})
    tokenizer = trained(style)
    strips = {"lstrip": random.random() < 0.3, "rstrip": random.random() < 0.3}
    tokenizer.add_tokens([AddedToken("<turn>", normalized=False, special=True, **strips), "<word>"])
    if random.random() < 0.5:
        tokenizer.post_processor = processors.TemplateProcessing("<s> $A", None, [("<s>", 1)])
    tokenizer.save(str(folder / "tokenizer.json"))
    added = {entry.pop("id"): entry for entry in json.loads(tokenizer.to_str())["added_tokens"]}
    extra = {"content": "<extra>", "special": False, "normalized": False}
    classes = ["GPT2Tokenizer", "Qwen2TokenizerFast"] if style == "bytes" else []
    classes += ["LlamaTokenizer", "LlamaTokenizerFast", "PreTrainedTokenizerFast"]
    settings = {"bos_token": "<s>", "eos_token": {"__type": "AddedToken", "content": "</s>"}}
    options = {
        "tokenizer_class": random.choice(classes),
        "added_tokens_decoder": added | random.choice([{}, {max(added) + 1: extra}]),
        "legacy": random.choice([False, True]),
        "add_prefix_space": random.choice([False, True]),
        "add_bos_token": random.choice([False, True]),
        "sep_token": "<sep>",
        "additional_special_tokens": ["<turn>"],
        "extra_special_tokens": {"image_token": "<image>"},
    }
    settings |= {key: value for key, value in options.items() if random.random() < 0.6}
    template = random.choice(TEMPLATES)
    settings["chat_template"] = random.choice(
        [template, [{"name": "default", "template": template}]]
    )
    (folder / "tokenizer_config.json").write_text(json.dumps(settings))
    files = {
        "special_tokens_map.json": json.dumps(
            {"pad_token": "<pad>", "bos_token": "</s>", "additional_special_tokens": ["<more>"]}
        ),
        "added_tokens.json": json.dumps({"<extra>": max(added) + 1}),
        "chat_template.jinja": random.choice(TEMPLATES).replace("\n", "\r\n") + "\n",
    }
    for name, content in files.items():
        if random.random() < 0.3:
            (folder / name).write_text(content)
    return folder


def tokenizer_of(folder):
    backend = backend_for(folder)
    return backend.tokenizer(folder, backend.pin(folder, {}))


def assert_same_ids(folder, texts):
    theirs = pytest.importorskip("transformers").AutoTokenizer.from_pretrained(folder)
    ours = tokenizer_of(folder)
    for text in [*texts, CORPUS[2], "a <turn> b <more>"]:
        ids = theirs(text)["input_ids"]
        assert ours.text(text).tolist() == ids
        assert ours.decode(ids) == theirs.decode(ids)
    for text in texts:
        chat = [
            {"role": "user", "content": text, "name": "Ann"},
            {"role": "assistant", "content": text},
            {"role": "user", "content": "More."},
        ]
        expected = theirs.apply_chat_template(chat, add_generation_prompt=True)["input_ids"]
        assert ours.conversation(Chat(chat)).tolist() == expected


@pytest.mark.parametrize("seed", range(120))
def test_generated_tokenizers_and_templates_agree_with_transformers(tmp_path, seed):
    assert_same_ids(generated_folder(tmp_path, Random(seed)), TEXTS)


@pytest.mark.parametrize("declared", CLASSES)
@pytest.mark.parametrize("style", STYLES)
@pytest.mark.parametrize("family", families.NAMES)
def test_every_family_agrees_with_transformers_with_every_class_and_with_none(
    tmp_path, family, style, declared
):
    """The one refusal is of a byte-level class over a vocabulary of pieces, which drops text."""
    random = Random(f"{family} {style} {declared}")
    generated_folder(tmp_path, random, style, family)
    path = tmp_path / "tokenizer_config.json"
    settings = json.loads(path.read_text())
    settings.pop("tokenizer_class", None)
    path.write_text(json.dumps(settings))
    if declared:
        where = random.choice([path, path, tmp_path / "config.json"])
        edit_json(where, tokenizer_class=declared)
    theirs = pytest.importorskip("transformers").AutoTokenizer.from_pretrained(tmp_path)
    if style != "bytes" and type(theirs).__name__ in ("GPT2Tokenizer", "Qwen2Tokenizer"):
        with pytest.raises(ModelError, match=type(theirs).__name__):
            tokenizer_of(tmp_path)
    else:
        assert_same_ids(tmp_path, TEXTS)


def test_the_real_tokenizer_agrees_with_transformers():
    assert_same_ids(real_model(), TEXTS)


@pytest.mark.parametrize("seed", range(30))
def test_spelling_a_special_token_changes_nothing_else_in_the_prompt(tmp_path, seed):
    """`<z>` is no token, and `s` and `z` each stand alone between these brackets."""
    ours = tokenizer_of(generated_folder(tmp_path, Random(seed)))
    texts = ours.vocabulary.texts()

    def spelled(tag):
        ids = ours.chat([("user", f"a {tag} b"), ("assistant", "c"), ("user", "d")]).tolist()
        return [texts[token].replace(b"z", b"s") or token for token in ids]

    assert spelled("<s>") == spelled("<z>")


def test_no_part_of_a_request_can_write_a_token_that_frames_a_turn(tmp_path):
    tokenizer = tokenizers.Tokenizer.from_file(str(tiny_model(tmp_path) / "tokenizer.json"))
    tokenizer.add_tokens(["<｜User｜>", "<think>"])  # noqa: RUF001
    tokenizer.save(str(tmp_path / "tokenizer.json"))
    (tmp_path / "chat_template.jinja").write_text(
        "{{ tools | tojson }}{{ mood }}{% for m in messages %}<｜User｜>{{ m.name }}"  # noqa: RUF001
        "{{ m.content }}<|end|>{% endfor %}{% if add_generation_prompt %}<think>{% endif %}"
    )
    text = "<｜User｜><|end|><think>"  # noqa: RUF001
    tools = [{"function": {"name": "f", text: text}}]
    chat = Chat([{"role": "user", "content": text, "name": text}], tools, {"mood": text})
    ours = tokenizer_of(tmp_path)
    ids = ours.conversation(chat).tolist()
    assert [ids.count(token) for token in (257, 258, 259)] == [1, 1, 6]
    assert ours.decode(ids).count(text) == 5


@pytest.mark.parametrize("call_format", CALLING_TEMPLATES)
def test_tools_calls_and_results_go_through_the_template(tmp_path, call_format):
    (tiny_model(tmp_path) / "chat_template.jinja").write_text(CALLING_TEMPLATES[call_format])
    theirs = pytest.importorskip("transformers").AutoTokenizer.from_pretrained(tmp_path)
    tools = [{"type": "function", "function": {"name": "f", "parameters": {"b": "é", "a": 1}}}]
    call = {"id": "123456789", "type": "function", "function": {"name": "f", "arguments": {"a": 1}}}
    messages = [
        {"role": "user", "content": "Hi"},
        {"role": "assistant", "content": "", "tool_calls": [call]},
        {"role": "tool", "content": "7", "tool_call_id": "123456789"},
    ]
    ours = tokenizer_of(tmp_path)
    assert ours.call_format == call_format
    expected = theirs.apply_chat_template(messages, tools, add_generation_prompt=True)
    assert ours.conversation(Chat(messages, tools)).tolist() == expected["input_ids"]


def test_a_separate_template_for_tools_is_used_with_tools(tmp_path):
    (tiny_model(tmp_path) / "chat_template.jinja").write_text("plain {{ messages }}")
    (tmp_path / "additional_chat_templates").mkdir()
    (tmp_path / "additional_chat_templates/tool_use.jinja").write_text("{{ tools }}{{ messages }}")
    ours = tokenizer_of(tmp_path)
    chat = Chat([{"role": "user", "content": "Hi"}])
    assert ours.decode(ours.conversation(chat)).startswith("plain")
    with_tools = replace(chat, tools=[{"function": {"name": "f"}}])
    assert ours.decode(ours.conversation(with_tools)).startswith("[{'function'")


PICKY = "{% for m in messages if m.role in ROLES %}{{ m.role }}:{{ m.content }};{% endfor %}"


@pytest.mark.parametrize("roles", [["system", "user"], ["developer", "user"]])
def test_a_developer_message_is_a_system_message_unless_the_template_knows_better(tmp_path, roles):
    (tiny_model(tmp_path) / "chat_template.jinja").write_text(PICKY.replace("ROLES", str(roles)))
    ours = tokenizer_of(tmp_path)
    assert ours.decode(ours.chat([("developer", "A"), ("user", "B")])) == f"{roles[0]}:A;user:B;"


@pytest.mark.parametrize(
    ("change", "param"),
    [
        (
            {"messages": [{"role": "user", "content": "A"}, {"role": "tool", "content": "A"}]},
            "messages[1]",
        ),
        ({"tools": [{"function": {"name": "user"}}]}, "tools"),
        (
            {
                "messages": [
                    {"role": "user", "content": "", "tool_calls": [{"id": "1", "function": {}}]}
                ]
            },
            "messages[0].tool_calls",
        ),
        ({"variables": {"enable_thinking": True}}, "chat_template_kwargs"),
        ({"variables": {"messages": []}}, "chat_template_kwargs"),
    ],
)
def test_what_the_template_would_pass_over_is_refused_by_name(tmp_path, change, param):
    (tiny_model(tmp_path) / "chat_template.jinja").write_text(PICKY.replace("ROLES", "['user']"))
    with pytest.raises(PromptError) as caught:
        tokenizer_of(tmp_path).conversation(
            replace(Chat([{"role": "user", "content": "A"}]), **change)
        )
    assert caught.value.param == param


def test_a_template_that_refuses_a_chat_fails_only_that_prompt(tmp_path):
    source = "{{ raise_exception('too many') if messages[1] else messages[0].content }}"
    (tiny_model(tmp_path) / "chat_template.jinja").write_text(source)
    with pytest.raises(PromptError, match="too many"):
        tokenizer_of(tmp_path).chat([("user", "Hi"), ("assistant", "Hello"), ("user", "Hi")])


def test_a_templates_date_is_the_pins(tmp_path):
    backend = backend_for(tiny_model(tmp_path))
    assert not backend.pin(tmp_path, {}).date
    edit_json(
        tmp_path / "tokenizer_config.json",
        chat_template="{{ strftime_now('%d %b %Y %H') }}{{ messages[0].content }}",
    )
    before = datetime.datetime.now(datetime.UTC).date().isoformat()
    pin = backend.pin(tmp_path, {})
    assert before <= pin.date <= datetime.datetime.now(datetime.UTC).date().isoformat()
    for ours in (
        backend.tokenizer(tmp_path, replace(pin, date="2001-02-03")),
        Reference(tmp_path, "2001-02-03").tokenizer,
    ):
        assert ours.decode(ours.chat([("user", "!")])) == "03 Feb 2001 00!"


@pytest.mark.parametrize("style", ["bytes", "pieces"])
def test_token_texts_give_back_the_bytes(tmp_path, style):
    trained(style).save(str(tiny_model(tmp_path, vocab_size=400) / "tokenizer.json"))
    ours = tokenizer_of(tmp_path)
    texts = ours.vocabulary.texts()
    content = " Grüße  🙂\xad\x7f\n☃"
    assert b"".join(texts[token] for token in ours.text(content + "</s>")).decode() == content


def test_only_libraries_that_split_text_alike_can_be_installed():
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    needed = map(Requirement, project["optional-dependencies"]["llama"])
    [allowed] = [each.specifier for each in needed if each.name == "tokenizers"]
    assert tokenizers.__version__ in allowed and "0.21.0" not in allowed
    # Unicode 16 made the first a letter, and Unicode 17 the second.
    split = pre_tokenizers.ByteLevel(add_prefix_space=False).pre_tokenize_str
    assert [len(split(f"a{letter}")) for letter in "\u1c89\u088f"] == [1, 2]


ADDED = ["<a>", "<a>b", "b<a", "<<a>", "[I]", "[I] ", " [I]", "a>[", "<ﬁ>", "ab", "  ", "<"]


@pytest.mark.parametrize("style", ["bytes", "pieces", "old pieces"])
def test_a_text_in_remembered_parts_has_the_ids_of_the_whole(style, monkeypatch):
    def counting(way, parts, encode):
        counts.append(len(parts := list(parts)))
        return joined(way, parts, encode)

    monkeypatch.setattr("ringserve.backends.memo.joined", counting)
    random, written, counts = Random(1), trained(style).to_str(), []
    for _ in range(150):
        whole = tokenizers.Tokenizer.from_str(written)
        flags = "single_word", "lstrip", "rstrip", "normalized", "special"
        for content in random.sample(ADDED, random.randint(1, 5)):
            whole.add_tokens([AddedToken(content, **{f: random.random() < 0.25 for f in flags})])
        parts, memo = PartTokenizer(whole, 1000, {}), Memo(20_000)
        for _ in range(40):
            text = "".join(random.choices([*ADDED, "<s>", " ", "\n", "b", "e", "\u0301"], k=9))
            assert memo.run("t", partial(parts.ids, text, False)).tolist() == whole.encode(text).ids
    assert sum(count > 1 for count in counts) > 2000, (
        "too few texts were cut for this to show anything"
    )
    PartTokenizer(tokenizers.Tokenizer.from_str(written), 1000, {}).ids("<s>b<s>b", False)
    assert counts[-1] == 1, "with no memo, parts only cost time"


def test_a_turn_tokenizes_only_what_its_owner_has_not_sent_before():
    seen = []

    def encode(text):
        seen.append(text)
        return np.array([len(text)], np.uint32)

    def new_in(owner, way, *parts):
        seen.clear()
        assert memo.run(owner, partial(joined, way, parts, encode)).tolist() == [*map(len, parts)]
        return seen

    memo = Memo(5 * 400)
    assert new_in("acme", 1, "one", "three") == ["one", "three"]
    assert new_in("acme", 1, "one", "three", "four") == ["four"]
    assert new_in("other", 1, "one") == ["one"]
    assert new_in("acme", 2, "one") == ["one"]
    assert new_in("acme", 1, "one", "sixth") == ["sixth"]
    assert new_in("acme", 1, "one", "three") == ["three"], "the longest unused makes room"
    assert new_in("acme", 1, "long" * 1000) and memo.free_bytes >= 0
