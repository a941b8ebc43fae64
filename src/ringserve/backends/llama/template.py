"""A model's chat template, rendered as `transformers` renders it.

- A template passes over what it has no branch for. So each chat is also rendered with a mark in
  place of each of its parts, and is refused if a mark does not come out.
- A template gets its date from the pin. Otherwise a resend after midnight has another prompt.
- A template is a stranger's program. It runs in Jinja's sandbox, and draws no random numbers.
"""

import datetime
import json
import re
from collections.abc import Callable
from typing import Any, NoReturn

import jinja2
from jinja2 import meta, nodes
from jinja2.ext import Extension
from jinja2.parser import Parser
from jinja2.sandbox import ImmutableSandboxedEnvironment
from jinja2.utils import Namespace
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from ringserve.backends.features import CallFormat, Chat
from ringserve.backends.interface import ModelError, PromptError
from ringserve.backends.llama.checkpoint import Checkpoint

FILES = {"default": "chat_template.jinja", "tool_use": "additional_chat_templates/tool_use.jinja"}

_MARK = "77310{:05}01377"
"""Only digits, which no filter of a template changes."""
_MARKS = re.compile("77310([0-9]{5})01377")
_CALL_FORMATS: dict[CallFormat, str] = {
    "hermes": r'<tool_call>\s*\{\s*"name":\s*"probe",\s*"arguments"',
    "mistral": r'\[TOOL_CALLS\]\s*\[\s*\{\s*"name":\s*"probe",\s*"arguments"',
    "llama3": r'>\s*\{\s*"name":\s*"probe",\s*"parameters":\s*\{"x"',
}
_QUESTION = {"role": "user", "content": "1"}
_FUNCTION = {
    "name": "probe",
    "description": "2",
    "parameters": {"type": "object", "properties": {}},
}
_CALL = {
    "id": "123456789",
    "type": "function",
    "function": {"name": "probe", "arguments": {"x": 3}},
}
_CALLING = Chat(
    [_QUESTION, {"role": "assistant", "content": "", "tool_calls": [_CALL]}],
    [{"type": "function", "function": _FUNCTION}],
    add_generation_prompt=False,
)
_RESULT = {"role": "tool", "content": "4", "tool_call_id": "123456789"}


class ChatTemplate:
    def __init__(
        self, sources: dict[str, str], special_tokens: dict[str, str], date: str | UnsetType
    ) -> None:
        environment = _environment()
        trees = {name: environment.parse(source) for name, source in sources.items()}
        read = {name for tree in trees.values() for name in meta.find_undeclared_variables(tree)}
        self.date = date if "strftime_now" in read else UNSET
        self._given: dict[str, Any] = {"documents": None, **special_tokens}
        if self.date is not UNSET:
            self._given["strftime_now"] = datetime.datetime.fromisoformat(self.date).strftime
        ours = {"messages", "tools", "add_generation_prompt", "strftime_now", *special_tokens}
        self._variables = read - ours - environment.globals.keys()
        self._knows_developer = bool(re.search("[\"']developer[\"']", sources["default"]))
        self._plain = environment.from_string(trees["default"])
        self._with_tools = environment.from_string(trees.get("tool_use", trees["default"]))
        self.call_format: CallFormat | None = None
        calling = self._try(_CALLING)
        for name, pattern in _CALL_FORMATS.items():
            if re.search(pattern, calling):
                self.call_format = name
                break

    def frames_turns(self) -> Callable[[str], bool]:
        """Return a test for whether the template writes a token around a user's or tool's text."""
        answer = {"role": "assistant", "content": "2"}
        plain = self._try(Chat([_QUESTION, answer, _QUESTION], add_generation_prompt=False))
        plain += self._try(
            replace(_CALLING, messages=[{"role": "system", "content": "0"}, _QUESTION], tools=None)
        )
        calling = self._try(_CALLING)
        answered = self._try(replace(_CALLING, messages=[*_CALLING.messages, _RESULT]))
        return lambda token: token in plain or answered.count(token) > calling.count(token)

    def render(self, chat: Chat) -> str:
        for name in chat.variables:
            if name not in self._variables:
                known = ", ".join(sorted(self._variables)) or "none"
                message = f"the model's chat template does not take `{name[:64]}`; it takes {known}"
                raise PromptError(message, "chat_template_kwargs", unsupported=True)
        text = self._render(chat)
        marked, parts = _mark_parts(chat)
        # A template that refuses the marks has read them, and so has not passed them over.
        if shown := self._try(marked):
            found = set(map(int, _MARKS.findall(shown)))
            for number, (param, what) in enumerate(parts):
                if number not in found:
                    message = f"the model's chat template would leave out `{param}`{what}"
                    raise PromptError(message, param, unsupported=True)
        return text

    def _try(self, chat: Chat) -> str:
        try:
            return self._render(chat) or " "
        except PromptError:
            return ""

    def _render(self, chat: Chat) -> str:
        variables = self._given | chat.variables
        if not chat.may_think:
            variables.setdefault("enable_thinking", False)
        try:
            return (self._with_tools if chat.tools else self._plain).render(
                variables,
                messages=list(map(self._adapt, chat.messages)),
                tools=chat.tools,
                add_generation_prompt=chat.add_generation_prompt,
            )
        except Exception as error:  # A template is a program, and can raise anything.
            raise PromptError(f"the model's chat template refuses this chat: {error}") from error

    def _adapt(self, message: dict[str, Any]) -> dict[str, Any]:
        """Make the changes that vLLM makes for a template's sake."""
        if message["role"] == "developer" and not self._knows_developer:
            return message | {"role": "system"}
        if self.call_format == "mistral":  # Its templates take only ids of nine characters.
            if "tool_call_id" in message:
                return message | {"tool_call_id": _nine(message["tool_call_id"])}
            if calls := message.get("tool_calls"):
                return message | {"tool_calls": [c | {"id": _nine(c["id"])} for c in calls]}
        return message


def load_template(
    checkpoint: Checkpoint, configured: Any, special_tokens: dict[str, str]
) -> ChatTemplate | None:
    """Template files win over the `chat_template` that is configured."""
    today = datetime.datetime.now(datetime.UTC).date().isoformat()
    date = checkpoint.pin.date if checkpoint.pin else today
    try:
        stored = {name: checkpoint.file(path) for name, path in FILES.items()}
        sources = {
            name: data.decode("utf-8-sig") for name, data in stored.items() if data is not None
        }
        if not sources and isinstance(configured, list):
            sources = {entry["name"]: entry["template"] for entry in configured}
        elif not sources and configured:
            sources = configured if isinstance(configured, dict) else {"default": configured}
        used = {name: sources[name] for name in FILES if name in sources}
        return ChatTemplate(used, special_tokens, date) if sources else None
    except (jinja2.TemplateError, UnicodeDecodeError, KeyError, TypeError) as error:
        problem = f"there is no {error}" if isinstance(error, KeyError) else error
        raise ModelError(
            f"the chat template in {checkpoint.folder} is broken: {problem}"
        ) from error


def _mark_parts(chat: Chat) -> tuple[Chat, list[tuple[str, str]]]:
    """Return the chat with a numbered mark for each part, and each part's field and description."""
    parts: list[tuple[str, str]] = []

    def mark(param: str, what: str = "") -> str:
        parts.append((param, what))
        return _MARK.format(len(parts) - 1)

    def renamed(holder: dict[str, Any], param: str) -> dict[str, Any]:
        return holder | {"function": holder["function"] | {"name": mark(param)}}

    tools = chat.tools and [renamed(tool, "tools") for tool in chat.tools]
    messages = []
    for index, message in enumerate(chat.messages):
        if calls := message.get("tool_calls"):
            # Some formats have no place for what the model said beside its calls.
            param = f"messages[{index}].tool_calls"
            message = message | {"tool_calls": [renamed(call, param) for call in calls]}
        elif message["content"]:
            content = mark(f"messages[{index}]", f", whose role is {message['role']}")
            message = message | {"content": content}
        messages.append(message)
    return replace(chat, messages=messages, tools=tools), parts


def _nine(call_id: str) -> str:
    return call_id[-9:].rjust(9, "0")


class _GenerationTag(Extension):
    """`{% generation %}` marks the assistant's text for training, and changes no prompt."""

    tags = {"generation"}  # noqa: RUF012

    def parse(self, parser: Parser) -> nodes.Node:
        next(parser.stream)
        return nodes.Scope(parser.parse_statements(("name:endgeneration",), drop_needle=True))


class _PublicNamespace(Namespace):
    """Python would take a template's own `__html__` or the like for a special method."""

    def __init__(self, /, *arguments: Any, **values: Any) -> None:
        super().__init__()
        for name, value in dict(*arguments, **values).items():
            self[name] = value

    def __setitem__(self, name: str, value: Any) -> None:
        if str(name).startswith("_"):
            raise jinja2.TemplateError(f"the name {name} is unsafe in a namespace")
        super().__setitem__(name, value)


def _environment() -> jinja2.Environment:
    environment = ImmutableSandboxedEnvironment(
        trim_blocks=True, lstrip_blocks=True, extensions=[_GenerationTag, "jinja2.ext.loopcontrols"]
    )
    environment.filters["tojson"] = _to_json
    environment.globals["raise_exception"] = _raise_exception
    environment.globals["namespace"] = _PublicNamespace
    # The class itself would hand out unbound methods, which the sandbox does not guard.
    environment.globals["dict"] = lambda *arguments, **values: dict(*arguments, **values)
    del environment.globals["lipsum"]
    del environment.filters["random"]
    return environment


def _to_json(
    value: Any,
    ensure_ascii: bool = False,
    indent: int | None = None,
    separators: tuple[str, str] | None = None,
    sort_keys: bool = False,
) -> str:
    return json.dumps(
        value, ensure_ascii=ensure_ascii, indent=indent, separators=separators, sort_keys=sort_keys
    )


def _raise_exception(message: str) -> NoReturn:
    raise jinja2.TemplateError(message)
