"""`return_token_ids` gives exactly the tokens that the model read and wrote."""

import json
from string import ascii_lowercase

import pytest

from ringserve.gateway.api.prompt import prepare
from ringserve.gateway.api.request import parse
from tests.choices.joined import Joined

ASKED = {"model": "m", "seed": 5, "max_tokens": 24, "return_token_ids": True}
PLAIN = ASKED | {"prompt": "Once upon a time"}
CHAT = ASKED | {"messages": [{"role": "user", "content": "Say something."}]}
BODIES = [
    PLAIN,
    PLAIN | {"logprobs": 1, "stop": ["e", "a"]},
    PLAIN | {"prompt": ["One", "Two, three"], "n": 2},
    PLAIN | {"echo": True, "logprobs": 0},
    CHAT,
    CHAT | {"logprobs": True, "n": 3},
]


@pytest.fixture
def joined(tiny, tmp_path):
    return Joined(tiny, tmp_path)


def ids_in(*parts):
    """The prompt's and the answer's, for each choice of a whole answer or of a stream's chunks."""
    prompts, answers = {}, {}
    for part in parts:
        for choice in part["choices"]:
            answers.setdefault(choice["index"], []).extend(choice["token_ids"])
            if prompt := choice.get("prompt_token_ids") or part.get("prompt_token_ids"):
                assert len(parts) == 1 or choice["index"] not in prompts
                prompts[choice["index"]] = prompt
    return [(prompts[index], answers[index]) for index in sorted(answers)]


def chunks(events):
    return [json.loads(data) for _, data in events if data != b"[DONE]"]


@pytest.mark.parametrize("body", BODIES)
def test_they_are_the_tokens_that_each_choice_gives_alone(joined, body):
    answer = joined.whole(body)
    assert ("prompt_token_ids" in answer) == ("messages" in body)
    ask = parse(json.dumps(body).encode(), chat=None)
    prompt = prepare(ask, joined.reference.tokenizer, 2048, bytes(16))
    found = ids_in(answer)
    for index, (read, written) in enumerate(found):
        options = prompt.several.choices.options_of(index) if prompt.several else prompt.options
        alone = joined.reference.generate(joined.reference.tokenizer.ids(read), options)
        assert written == [token for token, _, _ in alone]
    read = [token for each, _ in found[:: body.get("n", 1)] for token in each]
    assert read == prompt.tokens.tolist()
    assert sum(len(written) for _, written in found) == answer["usage"]["completion_tokens"]
    assert found == ids_in(joined.expected(body))


@pytest.mark.parametrize("body", BODIES)
def test_a_stream_has_each_once_wherever_it_is_resumed(joined, body):
    expected = ids_in(joined.whole(body))
    first = joined.post(body := body | {"stream": True})
    joined.run_dry()
    assert ids_in(*chunks(first.events)) == expected
    for count in range(1, len(first.events) - 1, 3):
        rest = joined.post(body, first.events[count - 1][0])
        joined.run_dry()
        assert ids_in(*chunks(first.events[:count] + rest.events)) == expected


@pytest.mark.parametrize(
    "ending", [{"stop": list(ascii_lowercase)}, {"stop_token_ids": list(range(150))}]
)
def test_each_has_its_log_probability_however_the_answer_ends(joined, ending):
    for choice in joined.whole(PLAIN | {"logprobs": 1, "n": 3} | ending)["choices"]:
        assert choice["finish_reason"] == "stop"
        assert len(choice["logprobs"]["token_logprobs"]) == len(choice["token_ids"])


def test_an_echo_with_no_answer_has_no_ids_of_its_own(joined):
    answer = joined.whole(PLAIN | {"echo": True, "max_tokens": 0, "prompt": [5, 6, 7]})
    assert ids_in(answer) == [([5, 6, 7], [])]


def test_they_are_sent_only_when_asked_for(joined):
    assert "token_ids" not in json.dumps(joined.whole(CHAT | {"return_token_ids": False}))
