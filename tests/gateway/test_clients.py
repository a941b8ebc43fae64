"""The stock client and our own commands, against a real cluster."""

import json
import subprocess

import httpx
import openai
import pytest

from ringserve.proof.local import HANG_S
from tests.gateway.wire import ANSWER, HELLO, metric

ASK = {"model": "m", "messages": HELLO["messages"], "extra_body": {"ignore_eos": True}}


@pytest.fixture
def client(served):
    with openai.OpenAI(
        base_url=f"{served.gateways[0]}/v1", api_key="none", max_retries=0
    ) as client:
        yield client


def command(cluster, *words, text):
    argv = [str(word) for word in cluster.argv(*words)]
    return subprocess.run(argv, input=text, capture_output=True, text=True, timeout=HANG_S)


def test_a_chat_names_its_generation(client):
    raw = client.chat.completions.with_raw_response.create(**ASK, max_completion_tokens=6)
    answer = raw.parse()
    assert (raw.headers["Ringserve-Generation"], answer.system_fingerprint) == ("1", "generation-1")
    assert (answer.choices[0].message.content, answer.choices[0].finish_reason) == (
        ANSWER,
        "length",
    )
    assert (answer.usage.prompt_tokens, answer.usage.total_tokens) == (4, 10)


def test_the_fields_that_the_api_requires_are_there_even_when_null(client):
    message = client.chat.completions.create(**ASK, max_tokens=6.0).choices[0].message
    assert message.to_dict() == {"role": "assistant", "content": ANSWER, "refusal": None}
    *chunks, last = client.chat.completions.create(
        **ASK, max_tokens=6, stream=True, stream_options={"include_usage": True}
    )
    assert [chunk.to_dict()["usage"] for chunk in chunks] == [None] * 6
    assert last.usage.completion_tokens == 6


def test_a_stream_ends_with_its_reason_and_then_its_usage(client):
    usage = {"include_usage": True, "continuous_usage_stats": True}
    *chunks, last = client.chat.completions.create(
        **ASK, max_tokens=6, stream=True, stream_options=usage
    )
    assert "".join(chunk.choices[0].delta.content for chunk in chunks) == ANSWER
    assert [chunk.choices[0].finish_reason for chunk in chunks] == [None] * 5 + ["length"]
    assert [chunk.usage.completion_tokens for chunk in [*chunks, last]] == [1, 2, 3, 4, 5, 6, 6]
    assert chunks[0].choices[0].delta.role == "assistant" and last.choices == []
    assert {(chunk.id, chunk.system_fingerprint) for chunk in chunks} == {(last.id, "generation-1")}


def test_a_stop_string_across_tokens_is_never_sent(client):
    with client.chat.completions.stream(**ASK, max_tokens=50, stop=["ove big"]) as stream:
        [choice] = stream.get_final_completion().choices
    assert (choice.message.content, choice.finish_reason) == (" hevavi bim", "stop")


def test_plain_completions_take_text_or_ids(client):
    ids = [2693872068, 3818631403, 3346118966, 643684125]
    assert client.completions.create(model="m", prompt=ids, max_tokens=6).choices[0].text == ANSWER
    whole = client.completions.create(model="m", prompt="Grüße aus 東京")
    chunks = client.completions.create(model="m", prompt=["Grüße aus 東京"], stream=True)
    assert "".join(chunk.choices[0].text for chunk in chunks) == whole.choices[0].text


def test_a_long_prompt_is_cached_the_second_time(client):
    ask = {"model": "m", "prompt": "many wordswordswordswordswordswords " * 2500, "max_tokens": 2}
    first, second = (client.completions.create(**ask) for _ in range(2))
    assert first.choices == second.choices and first.usage.prompt_tokens_details.cached_tokens == 0
    assert second.usage.prompt_tokens_details.cached_tokens > 7400


def test_resends_are_the_same_request(client):
    def send(key=None, tokens=6):
        headers = {"Idempotency-Key": key} if key else {}
        return client.chat.completions.create(**ASK, max_tokens=tokens, extra_headers=headers)

    plain, keyed = send(), send("order 1")
    assert (send(plain.id).id, send("order 1").id) == (plain.id, keyed.id) and send().id != plain.id
    for key in (plain.id, "order 1"):
        with pytest.raises(openai.UnprocessableEntityError):
            send(key, tokens=7)


def test_the_pages(served, client):
    url = served.gateways[0]
    assert [model.id for model in client.models.list()] == [client.models.retrieve("m").id] == ["m"]
    assert [httpx.get(url + page).status_code for page in ("/health", "/live")] == [200, 200]
    names = "vllm:generation_tokens_total", "vllm:time_to_first_token_seconds_count"
    before = [metric(url, name) for name in names]
    client.chat.completions.create(**ASK, max_tokens=6)
    assert [metric(url, name) for name in names] == [before[0] + 6, before[1] + 1]


def test_the_reference_command_answers_as_a_gateway_does(served):
    bodies = [HELLO, {"prompt": "one two", "seed": -7, "stop": "e "}, {**HELLO, "n": 0}]
    lines = "\ufeff" + "\r\n\r\n".join(map(json.dumps, bodies))
    done = command(served, "reference", served.model(), text=lines)
    *answers, refusal = map(json.loads, done.stdout.splitlines())
    for path, body, answer in zip(
        ("chat/completions", "completions"), bodies, answers, strict=False
    ):
        served_answer = httpx.post(f"{served.gateways[0]}/v1/{path}", json=body, timeout=HANG_S)
        assert all(served_answer.json()[part] == answer[part] for part in ("choices", "usage"))
    assert refusal["error"]["param"] == "n" and done.returncode and "line 5" in done.stderr


def test_the_chat_command_keeps_the_conversation(served):
    done = command(served, "chat", "--max-tokens", 6, text="Hello, ring.\nGo on.\n")
    assert done.stdout == f"{ANSWER}\n halele liraba bisife malilo pohogi zetani\n"
    done = command(served, "chat", "--max-tokens", 99_999, "Hello", text="")
    assert done.returncode and "maximum context length" in done.stderr
