"""An official client raises on a cut stream, though a proxy has hidden the cut."""

import anthropic
import httpx2
import openai
import pytest

from ringserve.gateway.web.cut_marks import CutMark, Marker, cut_mark
from tests.client.scripted import event
from tests.gateway.wire import ANSWER, HELLO

PYTHON = {b"x-stainless-lang": b"python", b"accept-encoding": b"gzip, deflate"}
DIRECT = PYTHON | {b"connection": b"keep-alive"}


def client_of(kind, body):
    headers = {"Content-Type": "text/event-stream", "Content-Encoding": "gzip"}
    reply = httpx2.MockTransport(lambda _: httpx2.Response(200, headers=headers, content=body()))
    return kind(base_url="http://any", api_key="k", http_client=httpx2.Client(transport=reply))


@pytest.mark.parametrize("kind", [openai.OpenAI, anthropic.Anthropic])
def test_the_python_client_raises_wherever_a_hidden_cut_falls(kind):
    marker = Marker(cut_mark(PYTHON, http_1_0=True, needs_name=False))
    sent = b"".join(marker.marked(data, False) for data in (b"", event(1), event(2)))
    client = client_of(kind, lambda: iter([body]))
    api = client.chat.completions if kind is openai.OpenAI else client.messages
    for cut in range(1, len(sent) + 1):
        body = sent[:cut]
        with pytest.raises((openai.APIConnectionError, anthropic.APIConnectionError)):
            list(api.create(model="m", messages=[], max_tokens=9, stream=True))
    body = sent + marker.marked(b"data: [DONE]\n\n", True)
    list(api.create(model="m", messages=[], max_tokens=9, stream=True))


def test_only_a_python_client_gets_gzip_and_only_if_it_accepts_that():
    def mark(headers):
        return cut_mark(headers, http_1_0=False, needs_name=False)

    assert mark({b"accept-encoding": b"gzip"}) == CutMark()
    assert mark(PYTHON).in_gzip and mark(DIRECT | {b"x-forwarded-for": b"::1"}).in_gzip
    assert mark({b"connection": b"keep-alive"} | PYTHON).in_gzip
    assert mark(PYTHON | {b"x-stainless-raw-response": b"stream"}) == CutMark(in_gzip=True)
    for accepted in (b"identity", b"gzip;q=0", b""):
        plain = mark(PYTHON | {b"accept-encoding": accepted})
        assert plain.start and not plain.in_gzip


def test_the_python_client_gets_gzip_behind_a_proxy_that_changes_no_header():
    mark = cut_mark(DIRECT, http_1_0=False, needs_name=False)
    assert mark.in_gzip and mark.start


def test_a_whole_stream_in_gzip_reads_as_any_other(served):
    url, options = served.gateways[0], {"default_headers": {"X-Forwarded-For": "::1"}}
    ask = {"model": "m", "messages": HELLO["messages"], "extra_body": {"ignore_eos": True}}
    with openai.OpenAI(base_url=f"{url}/v1", api_key="k", **options) as client:
        chunks = client.chat.completions.create(**ask, max_tokens=6, stream=True)
        assert chunks.response.headers["Content-Encoding"] == "gzip"
        assert "".join(each.choices[0].delta.content for each in chunks) == ANSWER
        with client.chat.completions.with_streaming_response.create(
            **ask, max_tokens=6, stream=True
        ) as raw:
            assert "".join(piece.decode() for piece in raw.iter_bytes()).endswith("[DONE]\n\n")
    with openai.OpenAI(base_url=f"{url}/v1", api_key="k") as client:
        direct = client.chat.completions.create(**ask, max_tokens=6, stream=True)
        assert list(direct) and direct.response.headers["Content-Encoding"] == "gzip"
    with anthropic.Anthropic(base_url=url, api_key="k", **options) as client:
        events = client.messages.create(**ask, max_tokens=6, stream=True)
        assert [each.type for each in events][-1] == "message_stop"
