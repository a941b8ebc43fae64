"""`echo`, and the log probabilities of a prompt."""

import json
from random import Random

import numpy as np
import pytest

from ringserve.backends.reference import Reference
from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.api.prompt import prepare
from ringserve.gateway.api.request import parse
from ringserve.head.states import State
from ringserve.protocol.sessions import Cancel, Ended
from tests.choices.joined import Joined

TEXT = "<|start|>Scores of a prompt, café, do not depend on how its rows were batched. "
SCORED = {"echo": True, "logprobs": 2, "max_tokens": 1, "temperature": 0}


@pytest.fixture
def ring(tiny, tmp_path):
    return Joined(tiny, tmp_path)


def test_a_prompts_log_probabilities_are_those_of_transformers(ring, tiny):
    transformers, torch = pytest.importorskip("transformers"), pytest.importorskip("torch")
    torch.set_num_threads(1)
    ids = ring.reference.tokenizer.text(TEXT).tolist()
    model = transformers.AutoModelForCausalLM.from_pretrained(tiny, dtype=torch.float32)
    theirs = model(torch.tensor([ids])).logits[0].log_softmax(-1).detach().numpy()[:-1]
    ours = ring.whole(SCORED | {"prompt": ids, "max_tokens": 0})["choices"][0]["logprobs"]
    assert ours["token_logprobs"][0] is None and ours["top_logprobs"][0] is None
    assert np.allclose(ours["token_logprobs"][1:], theirs[range(len(theirs)), ids[1:]], atol=1e-3)
    best = [max(top.values()) for top in ours["top_logprobs"][1:]]
    assert np.allclose(best, theirs.max(axis=1), atol=1e-3)


def test_each_token_of_an_echo_and_its_answer_lies_at_its_offset(ring):
    body = SCORED | {"prompt": TEXT, "max_tokens": 2, "logit_bias": {"2": 100}}
    [choice] = ring.whole(body)["choices"]
    assert choice["text"] == TEXT + "##"
    placed = zip(choice["logprobs"]["tokens"], choice["logprobs"]["text_offset"], strict=True)
    astray = [token for token, at in placed if not choice["text"].startswith(token, at)]
    assert astray == ["\\xc3", "\\xa9"]


def test_a_first_token_that_is_part_of_a_character_is_spelled_like_a_later_one(ring):
    [choice] = ring.whole(SCORED | {"prompt": "ééx", "max_tokens": 0})["choices"]
    assert choice["logprobs"]["tokens"] == ["\\xc3", "\\xa9", "\\xc3", "\\xa9", "x"]
    assert choice["logprobs"]["text_offset"] == [0, 1, 1, 2, 2]


def test_a_cached_prompt_is_scored_in_full_and_leaves_its_rows_for_others(ring):
    for body, cached in (SCORED, 0), ({"echo": True, "seed": 1}, 64), (SCORED | {"n": 2}, 0):
        answer = ring.whole(body := body | {"prompt": TEXT})
        assert answer["choices"] == ring.expected(body)["choices"]
        assert answer["usage"]["prompt_tokens_details"]["cached_tokens"] == cached


@pytest.mark.parametrize("max_tokens", [0, 3])
@pytest.mark.parametrize("seed", range(3))
def test_scores_and_their_bill_are_exact_through_losses_and_replays(
    tiny, tmp_path, seed, max_tokens
):
    ring, random = Joined(tiny, tmp_path, row_s=0.001, cache_rows=640), Random(seed)
    body = SCORED | {"prompt": [TEXT * 6, "x", TEXT * 5, TEXT], "max_tokens": max_tokens}
    call = ring.post(body | {"ignore_eos": True})
    for fault in [ring.break_link, ring.lose_sessions] * 3:
        ring.run(random.uniform(0.3, 0.6))
        fault()
    ring.run_dry()
    assert any(0 < each.generated < each.choices.scores for each in ring.opens)
    expected = ring.expected(call.body)
    assert (call.answer["choices"], call.answer["usage"]) == (
        expected["choices"],
        expected["usage"],
    )
    usage, prompt = ring.usage(), expected["usage"]["prompt_tokens"]
    assert (usage["prompt_tokens"], usage["completion_tokens"]) == (prompt, 4 * max_tokens)
    assert usage["rows"] == prompt + 4 * max_tokens - 4 and usage["repeated_rows"]


@pytest.mark.parametrize("prompt", ["x", "some text"])
@pytest.mark.parametrize("logprobs", [None, 0])
def test_an_echo_with_no_answer_is_billed_for_its_prompt(ring, prompt, logprobs):
    answer = ring.whole({"prompt": prompt, "echo": True, "max_tokens": 0, "logprobs": logprobs})
    [choice] = answer["choices"]
    assert (choice["text"], choice["finish_reason"]) == (prompt, "length")
    assert (choice["logprobs"] and choice["logprobs"]["tokens"]) == (
        None if logprobs is None else list(prompt)
    )
    usage = ring.usage()
    assert usage["prompt_tokens"] == answer["usage"]["total_tokens"] == len(prompt)
    assert (usage["completion_tokens"], usage["rows"]) == (0, len(prompt) - 1)


def test_choices_with_no_answer_add_no_rows_to_their_prompts(ring):
    body = {"prompt": ["one", "three"], "echo": True, "max_tokens": 0, "logprobs": 0, "n": 3}
    assert len(ring.whole(body)["choices"]) == 6
    usage = ring.usage()
    assert (usage["rows"], usage["repeated_rows"]) == (8 - 2, 0)


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(("room", "billed"), [(0, 0), (1, 100)])
def test_the_prompts_are_billed_once_a_score_has_left(ring, stream, room, billed):
    body = SCORED | {"prompt": ["a" * 50, "b" * 50], "max_tokens": 0, "stream": stream}
    call = ring.post(body, room=room)
    ring.run_dry()
    ring.hang_up(call)
    usage = ring.usage()
    assert (usage["cancelled"], usage["prompt_tokens"], usage["completion_tokens"]) == (
        1,
        billed,
        0,
    )


def test_unsound_logits_give_an_error_and_no_score(tmp_path):
    models = pytest.importorskip("tests.backends.models")
    with models.edit_tensors(folder := models.tiny_model(tmp_path / "flat")) as tensors:
        tensors["lm_head.weight"][:] = 1
    ring = Joined(folder, tmp_path)
    call = ring.post(SCORED | {"prompt": [TEXT, TEXT * 5], "n": 2})
    ring.run_dry()
    assert call.error.code == "model_error" and not (call.data or ring.head.work.sessions)


@pytest.mark.parametrize(
    ("body", "param"),
    [
        ({"prompt": "a", "max_tokens": 0}, "max_tokens"),
        ({"prompt": "a", "max_tokens": 0, "echo": True, "min_tokens": 1}, "min_tokens"),
        ({"messages": [{"role": "user", "content": "a"}], "echo": True}, "echo"),
        ({"prompt": ["a"] * 65, "n": 2}, "prompt"),
        ({"prompt": ["a", ""]}, "prompt"),
        ({"prompt": [[1], [260]]}, "prompt"),
        ({"prompt": ["a", "b" * 40_000]}, "prompt"),
        ({"prompt": "a", "n": 128, "max_tokens": -1}, "max_tokens"),
        ({"prompt": "a" * 500, "n": 128, "echo": True, "logprobs": 20}, "echo"),
    ],
)
def test_what_passes_a_limit_is_refused_by_name(tiny, body, param):
    with pytest.raises(ApiError) as caught:
        ask = parse(json.dumps(body).encode(), chat=None)
        prepare(ask, Reference(tiny).tokenizer, 32_768, bytes(16))
    assert (caught.value.status, caught.value.param) == (400, param)


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_list_whose_choices_rest_for_memory_is_exact(tiny, tmp_path, monkeypatch, is_lost):
    ring = Joined(tiny, tmp_path, row_s=0.001)
    monkeypatch.setattr("ringserve.head.group.MAX_RING_BYTES", 0)
    monkeypatch.setattr("ringserve.head.group.LEAD_BYTES", 0)
    call = ring.post(SCORED | {"prompt": ["ab", TEXT * 6, TEXT * 6], "max_tokens": 12, "n": 2})
    while not any(each.state is State.RESTING for each in ring.head.work.sessions.values()):
        assert ring.head.work.sessions
        ring.run(0.01)
    if is_lost:
        opened = ring.opens[-1]
        ring.head.cancel(Cancel(opened.ring, opened.session))
        ring.head.out.append((0, Ended(opened.ring, opened.session, "lost")))
        ring.run(0.3)
        ring.report()
    ring.run_dry()
    expected = ring.expected(call.body)
    assert bool(ring.opens[-1].generated) == is_lost
    assert call.answer["choices"] == expected["choices"]
    assert ring.usage()["prompt_tokens"] == expected["usage"]["prompt_tokens"]
