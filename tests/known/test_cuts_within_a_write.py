"""An official client raises on a cut stream, though a proxy has hidden the cut."""

import httpx2
import openai

from ringserve.gateway.web.cut_marks import cut_mark
from tests.client.scripted import event
from tests.known.marks import given, known


def raises(body):
    reply = httpx2.Response(200, headers={"Content-Type": "text/event-stream"}, content=body)
    http = httpx2.Client(transport=httpx2.MockTransport(lambda _: reply))
    client = openai.OpenAI(base_url="http://any/v1", api_key="k", http_client=http)
    try:
        list(client.chat.completions.create(model="m", messages=[], stream=True))
    except (ValueError, openai.OpenAIError):
        return True
    return False


@known("only the end of each write has a mark")
def test_the_python_client_raises_wherever_a_hidden_cut_falls():
    mark = cut_mark({b"x-stainless-lang": b"python"}, http_1_0=True, needs_name=False)
    sent = event(1) + mark.start + mark.rest + event(2) + mark.start
    given(raises(sent))
    assert raises(sent[:-20])
