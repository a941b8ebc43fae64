"""Checks of a prompt that every tokenizer makes."""

from collections.abc import Sequence

import numpy as np

from ringserve.backends.interface import PromptError
from ringserve.rows import TokenIds

LONE_SURROGATE = "the prompt is not valid Unicode: it holds a lone surrogate"


def checked_ids(ids: Sequence[int], count: int) -> TokenIds:
    for extreme in (min(ids, default=0), max(ids, default=0)):
        if not 0 <= extreme < count:
            raise PromptError(f"the model has no token {extreme}: its ids are 0 to {count - 1}")
    return np.array(ids, np.uint32)
