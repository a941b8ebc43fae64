"""What the ledger knows of the leading loader, across the line between their processes.

The ledger sends `News`, and the loader answers each with a `Word`. `ask` returns a word that was
made after the call, so what follows it sees the core as freshly as it would on the core's thread.
"""

import asyncio
from collections.abc import Callable, Iterable
from typing import Protocol

from msgspec import Struct

from ringserve.protocol.handshake import Hello, LinkError
from ringserve.protocol.operator import Problem
from ringserve.system.sql import StoreError
from ringserve.usage.ledger import Journaled

ENDED = "this loader no longer leads"


class News(Struct, tag=True):
    settled_runs: list[int] = []
    closed: list[Hello] = []
    """See `Loader.peer_closed`."""
    problem: str = ""
    problems: list[Problem] = []


class Word(Struct, frozen=True, tag=True):
    """The loader's answer to `News`. The first four fields are those of `Loader`."""

    sure: bool
    halted: bool
    runs_known_at: float
    unix_offset: float
    """The cluster's Unix time less `clock.now()`, which is the same in both processes."""
    confirmed: int
    """The log's newest confirmed index."""
    is_appending: bool
    """A usage record is under way, which may be that of a ledger's process that has died."""
    journaled: Journaled | None
    """None if it is as in the word before."""
    term: int = 0
    """The log's."""


class Append(Struct, frozen=True, tag=True):
    payload: bytes
    release: int


class Appended(Struct, frozen=True, tag=True):
    index: int = 0
    digest: bytes = b""
    error: str = ""


class Leader(Protocol):
    """The loader's side, for one term."""

    def first_word(self) -> Word: ...
    def to(self, news: News) -> Word: ...
    def append(self, record: Append, answer: Callable[[Appended], object]) -> None: ...
    def is_listening(self) -> bool: ...
    def note_problem(self, text: str) -> None: ...


class LoaderView:
    """The ledger's side. One question is under way at a time, and later callers share the next."""

    def __init__(self, first: Word, send: Callable[[News | Append], object]) -> None:
        assert first.journaled
        self.word, self.journaled = first, first.journaled
        self.troubles: Callable[[], tuple[str, list[Problem]]] = lambda: ("", [])
        self._send = send
        self._news = News()
        self._asked: list[asyncio.Future[Word]] = []
        self._asking: list[asyncio.Future[Word]] = []
        self._appended = asyncio.Queue[Appended]()
        self._has_ended = False

    def drop_runs(self, numbers: Iterable[int]) -> None:
        self._news.settled_runs = list(numbers)

    async def peer_closed(self, hello: Hello) -> None:
        self._news.closed.append(hello)
        await self.ask()

    async def append(self, payload: bytes, release: int) -> Appended:
        """Return once the log has confirmed it. Make one call at a time."""
        self._send(Append(payload, release))
        if (result := await self._appended.get()).error:
            raise StoreError(result.error)
        return result

    async def ask(self) -> Word:
        if self._has_ended:
            raise LinkError(ENDED)
        self._asking.append(answer := asyncio.Future[Word]())
        self._ask_if_free()
        return await answer

    def hear(self, said: Word | Appended) -> None:
        if isinstance(said, Appended):
            self._appended.put_nowait(said)
            return
        self.word, self.journaled = said, said.journaled or self.journaled
        asked, self._asked = self._asked, []
        for answer in asked:
            if not answer.done():
                answer.set_result(said)
        self._ask_if_free()

    def end(self) -> None:
        self._has_ended = True
        for answer in self._asked + self._asking:
            if not answer.done():
                answer.set_exception(LinkError(ENDED))

    def _ask_if_free(self) -> None:
        if self._asking and not self._asked:
            self._asked, self._asking = self._asking, []
            news, self._news = self._news, News()
            news.problem, news.problems = self.troubles()
            self._send(news)
