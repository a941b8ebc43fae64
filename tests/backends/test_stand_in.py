import json
from pathlib import Path

import pytest

from ringserve.answer import Finish, Options
from ringserve.backends.reference import Reference
from ringserve.backends.stand_in import write_model

VECTORS = json.loads(Path(__file__).with_name("stand-in-vectors.json").read_bytes())
REASONS = {Finish.END_TOKEN: "stop", Finish.LENGTH: "length"}


@pytest.mark.parametrize("vector", VECTORS)
def test_the_reference_gives_the_published_vectors(vector, tmp_path):
    write_model(tmp_path, vector["layers"], vector["weights_seed"])
    reference = Reference(tmp_path)
    prompt = reference.tokenizer.chat([(m["role"], m["content"]) for m in vector["messages"]])
    assert prompt.tolist() == vector["prompt_ids"]
    options = Options(
        vector["max_tokens"], ignore_eos=vector["ignore_eos"], seed=vector["seed"] % 2**64
    )
    _, texts, finishes = zip(*reference.generate(prompt, options), strict=True)
    assert b"".join(texts).decode() == vector["text"]
    assert REASONS[finishes[-1]] == vector["finish_reason"]
