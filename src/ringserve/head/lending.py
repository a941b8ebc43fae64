"""Decides which of a list's prompts runs the blocks that several have in common.

The others wait until those are back, so what they find cached does not depend on timing. Each
wait takes a trip round the ring. So where prompts part, the lender goes on with most of them: then
at most half wait again, and 128 prompts wait 7 times at most.
"""

from collections import defaultdict

import numpy as np

from ringserve.head.session import Session
from ringserve.rows import BLOCK_ROWS


def name_lenders(readers: list[Session]) -> None:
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
