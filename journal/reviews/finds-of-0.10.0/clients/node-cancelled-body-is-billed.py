"""A Node caller cancels a stream's body after one read, through examples/resuming.mjs.

--control uses Node's own fetch. --how=break leaves the SDK's iterator instead.
EXAMPLE is the path of resuming.mjs, if RINGSERVE is not in a checkout's .venv.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import rig as rigs

SCRIPT = """
const [sdk, example, url, how, control] = process.argv.slice(2);
const { default: OpenAI } = await import(sdk);
const { resuming } = await import(example);
const more = control ? {} : { fetch: resuming([url]) };
const client = new OpenAI({ baseURL: `${url}/v1`, apiKey: "none", ...more });
const body = { model: "m", prompt: "Hi", max_tokens: 300, ignore_eos: true, stream: true };
if (how === "cancel") {
  const reader = (await client.completions.create(body).asResponse()).body.getReader();
  await reader.read();
  await reader.cancel();
} else {
  let count = 0;
  for await (const _ of await client.completions.create(body)) {
    gc();
    if (count++ > 5) break;
  }
}
await new Promise((go) => setTimeout(go, 14000));
"""


def scenario(rig):
    venv = Path(shutil.which(rig.exe)).parents[1]
    example = os.environ.get("EXAMPLE", venv.parent / "examples/resuming.mjs")
    rig.boot()
    rig.run("load", rig.plan("plan", 1, settings="batch_ms = 3"))
    (script := rig.root / "caller.mjs").write_text(SCRIPT)
    argv = ["node", "--expose-gc", script, venv / "node_modules/openai/index.mjs"]
    argv += [example, f"http://{rig.address('gw1')}"]
    argv += ["break" if "--how=break" in sys.argv else "cancel", "1" * rigs.CONTROL]
    subprocess.run(argv, check=True, timeout=60)
    [bill] = rig.json("usage", "--by", "request")["requests"]
    tokens = bill["completion_tokens"]
    return tokens > 100, f"billed {tokens} of 300 tokens, as {bill['result']}"


rigs.main(scenario)
