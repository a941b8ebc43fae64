"""A Node server passes a chat on by the SDK's toReadableStream() and fromReadableStream().

The model thinks first. With --control it does not.
"""

import rig as rigs
import scripted
import tools

SCRIPT = """
const { ChatCompletionStream } = await import(`${sdk}/lib/ChatCompletionStream.mjs`);
const client = new OpenAI({ baseURL: `http://${args[0]}/v1`, apiKey: "none" });
const body = { model: "m", temperature: 0, messages: [{ role: "user", content: "hi" }],
  tools: [{ type: "function", function: { name: "pay", parameters: { type: "object" } } }] };
const brief = ({ choices: [{ message, finish_reason }] }) =>
  [finish_reason, message.content || "", message.tool_calls?.map((c) => c.function.arguments)];
const whole = await client.chat.completions.create(body);
const relayed = client.chat.completions.stream(body).toReadableStream();
const got = await ChatCompletionStream.fromReadableStream(relayed).finalChatCompletion();
report([whole, got].map(brief));
"""
THOUGHT = ["<think>", "\nHm", "\n</think>\n\n"]
CALL = ['<tool_call>{"name": "pay", "arguments": {', '"sum": 5', "}}</tool_call>"]


def scenario(rig):
    rig.boot()
    seen = []
    for answer in ["12", " euros"], CALL:
        scripted.load(rig, THOUGHT * (not rigs.CONTROL) + answer)
        seen.append(tools.node(rig, SCRIPT, rig.address("gw1")))
    told = "; ".join(f"unstreamed {whole}, relayed {got}" for whole, got in seen)
    return any(whole != got for whole, got in seen), told


rigs.main(scenario)
