"""What an answer says, apart from how any endpoint spells it.

The events that have been given once an answer has N tokens depend on those tokens alone. How the
tokens were batched only decides where a text is cut, which `joined` undoes. So a stream adds up to
the whole answer, and a second reading of the first N tokens says what a client already has.
"""

from collections.abc import Iterable
from itertools import groupby
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace


class Reasoning(Struct, frozen=True, gc=False):
    text: str


class Content(Struct, frozen=True, gc=False):
    text: str


class Call(Struct, frozen=True, gc=False):
    """A tool call begins. Its `Arguments` follow before any other event."""

    index: int
    id: str
    name: str


class Arguments(Struct, frozen=True, gc=False):
    index: int
    text: str


class End(Struct, frozen=True, gc=False):
    reason: Literal["stop", "length", "tool_calls"]


Event = Reasoning | Content | Call | Arguments | End


def joined(events: Iterable[Event]) -> list[Event]:
    """Return the events with each run of text as one."""
    result: list[Event] = []
    for _, group in groupby(events, type):
        run = list(group)
        texts = [each for each in run if isinstance(each, Reasoning | Content | Arguments)]
        result += [replace(texts[0], text="".join(each.text for each in texts))] if texts else run
    return result
