"""Decides which prompt runs the blocks that several have in common. The others wait for those.

Each wait takes a trip round the ring. So a prompt waits for another request's only if that saves
many rows. The prompts of one list always wait, so what they find cached does not depend on timing.
Where those part, the lender goes on with most of them, and so 128 prompts wait 7 times at most.

No wait may close a cycle. This is all that a session can wait for:

- A borrower waits for its lender, which then has the borrower's turn and its right to start.
  If a less urgent lender lacks room, the borrower reads the rows itself.
- A new prompt or choice waits while its tenant's streams are slowed. They never slow down for the
  sake of a session that waits like this.
- A session that lacks room waits for running answers, and in the end takes its turn from them.
- Rows in flight, and blocks from the host tier, wait for nothing that the head decides.
"""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from xxhash import xxh3_64_intdigest

from ringserve.head.session import Session
from ringserve.rows import BLOCK_ROWS

MARK_ROWS = 512
"""Prompts are compared at each multiple of so many rows, and a wait must save as many."""


class Readers:
    """The prompts that will read each stretch of uncached rows."""

    def __init__(self) -> None:
        self._by_mark: dict[int, Session] = {}
        self._marks: dict[Session, set[int]] = {}

    def find_lender(self, session: Session) -> bool:
        """Return whether a session that has not started should wait for another's rows."""
        if not may_borrow(session):
            return False
        session.lender, session.lent_rows, lender = None, 0, None
        for mark in _marks(session, session.sent):
            if self._by_mark.get(mark, session) is session:
                break
            lender = self._by_mark[mark]
        if lender is None or _waits_for(lender, session):
            return False
        rows = _parting(session, lender, 0, session.reusable_rows)
        if rows >= max(session.sent, lender.returned) + MARK_ROWS:
            session.lender, session.lent_rows = lender, rows
        return session.runs_first is not session

    def add(self, session: Session) -> None:
        if not (session.group or session.is_flex):
            own = self._marks.setdefault(session, set())
            for mark in _marks(session, max(session.sent, session.lent_rows)):
                reader = self._by_mark.setdefault(mark, session)
                if reader is session or (session.started and not reader.started):
                    self._marks[reader].discard(mark)
                    self._by_mark[mark] = session
                    own.add(mark)

    def remove(self, session: Session) -> None:
        for mark in self._marks.pop(session, ()):
            del self._by_mark[mark]


def may_borrow(session: Session) -> bool:
    """From another request."""
    return not session.group and len(session.tokens) > MARK_ROWS


def _marks(session: Session, start: int) -> Iterator[int]:
    """A hash of the tokens up to each multiple of `MARK_ROWS` after `start`.

    Two prompts that collide cost only a comparison, since rows are found by their digests.
    """
    mark, most = xxh3_64_intdigest(session.digest(-1)), session.reusable_rows
    for end in range(MARK_ROWS, most + 1, MARK_ROWS) if most >= start + MARK_ROWS else ():
        mark = xxh3_64_intdigest(session.tokens[end - MARK_ROWS : end], mark)
        if end > start:
            yield mark


def _waits_for(session: Session | None, other: Session) -> bool:
    while session and session is not other:
        session = session.lender
    return session is other


def name_lenders(readers: list[Session]) -> None:
    """For the prompts of one list."""
    branches: dict[tuple[Session | None, int, bytes], Session] = {}
    """Who runs each block at which some prompt parts from its lender."""
    for session in _in_order(readers):
        most = session.reusable_rows // BLOCK_ROWS * BLOCK_ROWS
        while (start := session.lent_rows) < most:
            block = session.tokens[start : start + BLOCK_ROWS].tobytes()
            lender = branches.setdefault((session.lender, start, block), session)
            if lender is session:
                break
            session.lender, session.lent_rows = lender, _parting(session, lender, start, most)


def _in_order(readers: list[Session], start: int = 0) -> list[Session]:
    """Of prompts that agree up to `start`, those of the largest branch first, then the longest."""
    if len(readers) < 2:
        return readers
    end = len(readers[0].tokens)
    for other in readers[1:]:
        end = _parting(readers[0], other, start, end)
    branches: defaultdict[bytes | int, list[Session]] = defaultdict(list)
    for session in readers:
        block = session.tokens[end : end + BLOCK_ROWS]
        branches[block.tobytes() if len(block) == BLOCK_ROWS else session.id].append(session)
    ordered = [_in_order(branch, end) for branch in branches.values()]
    ordered.sort(key=lambda branch: (-len(branch), -len(branch[0].tokens)))
    return [session for branch in ordered for session in branch]


def _parting(one: Session, other: Session, start: int, most: int) -> int:
    """The end of the whole blocks that both have from `start`, up to `most`."""
    most = min(most, len(one.tokens), len(other.tokens))
    differs = np.not_equal(memoryview(one.tokens)[start:most], memoryview(other.tokens)[start:most])
    end = start + int(differs.argmax()) if differs.any() else most
    return end // BLOCK_ROWS * BLOCK_ROWS
