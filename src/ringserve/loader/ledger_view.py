"""The leader's answers to its ledger's process. `usage.view` is the other side."""

import asyncio
from collections.abc import Callable

from ringserve.loader.core import Loader
from ringserve.loader.journal import runs
from ringserve.loader.journal.state import State
from ringserve.log.errors import StoreError
from ringserve.log.records import Record
from ringserve.log.writer import Writer
from ringserve.usage.ledger import Journaled
from ringserve.usage.view import Append, Appended, News, Word


def journaled(state: State) -> Journaled:
    named = [("agent", name) for each in state.recoveries[-1:] for name in each.agents]
    named += (("gateway", name) for each in state.recoveries[-1:] for name in each.gateways)
    return Journaled(dict(state.runs), runs.generations(state), state.recovered_at, tuple(named))


class Answers:
    def __init__(self, core: Loader, writer: Writer) -> None:
        self._core, self._writer = core, writer
        self._told: Journaled | None = None
        self._is_appending = False

    def first_word(self) -> Word:
        self._told = None
        return self.to(News())

    def to(self, news: News) -> Word:
        core, state = self._core, self._core.state
        for hello in news.closed:
            core.peer_closed(hello)
        if news.settled_runs:
            core.drop_runs(news.settled_runs)
        core.ledger_problem, core.usage_problems = news.problem, news.problems
        told, self._told = self._told, journaled(state)
        return Word(
            core.sure,
            bool(state.halted),
            core.runs_known_at,
            core.unix_time(0),
            self._writer.position.index,
            self._is_appending,
            None if told == self._told else self._told,
            term=self._writer.term,
        )

    def append(self, record: Append, answer: Callable[[Appended], object]) -> None:
        def done(confirmed: asyncio.Future[Record]) -> None:
            self._is_appending = False
            if error := confirmed.exception():
                answer(Appended(error=str(error)))
            else:
                answer(Appended(confirmed.result().index, confirmed.result().digest))

        try:
            pending = self._writer.submit("usage", record.payload, record.release)
        except StoreError as error:
            answer(Appended(error=str(error)))
        else:
            self._is_appending = True
            pending.confirmed.add_done_callback(done)

    def is_listening(self) -> bool:
        return self._core.listening

    def note_problem(self, text: str) -> None:
        self._core.ledger_problem = text
