"""Puts a chat in the form that the strictest templates demand, with none of its text left out.

Such a template wants one system message, then a user's and the assistant's turns in alternation,
and a result for every call. A user who interrupts an answer or a tool loop, and then types again,
breaks each of these rules.
"""

from typing import Any

_Message = dict[str, Any]


def alternating(messages: list[_Message]) -> list[_Message]:
    turns: list[_Message] = []
    unanswered: list[str] = []
    for message in messages:
        if message["role"] == "developer":
            message = message | {"role": "system"}
        role = message["role"]
        if role == "tool":
            unanswered = [each for each in unanswered if each != message.get("tool_call_id")]
            turns.append(message)
            continue
        turns += ({"role": "tool", "content": "", "tool_call_id": each} for each in unanswered)
        unanswered = [call["id"] for call in message.get("tool_calls", ())]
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


def _join(*texts: str) -> str:
    return "\n\n".join(filter(None, texts))
