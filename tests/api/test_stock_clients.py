"""OpenAI's and Anthropic's clients on every endpoint, against real processes."""

import asyncio
import json
import subprocess
import threading
from functools import partial

import anthropic
import httpx
import httpx2
import openai
import pytest
from pydantic import BaseModel

pytest.importorskip("tokenizers")
pytest.importorskip("ml_dtypes")

from ringserve.client import failover
from ringserve.client.transport import Transport
from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.oracle import Oracle
from ringserve.proof.plans import ring
from tests.api.turns import HI, OPENING, PLACE, scripted
from tests.faults.scenario import in_background

SCRIPTS = [
    ["<:>", "<think>", "perhaps ", "7", "</think>", "12"],
    ["<asked>", "<think>Hm.</think>", OPENING, '{"city": ', '"Oslo"}', "}</tool_call>"],
    ["<told>", "It rains."],
    ["<json>", '{"city":"Rome"}'],
]
SYNC, ASYNC = (openai.OpenAI, anthropic.Anthropic), (openai.AsyncOpenAI, anthropic.AsyncAnthropic)
ASK = {"model": "thinker", "extra_body": {"temperature": 0}}
THINKING = ASK | {"max_tokens": 32_000, "thinking": {"type": "adaptive"}, "timeout": HANG_S}


class Place(BaseModel):
    city: str


@pytest.fixture(scope="module")
def served(module_cluster):
    """A slow stand-in named `m`, and a scripted model named `thinker`."""
    cluster = module_cluster
    scripted(cluster.root / "scripted", *SCRIPTS)
    keys = cluster.write_api_keys({"ann": "k"})
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("RINGSERVE_IGNORE_KEYS", "trace_id, messages[0].sent_at")
        cluster.up(cluster.plan(ring("a", "h1", 12), stand_in={"batch_ms": 2}), "--api-keys", keys)
    thinker = cluster.plan(ring("b", "h1", 3), model=cluster.root / "scripted", name="thinker")
    cluster.load(thinker, "--beside")
    return cluster


@pytest.fixture
def doomed(served, tmp_path):
    """One more gateway, and its URL. It ends its streams as soon as it is told to stop."""
    log = tmp_path / "gateway.log"
    options = (
        "--listen",
        "127.0.0.1:0",
        "--grace-s",
        0.1,
        "--api-keys",
        served.root / "api-keys.toml",
    )
    with log.open("wb") as file:
        argv = served.argv("gateway", "--name", f"g-{tmp_path.name[-20:]}", *options)
        process = served.spawn(argv, file)
    wait_for(lambda: "listening on" in log.read_text(), "the gateway to listen")
    url = log.read_text().split("listening on ")[1].split('"')[0]
    wait_for(lambda: httpx.get(f"{url}/health/m", timeout=HANG_S).is_success, "its health")
    yield process, url
    process.kill()
    process.wait(HANG_S)


def clients(url, key="k", kinds=SYNC, **options):
    options |= {"api_key": key, "max_retries": 0, "timeout": HANG_S}
    return kinds[0](base_url=f"{url}/v1", **options), kinds[1](base_url=url, **options)


def endpoints(pair, tokens):
    """Each endpoint in these clients, with a request for so many tokens."""
    ours, theirs = pair
    ask = {"model": "m", "extra_body": {"ignore_eos": True}}
    return [
        (ours.responses, ask | {"input": "Hi", "max_output_tokens": tokens}),
        (theirs.messages, ask | {"messages": HI, "max_tokens": tokens}),
        (theirs.beta.messages, ask | {"messages": HI, "max_tokens": tokens}),
        (ours.chat.completions, ask | {"messages": HI, "max_tokens": tokens}),
        (ours.completions, ask | {"prompt": "Hi", "max_tokens": tokens}),
    ]


def test_both_clients_get_their_own_api_s_models_and_errors_from_the_path_that_they_share(served):
    errors = []
    for client in clients(served.gateways[0], _strict_response_validation=True):
        assert [each.id for each in client.models.list()] == ["m", "thinker"]
        assert client.models.retrieve("m").id == "m"
        with pytest.raises((openai.NotFoundError, anthropic.NotFoundError)) as missing:
            client.models.retrieve("other")
        errors.append(missing.value.response.json()["error"]["type"])
    assert errors == ["invalid_request_error", "not_found_error"]


def test_an_operator_can_name_more_keys_to_ignore(served):
    body = {"messages": [HI[0] | {"sent_at": 5}], "max_tokens": 1, "trace_id": "a"}
    for path in ("v1/chat/completions", "v1/messages", "v1/messages/count_tokens", "tokenize"):
        post = partial(httpx.post, f"{served.gateways[0]}/{path}", headers={"x-api-key": "k"})
        assert post(json=body, timeout=HANG_S).status_code == 200
        assert (
            post(json=body | {"sent_at": 5}, timeout=HANG_S).json()["error"]["param"] == "sent_at"
        )


def test_a_loop_of_responses_thinks_calls_and_answers(served):
    responses = clients(served.gateways[0])[0].responses
    answer = responses.create(**ASK, input="Hi")
    assert (answer.output[0].content[0].text, answer.output_text) == ("perhaps 7", "12")
    assert answer.usage.output_tokens_details.reasoning_tokens == 4
    assert responses.input_tokens.count(**ASK, input="Hi").input_tokens == answer.usage.input_tokens

    tools = [{"type": "function", "name": "f", "parameters": PLACE, "strict": True}]
    with responses.stream(**ASK, input=HI, tools=tools) as stream:
        thought, call = stream.get_final_response().output
    assert (thought.content[0].text, call.name, call.arguments) == ("Hm.", "f", '{"city": "Oslo"}')
    result = {"type": "function_call_output", "call_id": call.call_id, "output": "Rain"}
    answer = responses.create(**ASK, input=[*HI, thought, call, result], tools=tools)
    assert answer.output_text == "It rains." and answer.usage.input_tokens_details.cached_tokens


def test_a_loop_of_messages_thinks_calls_and_answers_and_any_cut_can_be_sent_back(served):
    messages = clients(served.gateways[0])[1].messages
    answer = messages.create(**THINKING, messages=HI)
    assert (answer.content[0].thinking, answer.content[1].text) == ("perhaps 7", "12")
    assert answer._request_id == answer.id
    count = messages.count_tokens(**ASK, messages=HI, thinking={"type": "adaptive"}).input_tokens
    assert count == answer.usage.input_tokens + answer.usage.cache_read_input_tokens

    ask = THINKING | {"tools": [{"name": "f", "input_schema": PLACE}]}
    with messages.stream(**ask, messages=HI) as stream:
        cuts = [stream.current_message_snapshot.to_dict()["content"] for _ in stream]
        thought, call = stream.get_final_message().content
    assert (thought.thinking, call.name, call.input) == ("Hm.", "f", {"city": "Oslo"})
    result = {"type": "tool_result", "tool_use_id": call.id, "content": "Rain"}
    turns = [
        {"role": "assistant", "content": [thought, call]},
        {"role": "user", "content": [result]},
    ]
    answer = messages.create(**ask, messages=HI + turns)
    assert answer.content[0].text == "It rains." and answer.usage.cache_read_input_tokens
    for cut in cuts:
        again = messages.create(**ask, messages=[*HI, {"role": "assistant", "content": cut}, *HI])
        assert again.stop_reason == "tool_use"


@pytest.mark.parametrize("stream", [False, True])
def test_anthropic_s_tool_runner_does_without_the_thread_that_it_asks_for(served, stream):
    cities = []

    @anthropic.beta_tool
    def f(city: str) -> str:
        cities.append(city)
        return "Rain"

    messages = clients(served.gateways[0])[1].beta.messages
    answer = messages.tool_runner(**THINKING, messages=HI, tools=[f], stream=stream).until_done()
    assert (cities, answer.content[0].text) == (["Oslo"], "It rains.")


def test_each_client_parses_an_answer_under_its_schema(served):
    ours, theirs = clients(served.gateways[0])
    ask = ASK | {"extra_body": {"temperature": 0, "chat_template_kwargs": {"cue": "<json>"}}}
    response = ours.responses.parse(**ask, input="Hi", text_format=Place)
    message = theirs.messages.parse(**ask, messages=HI, max_tokens=50, output_format=Place)
    assert response.output_parsed == message.parsed_output == Place(city="Rome")


@pytest.mark.parametrize(("index", "api"), [(0, "responses"), (1, "messages")])
def test_generations_resends_bills_and_the_reference_are_as_in_a_chat(served, index, api):
    endpoint, ask = endpoints(clients(served.gateways[0]), 6)[index]
    raw = endpoint.with_raw_response.create(**ask, extra_headers={"Idempotency-Key": api})
    answer = raw.parse()
    assert (raw.headers["Ringserve-Generation"], answer.system_fingerprint) == ("1", "generation-1")
    for key in (api, answer.id):
        assert endpoint.create(**ask, extra_headers={"Idempotency-Key": key}).id == answer.id
        chat, same = endpoints(clients(served.gateways[0]), 6)[3]
        with pytest.raises(openai.UnprocessableEntityError):
            chat.create(**same, extra_headers={"Idempotency-Key": key})

    def billed():
        bills = served.json("usage", "--by", "tenant", "--request", answer.id)["tenants"]
        return [
            (b["tenant"], b["completed"], b["completion_tokens"]) for b in bills if b["completed"]
        ]

    assert wait_for(billed, "the bill") == [("ann", 1, 6)]
    argv = [str(word) for word in served.argv("reference", served.model(), "--api", api)]
    expected = json.loads(subprocess.check_output(argv, input=raw.http_request.content))
    said = json.loads(raw.http_response.content)
    assert (
        expected.get("output", [expected])[0]["content"] == said.get("output", [said])[0]["content"]
    )


def test_each_client_gets_its_own_errors(served):
    ours, theirs = clients(served.gateways[0])
    ask = {"model": "m", "messages": HI, "max_tokens": 1}
    with pytest.raises(anthropic.AuthenticationError) as refusal:
        clients(served.gateways[0], "wrong")[1].messages.create(**ask)
    assert refusal.value.body["type"] == "error" and refusal.value.request_id
    assert refusal.value.body["error"]["type"] == "authentication_error"
    with pytest.raises(anthropic.NotFoundError, match="not_found_error"):
        theirs.messages.count_tokens(model="other", messages=HI)
    with pytest.raises(anthropic.BadRequestError, match="prompt is too long"):
        theirs.messages.create(**ask | {"model": "thinker"}, system="word " * 2000)
    with pytest.raises(openai.BadRequestError, match="stored state"):
        ours.responses.retrieve("resp_1")
    with pytest.raises(openai.BadRequestError, match=r"`text\.format` is not supported by this"):
        ours.responses.parse(model="m", input="Hi", text_format=Place)
    assert [model.id for model in theirs.models.list()] == ["m", "thinker"]


@pytest.mark.filterwarnings("ignore:deprecated")
@pytest.mark.parametrize("signal", ["kill", "terminate"])
def test_a_cut_stream_raises_on_each_endpoint_in_each_way_to_stream(doomed, signal):
    process, url = doomed
    begun = threading.Semaphore(0)

    def read(start):
        with start() as stream:
            begun.release()
            list(stream)

    async def read_in_asyncio(start):
        started = start()
        async with await started if asyncio.iscoroutine(started) else started as stream:
            begun.release()
            [_ async for _ in stream]

    def ways(kinds):
        for each, ask in endpoints(clients(url, kinds=kinds), 30_000):
            yield partial(each.create, **ask, stream=True)
            if hasattr(each, "stream"):
                yield partial(each.stream, **ask)

    async def read_all():
        plain = [asyncio.wrap_future(in_background(read, way)) for way in ways(SYNC)]
        tasks = [asyncio.create_task(read_in_asyncio(way)) for way in ways(ASYNC)]
        for _ in plain + tasks:
            assert await asyncio.to_thread(begun.acquire, timeout=HANG_S)
        getattr(process, signal)()
        return await asyncio.gather(*plain, *tasks, return_exceptions=True)

    endings = asyncio.run(read_all())
    assert len(endings) == 18
    for ending in endings:
        assert isinstance(ending, openai.APIError | anthropic.APIError | httpx2.TransportError)
        assert ("gateway_stopping" in str(getattr(ending, "body", ""))) == (signal == "terminate")


class OneEvent(httpx2.AsyncByteStream):
    """The body of a stream whose connection breaks after its first event."""

    def __init__(self, stream):
        self._stream = stream

    async def __aiter__(self):
        data = b""
        async for more in self._stream:
            data += more
            if b"\n\n" in data:
                break
        yield b"".join(data.partition(b"\n\n")[:2])

    async def aclose(self):
        await self._stream.aclose()


def test_the_transport_resumes_each_client_s_stream_after_every_event(served, monkeypatch):
    send, resent = httpx2.AsyncHTTPTransport.handle_async_request, set()

    async def breaking(http, request):
        response = await send(http, request)
        response.stream = OneEvent(response.stream)
        resent.add(request.headers.get("last-event-id"))
        return response

    monkeypatch.setattr(httpx2.AsyncHTTPTransport, "handle_async_request", breaking)
    monkeypatch.setattr(failover, "PAUSE_S", 0)
    body = {"messages": HI, "max_tokens": 4, "ignore_eos": True}
    expected = Oracle().answer(str(served.model()), body, 10**6).text
    with httpx2.Client(transport=Transport(served.gateways)) as http:
        pair = clients("http://any", http_client=http)
        (responses, ask), (messages, same) = endpoints(pair, 4)[:2]
        events = list(responses.create(**ask, stream=True))
        with messages.stream(**same) as stream:
            assert stream.get_final_text() == events[-1].response.output_text == expected
        thought = list(responses.create(**ASK, input="Hi", stream=True))[-1].response
    assert (thought.output_text, thought.usage.output_tokens_details.reasoning_tokens) == ("12", 4)
    assert [each.sequence_number for each in events] == list(range(len(events)))
    assert len(resent) > len(events)
