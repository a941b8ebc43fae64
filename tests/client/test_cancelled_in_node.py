"""The example for Node hangs up when its caller leaves, so that the rest is not billed."""

import shutil
import subprocess

import pytest

from ringserve.proof.local import HANG_S
from tests.client.node_example import EXAMPLE

CALLER = """
import http from "node:http";
const [example, how] = process.argv.slice(1);
const { resuming } = await import(example);
const server = http.createServer((_, answer) => {
  answer.on("close", () => process.exit());
  answer.writeHead(200, { "content-type": "text/event-stream" });
  setInterval(() => answer.write("id: 1\\ndata: {}\\n\\n"), 20);
});
await new Promise((go) => server.listen(0, "127.0.0.1", go));
const url = `http://127.0.0.1:${server.address().port}`, caller = new AbortController();
globalThis.reader = (await resuming([url])(url, { signal: caller.signal })).body.getReader();
await reader.read();
gc();
await (how === "cancel" ? reader.cancel() : caller.abort());
"""


@pytest.mark.skipif(not shutil.which("node"), reason="needs Node.js")
@pytest.mark.parametrize("how", ["cancel", "abort"])
def test_a_caller_that_leaves_a_stream_closes_its_connection(how):
    argv = ["node", "--expose-gc", "--input-type=module", "-e", CALLER, EXAMPLE, how]
    assert subprocess.run(argv, timeout=HANG_S, check=False).returncode == 0
