"""What a request allows its answer to be: its tools, its `tool_choice` and its `response_format`.

An answer is held to a grammar only where the request demands something of it: a format, a call, or
a `strict` tool's schema. Otherwise the model writes as it likes, and its calls are recognised.
"""

import re
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct, ValidationError, convert, field

from ringserve.gateway.api.fields import Variant, invalid, unsupported

MAX_TOOLS = 128
NAME = re.compile(r"[\w.:/-]{1,128}")
"""Of a function."""


class Function(Struct, frozen=True):
    name: str
    parameters: dict[str, Any] | None = None
    strict: bool | None = None


class Definition(Struct):
    """A function as a request gives it. Only the chat template reads `description` and `return`."""

    name: str
    parameters: dict[str, Any] | None = None
    strict: bool | None = None
    description: Any = None
    returns: Any = field(default=None, name="return")


class Tool(Struct):
    function: Definition
    type: str | None = None


class AllowedTools(Struct):
    mode: Literal["auto", "required"]
    tools: Annotated[list[Tool], Meta(min_length=1)]


class ToolChoice(Variant):
    KEYS = {"": "function", "function": "function", "allowed_tools": "allowed_tools"}  # noqa: RUF012
    type: Literal["function", "allowed_tools"] | None = None
    function: Definition | None = None
    allowed_tools: AllowedTools | None = None


class _Schema(Struct):
    schema: dict[str, Any] | None = None


class ResponseFormat(Struct):
    type: str
    json_schema: _Schema | None = None
    schema: dict[str, Any] | None = None
    value: dict[str, Any] | None = None
    """Hugging Face's client sends the schema under this key."""


class Constraint(Struct, frozen=True, omit_defaults=True):
    functions: tuple[Function, ...] = ()
    """Those that the model may call."""
    must_call: bool = False
    restricted: bool = False
    """The prompt also shows functions that the model may not call."""
    one_call: bool = False
    schema: dict[str, Any] | None = None
    """What an answer that is no call must match."""

    @property
    def from_first_token(self) -> bool:
        """Whether the answer has no place for free text."""
        return self.must_call or self.schema is not None

    @property
    def has_grammar(self) -> bool:
        strict = any(function.strict for function in self.functions)
        return self.from_first_token or self.restricted or strict


def read_constraint(
    tools: list[Tool],
    choice: str | ToolChoice | None,
    parallel: bool,
    response_format: ResponseFormat | None,
) -> Constraint:
    functions = _functions(tools)
    schema = _schema(response_format) if response_format else None
    names, mode = list(functions), choice
    if isinstance(choice, ToolChoice):
        if choice.type != "allowed_tools" and choice.function:
            mode, chosen, parallel = "required", [choice.function], False
        elif choice.allowed_tools:
            mode = choice.allowed_tools.mode
            chosen = [tool.function for tool in choice.allowed_tools.tools]
        else:
            raise invalid("tool_choice", f"has no `{choice.type or 'function'}`")
        names = list(dict.fromkeys(each.name for each in chosen))
        for each in chosen:
            if not (tool := functions.get(each.name)):
                problem = f"names {each.name[:64]!r}, which is not among the `tools`"
                raise invalid("tool_choice", problem)
            if each.parameters not in (None, tool.parameters) or (each.strict and not tool.strict):
                raise invalid("tool_choice", f"defines {each.name!r} otherwise than `tools` does")
    if mode == "required" and not names:
        raise invalid("tool_choice", "requires a call, but there are no `tools`")
    if mode == "none" or not names:
        return Constraint(schema=schema)
    return Constraint(
        functions=tuple(functions[name] for name in names),
        must_call=mode == "required",
        restricted=len(names) < len(functions),
        one_call=not parallel,
        schema=schema,
    )


def read_tools(tools: list[dict[str, Any]]) -> list[Tool]:
    read = []
    for index, tool in enumerate(tools):
        if tool.get("type") not in (None, "function"):
            raise unsupported(f"tools[{index}].type", 'is not supported, except as "function"')
        try:
            read.append(convert(tool, Tool))
        except ValidationError as error:
            raise invalid(f"tools[{index}]", f"is no function tool: {error}") from None
    return read


def without_labels(tool: dict[str, Any]) -> dict[str, Any]:
    """Templates print a whole tool, so the keys that remain keep the request's order."""
    known = Definition.__struct_encode_fields__
    function = {key: value for key, value in tool["function"].items() if key in known}
    return {key: tool[key] for key in tool if key in ("type", "function")} | {"function": function}


def _functions(tools: list[Tool]) -> dict[str, Function]:
    functions: dict[str, Function] = {}
    for index, tool in enumerate(tools):
        function = Function(tool.function.name, tool.function.parameters, tool.function.strict)
        if not NAME.fullmatch(function.name) or function.name in functions:
            problem = "must be unique, and be 1 to 128 letters, digits and any of _.:/-"
            raise invalid(f"tools[{index}].function.name", problem)
        functions[function.name] = function
    return functions


def _schema(response_format: ResponseFormat) -> dict[str, Any] | None:
    kind = response_format.type
    if kind not in ("text", "json_object", "json_schema"):
        raise unsupported("response_format.type", "must be text, json_object or json_schema")
    nested = response_format.json_schema or _Schema()
    places = nested.schema, response_format.schema, response_format.value
    schema = next((each for each in places if each is not None), None)
    if any(each not in (None, schema) for each in places):
        raise invalid("response_format", "has two different schemas")
    if schema is None and kind == "json_schema":
        raise invalid("response_format", "has no `json_schema.schema`")
    if schema is not None and kind == "text":
        raise invalid("response_format", "has a schema, but its type is text")
    return {"type": "object"} if schema is None and kind == "json_object" else schema
