"""Each copy of the log is read again and again, so that damage is mended before it matters."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import NoReturn

from ringserve.system.errors import RingserveError

PAGE_S = 0.2
AGAIN_S = 3600.0
AFTER_FAILURE_S = 60.0


async def keep_checking(check_page: Callable[[int], Awaitable[int]]) -> NoReturn:
    """`check_page` is as in `Copy`, which remembers any damage for its owner."""
    after = 0
    while True:
        await asyncio.sleep(PAGE_S)
        try:
            if not (after := await check_page(after)):
                await asyncio.sleep(AGAIN_S)
        except RingserveError:
            await asyncio.sleep(AFTER_FAILURE_S)
