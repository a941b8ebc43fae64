"""An official client raises on a cut stream, though a proxy has hidden the cut."""

import subprocess
import sys

import httpx2
import openai

from ringserve.gateway.web.cut_marks import Marker, cut_mark
from tests.client.scripted import event
from tests.client.stock import NODE
from tests.known.marks import given, known

READ = """
import { readFileSync } from "node:fs";
import OpenAI from "openai";
const fetch = async () => new Response(readFileSync(0));
const client = new OpenAI({ baseURL: "http://any", apiKey: "k", logLevel: "off", fetch });
for await (const _ of await client.completions.create({ stream: true }));
"""


def raises(body):
    argv = ["node", "--input-type=module", "-e", READ]
    ran = subprocess.run(argv, cwd=sys.prefix, input=body, capture_output=True)
    return b"SyntaxError" in ran.stderr


def raises_in_python(body):
    reply = httpx2.MockTransport(lambda _: httpx2.Response(200, content=iter([body])))
    http = httpx2.Client(transport=reply)
    with openai.OpenAI(base_url="http://any", api_key="k", http_client=http) as client:
        try:
            list(client.chat.completions.create(model="m", messages=[], stream=True))
        except (UnicodeDecodeError, openai.APIError):
            return True
    return False


@NODE
@known("it drops an unfinished line, and its `fetch` accepts unfinished gzip")
def test_the_javascript_client_raises_wherever_a_hidden_cut_falls():
    marker = Marker(cut_mark({b"x-stainless-lang": b"js"}, http_1_0=True, needs_name=False))
    sent = marker.marked(event(1), False) + marker.marked(event(2), False)
    given(raises(sent))
    assert raises(sent[:-30])


@known("a prefix of an event is no error, and only gzip has an end that the client checks")
def test_the_python_client_raises_wherever_a_hidden_cut_falls_with_gzip_turned_off():
    marker = Marker(cut_mark({b"x-stainless-lang": b"python"}, http_1_0=True, needs_name=False))
    sent = marker.marked(event(1), False) + marker.marked(event(2), False)
    given(raises_in_python(sent))
    assert raises_in_python(sent[:-30])
