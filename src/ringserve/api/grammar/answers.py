"""The grammar of a whole answer: JSON, tool calls, or free text that calls may follow."""

import re
from typing import Any

from msgspec.json import decode, encode

from ringserve.api.constraints import Constraint, Function
from ringserve.api.grammar.rules import Rules
from ringserve.api.grammar.values import json_rule
from ringserve.api.tool_calls import before_quoted_end, mentions
from ringserve.backends.features import NEWEST, THINK, THOUGHT, CallFormat
from ringserve.backends.prompts import on_schema

_NO_ARGUMENTS = {"type": "object", "properties": {}, "additionalProperties": False}
_CALLS: dict[CallFormat, tuple[str, str, str]] = {
    "hermes": (
        '"<tool_call>"',
        'SPACE? call SPACE? "</tool_call>" {more}',
        '(SPACE? "<tool_call>" SPACE? call SPACE? "</tool_call>")*',
    ),
    "mistral": (
        '"[TOOL_CALLS]"',
        'SPACE? "[" SPACE? call {more} SPACE? "]"',
        '(SPACE? "," SPACE? call)*',
    ),
    "mistral_args": ('"[TOOL_CALLS]"', "call {more}", '(SPACE? "[TOOL_CALLS]" call)*'),
    "llama3": ("", "call", ""),
}
"""What opens a model's calls, what follows that, and what `more` is if it may make several."""
_TERMINALS = {
    "SPACE": r"/[ \n\t\r]{1,24}/",
    "BLANK": r"/[ \n\t\r]*/",
    "TEXT": "/(?s:.*)/",
    "THOUGHT": f'TEXT "{THOUGHT}" & ~(TEXT "{THOUGHT}" /(?s:.+)/)',
    "UNFINISHED": f'TEXT & ~(TEXT "{THOUGHT}" TEXT)',
}


def grammar(
    constraint: Constraint,
    call_format: CallFormat | None,
    thinking: bool,
    version: int = NEWEST,
    knows_thinking: bool = True,
) -> str:
    """Return nothing if the model is free. `thinking`: the prompt has opened a thinking block."""
    if not constraint.has_grammar:
        return ""
    return on_schema(write, encode(constraint), call_format, thinking, version, knows_thinking)


def write(
    encoded: bytes,
    call_format: CallFormat | None,
    thinking: bool,
    version: int = NEWEST,
    knows_thinking: bool = True,
) -> str:
    """Nothing here bounds the time and memory that this takes."""
    constraint = decode(encoded, type=Constraint)
    rules = Rules(version)
    starts = []
    if constraint.schema is not None:
        unmarked = call_format == "llama3" and constraint.functions and not constraint.must_call
        also = _no_call(constraint.functions) if unmarked and version > 1 else {}
        answer = json_rule(rules, constraint.schema, lenient=False, also=also)
        starts += [] if constraint.must_call else [answer]
    if constraint.functions and call_format:
        opener, rest, more = _CALLS[call_format]
        quote = before_quoted_end(version, knows_thinking) if opener else ""
        for name, body in _terminals(quote).items():
            rules.define(name, body)
        calls = [_call(rules, function, call_format) for function in constraint.functions]
        rules.define("call", "|".join(calls))
        if more.startswith("(SPACE? " + opener) and version > 4:
            more += " SPACE?"  # Or white space after a call would commit the model to another.
        rules.define("calls", rest.format(more="" if constraint.one_call else more))
        if constraint.from_first_token:
            starts.append(f"{opener} calls")
        elif opener and version > 1:
            starts.append(_text_or_calls(rules, opener, thinking, knows_thinking))
        else:
            starts.append(_after_first_thought(rules, opener, thinking))
    rules.define("start", "|".join(starts))
    return rules.text()


def _terminals(quote: str) -> dict[str, str]:
    """A closing tag that follows `quote` closes nothing."""
    if not quote:
        return _TERMINALS
    closed = f'(TEXT & ~(TEXT /{quote}/)) "{THOUGHT}"'
    return _TERMINALS | {
        "THOUGHT": f"{closed} & ~({closed} /(?s:.+)/)",
        "UNFINISHED": f"TEXT & ~({closed} TEXT)",
    }


def _no_call(functions: tuple[Function, ...]) -> dict[str, Any]:
    """With no marker, an answer that looks like a call is one, and must keep to the tool."""
    names = "|".join(re.escape(function.name) for function in functions)
    other_name = {"pattern": f"^(?!({names})$)"}
    return {"anyOf": [{"properties": {"name": other_name}}, {"properties": {"parameters": False}}]}


def _text_or_calls(rules: Rules, opener: str, thinking: bool, knows_thinking: bool) -> str:
    """Thinking is free, whatever it holds. Outside it, the first opener starts the calls."""
    if rules.version == 2:
        plain = rules.terminal(f'TEXT & ~(TEXT ({opener}|"{THINK}") TEXT)')
        said = rules.terminal(f'{"THOUGHT " * thinking}({plain} "{THINK}" THOUGHT)* {plain}')
        free = rules.terminal(f'{said} ("{THINK}" UNFINISHED)?{"|UNFINISHED" * thinking}')
    else:
        # What precedes a tag that opens a block, and what then follows it.
        spoken = mentions(rules.version, knows_thinking, masked=True)
        cases = [(f"(TEXT /{lead}/)", f"(TEXT & ~(/{after}/ TEXT))") for lead, after in spoken]
        cases.append((f"(TEXT & ~({'|'.join(lead for lead, _ in cases)}))", "TEXT"))
        opens = "|".join(f'{lead} "{THINK}" {rest}' for lead, rest in cases)
        plain = rules.terminal(f"TEXT & ~(TEXT {opener} TEXT|{opens})")

        def block(end: str) -> str:
            options = (f'({plain} & {lead}) "{THINK}" ({end} & {rest})' for lead, rest in cases)
            return rules.terminal("|".join(options))

        thoughts = f"{'THOUGHT ' * thinking}{block('THOUGHT')}*"
        said = rules.terminal(f"{thoughts} {plain}")
        free = rules.terminal(f"{said}|{thoughts} {block('UNFINISHED')}{'|UNFINISHED' * thinking}")
    return f"{free}|{rules.terminal(f'{said} {opener}')} calls"


def _after_first_thought(rules: Rules, opener: str, thinking: bool) -> str:
    """Only thinking that comes first is free. With no opener, a call must follow it at once."""
    if opener:
        said = f"(TEXT & ~(TEXT {opener} TEXT))"
        lead = f"(TEXT {opener} & ~(TEXT {opener} /(?s:.+)/))"
    else:
        said = r"(BLANK /([^{ \n\t\r](?s:.*))?/)"
        lead = "BLANK"
    opened = "" if thinking else f'BLANK "{THINK}" '

    def after_thinking(text: str) -> str:
        thoughtless = "" if thinking else f"|{text} & ~({opened}TEXT)"
        return f"{opened}THOUGHT {text}{thoughtless}"

    free = rules.terminal(f"{after_thinking(said)}|{opened}UNFINISHED")
    return f"{free}|{rules.terminal(after_thinking(lead))} calls"


def _call(rules: Rules, function: Function, call_format: CallFormat) -> str:
    schema = {"type": "object"} | function.parameters if function.parameters else _NO_ARGUMENTS
    # Only a strict tool asks for all of its schema, so only it is refused for an odd keyword.
    is_loose = schema["type"] != "object" and rules.version > 2
    also = {"type": "object"} if is_loose else True
    arguments = json_rule(rules, schema, lenient=not function.strict, also=also)
    if call_format == "mistral_args":
        name = rules.terminal(rf'"{function.name}" /(\[CALL_ID\][0-9A-Za-z]{{1,64}})?\[ARGS\]/')
        return f"{name} SPACE? {arguments}"
    key = "parameters" if call_format == "llama3" else "arguments"
    if rules.first_version:
        words = ["{", '"name"', ":", f'"{function.name}"', ",", f'"{key}"', ":"]
        opening = " SPACE? ".join(encode(word).decode() for word in words)
        return f'{opening} SPACE? {arguments} SPACE? "}}"'
    label, name, key = (encode(f'"{word}"').decode() for word in ("name", function.name, key))
    # The lexer takes the longest match, so other marks than an answer's would lose to those.
    brace = rules.mark("{", before=False, after=True)
    colon, comma = (rules.mark(sign, before=True, after=True) for sign in ":,")
    return f'{brace} {label} {colon} {name} {comma} {key} {colon} {arguments} SPACE? "}}"'
