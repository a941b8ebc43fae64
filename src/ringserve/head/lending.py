"""Decides which of a list's prompts runs the blocks that several have in common.

The others wait until those are back, so what they find cached does not depend on timing. The
longest prompt lends, or a list of growing prompts would take a trip round the ring for each.
"""

from collections.abc import Iterable

import numpy as np

from ringserve.head.session import Session
from ringserve.rows import BLOCK_ROWS


def name_lenders(readers: Iterable[Session]) -> None:
    branches: dict[tuple[Session | None, int, bytes], Session] = {}
    """Who runs each block at which some prompt parts from its lender."""
    for session in sorted(readers, key=lambda each: -len(each.tokens)):
        most = session.reusable_rows // BLOCK_ROWS * BLOCK_ROWS
        while (start := session.lent_rows) < most:
            block = session.tokens[start : start + BLOCK_ROWS].tobytes()
            lender = branches.setdefault((session.lender, start, block), session)
            if lender is session:
                break
            differs = np.not_equal(session.tokens[start:most], lender.tokens[start:most])
            end = start + int(differs.argmax()) if differs.any() else most
            session.lender, session.lent_rows = lender, end // BLOCK_ROWS * BLOCK_ROWS
