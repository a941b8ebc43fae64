"""What the ledger and the loader's core know of each other, across the line between processes.

The ledger sends `News`, and the core answers each with a `Word`. `ask` returns a word that was made
after the call, so what follows it sees the core as freshly as it would on the core's own thread.
"""

import asyncio
from collections.abc import Callable, Iterable

from msgspec import Struct

from ringserve.loader import runs
from ringserve.loader.core import Loader
from ringserve.protocol.handshake import Hello, LinkError
from ringserve.protocol.operator import Problem
from ringserve.usage.ledger import Journaled

ENDED = "this loader no longer leads"


class News(Struct):
    counts: list[int] = []
    """Of the ledger's commits, in the order that they were read."""
    settled_runs: list[int] = []
    closed: list[Hello] = []
    """See `Loader.peer_closed`."""
    announce: bool = False
    problem: str = ""
    problems: list[Problem] = []


class Word(Struct, frozen=True, tag=True):
    """These are fields of `Loader` and of its state."""

    sure: bool
    halted: bool
    has_a_past: bool
    runs_known_at: float
    unix_offset: float
    """Both processes read one clock."""
    announced: int
    to_announce: int
    term: int
    witnesses: int
    """So many nodes must store a mark, for any majority to have it."""
    enrolled: int
    """How many nodes the journal knows."""
    journaled: Journaled | None
    """None if it is as in the word before."""


class Answers:
    """The core's side."""

    def __init__(self, core: Loader) -> None:
        self.core = core
        self._told: Journaled | None = None

    def to(self, news: News) -> Word:
        core, state = self.core, self.core.state
        for hello in news.closed:
            core.peer_closed(hello)
        if news.settled_runs:
            core.drop_runs(news.settled_runs)
        core.ledger_problem, core.usage_problems = news.problem, news.problems
        recovered = state.recoveries[-1].at if state.recoveries else 0
        named = [("agent", name) for each in state.recoveries[-1:] for name in each.agents]
        named += (("gateway", name) for each in state.recoveries[-1:] for name in each.gateways)
        told, self._told = (
            self._told,
            Journaled(dict(state.runs), runs.generations(state), recovered, tuple(named)),
        )
        enrolled = len(state.agents) + len(state.gateways)
        return Word(
            core.sure, bool(state.halted), state.highest_generation > 0, core.runs_known_at,
            core.unix_time(0), 0, 0, core.term,
            (enrolled + 1) // 2, enrolled,
            None if told == self._told else self._told,
        )  # fmt: skip


class LoaderView:
    """The ledger's side. One question is under way at a time, and later callers share the next."""

    def __init__(self, first: Word, send: Callable[[News], object]) -> None:
        assert first.journaled
        self.word, self.journaled = first, first.journaled
        self.troubles: Callable[[], tuple[str, list[Problem]]] = lambda: ("", [])
        self._send = send
        self._news = News()
        self._asked: list[asyncio.Future[Word]] = []
        self._asking: list[asyncio.Future[Word]] = []
        self._has_ended = False

    def counted(self, commits: int) -> None:
        self._news.counts.append(commits)

    def drop_runs(self, numbers: Iterable[int]) -> None:
        self._news.settled_runs = list(numbers)

    async def peer_closed(self, hello: Hello) -> None:
        self._news.closed.append(hello)
        await self.ask()

    async def announce(self) -> int:
        self._news.announce = True
        return (await self.ask()).to_announce

    async def ask(self) -> Word:
        if self._has_ended:
            raise LinkError(ENDED)
        self._asking.append(answer := asyncio.Future[Word]())
        self._ask_if_free()
        return await answer

    def hear(self, word: Word) -> None:
        self.word, self.journaled = word, word.journaled or self.journaled
        asked, self._asked = self._asked, []
        for answer in asked:
            if not answer.done():
                answer.set_result(word)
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
