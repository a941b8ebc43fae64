"""Takes an answer's text through a reader and its API's encoder, one of each for every choice."""

from collections.abc import Iterator
from itertools import chain

import numpy as np
from msgspec.structs import replace

from ringserve.gateway.api.choices import Line, Several, lines_of
from ringserve.gateway.api.completions import ChoiceEncoder
from ringserve.gateway.api.endpoints import APIS
from ringserve.gateway.api.events import Call, Content, Event
from ringserve.gateway.api.reading import Reader
from ringserve.gateway.api.request import Ask
from ringserve.gateway.api.response import Heading
from ringserve.gateway.conversation import TAIL_SIZE
from ringserve.gateway.cut_bodies import tokens_held
from ringserve.gateway.instructions import Text

BODY_PIECE_BYTES = 512
"""Pieces are small, since one is billed whole once it has begun to leave."""

Whole = tuple[bytes, Iterator[int]]
"""A body, and how many tokens it holds up to the end of each piece."""


class Writer:
    """Writes one choice. `tokens` is always the length so far of the whole answer."""

    def __init__(self, heading: Heading, created: int, ask: Ask) -> None:
        self.encoder = APIS[ask.endpoint].encoder(heading, created, ask)
        self._reader = Reader(heading.style)
        self._tail = self._call_id = ""

    @property
    def endings(self) -> list[tuple[str, str]]:
        """For each choice, the end of its content so far and its first call's id."""
        return [(self._tail, self._call_id)]

    def chunk(self, text: str, tokens: int, finish: int, notes: bytes) -> bytes:
        return self.encoder.chunk(self._read(text, finish), tokens, notes)

    def whole(self, text: Text, at: int = 0) -> Whole:
        """`at` is where this choice's part begins in the body."""
        events = self._read(text.text, text.finish)
        parts = self.encoder.whole(events, text.tokens, text.notes)
        body = bytes(parts)
        ends = range(BODY_PIECE_BYTES - at % BODY_PIECE_BYTES, len(body) + 1, BODY_PIECE_BYTES)
        return body, tokens_held(parts, events, text.by_token, self._reader.hidden, ends)

    def _read(self, text: str, finish: int) -> list[Event]:
        events = self._reader.read(text, finish)
        for event in events:
            if type(event) is Content:
                self._tail = (self._tail + event.text)[-TAIL_SIZE:]
            elif type(event) is Call and not event.index:
                self._call_id = event.id
        return events


class ChoicesWriter:
    """Writes the lines of a `ChoicesText`. Its counts of tokens, in and out, are of entries."""

    def __init__(self, heading: Heading, created: int, ask: Ask, several: Several) -> None:
        self._choices = several.choices
        self._entries, self._next_entry = heading.answer_ids, several.choices.uncounted
        self._ids: list[list[int]] = [[] for _ in several.styles]
        assert heading.prompt_ids is not None
        prompts = np.split(heading.prompt_ids, np.cumsum(several.choices.lengths))
        self._writers = []
        for choice, (style, ids) in enumerate(zip(several.styles, self._ids, strict=True)):
            own = replace(heading, prompt_ids=prompts[choice // several.choices.n], answer_ids=ids)
            self._writers.append(Writer(replace(own, style=style, choice=choice), created, ask))

    @property
    def endings(self) -> list[tuple[str, str]]:
        return [ending for writer in self._writers for ending in writer.endings]

    def chunk(self, text: str, tokens: int, finish: int, notes: bytes) -> bytes:
        tokens = max(0, tokens - self._choices.uncounted)
        parts = self._parts(text, tokens)
        data = b"".join([writer.chunk(p.text, tokens, p.finish, p.notes) for writer, p in parts])
        if finish:
            encoder = self._writers[0].encoder
            assert isinstance(encoder, ChoiceEncoder)
            data += encoder.ending(tokens)
        return data

    def whole(self, text: Text) -> Whole:
        body, counts, earlier = bytearray(), [], 0
        for writer, part in self._parts(text.text, text.tokens - self._choices.uncounted):
            data, held = writer.whole(part, len(body))
            counts.append(map(earlier.__add__, held))
            body += data
            earlier += len(part.by_token)
        return bytes(body), (count and self._choices.scores + count for count in chain(*counts))

    def _parts(self, text: str, tokens: int) -> Iterator[tuple[Writer, Text]]:
        """What the lines say of each choice that has any, in order."""
        by_choice: dict[int, list[Line]] = {}
        for line in lines_of(text):
            by_choice.setdefault(line.choice, []).append(line)
            self._ids[line.choice] += self._entries[self._next_entry : self._next_entry + 1]
            self._next_entry += 1
        for choice, lines in sorted(by_choice.items()):
            texts = tuple(line.text for line in lines)
            notes = "".join([line.notes for line in lines]).encode()
            part = Text(0, "".join(texts), tokens, lines[-1].finish, notes, texts)
            yield self._writers[choice], part


def writer_for(heading: Heading, created: int, ask: Ask) -> Writer | ChoicesWriter:
    if heading.several:
        return ChoicesWriter(heading, created, ask, heading.several)
    return Writer(heading, created, ask)
