"""An official client raises on a cut stream, though a proxy has hidden the cut."""

import subprocess
import sys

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


@NODE
@known("it drops an unfinished line, and its `fetch` accepts unfinished gzip")
def test_the_javascript_client_raises_wherever_a_hidden_cut_falls():
    marker = Marker(cut_mark({b"x-stainless-lang": b"js"}, http_1_0=True, needs_name=False))
    sent = marker.marked(event(1), False) + marker.marked(event(2), False)
    given(raises(sent))
    assert raises(sent[:-30])


@known("the request looks direct, and a direct stream is left as programs know it")
def test_the_python_client_gets_gzip_behind_a_proxy_that_changes_no_header():
    sent = {
        b"accept-encoding": b"gzip",
        b"connection": b"keep-alive",
        b"x-stainless-lang": b"python",
    }
    given(cut_mark(sent, http_1_0=True, needs_name=False).in_gzip)
    assert cut_mark(sent, http_1_0=False, needs_name=False).in_gzip
