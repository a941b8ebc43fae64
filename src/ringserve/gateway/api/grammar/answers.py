"""The grammar of a whole answer: JSON, tool calls, or free text that calls may follow."""

import re
from typing import Any

from msgspec.json import decode, encode

from ringserve.backends.features import THINK, THOUGHT, CallFormat, ThinkTags
from ringserve.backends.prompts import on_schema
from ringserve.gateway.api.constraints import Constraint, Function
from ringserve.gateway.api.grammar.rules import Rules
from ringserve.gateway.api.grammar.values import json_rule

_NO_ARGUMENTS = {"type": "object", "properties": {}, "additionalProperties": False}
_CALLS: dict[CallFormat, tuple[str, str, str]] = {
    "hermes": (
        '"<tool_call>"',
        'SPACE? call SPACE? "</tool_call>" {more}',
        '(SPACE? "<tool_call>" SPACE? call SPACE? "</tool_call>")* SPACE?',
    ),
    "mistral": (
        '"[TOOL_CALLS]"',
        'SPACE? "[" SPACE? call {more} SPACE? "]"',
        '(SPACE? "," SPACE? call)*',
    ),
    "mistral_args": ('"[TOOL_CALLS]"', "call {more}", '(SPACE? "[TOOL_CALLS]" call)* SPACE?'),
    "llama3": ("", "call", ""),
}
"""What opens a model's calls, what follows that, and what `more` is if it may make several.

White space may end the last call, or it would commit the model to another."""
_TERMINALS = {
    "SPACE": r"/[ \n\t\r]{1,24}/",
    "BLANK": r"/[ \n\t\r]*/",
    "TEXT": "/(?s:.*)/",
}


def grammar(
    constraint: Constraint,
    call_format: CallFormat | None,
    thinking: bool,
    tags: ThinkTags = (THINK, THOUGHT),
    continues: bool = False,
) -> str:
    """Return nothing if the model is free.

    `thinking`: the prompt has opened a thinking block. `continues`: the answer goes on from a text.
    """
    if not constraint.has_grammar:
        return ""
    return on_schema(write, encode(constraint), call_format, thinking, tags, continues)


def write(
    encoded: bytes,
    call_format: CallFormat | None,
    thinking: bool,
    tags: ThinkTags = (THINK, THOUGHT),
    continues: bool = False,
) -> str:
    """Nothing here bounds the time and memory that this takes."""
    constraint = decode(encoded, type=Constraint)
    rules = Rules()
    starts = []
    if constraint.schema is not None:
        unmarked = call_format == "llama3" and constraint.functions and not constraint.must_call
        also = _no_call(constraint.functions) if unmarked else {}
        answer = json_rule(rules, constraint.schema, lenient=False, also=also)
        # Many models write a space first. If that were barred, a call could win in its place.
        space = '" "? ' * bool(constraint.functions)
        starts += [] if constraint.must_call else [space + answer]
    if constraint.functions and call_format:
        opener, rest, more = _CALLS[call_format]
        for name, body in _TERMINALS.items():
            rules.define(name, body)
        calls = [_call(rules, function, call_format) for function in constraint.functions]
        rules.define("call", "|".join(calls))
        rules.define("calls", rest.format(more="" if constraint.one_call else more))
        if constraint.from_first_token:
            starts.append(f"{opener} calls")
        else:
            rules.define("draft", rest.format(more=more if call_format == "mistral" else ""))
            starts.append(_text_or_calls(rules, opener, thinking, tags, continues))
    rules.define("start", "|".join(starts))
    return rules.text()


def _no_call(functions: tuple[Function, ...]) -> dict[str, Any]:
    """With no marker, an answer that looks like a call is one, and must keep to the tool."""
    names = "|".join(re.escape(function.name) for function in functions)
    other_name = {"pattern": f"^(?!({names})$)"}
    return {"anyOf": [{"properties": {"name": other_name}}, {"properties": {"parameters": False}}]}


def _text_or_calls(
    rules: Rules, opener: str, thinking: bool, tags: ThinkTags, continues: bool
) -> str:
    """Thinking is free, and is only what comes first. After it, the first opener starts the calls.

    In a format with no opener, a call must follow the thinking at once. After a later opening tag a
    call may be a draft, so text may follow it. Otherwise the model could only go on to make it.
    """
    think, thought = tags
    rules.define("THOUGHT", f'TEXT "{thought}" & ~(TEXT "{thought}" /(?s:.+)/)')
    rules.define("UNFINISHED", f'TEXT & ~(TEXT "{thought}" TEXT)')
    if opener:
        said = f"(TEXT & ~(TEXT {opener} TEXT))"
        lead = f"(TEXT {opener} & ~(TEXT {opener} /(?s:.+)/))"
    else:
        said = r"(BLANK /([^{ \n\t\r](?s:.*))?/)"
        lead = "BLANK"
    opened = "" if thinking else f'BLANK "{think}" '
    is_past = bool(opener) and continues and not thinking

    def after_thinking(text: str) -> str:
        if is_past:
            return text
        thoughtless = "" if thinking else f"|{text} & ~({opened}TEXT)"
        return f"{opened}THOUGHT {text}{thoughtless}"

    free = rules.terminal(said if is_past else f"{after_thinking(said)}|{opened}UNFINISHED")
    if not opener:
        return f"{free}|{rules.terminal(after_thinking(lead))} calls"
    drafts = f"draft ({rules.terminal(lead)} draft)* {rules.terminal(said + ' & /(?s:.+)/')}?"
    if continues:  # That text may hold such a tag.
        return f"{free}|{rules.terminal(after_thinking(lead))} {drafts}"
    rules.define("REOPENED", f'TEXT "{think}" UNFINISHED')
    sure, unsure = (rules.terminal(after_thinking(f"({lead} & {n}REOPENED)")) for n in ("~", ""))
    return f"{free}|{sure} calls|{unsure} {drafts}"


def _call(rules: Rules, function: Function, call_format: CallFormat) -> str:
    given = function.parameters
    schema = _NO_ARGUMENTS if given is None else {"type": "object"} | given
    # Only a strict tool asks for all of its schema, so only it is refused for an odd keyword.
    arguments = json_rule(rules, schema, lenient=not function.strict, also={"type": "object"})
    if call_format == "mistral_args":
        name = rules.terminal(rf'"{function.name}" /(\[CALL_ID\][0-9A-Za-z]{{1,64}})?\[ARGS\]/')
        return f"{name} SPACE? {arguments}"
    key = "parameters" if call_format == "llama3" else "arguments"
    label, name, key = (encode(f'"{word}"').decode() for word in ("name", function.name, key))
    # The lexer takes the longest match, so other marks than an answer's would lose to those.
    brace = rules.mark("{", before=False, after=True)
    colon, comma = (rules.mark(sign, before=True, after=True) for sign in ":,")
    return f'{brace} {label} {colon} {name} {comma} {key} {colon} {arguments} SPACE? "}}"'
