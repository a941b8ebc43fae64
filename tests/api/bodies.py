"""One conversation, as each API spells it."""

SCHEMA = {"type": "object", "properties": {"city": {"type": "string"}}}
FUNCTION = {"name": "f", "description": "Weather", "parameters": SCHEMA, "strict": True}
TOOL = {"name": "f", "description": "Weather", "input_schema": SCHEMA, "strict": True}
OSLO = '{"city": "Oslo"}'
ONLY_F = {"type": "function", "name": "f"}


def text(words, kind="text"):
    return {"type": kind, "text": words}


def said(role, *content):
    return {"role": role, "content": list(content)}


CHAT = {
    "messages": [
        said("system", text("Be brief.")),
        said("user", text("Weather?"), text("In Oslo.")),
        said("assistant", text("Let me see."))
        | {
            "reasoning_content": "Hm.",
            "tool_calls": [{"id": n, "function": {"name": "f", "arguments": OSLO}} for n in "ab"],
        },
        {"role": "tool", "tool_call_id": "a", "content": "Rain"},
        {"role": "tool", "tool_call_id": "b", "content": "Snow"},
        said("user", text("Which?")),
    ],
    "tools": [{"type": "function", "function": FUNCTION}],
    "tool_choice": "auto",
    "parallel_tool_calls": False,
    "response_format": {"type": "json_schema", "json_schema": {"schema": SCHEMA}},
    "reasoning_effort": "high",
    "max_tokens": 9,
    "stop": ["END"],
}
BODIES = {
    "responses": {
        "instructions": "Be brief.",
        "input": [
            said("user", text("Weather?", "input_text"), text("In Oslo.", "input_text")),
            {"type": "reasoning", "summary": [], "content": [text("Hm.", "reasoning_text")]},
            said("assistant", text("Let me see.", "output_text")) | {"type": "message", "id": "1"},
            *(
                {"type": "function_call", "call_id": n, "name": "f", "arguments": OSLO}
                for n in "ab"
            ),
            {"type": "function_call_output", "call_id": "a", "output": "Rain"},
            {
                "type": "function_call_output",
                "call_id": "b",
                "output": [text("Snow", "input_text")],
            },
            {"role": "user", "content": "Which?"},
        ],
        "tools": [{"type": "function", **FUNCTION}],
        "parallel_tool_calls": False,
        "text": {"format": {"type": "json_schema", "name": "place", "schema": SCHEMA}},
        "reasoning": {"effort": "high", "summary": "auto"},
        "max_output_tokens": 9,
        "stop": ["END"],
    },
    "messages": {
        "system": "Be brief.",
        "messages": [
            said("user", text("Weather?"), text("In Oslo.")),
            said(
                "assistant",
                {"type": "thinking", "thinking": "Hm.", "signature": "any"},
                text("Let me see."),
                *(
                    {"type": "tool_use", "id": n, "name": "f", "input": {"city": "Oslo"}}
                    for n in "ab"
                ),
            ),
            said(
                "user",
                {"type": "tool_result", "tool_use_id": "a", "content": "Rain"},
                {"type": "tool_result", "tool_use_id": "b", "content": [text("Snow")]},
                text("Which?"),
            ),
        ],
        "tools": [TOOL],
        "tool_choice": {"type": "auto", "disable_parallel_tool_use": True},
        "output_config": {"effort": "high", "format": {"type": "json_schema", "schema": SCHEMA}},
        "thinking": {"type": "adaptive"},
        "max_tokens": 9,
        "stop_sequences": ["END"],
    },
}
