"""Takes a model's text to a client, through each API."""

import json

from ringserve.backends.answer import Finish
from ringserve.gateway.api.constraints import Function
from ringserve.gateway.api.events import joined
from ringserve.gateway.api.ids import CompletionId
from ringserve.gateway.api.reading import Reader
from ringserve.gateway.instructions import Text
from ringserve.gateway.writers import writer_for

CALLS = {
    "hermes": '<tool_call>{"name": "f", "arguments": {"a":1}}</tool_call>',
    "mistral": '[TOOL_CALLS][{"name": "f", "arguments": {"a":1}}]',
    "mistral_args": '[TOOL_CALLS]f[ARGS]{"a":1}',
    "llama3": '{"name": "f", "parameters": {"a":1}}',
}
TOOL = Function("f", {"properties": {"a": {"type": "integer"}}}, strict=True)


def read(text, style, step):
    reader = Reader(style)
    events = [e for at in range(0, len(text), step) for e in reader.read(text[at : at + step], 0)]
    return joined(events + reader.read("", Finish.END_TOKEN))[:-1]


def sent(ask, prompt, tokens, finish=Finish.END_TOKEN):
    """The whole answer, and a stream's events."""
    heading = prompt.heading(CompletionId(ask.endpoint, 1, bytes(16), bytes(16)), "m", 0)
    text, writer, stream, whole, notes = (
        prompt.answer_text(),
        writer_for(heading, 0, ask),
        b"",
        "",
        b"",
    )
    for count, token in enumerate(tokens, 1):
        ends = finish if count == len(tokens) else 0
        piece, note = text.add(token, ends), text.take_notes()
        stream += writer.chunk(piece, count, ends, note)
        whole, notes = whole + piece, notes + note
    body, _ = writer_for(heading, 0, ask).whole(Text(0, whole, len(tokens), finish, notes))
    lines = [line[6:] for line in stream.split(b"\n") if line.startswith(b"data: {")]
    return json.loads(body), list(map(json.loads, lines))


def by_chat(whole, events):
    def gathered(messages, reason):
        calls = []
        for function in (c["function"] for each in messages for c in each.get("tool_calls", ())):
            calls += [[function["name"], ""]] if "name" in function else []
            calls[-1][1] += function["arguments"]
        texts = ("".join(m.get(key) or "" for m in messages) for key in ("reasoning", "content"))
        return *texts, calls, reason

    [choice], chunks = whole["choices"], [event["choices"][0] for event in events]
    found = gathered([choice["message"]], choice["finish_reason"])
    assert found == gathered([each["delta"] for each in chunks], chunks[-1]["finish_reason"])
    return found


def by_responses(whole, events):
    items = whole["output"]
    assert items == [e["item"] for e in events if e["type"] == "response.output_item.done"]
    texts = (
        "".join(item["content"][0]["text"] for item in items if item["type"] == kind)
        for kind in ("reasoning", "message")
    )
    return *texts, [(i["name"], i["arguments"]) for i in items if "call_id" in i], whole["status"]


def by_messages(whole, events):
    blocks = whole["content"]
    for index, block in enumerate(blocks):
        deltas = [e["delta"] for e in events if e.get("index") == index and "delta" in e]
        text = "".join(d.get(block["type"]) or d.get("partial_json", "") for d in deltas)
        assert json.loads(text) == block["input"] if "id" in block else text == block[block["type"]]
    calls = [
        (block["name"], block["input"].get("invalid_json") or json.dumps(block["input"]))
        for block in blocks
        if block["type"] == "tool_use"
    ]
    texts = ("".join(block.get(kind, "") for block in blocks) for kind in ("thinking", "text"))
    return *texts, calls, whole["stop_reason"]
