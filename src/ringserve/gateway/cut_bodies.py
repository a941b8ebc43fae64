"""Counts the tokens that the start of a whole body holds, which a cut body is billed for.

Tokens differ in length, and a body leaves out tags and may leave out thinking. So no share of the
bytes gives the count. Each event's text is found both in the body and in what the model wrote, and
a token is held once all the text up to its end is. Every length here is that of text as JSON.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate
from typing import NamedTuple

from msgspec.json import encode

from ringserve.gateway.api.events import Arguments, Content, Event, Reasoning
from ringserve.gateway.api.response import Body

_Text = Reasoning | Content | Arguments


class _Run(NamedTuple):
    """One event's text."""

    in_body: int
    in_answer: int
    size: int


def tokens_held(
    body: Body, events: list[Event], by_token: Sequence[str], hidden: int, lengths: Iterable[int]
) -> Iterator[int]:
    """Yield the count for each of these rising lengths of the body's start.

    The first `hidden` characters of what the model wrote are in no event.
    """
    token_ends = [0, *accumulate(len(each) - 2 for each in map(encode, by_token))]
    answer = "".join(by_token)
    runs = _runs(body, events, _escaped(answer), len(_escaped(answer[:hidden])))
    run, reached = next(runs, None), 0
    for length in lengths:
        while run and length > run.in_body:
            reached = run.in_answer + min(run.size, length - run.in_body)
            if length < run.in_body + run.size:
                break
            run = next(runs, None)
        # A token that added nothing, as half a character does, goes with the next one.
        yield bisect_left(token_ends, token_ends[bisect_right(token_ends, reached) - 1])


def _runs(body: Body, events: list[Event], answer: bytes, at: int) -> Iterator[_Run]:
    texts = [(type(e), _escaped(e.text)) for e in events if isinstance(e, _Text)]
    for place, (_, text) in zip(body.places or _places(body, texts), texts, strict=True):
        at = max(at, answer.find(text, at))
        yield _Run(place, at, len(text))
        at += len(text)


def _places(body: Body, texts: Sequence[tuple[type[_Text], bytes]]) -> list[int]:
    """Where a text occurs twice, the place is taken that bills less."""
    offsets = accumulate(map(len, body.said.values()), initial=len(body.before))
    starts = dict(zip(body.said, offsets, strict=False))
    places: list[int] = []
    earliest: dict[type, int] = {}
    for kind, text in reversed(texts):
        earliest[kind] = body.said[kind].rindex(text, 0, earliest.get(kind))
        places.append(starts[kind] + earliest[kind])
    return places[::-1]


def _escaped(text: str) -> bytes:
    return encode(text)[1:-1]
