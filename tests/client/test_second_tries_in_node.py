"""The example for Node gives up no try that may yet bring the answer."""

import shutil
import subprocess

import pytest

from ringserve.proof.local import HANG_S
from tests.client.node_example import EXAMPLE

pytestmark = pytest.mark.skipif(not shutil.which("node"), reason="needs Node.js")
STOPPING = """
const status = Number(process.argv[2]);
let answer, first;
globalThis.fetch = async (url, { method, signal }) => {
  if (method === "HEAD" && url.includes("gw1")) throw { cause: { code: "ECONNREFUSED" } };
  if (method === "HEAD") return new Response();
  if (url.includes("gw2")) {
    if (status !== 200) setImmediate(() => answer(new Response("gw1")));
    return new Response("gw2", { status });
  }
  first = signal;
  return new Promise((go, fail) => ((answer = go), (signal.onabort = fail)));
};
const got = await resuming(["http://gw1", "http://gw2"], 10)("http://any/", init);
console.log(await got.text(), first.aborted);
"""
HUNG = """
const statuses = [429, Number(process.argv[2]), 200];
globalThis.fetch = async (url, { method, signal }) => {
  if (method === "HEAD" && url.includes("gw1")) throw { cause: { code: "ECONNREFUSED" } };
  if (url.includes("gw1")) return new Promise((_, fail) => (signal.onabort = fail));
  const status = method === "HEAD" ? 200 : statuses.shift();
  if (!status) throw { cause: { code: "ECONNREFUSED" } };
  return new Response("", { status });
};
console.log((await resuming(["http://gw1", "http://gw2"], 10)("http://any/", init)).status);
"""
LATE_FAULT = """
let now = 1;
Date.now = () => now;
const stream = (text) => new Response(text, { headers: { "content-type": "text/event-stream" } });
const faults = {
  taken_over: () => new Response("", { status: 409 }),
  reset: () => Promise.reject(new Error("reset")),
  cut: () => stream(": keep-alive\\n"),
};
const steps = [
  () => stream("id: 1\\ndata: 1\\n\\n"),
  () => ((now += 35_000), faults[process.argv[2]]()),
  () => stream("data: [DONE]\\n\\n"),
];
globalThis.fetch = async () => steps.shift()();
console.log(await (await resuming(["http://gw1", "http://gw2"])("http://any/", init)).text());
"""


def printed(program, case):
    start = """
        const { resuming } = await import(process.argv[1]);
        const init = { signal: new AbortController().signal };
    """
    argv = ["node", "--input-type=module", "-e", start + program, EXAMPLE, case]
    return subprocess.check_output(argv, text=True, timeout=HANG_S).strip()


@pytest.mark.parametrize(
    ("other", "outcome"), [("200", "gw2 true"), ("429", "gw1 false"), ("503", "gw1 false")]
)
def test_node_keeps_a_stopping_gateway_until_another_has_answered(other, outcome):
    assert printed(STOPPING, other) == outcome


@pytest.mark.parametrize("fault", ["taken_over", "reset", "cut"])
def test_node_tries_again_if_a_resend_fails_after_long_work(fault):
    assert printed(LATE_FAULT, fault) == "id: 1\ndata: 1\n\ndata: [DONE]"


@pytest.mark.parametrize("second", ["429", "502", "503", "closed"])
def test_node_asks_about_a_429_again_while_a_stopping_gateway_hangs(second):
    assert printed(HUNG, second) == "200"
