"""Checks of a prompt that every tokenizer makes."""

from collections.abc import Callable, Sequence
from typing import TypeVar

import numpy as np

from ringserve.backends.interface import PromptError
from ringserve.rows import TokenIds
from ringserve.system import confined

TOO_COSTLY = "the schema cannot be enforced: it takes too much time or memory, or is too deep"
SCHEMA_LIMITS = confined.Limits(seconds=8, memory_bytes=256 << 20, stack_bytes=8 << 20)

T = TypeVar("T")


def on_schema(function: Callable[..., T], *arguments: object) -> T:
    """Work on a client's schema, where its crash, time and memory can hurt only its request."""
    try:
        return confined.run(SCHEMA_LIMITS, function, *arguments)
    except confined.EndedError:
        raise PromptError(TOO_COSTLY) from None


def check_unicode(text: str) -> None:
    try:
        text.encode()
    except UnicodeEncodeError as error:
        raise PromptError("the prompt is not valid Unicode: it holds a lone surrogate") from error


def checked_ids(ids: Sequence[int], count: int) -> TokenIds:
    for extreme in (min(ids, default=0), max(ids, default=0)):
        if not 0 <= extreme < count:
            raise PromptError(f"the model has no token {extreme}: its ids are 0 to {count - 1}")
    return np.array(ids, np.uint32)
