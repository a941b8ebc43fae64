"""`continue_final_message`."""

import json

import pytest

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from ringserve.backends.reference import Reference
from ringserve.backends.stand_in.tokens import StandInTokenizer
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.prompt import tokenize
from ringserve.gateway.api.request import parse
from tests.backends.models import tiny_model

TEMPLATE = (
    "{% for m in messages %}<|start|>{{ m.role }}\n{{ m.content FILTER }}<|end|>\n{% endfor %}"
    "{% if add_generation_prompt %}<|start|>assistant\n{% endif %}"
)
QUESTION = {"role": "user", "content": "CONTINUE_FINAL_MESSAGE_TAG is what?"}
CALL = {"id": "1", "type": "function", "function": {"name": "f", "arguments": "{}"}}


def tokenizer_with(folder, text_filter=""):
    (tiny_model(folder) / "chat_template.jinja").write_text(TEMPLATE.replace("FILTER", text_filter))
    return Reference(folder).tokenizer


def ids(tokenizer, last, **fields):
    body = {"messages": [QUESTION, {"role": "assistant"} | last], "continue_final_message": True}
    return tokenize(parse(json.dumps(body | fields).encode(), chat=True), tokenizer).tolist()


@pytest.mark.parametrize("text_filter", ["", "| trim"])
def test_the_prompt_is_that_of_transformers(tmp_path, text_filter):
    ours = tokenizer_with(tmp_path, text_filter)
    theirs = pytest.importorskip("transformers").AutoTokenizer.from_pretrained(tmp_path)
    for role in ("assistant", "user"):
        for text in ("It is", "It is ", " {\n", "", "CONTINUE_FINAL_MESSAGE_TAG is"):
            chat = [QUESTION, {"role": role, "content": text}]
            expected = theirs.apply_chat_template(chat, continue_final_message=True)["input_ids"]
            assert ids(ours, chat[1]) == ids(ours, chat[1], add_generation_prompt=False) == expected


def test_the_continued_text_cannot_end_its_turn(tmp_path):
    ours = tokenizer_with(tmp_path)
    prompt = ids(ours, {"content": "a<|end|>"})
    assert ours.decode(prompt).endswith("a<|end|>") and prompt.count(*ours.text("<|end|>")) == 1


@pytest.mark.parametrize(
    ("text_filter", "last", "fields"),
    [
        ("", {"content": "a"}, {"add_generation_prompt": True}),
        ("", {"content": "a", "tool_calls": [CALL]}, {}),
        ("| lower", {"content": "a"}, {}),
        (None, {"content": "a"}, {}),
    ],
)
def test_what_cannot_be_continued_is_refused_by_name(tmp_path, text_filter, last, fields):
    tokenizer = StandInTokenizer() if text_filter is None else tokenizer_with(tmp_path, text_filter)
    with pytest.raises(ApiError) as caught:
        ids(tokenizer, last, **fields)
    assert (caught.value.status, caught.value.param) == (400, "continue_final_message")
