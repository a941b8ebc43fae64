"""A member's own lines in its log, among Patroni's."""

import sys
from contextlib import suppress


def tell(news: str) -> None:
    with suppress(OSError):  # The log may be on the disk that is full.
        print(news, file=sys.stderr, flush=True)
