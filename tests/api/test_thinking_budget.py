"""A model that would think for ever answers once the request's budget is spent."""

import json

import pytest

from ringserve.backends.features import THINK, THOUGHT, ThinkingBudget
from ringserve.backends.sampling.thinking import Thought
from ringserve.cli.reference import answer
from ringserve.gateway.api.errors import ApiError
from tests.api.turns import HI, THINKS, choice, scripted, tools
from tests.known.marks import known

BROODS = [["<:>", THINK, "so ", "and ", "so ", "and ", "so ", "and ", "so "], ["<asked>", THINK]]


def message(model, budget):
    thinking = {"type": "enabled", "budget_tokens": budget}
    body = {"messages": HI, "temperature": 0, "max_tokens": 40, "thinking": thinking}
    return json.loads(answer(model, json.dumps(body).encode(), 999, "m", "messages"))


@pytest.fixture
def model(tmp_path):
    return scripted(tmp_path, *BROODS, [THINK, "so "], [THOUGHT, "12"])


def test_a_message_thinks_within_its_budget_and_then_answers(model):
    assert message(model, 40)["stop_reason"] == "max_tokens"
    said = message(model, 4)
    thought, text = said["content"]
    assert (thought["thinking"], text["text"]) == ("so and ", "12")
    assert said["usage"]["output_tokens_details"] == {"thinking_tokens": 4}


def test_a_budget_holds_under_a_strict_tool_s_grammar(model):
    said = choice(model, tools=tools(strict=True), thinking_token_budget=3)["message"]
    assert (said["reasoning"], said["content"]) == ("so ", "12")


def test_thinking_that_the_prompt_opened_is_closed_with_a_tag_of_many_tokens(tmp_path):
    model = scripted(tmp_path, BROODS[0], template=THINKS)
    said = choice(model, thinking_token_budget=10, separate_reasoning=False)["message"]
    assert said["content"].startswith("so and </think>")


def test_an_answer_that_does_not_begin_with_thinking_is_left_alone(tmp_path):
    model = scripted(tmp_path, ["<:>", "Use ", THINK, "so ", "12"])
    assert choice(model, thinking_token_budget=1)["message"]["content"] == "Use <think>so 12"


def test_a_replay_goes_on_from_any_place_in_the_tag():
    texts, tokens = [b"<think>", b"a", b"</", b"think", b">"], [0, 1, 1, 2, 3, 4, 1]
    budget = ThinkingBudget(3, (THINK, THOUGHT), False, (2, 3, 4))
    forced = [Thought(budget, texts, tokens[:count]).forced() for count in range(8)]
    assert forced == [None, None, None, 2, 3, 4, None, None]


def cut_within_a_character(tmp_path):
    model = scripted(tmp_path, [THOUGHT, "12"], template=THINKS)
    first_byte = model.tokenizer.features.text("\u601d", False).tolist()[0]
    more = {"logit_bias": {first_byte: 100}, "return_token_ids": True}
    return model, choice(model, thinking_token_budget=2, max_tokens=5, **more)


def test_a_budget_forces_the_tag_where_0_14_0_did_even_within_a_character(tmp_path):
    """One generation has one answer, so only a new `features.RULES` may move the tag."""
    model, said = cut_within_a_character(tmp_path)
    assert said["token_ids"][1] == model.tokenizer.features.text(THOUGHT, False)[0]


@known("other tokens need a new `features.RULES`, and two releases then serve no generation alike")
def test_a_budget_cuts_no_character(tmp_path):
    thought = cut_within_a_character(tmp_path)[1]["message"]["reasoning"]
    assert len(thought) == 1 and thought.encode()[0] == 0xE6


def test_a_model_that_cannot_keep_a_budget_refuses_it(model, monkeypatch):
    monkeypatch.setattr(model.tokenizer, "limits_thinking", False)
    with pytest.raises(ApiError, match=r"`thinking\.budget_tokens` is not supported"):
        message(model, 4)
