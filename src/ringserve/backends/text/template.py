"""A model's chat template, rendered as `transformers` renders it.

- A template passes over what it has no branch for. So each chat is also rendered with a mark in
  place of each of its texts. The first of `turns.FORMS` in which every mark comes out is used, and
  a chat that has none is refused. Only past thinking is the template's to leave out.
- Where probes show that a template cannot take an ordinary chat, the chat is put in a form that it
  can take, with nothing left out.
- Some templates open a thinking block whatever they are told, and some leave that to the model.
  Where none is wanted, the prompt ends with an empty one.
- A template gets its date from the pin. Otherwise a resend after midnight has another prompt.
- A template is a stranger's program. It runs in Jinja's sandbox, and draws no random numbers.
"""

import datetime
import json
import re
from collections.abc import Callable
from contextlib import suppress
from itertools import chain
from typing import Any, NoReturn

import jinja2
from jinja2 import meta, nodes
from jinja2.ext import Extension
from jinja2.parser import Parser
from jinja2.sandbox import ImmutableSandboxedEnvironment
from jinja2.utils import Namespace
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from ringserve.backends.features import UNASKED, CallFormat, Chat, opens_thinking
from ringserve.backends.folder import digest
from ringserve.backends.interface import ModelError, PromptError
from ringserve.backends.text.files import TextFiles
from ringserve.backends.text.turns import FORMS, Form, results_at_calls
from ringserve.backends.text.vocabulary import Vocabulary

FILES = {"default": "chat_template.jinja", "tool_use": "additional_chat_templates/tool_use.jinja"}

_MARK = "77310{:05}01377"
"""Only digits, which no filter of a template changes."""
_MARKS = re.compile("77310([0-9]{5})01377")
_CALL_FORMATS: dict[CallFormat, str] = {
    "hermes": r'<tool_call>\s*\{\s*"name":\s*"probe",\s*"arguments"',
    "mistral": r'\[TOOL_CALLS\]\s*\[\s*\{\s*"name":\s*"probe",\s*"arguments"',
    "mistral_args": r"\[TOOL_CALLS\]probe(\[CALL_ID\]\w+)?\[ARGS\]\{",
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
_CONTINUE = "CONTINUE_FINAL_MESSAGE_TAG"
_THINKING_SWITCHES = ("enable_thinking", "thinking")


class ChatTemplate:
    """One model's templates, and what probes have shown of them."""

    def __init__(
        self, sources: dict[str, str], vocabulary: Vocabulary, date: str | UnsetType
    ) -> None:
        special_tokens = vocabulary.named
        environment = _environment()
        trees = {name: environment.parse(source) for name, source in sources.items()}
        read = {name for tree in trees.values() for name in meta.find_undeclared_variables(tree)}
        self.literals = "\0".join(chain.from_iterable(map(_literals, trees.values())))
        """All the text that the templates spell."""
        self._think_tags = think, thought = vocabulary.think_tags(self.literals)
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
        self._efforts: dict[str, str] = {}
        """The `reasoning_effort` for "default" and "none", if that is the only switch."""
        self._one_call_a_turn = self._system_needs_user = self._refuses_silence = False
        self._takes_first_for_user = False
        greeted, asked = (
            self._try(Chat([{"role": role, "content": "2"}, _QUESTION], _CALLING.tools))
            for role in ("assistant", "user")
        )
        self._takes_first_for_user = bool(asked) and greeted == asked
        calling = self._try(_CALLING)
        for name, pattern in _CALL_FORMATS.items():
            if re.search(pattern, calling):
                self.call_format = name
                break
        two_calls = _CALLING.messages[1] | {"tool_calls": [_CALL, _CALL]}
        twice = self._try(replace(_CALLING, messages=[_QUESTION, two_calls]))
        self._one_call_a_turn = twice.count("probe") <= calling.count("probe")
        system = {"role": "system", "content": _MARK.format(0)}
        asked, answered = (
            self._try(Chat([system, _QUESTION, *more], add_generation_prompt=False))
            for more in ([], [{"role": "assistant", "content": "2"}])
        )
        self._system_needs_user = bool(_MARKS.search(asked) and not _MARKS.search(answered))
        silent = {"role": "assistant", "content": ""}
        self._refuses_silence = not self._try(Chat([_QUESTION, silent, _QUESTION]))
        on, off = (
            self._try(Chat([_QUESTION], variables=dict.fromkeys(_THINKING_SWITCHES, value)))
            for value in (True, False)
        )
        self._opens_thinking = on.rstrip().endswith(think)
        has_think_token = vocabulary.tokenizer.token_to_id(think) is not None
        if on == off and re.search("[\"']none[\"']", sources["default"]):
            self._efforts = self._probe_efforts(on)
        self._can_think = has_think_token or thought in self.literals
        self._thinks_unasked = on == off and self._can_think and not self._efforts

    def _probe_efforts(self, usual: str) -> dict[str, str]:
        prompts = {
            effort: self._try(Chat([_QUESTION], variables={"reasoning_effort": effort}))
            for effort in ("none", "medium", "high", "low")
        }
        off = prompts["none"]
        degrees = [effort for effort, prompt in prompts.items() if prompt not in ("", off)]
        if not (off and degrees):
            return {}
        return {"default": degrees[0]} if usual == off else {"none": "none"}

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
        if any(chat.variables.get(name) is False for name in _THINKING_SWITCHES):
            chat = replace(chat, may_think=False)
        text = self._render_open(chat) if chat.continue_final_message else self._render_whole(chat)
        chat, text = self._as_new_turn(chat, text) or (chat, text)
        think, thought = self._think_tags
        thinks = chat.add_generation_prompt and text.rstrip().endswith(think)
        for name, value in chat.variables.items():
            honoured = name in _THINKING_SWITCHES and (value is False or (value is True and thinks))
            if name not in self._variables and not (honoured or value is None):
                known = ", ".join(sorted(self._variables)) or "none"
                message = f"the model's chat template does not take `{name[:64]}`; it takes {known}"
                raise PromptError(message, "chat_template_kwargs", unsupported=True)
        if thinks and (chat.at_once or not chat.may_think):
            text = f"{text.rstrip()}\n\n{thought}\n\n"
        elif self._thinks_unasked and chat.add_generation_prompt and not chat.may_think:
            text += "" if text.rstrip().endswith(thought) else f"{think}\n\n{thought}\n\n"
        return text

    def _as_new_turn(self, chat: Chat, text: str) -> tuple[Chat, str] | None:
        """A template that drops a continued thought also drops the tag with which it opens one.

        A model that always thinks would then give its next thought as its answer.
        """
        earlier = chat.messages[:-1]
        is_empty = chat.continue_final_message and not chat.begun
        if not (is_empty and earlier and chat.messages[-1].get("reasoning_content")):
            return None
        asking = replace(chat, messages=earlier, add_generation_prompt=True)
        with suppress(PromptError):
            asked = self._render_whole(asking)
            if asked.removeprefix(text).strip() == self._think_tags[0]:
                return asking, asked
        return None

    def _render_open(self, chat: Chat) -> str:
        """End the prompt where the last message's text ends, which a tag marks."""
        *earlier, last = chat.messages
        if "tool_calls" in last:
            raise PromptError("a message with calls cannot be continued", "continue_final_message")
        if thinking := self._render_thinking_block(chat) or self._render_thinking(chat):
            return thinking
        tagged = last | {"content": f"{last['content']}{_CONTINUE} "}
        text, tag, rest = self._render_whole(replace(chat, messages=[*earlier, tagged])).rpartition(
            _CONTINUE
        )
        if not tag:
            message = (
                "the model's chat template changes the last message, so it cannot be continued"
            )
            raise PromptError(message, "continue_final_message", unsupported=True)
        # A template that trims the space after the tag would have trimmed the message's end too.
        return text if rest.startswith(" ") else text.rstrip()

    def _render_thinking_block(self, chat: Chat) -> str | None:
        """Leave open the block in which the last message ends, if the model is to think.

        Otherwise the model would not close it, and its whole answer would pass for thinking.
        """
        think, thought = self._think_tags
        earlier, begun = chat.messages[:-1], chat.begun_thought
        is_off = chat.effort == UNASKED or chat.at_once or not chat.may_think
        if is_off or thought in begun or not (begun and earlier):
            return None
        asking = replace(chat, messages=earlier, add_generation_prompt=True)
        asked = self._render_whole(asking)
        if asked.rstrip().endswith(thought):
            return None
        is_opened = asked.rstrip().endswith(think)
        if chat.begun or not (is_opened or self._can_think):
            why = "it follows text" if chat.begun else "the model's files declare no thinking tags"
            message = f"the last message's thought cannot be continued, because {why}"
            raise PromptError(message, "continue_final_message", unsupported=True)
        if is_opened:
            return asked + begun
        switches = chat.variables | dict.fromkeys(_THINKING_SWITCHES, False)
        off = replace(asking, may_think=False, variables=switches)
        if not self._thinks_unasked and asked == self._render_whole(off):
            return None
        return asked + think + "\n" * (f"{think}\n" in self.literals) + begun

    def _render_thinking(self, chat: Chat) -> str | None:
        """If the last message was cut off in its thinking, put it after the prompt that it had.

        A template would take it for an answer, and write closed thinking before it, or none.
        """
        *earlier, last = chat.messages
        think, thought = self._think_tags
        has_tag = opens_thinking(chat.begun, think)
        is_open = (has_tag or chat.inline_thinking) and thought not in chat.begun
        if not (is_open and earlier and last["role"] == "assistant"):
            return None
        asked = self._render_whole(replace(chat, messages=earlier, add_generation_prompt=True))
        if has_tag:
            return re.sub(rf"{re.escape(think)}\s*\Z", "", asked) + chat.begun
        return asked + chat.begun if chat.may_think and asked.rstrip().endswith(think) else None

    def _render_whole(self, chat: Chat) -> str:
        """A chat that the template takes whole as it is stays so, as `transformers` renders it."""
        marked, parts = _mark_parts(chat)
        refusals = []
        for form in FORMS:
            try:
                text = self._render(chat, form)
            except PromptError as error:
                refusals.append(error)
                continue
            # A template that refuses the marks has read them, and so has not passed them over.
            shown = self._try(marked, form)
            found = set(map(int, _MARKS.findall(shown)))
            lost = [part for number, part in enumerate(parts) if shown and number not in found]
            if not lost:
                return text
            param, what = lost[0]
            message = f"the model's chat template would leave out `{param}`{what}"
            refusals.append(PromptError(message, param, unsupported=True))
        raise refusals[0]

    def _without_stray_tags(self, chat: Chat) -> tuple[Chat, dict[str, str]]:
        """An answer has at most one block of thinking, but templates cut it at any thinking tag.

        Return the chat with a number for each other tag, and the tag of each number.
        """
        think, thought = self._think_tags
        tags: dict[str, str] = {}
        messages = []
        for message in chat.messages:
            block, text = "", message["content"]
            if message["role"] == "assistant" and (think in text or thought in text):
                opened = chat.inline_thinking and self._opens_thinking
                if opened or opens_thinking(text, think):
                    thinking, end, text = text.partition(thought)
                    block = thinking + end
                if not tags:  # No text can hold its own digest, so none can forge these.
                    number = int(digest(ascii(chat).encode()), 16)
                    tags = {f"{number}1": think, f"{number}2": thought}
                for stand_in, tag in tags.items():
                    text = text.replace(tag, stand_in)
            messages.append(message | {"content": block + text})
        return replace(chat, messages=messages), tags

    def _try(self, chat: Chat, form: Form = list) -> str:
        try:
            return self._render(chat, form) or " "
        except PromptError:
            return ""

    def _render(self, chat: Chat, form: Form) -> str:
        taken = {name: value for name, value in chat.variables.items() if name in self._variables}
        variables = self._given | _thinking_variables(chat, self._efforts) | taken
        formed = form(list(map(self._with_known_role, chat.messages)))
        chat, tags = self._without_stray_tags(replace(chat, messages=formed))
        messages = list(map(self._adapt, chat.messages))
        if self.call_format in ("mistral", "mistral_args"):
            messages = _with_short_ids(messages)
        if self._takes_first_for_user and chat.tools:
            _check_user_begins(messages)
        if self._one_call_a_turn:
            messages = _one_call_a_turn(messages)
        if self._system_needs_user:
            messages = _system_in_user_turn(messages)
        try:
            text = (self._with_tools if chat.tools else self._plain).render(
                variables,
                messages=messages,
                tools=chat.tools,
                add_generation_prompt=chat.add_generation_prompt,
            )
        except Exception as error:  # A template is a program, and can raise anything.
            raise PromptError(f"the model's chat template refuses this chat: {error}") from error
        for stand_in, tag in tags.items():
            text = text.replace(stand_in, tag)
        return text

    def _with_known_role(self, message: dict[str, Any]) -> dict[str, Any]:
        if message["role"] == "developer" and not self._knows_developer:
            return message | {"role": "system"}
        return message

    def _adapt(self, message: dict[str, Any]) -> dict[str, Any]:
        if reasoning := message.get("reasoning_content") or message.get("thinking"):
            # Templates know it by either name, and `transformers` fills in both.
            message = dict(message, reasoning_content=reasoning)
            message.setdefault("thinking", reasoning)
        silent = not (message["content"] or "tool_calls" in message)
        if message["role"] == "assistant" and silent and self._refuses_silence:
            return message | {"content": " "}
        return message


def load_template(checkpoint: TextFiles, vocabulary: Vocabulary) -> ChatTemplate | None:
    """Template files win over the `chat_template` that is configured."""
    configured = vocabulary.settings.get("chat_template")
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
        if not sources:
            return None
        return ChatTemplate(used, vocabulary, date)
    except (jinja2.TemplateError, UnicodeDecodeError, KeyError, TypeError) as error:
        problem = f"there is no {error}" if isinstance(error, KeyError) else error
        raise ModelError(
            f"the chat template in {checkpoint.folder} is broken: {problem}"
        ) from error


def _thinking_variables(chat: Chat, efforts: dict[str, str]) -> dict[str, Any]:
    effort = "none" if chat.effort == UNASKED or not chat.may_think else chat.effort
    if not effort:
        return {}
    degree = efforts.get(effort) if effort in ("default", "none") else effort
    switches: dict[str, Any] = dict.fromkeys(_THINKING_SWITCHES, effort != "none")
    return switches | {"reasoning_effort": degree} if degree else switches


def _literals(tree: nodes.Template) -> list[str]:
    constants = (node.value for node in tree.find_all(nodes.Const) if isinstance(node.value, str))
    return [*(node.data for node in tree.find_all(nodes.TemplateData)), *constants]


def _mark_parts(chat: Chat) -> tuple[Chat, list[tuple[str, str]]]:
    """Return the chat with a numbered mark for each part, and each part's field and description."""
    parts: list[tuple[str, str]] = []

    def mark(param: str, what: str = "") -> str:
        parts.append((param, what))
        return _MARK.format(len(parts) - 1)

    def marked(holder: dict[str, Any], param: str) -> dict[str, Any]:
        """A tool or a call."""
        function = holder["function"] | {"name": mark(param)}
        if function.get("description"):
            function["description"] = mark(param, ", in a description")
        if function.get("arguments"):
            function["arguments"] = {"x": mark(param, ", in its arguments")}
        return holder | {"function": function}

    tools = chat.tools and [marked(tool, "tools") for tool in chat.tools]
    messages = []
    for index, message in enumerate(chat.messages):
        if calls := message.get("tool_calls"):
            param = f"messages[{index}].tool_calls"
            message = message | {"tool_calls": [marked(call, param) for call in calls]}
        if message["content"].strip():
            content = mark(f"messages[{index}]", f", whose role is {message['role']}")
            message = message | {"content": content}
        messages.append(message)
    return replace(chat, messages=messages, tools=tools), parts


def _check_user_begins(messages: list[dict[str, Any]]) -> None:
    first = int(messages[0]["role"] == "system")
    if any(message["role"] != "user" for message in messages[first : first + 1]):
        param = f"messages[{first}]"
        problem = f"the model's chat template would show `{param}` as the user's"
        raise PromptError(problem, param, unsupported=True)


def _one_call_a_turn(messages: list[dict[str, Any]]) -> list[dict[str, Any]]:
    """Give each call a message of its own, which its result follows."""
    turns = []
    pending = results_at_calls(messages, least=2)[::-1]
    while pending:
        message = pending.pop()
        calls = message.get("tool_calls", ())
        if len(calls) < 2:
            turns.append(message)
            continue
        for call in calls:
            turns.append(message | {"tool_calls": [call]})
            if pending and pending[-1]["role"] == "tool":
                turns.append(pending.pop())
            message = {"role": "assistant", "content": ""}
    return turns


def _system_in_user_turn(messages: list[dict[str, Any]]) -> list[dict[str, Any]]:
    """Do for a chat that ends otherwise what the template does when a user's turn is last."""
    first, *rest = messages
    users = [index for index, message in enumerate(rest) if message["role"] == "user"]
    if first["role"] != "system" or not users or users[-1] == len(rest) - 1:
        return messages
    last = rest[users[-1]]
    rest[users[-1]] = last | {"content": f"{first['content']}\n\n{last['content']}"}
    return rest


def _with_short_ids(messages: list[dict[str, Any]]) -> list[dict[str, Any]]:
    """Mistral's templates take ids of nine characters. Those that differ must still differ."""
    owners: dict[str, str] = {}

    def nine(call_id: str) -> str:
        short = call_id[-9:].rjust(9, "0")
        while owners.setdefault(short, call_id) != call_id:
            short = digest(ascii(short + call_id).encode())[:9]
        return short

    def shortened(message: dict[str, Any]) -> dict[str, Any]:
        if calls := message.get("tool_calls"):
            return message | {"tool_calls": [c | {"id": nine(c["id"])} for c in calls]}
        if "tool_call_id" in message:
            return message | {"tool_call_id": nine(message["tool_call_id"])}
        return message

    return list(map(shortened, messages))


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
