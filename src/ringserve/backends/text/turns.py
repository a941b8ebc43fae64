"""The forms in which a chat is offered to a template. None leaves out any of its text.

The strictest templates want one system message, then a user's and the assistant's turns in
alternation, and a result for every call. A user who interrupts an answer or a tool loop, and then
types again, breaks each of these rules. Some also have no place for text beside a call.
"""

from collections.abc import Callable
from functools import partial
from itertools import takewhile
from typing import Any

from ringserve.backends.features import no_result

_Message = dict[str, Any]
Form = Callable[[list[_Message]], list[_Message]]
_INSTRUCTING = ("system", "developer")


def alternating(messages: list[_Message]) -> list[_Message]:
    turns: list[_Message] = []
    for message in _with_every_result(results_at_calls(messages)):
        if message["role"] == "developer":
            message = message | {"role": "system"}
        role = message["role"]
        if role == "tool":
            turns.append(message)
            continue
        last = turns[-1] if turns else {"role": ""}
        if role == last["role"]:
            turns[-1] = last | message | {"content": _join(last["content"], message["content"])}
            continue
        if role == "user" and last["role"] == "tool":
            turns.append({"role": "assistant", "content": ""})
        elif role == "assistant" and last["role"] in ("", "system"):
            turns.append({"role": "user", "content": ""})
        turns.append(message)
    return turns


def results_at_calls(messages: list[_Message], least: int = 1) -> list[_Message]:
    """Move results up to their calls, for each message that has at least so many calls."""
    turns: list[list[_Message]] = []
    calling: list[_Message] | None = None
    for message in messages:
        if message["role"] == "tool" and calling:
            calling.append(message)
            continue
        turns.append([message])
        if calls := message.get("tool_calls"):
            calling = turns[-1] if len(calls) >= least else None
    return [message for turn in turns for message in turn]


def _with_every_result(messages: list[_Message]) -> list[_Message]:
    """Results come in the order of their calls, so it is the last calls that have none."""
    ids: list[str] = []
    missing: dict[int, list[str]] = {}
    """By the message that they would follow."""
    latest = 0
    for index, message in enumerate(messages):
        if calls := message.get("tool_calls"):
            ids = missing[index] = [call["id"] for call in reversed(calls)]
            latest = index
        elif message["role"] == "tool" and ids:
            ids.pop()
            missing[index], latest = missing.pop(latest), index
    missing.pop(len(messages) - 1, None)
    return [
        turn
        for index, message in enumerate(messages)
        for turn in (message, *map(no_result, reversed(missing.get(index, []))))
    ]


def apart(messages: list[_Message], prompted: bool = False) -> list[_Message]:
    """Give the text beside a call a turn of its own. `prompted`: an empty user's turn follows."""
    turns: list[_Message] = []
    for index, message in enumerate(messages):
        if message.get("tool_calls") and message["content"].strip():
            turns.append({name: each for name, each in message.items() if name != "tool_calls"})
            if prompted:  # Templates look for the last user's turn by comparing whole messages.
                turns.append({"role": "user", "content": "", "index": index})
            message = {"role": "assistant", "content": "", "tool_calls": message["tool_calls"]}
        turns.append(message)
    return turns


def _told_by_user(form: Form, messages: list[_Message]) -> list[_Message]:
    """Coding agents add system messages in mid-chat, but many templates take them only first."""
    first = len(list(takewhile(lambda message: message["role"] in _INSTRUCTING, messages)))
    later = [m | {"role": "user"} if m["role"] in _INSTRUCTING else m for m in messages[first:]]
    return form(messages[:first] + later)


_STRICT: tuple[Form, ...] = (
    alternating,
    lambda messages: apart(alternating(messages)),
    lambda messages: apart(alternating(messages), prompted=True),
)
FORMS: tuple[Form, ...] = (list, apart, *_STRICT, *(partial(_told_by_user, f) for f in _STRICT))
"""The chat as it is, and then with more and more changes."""


def _join(*texts: str) -> str:
    return "\n\n".join(filter(None, texts))
