"""Reads an operator's question about usage, and says what the answer's gaps mean."""

import re
import time
from datetime import datetime
from typing import cast, get_args

from msgspec import Struct

from ringserve.gateway.api.ids import parse_completion_id
from ringserve.protocol.usage import Gap, Grouping, Line, Query
from ringserve.system.errors import OptionError
from ringserve.usage.earlier.exports import CHANGED
from ringserve.usage.runs import gap_id
from ringserve.usage.search import OPEN_DAY, utc

MAX_LINES = 100_000
"""In one report of the control API, which the loader holds in memory."""
UNITS_S = {"s": 1, "m": 60, "h": 3600, "d": 86_400}
LATEST_TIME = 1e11
DATE = re.compile(r"[0-9]{4}-?([0-9]{2}-?[0-9]{2}|W[0-9]{2}(-?[0-9])?)([Tt ]|$)")
"""Python takes any character for the `T`, and so would read a date's zone as a time of day."""
ADVICE = {
    gap_id("future"): "Wait until it has ended, or give an earlier --until",
    gap_id("unsure"): "Try again once the store is sound",
    gap_id("unconfirmed"): "Try again once the store is sound",
    gap_id("widened"): "Ask for whole hours of UTC",
    gap_id("expired"): "Ask for totals of whole hours of UTC",
}
"""By id, for the gaps that come from the question or the moment, and cannot be accepted."""


class Report(Struct, frozen=True):
    complete: bool
    """No gap is open. If the period has an `until`, these counts are then final."""
    lines: list[Line]
    gaps: list[Gap]
    since: float | None
    until: float | None
    """The period that was counted. It is widened to whole hours where details have expired."""


def described(gap: Gap) -> str:
    times = f"from {utc(gap.since)} to" if gap.since else "up to"
    return f"{gap.cause} (gap {gap.id}: {times} {utc(gap.until)})"


def advice(gap: Gap) -> str:
    """How to get a report without this open gap."""
    if gap.cause == CHANGED:
        return "Use the earlier export"
    if gap.id == gap_id(gap.cause):
        return "Check --model and --generation"
    return ADVICE.get(gap.id, "`ringserve usage --accept GAP` accepts a gap that will not close")


def is_complete(line: Line, gaps: list[Gap]) -> bool:
    """Whether no open gap concerns this line of a report."""
    return all(
        gap.accepted or (gap.cause == OPEN_DAY and str(line["day"]) < utc(gap.since)[:10])
        for gap in gaps
    )


def _keys(words: str) -> tuple[Grouping, ...]:
    keys = tuple(dict.fromkeys(words.replace(",", " ").split()))
    known = get_args(Grouping)
    if not keys or not set(keys) <= set(known):
        raise OptionError(f"--by takes {', '.join(known)}, not {words!r}")
    if "request" in keys and keys[1:]:
        raise OptionError("--by request goes alone: its lines have a tenant, model and time")
    if "tier" in keys and "stage" in keys:
        raise OptionError("--by tier counts tokens and results, which no stage has")
    return cast(tuple[Grouping, ...], keys)


def query(
    by: str,
    completion_id: str | None,
    generation: int | None,
    model: str | None,
    tenant: str | None,
    *period: str | None,
) -> Query:
    request = None
    if completion_id is not None:
        text = completion_id.strip()
        if completion := parse_completion_id(text):
            request = completion.request
            generation = completion.generation if generation is None else generation
        elif re.fullmatch("[0-9a-f]{32}", text):
            request = bytes.fromhex(text)
        else:
            raise OptionError(f"{text!r} is not a completion's id")
    if generation is not None and not 0 <= generation < 2**63:
        raise OptionError(f"{generation} is not a generation")
    now = time.time()
    since, until = (None if t is None else _moment(t, now) for t in period)
    if since is not None and until is not None and since >= until:
        raise OptionError("--since must be earlier than --until")
    return Query(_keys(by), generation, tenant, request, since, until, model=model)


def _moment(text: str, now: float) -> float:
    try:
        if match := re.fullmatch(r"([0-9]+(?:\.[0-9]+)?) *([smhd])(?: ago)?", text.strip()):
            moment = now - float(match[1]) * UNITS_S[match[2]]
        elif re.fullmatch(r"0|[0-9]{9,}(\.[0-9]+)?", text.strip()):  # Eight digits are a date.
            moment = float(text)
        elif not DATE.match(text.strip()):
            raise ValueError(text)
        else:
            moment = datetime.fromisoformat(text.strip()).timestamp()
    except (ValueError, OverflowError):
        raise OptionError(
            f"{text!r} is not a time; write it as 2027-01-31, 2027-01-31T09:00Z or 12h"
        ) from None
    return min(max(moment, 0), LATEST_TIME)
