"""Keeps a stream in one layout when it moves between gateways of 0.14.0 and of this release.

A resumed stream is encoded again, and what its client has is skipped. That is exact only if both
gateways put the same things in the same events. They differ in three ways:

- With `token_ids`, a log probability no longer waits for its text.
- OpenAI's stream helper for Node gets all the ids in a choice's last chunk.
- A choice's first piece can have one more event for Python's helper, and its last for Node's.

An event id is marked wherever that matters, and 0.14.0 refuses such an id. If the mark is missing
there, the id is from 0.14.0, and the stream goes on in that release's layout.
"""

from typing import NamedTuple

from ringserve.gateway.api.request import Ask
from ringserve.gateway.api.streams import Marks, Position


class Layout(NamedTuple):
    helper: bytes
    """See `Heading.helper`."""
    marks: Marks


def holds_notes(ask: Ask, position: Position) -> bool:
    """See `Ask.holds_notes`."""
    return _hastens_notes(ask) and not position.is_marked


def layout_of(ask: Ask, helper: bytes, position: Position | None) -> Layout:
    """`helper` is the one that the request names."""
    helper = helper if ask.endpoint == "chat" else b""
    marks: Marks = "within pieces" if helper == b"js" or (ask.token_ids and helper) else "none"
    if _hastens_notes(ask) or (ask.token_ids and helper == b"js"):
        marks = "all"
    if position and not position.is_marked and (marks == "all" or position.events):
        return Layout(b"", "none")
    return Layout(helper, marks)


def _hastens_notes(ask: Ask) -> bool:
    withholds_text = bool(ask.stop) or ask.extras.thinking == "hidden"
    return ask.token_ids and withholds_text and ask.extras.sampling.logprobs is not None
