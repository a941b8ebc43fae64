"""Reads the single values of a plan. Each refusal says where the value is and what would do."""

import difflib
import re
from collections.abc import Collection, Mapping
from typing import Any

import msgspec

from ringserve.system.errors import RingserveError
from ringserve.system.secrecy import HIDDEN, may_hold_secret

MAX_LAYER = 65_535
MAX_SHOWN_CHARACTERS = 80
NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}")
"""Ring, host and node names reach file names and process titles."""
# Editors turn a hyphen into any of these dashes.
_RANGE = re.compile(r"([0-9]{1,9})(?:\s*[-\u2010-\u2015\u2212]\s*([0-9]{1,9}))?")


class PlanError(RingserveError):
    """A plan, or a host table, cannot be used as it is written."""


def shown(value: object) -> str:
    """A value as a message quotes it: short, with no secret, and control characters escaped."""
    if isinstance(value, dict | list):
        return "a table" if isinstance(value, dict) else "a list"
    text = repr(value)
    if may_hold_secret(text):
        return HIDDEN
    return text if len(text) <= MAX_SHOWN_CHARACTERS else text[:MAX_SHOWN_CHARACTERS] + "..."


def suggestion(word: str, known: Collection[str]) -> str:
    close = difflib.get_close_matches(word[:MAX_SHOWN_CHARACTERS].lower(), known, n=1)
    return f"did you mean {close[0]!r}?" if close else f"expected one of: {', '.join(known)}"


def read_table(
    value: object, where: str, required: Collection[str], optional: Collection[str] = ()
) -> Mapping[str, Any]:
    if not isinstance(value, dict):
        raise PlanError(f"{where}: expected a table, not {shown(value)}")
    known = [*required, *optional]
    for key in value:
        if key not in known:
            raise PlanError(f"{where}: unknown key {shown(key)}; {suggestion(key, known)}")
    for key in required:
        if key not in value:
            raise PlanError(f"{where}: {key!r} is missing")
    return value


def read_list(value: object, where: str) -> list[Any]:
    if not isinstance(value, list):
        raise PlanError(f"{where}: expected a list, not {shown(value)}")
    if not value:
        raise PlanError(f"{where}: the list is empty")
    return value


def read_text(value: object, where: str, max_characters: int) -> str:
    if type(value) not in (str, int):
        raise PlanError(f"{where}: expected text in quotes, not {shown(value)}")
    text = str(value).strip()
    if not 0 < len(text) <= max_characters or not text.isprintable():
        # The value is not shown, since a model's URL may hold credentials.
        raise PlanError(f"{where}: it must be 1 to {max_characters} printable characters")
    return text


def read_name(value: object, where: str) -> str:
    name = str(value).strip() if type(value) in (str, int) else ""
    if not NAME.fullmatch(name):
        raise PlanError(
            f"{where}: {shown(value)} is not a valid name; use 1 to 63 letters, digits, "
            "'.', '_' or '-', and start with a letter or digit"
        )
    return name


def read_number(value: object, where: str, kind: type[float], low: float, high: float) -> float:
    """Return an int or a float, as `kind` says. 4096.0 and "4096" both count as 4096."""
    try:
        number = msgspec.convert(value, kind, strict=False)
    except msgspec.ValidationError:
        pass
    else:
        if low <= number <= high:
            return number
    expected = "a whole number" if kind is int else "a number"
    raise PlanError(f"{where}: expected {expected} from {low:,} to {high:,}, not {shown(value)}")


def read_layers(value: object, where: str) -> tuple[int, int]:
    """Return the first and the last layer of "0-7", "0 - 7", "7" or 7."""
    match = _RANGE.fullmatch(str(value).strip()) if type(value) in (str, int) else None
    if not match:
        raise PlanError(
            f"{where}: cannot read {shown(value)} as layers; write a range that includes both "
            'ends, such as "0-7", or one layer, such as "7"'
        )
    first = int(match[1])
    last = int(match[2] or match[1])
    if last < first:
        raise PlanError(f"{where}: the range {first}-{last} is empty; put its first layer first")
    if last > MAX_LAYER:
        raise PlanError(f"{where}: layer {last} is over the limit of {MAX_LAYER}")
    return first, last
