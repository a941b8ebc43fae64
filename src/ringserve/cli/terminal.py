"""Output. Results go to standard output, and news of progress to standard error."""

import json
import sys
from collections.abc import Iterable, Sequence
from datetime import datetime

import msgspec

MAX_LISTED = 12
json_results: list[object] = []
"""What this command has printed as JSON. An error after that must not add a second object."""


def plain(text: str) -> str:
    """Escape control characters: a reason or an error from elsewhere must not drive a terminal."""
    if text.isprintable():
        return text
    return "".join(c if c.isprintable() else repr(c)[1:-1] for c in text)


def show(*lines: str) -> None:
    print("\n".join(map(plain, lines)), flush=True)


def say(line: str) -> None:
    print(plain(line), file=sys.stderr, flush=True)


def show_result(as_json: bool, result: object, *lines: str) -> None:
    if as_json:
        json_results.append(result)
        print(json.dumps(msgspec.to_builtins(result)), flush=True)
    else:
        show(*lines)


def table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> list[str]:
    """Align the cells in columns, and leave out any column that is empty."""
    body = [[plain(str(cell)) for cell in row] for row in rows]
    columns = [column for column in zip(header, *body, strict=True) if any(column[1:])]
    widths = [max(map(len, column)) for column in columns]
    return ["  ".join(map(str.ljust, row, widths)).rstrip() for row in zip(*columns, strict=True)]


def count(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


def listed(names: Sequence[str]) -> str:
    more = f" and {len(names) - MAX_LISTED:,} more" if len(names) > MAX_LISTED else ""
    return ", ".join(names[:MAX_LISTED]) + more


def duration(seconds: float) -> str:
    minutes, rest = divmod(round(seconds), 60)
    return f"{minutes} min {rest} s" if minutes else f"{rest} s"


def size(count: int) -> str:
    return f"{count / 1e9:,.1f} GB" if count >= 1e9 else f"{count / 1e6:.1f} MB"


def when(unix_time: float) -> str:
    return f"{datetime.fromtimestamp(unix_time).astimezone():%Y-%m-%d %H:%M:%S %Z}"
