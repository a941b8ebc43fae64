"""A reload that changes only the weights builds no tokenizer, which would stop the gateway."""

import json

import pytest

from ringserve.backends.interface import ModelError
from ringserve.backends.registry import backend_for
from tests.backends.models import tiny_model


def tokenizer_of(folder):
    backend = backend_for(folder)
    return backend.tokenizer(folder, backend.pin(folder, {}))


def test_other_weights_share_it_and_another_template_does_not(tmp_path):
    first, second, third = (tiny_model(tmp_path / str(seed), seed=seed) for seed in range(3))
    (third / "chat_template.jinja").write_text("{{ messages[0].content }}!")
    chat = [("user", "Hello")]
    serving = tokenizer_of(first)
    assert tokenizer_of(second) is serving
    assert tokenizer_of(third).chat(chat).tolist() != serving.chat(chat).tolist()


def test_damaged_files_are_still_refused(tmp_path):
    folder = tiny_model(tmp_path)
    backend = backend_for(folder)
    serving = backend.tokenizer(folder, pin := backend.pin(folder, {}))
    written = json.loads((folder / "tokenizer.json").read_text())
    (folder / "tokenizer.json").write_text(json.dumps(written, indent=3))
    with pytest.raises(ModelError):
        backend.tokenizer(folder, pin)
    assert serving.has_chat
