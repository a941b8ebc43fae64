"""Gives each tool's result to its call.

Clients pair the two by id, and send results as they finish. Most templates show only their order.
So in the chat that a template gets, the results after a message answer its calls one by one, from
the first. A chat that cannot be put so is refused.
"""

from collections import defaultdict, deque
from itertools import groupby
from typing import Any

from ringserve.backends.features import no_result
from ringserve.gateway.api.fields import invalid

_Message = dict[str, Any]


def in_order_of_calls(messages: list[_Message]) -> list[_Message]:
    ordered: list[_Message] = []
    calls: _Calls | None = None
    for role, alike in groupby(enumerate(messages), lambda each: each[1]["role"]):
        run = dict(alike)
        if role == "assistant":
            ordered += _as_one_answer(list(run.values()))
            if made := ordered[-1].get("tool_calls"):
                calls = _Calls(made)
        # Safeguard: a result goes to its own call
        elif role == "tool" and calls:
            ordered += calls.answered(run)
        else:  # A history whose start was cut off may have results before any call.
            ordered += run.values()
    return ordered


def _as_one_answer(run: list[_Message]) -> list[_Message]:
    """Some clients give each call of an answer a message of its own."""
    first = next((at for at, message in enumerate(run) if "tool_calls" in message), len(run))
    pieces = run[first:]
    if len(pieces) < 2:
        return run
    answer = pieces[0] | {"tool_calls": [c for each in pieces for c in each.get("tool_calls", ())]}
    for name in ("content", "reasoning_content", "thinking", "reasoning"):
        if texts := [each[name] for each in pieces if each.get(name)]:
            answer[name] = "\n".join(texts)
    return [*run[:first], answer]


class _Calls:
    """Those of one message. Some clients give them all one id, or name only a result's tool."""

    def __init__(self, calls: list[dict[str, Any]]) -> None:
        self._ids = [call["id"] for call in calls]
        self._passed = 0
        """How many have a result, or a message that says they have none."""
        self._places: dict[tuple[str | None, str | None], deque[int]] = defaultdict(deque)
        """By id and name. None stands for any."""
        for place, call in enumerate(calls):
            for call_id in (call["id"], None):
                for name in (call["function"]["name"], None):
                    self._places[call_id, name].append(place)

    def answered(self, results: dict[int, _Message]) -> list[_Message]:
        """Put neighbouring results in order. Each comes with its index in the request."""
        placed: dict[int, _Message] = {}
        for index, result in sorted(results.items(), key=lambda each: _vagueness(each[1])):
            call_id = result.get("tool_call_id") or None
            places = self._places.get((call_id, result.get("name")), self._places[call_id, None])
            while places and (places[0] < self._passed or places[0] in placed):
                places.popleft()
            if not places:
                problem = f"has a result for {call_id!r}, but no such call is waiting for one"
                advice = "send one result for each call, directly after the calls"
                raise invalid(f"messages[{index}]", f"{problem}; {advice}")
            placed[places[0]] = result | {"tool_call_id": self._ids[places[0]]}
        first, self._passed = self._passed, max(placed) + 1
        return [placed.get(at) or no_result(self._ids[at]) for at in range(first, self._passed)]


def _vagueness(result: _Message) -> tuple[bool, bool]:
    return not result.get("tool_call_id"), "name" not in result
