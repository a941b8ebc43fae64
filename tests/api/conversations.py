"""Chats as each API spells them, and the templates to show them to."""

import json
import sys
from pathlib import Path

from ringserve.backends.reference import Reference
from ringserve.gateway.api.endpoints import APIS
from ringserve.gateway.api.prompt import prepare
from tests.backends.models import CALLING_TEMPLATES, edit_json, scripted_model

CHAT_APIS = ("chat", "responses", "messages")
NAMES = ("get_debt", "delete_rows", "fs.read-file")
PARAMETERS = {"type": "object", "properties": {"who": {"type": "string", "description": "A name"}}}
PUBLISHED = {
    path.stem: path.read_text()
    for path in sorted(Path(sys.prefix, "templates/trl/chat_templates").glob("*.jinja"))
    if not path.stem.endswith("_training")
}
"""Publishers' own, from the `trl` package if `.ci/run` has installed it."""
TEMPLATES = {f"own_{name}": source for name, source in CALLING_TEMPLATES.items()} | PUBLISHED


def tokenizer_of(folder, name, *tokens):
    (scripted_model(folder, [["<:>", *tokens]]) / "chat_template.jinja").write_text(TEMPLATES[name])
    edit_json(folder / "tokenizer_config.json", bos_token="<|start|>")
    return Reference(folder).tokenizer


def body_of(api, messages, has_tools):
    functions = [{"name": name, "description": "Does it"} for name in NAMES * has_tools]
    if api == "chat":
        tools = [
            {"type": "function", "function": f | {"parameters": PARAMETERS}} for f in functions
        ]
        return {"messages": messages, "tools": tools}
    if api == "responses":
        tools = [{"type": "function", **f, "parameters": PARAMETERS} for f in functions]
        return {"input": [item for each in messages for item in _items(each)], "tools": tools}
    tools = [f | {"input_schema": PARAMETERS} for f in functions]
    return {"messages": list(map(_blocks, messages)), "tools": tools, "max_tokens": 5000}


def _items(message):
    if message["role"] == "tool":
        result = {"call_id": message["tool_call_id"], "output": message["content"]}
        yield {"type": "function_call_output"} | result
    elif message["content"]:
        yield {"role": message["role"], "content": message["content"]}
    for call in message.get("tool_calls", ()):
        yield {"type": "function_call", "call_id": call["id"], **call["function"]}


def _blocks(message):
    if message["role"] == "tool":
        result = {"tool_use_id": message["tool_call_id"], "content": message["content"]}
        return {"role": "user", "content": [{"type": "tool_result"} | result]}
    blocks = [{"type": "text", "text": message["content"]}] if message["content"] else []
    for call in message.get("tool_calls", ()):
        name, given = call["function"]["name"], json.loads(call["function"]["arguments"])
        blocks.append({"type": "tool_use", "id": call["id"], "name": name, "input": given})
    return {"role": message["role"], "content": blocks}


THINKING_ON = {
    "chat": {"reasoning_effort": "default"},
    "responses": {"reasoning": {"effort": "default"}},
    "messages": {"thinking": {"type": "adaptive"}},
}


def prepared(tokenizer, api, messages, has_tools=True, **more):
    body = body_of(api, messages, has_tools) | THINKING_ON[api] | more
    ask = APIS[api].parse(json.dumps(body).encode())
    return ask, prepare(ask, tokenizer, 1 << 17, bytes(16))
