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
    turns: list[list[_Message]] = []
    calls: list[_Calls] = []
    for role, alike in groupby(enumerate(messages), lambda each: each[1]["role"]):
        run = dict(alike)
        if role == "assistant":
            turns.append(_as_one_answer(list(run.values())))
            if made := turns[-1][-1].get("tool_calls"):
                calls.append(_Calls(made))
        elif role == "tool" and calls:
            calls[-1].take(run, len(turns))
            turns.append([])
        else:  # A history whose start was cut off may have results before any call.
            turns.append(list(run.values()))
    for each in calls:
        each.show_results(turns)
    return [message for turn in turns for message in turn]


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
        self._results: dict[int, tuple[int, _Message]] = {}
        """By its call's place, each with the turn in which it came."""
        self._places: dict[tuple[str | None, str | None], deque[int]] = defaultdict(deque)
        """By id and name. None stands for any."""
        for place, call in enumerate(calls):
            for call_id in (call["id"], None):
                for name in (call["function"]["name"], None):
                    self._places[call_id, name].append(place)

    def take(self, results: dict[int, _Message], turn: int) -> None:
        """Pair neighbouring results with calls. Each comes with its index in the request."""
        for index, result in sorted(results.items(), key=lambda each: _vagueness(each[1])):
            call_id = result.get("tool_call_id") or None
            places = self._places.get((call_id, result.get("name")), self._places[call_id, None])
            while places and places[0] in self._results:
                places.popleft()
            if not places:
                problem = f"has a result for {call_id!r}, but no such call is waiting for one"
                advice = "send one result for each call, directly after the calls"
                raise invalid(f"messages[{index}]", f"{problem}; {advice}")
            self._results[places[0]] = turn, result | {"tool_call_id": self._ids[places[0]]}

    def show_results(self, turns: list[list[_Message]]) -> None:
        """Each waits for those of earlier calls, so that none is shown before it came."""
        passed = latest = 0
        for place, (turn, result) in sorted(self._results.items()):
            latest = max(latest, turn)
            turns[latest] += [*map(no_result, self._ids[passed:place]), result]
            passed = place + 1


def _vagueness(result: _Message) -> tuple[bool, bool]:
    return not result.get("tool_call_id"), "name" not in result
