"""Node's stream helpers and resuming.mjs, behind a relay that cuts at random bytes.

Each gathered stream must equal the unstreamed answer, and be billed as it states.
"""

import json
import shutil
import subprocess
from pathlib import Path

import rig as rigs
import scripted

PIECES = [
    *("<think>", "\nHm \ufeff", "so\u2028", "\n</th", "ink>\n\n", "\ufeffHi \U0001f600"),
    *("\n\nid: x\n\n", "STO", "P it", "\n<tool_", 'call>{"name": "f", ', '"arguments": {'),
    *('"a": "\u00e9', '"}}</tool_call>', '<tool_call>{"name": "f"}</tool_call>', " Bye"),
]
SCRIPT = """
import net from "node:net";
const [sdk, example, port, relay] = process.argv.slice(2);
const { default: OpenAI } = await import(sdk);
const { resuming } = await import(example);
let cuts = 0;
net.createServer((down) => {
  const up = net.connect(port, "127.0.0.1");
  for (const each of [up, down]) each.on("error", () => {});
  down.pipe(up);
  up.on("data", (data) => {
    if (Math.random() > 0.25) return down.write(data);
    cuts++, up.destroy(), down.end(data.subarray(0, Math.random() * data.length));
  });
}).listen(relay, "127.0.0.1");
const how = { baseURL: `http://127.0.0.1:${port}/v1`, apiKey: "none", maxRetries: 6 };
const direct = new OpenAI(how);
const cut = new OpenAI({ ...how, fetch: resuming([`http://127.0.0.1:${relay}`]) });
const any = (...all) => all[Math.floor(Math.random() * all.length)];
const chat = (it) => it.choices.map(({ message, finish_reason, logprobs }) => [
  finish_reason, message.content || "", logprobs?.content ?? [],
  (message.tool_calls ?? []).map((c) => [c.id, c.function.name, c.function.arguments]),
]);
const response = (it) => [it.output.map((o) => [
  o.type, o.call_id, o.arguments, o.content?.map((part) => part.text),
])];
const flags = [], told = {};
async function one(seed) {
  const limit = 1 + (seed % 20), tool = { name: "f", parameters: { type: "object" } };
  const body = { model: "m", seed, temperature: 0, stop: any([], [], ["STOP"], ["STOX"]) };
  let whole, got, brief = any(chat, response);
  if (brief === chat) {
    Object.assign(body, { messages: [{ role: "user", content: "hi" }], max_tokens: limit,
      n: any(1, 3), logprobs: any(true, false), tools: [{ type: "function", function: tool }],
      reasoning_format: any("auto", "none", "hidden") });
    whole = await direct.chat.completions.create(body);
    body.stream_options = { include_usage: true };
    got = await cut.chat.completions.stream(body).finalChatCompletion();
  } else {
    Object.assign(body, { input: "hi", max_output_tokens: limit,
      tools: [{ type: "function", ...tool }] });
    whole = await direct.responses.create(body);
    got = await cut.responses.stream(body).finalResponse();
  }
  told[got.id] = whole.usage.completion_tokens ?? whole.usage.output_tokens;
  const pair = [whole, got].map((each) => JSON.stringify(brief(each)));
  if (pair[0] !== pair[1]) flags.push([body, ...pair]);
}
await Promise.all([...Array(20).keys()].map(async (user) => {
  for (let at = 0; at < 30; at++) await one(user * 30 + at).catch((e) => flags.push(`${e}`));
}));
process.stdout.write(JSON.stringify({ flags, told, cuts }), () => process.exit());
"""


def scenario(rig):
    venv = Path(shutil.which(rig.exe)).parents[1]
    rig.boot()
    scripted.load(rig, PIECES)
    (script := rig.root / "caller.mjs").write_text(SCRIPT)
    argv = ["node", script, venv / "node_modules/openai/index.mjs"]
    argv += [venv.parent / "examples/resuming.mjs"]
    argv += [rig.address(name).split(":")[1] for name in ("gw1", "relay")]
    flags, told, cuts = json.loads(subprocess.check_output(argv, timeout=400)).values()
    lines = rig.json("usage", "--by", "request")["requests"]
    bills = {line["id"]: line["completion_tokens"] for line in lines}
    flags += [(name, bills.get(name)) for name in told if bills.get(name) != told[name]]
    print(*flags[:6], sep="\n")
    return bool(flags), f"{len(flags)} flags in {len(told)} streams with {cuts} cuts"


rigs.main(scenario)
