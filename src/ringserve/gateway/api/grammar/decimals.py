"""Exact patterns for decimals with no sign and no exponent.

A number ends at the last place of a step, or of an upper bound with a fraction. If zeros could
follow, a model that wanted one more digit would write them. Every other run of digits has a limit.
"""

import functools
import math
from fractions import Fraction
from itertools import groupby

from ringserve.gateway.api.grammar.rules import Rules, either, numerals

PLACES = 40
"""A bound counts to so many digits on each side of the point, and is moved inwards to fit."""
_MAX_STATES = 1000
"""Bounds the terminals for one range of multiples: about one for each place and remainder."""
RUN = 400
"""The longest run of digits. Any 64-bit float can be written out with fewer."""
DIGITS, MORE_DIGITS = f"[0-9]{{1,{RUN}}}", f"[0-9]{{0,{RUN}}}"
PADDING = "0{0,20}"
"""Zeros that change no value."""
_ONLY_ZEROS = f"0{{1,{RUN}}}"

_State = tuple[int, int, int]
"""The least and the greatest value that the remaining digits may have, and how many remain."""


def whole_numbers(low: int, high: int | None) -> str:
    shortest = len(str(low))
    if high is None:
        return f"({whole_numbers(low, 10**shortest - 1)}|[1-9][0-9]{{{shortest},{RUN}}})"
    longest = len(str(high))
    options = [numerals(low, min(high, 10**shortest - 1), shortest, 10)]
    if longest > shortest + 1:
        options.append(f"[1-9][0-9]{{{shortest},{longest - 2}}}")
    if longest > shortest:
        options.append(numerals(10 ** (longest - 1), high, longest, 10))
    return either(options)


def between(low: Fraction, high: Fraction | None, low_open: bool, high_open: bool) -> str | None:
    unit = 10**PLACES
    if (low * unit).denominator > 1:
        low, low_open = Fraction(math.ceil(low * unit), unit), False
    if high is not None and (high > unit or (high * unit).denominator > 1):
        high, high_open = Fraction(math.floor(min(high, unit) * unit), unit), False
    top = unit if high is None else high
    if low > top or (low == top and (low_open or high_open)):
        return None
    options = []
    for first, last, (digits, may_end) in _split(low, high, low_open, high_open):
        options.append(rf"{whole_numbers(first, last)}(\.{digits}){'?' * may_end}")
    return either(options)


def _split(
    low: Fraction, high: Fraction | None, low_open: bool, high_open: bool
) -> list[tuple[int, int | None, tuple[str, bool]]]:
    """Runs of whole parts, each with the fractions that may follow it."""
    zero, one = Fraction(0), Fraction(1)
    first = math.floor(low)
    last = None if high is None else math.ceil(high) - 1 if high_open else math.floor(high)
    if high is not None and first == last:
        return [(first, first, _fraction(low - first, high - first, low_open, high_open))]
    runs: list[tuple[int, int | None, tuple[str, bool]]] = []
    if low_open or low > first:
        runs.append((first, first, _fraction(low - first, one, low_open, True)))
        first += 1
    if high is not None and last is not None and high < last + 1:
        runs.append((last, last, _fraction(zero, high - last, False, high_open)))
        last -= 1
    if last is None or first <= last:
        runs.append((first, last, _fraction(zero, one, False, True)))
    return runs


def _fraction(low: Fraction, high: Fraction, low_open: bool, high_open: bool) -> tuple[str, bool]:
    """One or more digits after the point, and whether there may also be none."""
    may_end = not (low or low_open)
    if not high:
        return _ONLY_ZEROS, may_end
    if not low and high == 1:
        return f"0{{0,{RUN}}}[1-9]{MORE_DIGITS}" if low_open else DIGITS, may_end
    options = [
        f"[{first}-{last}]" + ("" if digits == _ONLY_ZEROS else f"({digits}){'?' * ends}")
        for first, last, (digits, ends) in _split(low * 10, high * 10, low_open, high_open)
    ]
    return either(options), may_end


def places_of(step: Fraction) -> int:
    places = 0
    while 10**places % step.denominator:
        places += 1
    return places


def can_list(step: Fraction, first: int, last: int) -> bool:
    return _automaton(step, first, last) is not None


def multiples(rules: Rules, step: Fraction, first: int, last: int) -> str:
    """A terminal for `first` to `last` times the step, if `can_list` says that there is one."""
    starts, moves = _automaton(step, first, last) or ([], {})
    places = places_of(step)
    names: dict[_State, str] = {}
    for state, following in moves.items():
        least, _, width = state
        options = []
        for then, run in groupby(following, lambda move: move[1]):
            digits = [digit for digit, _ in run]
            options.append(f"/[{''.join(map(str, digits))}]/ {names[then]}")
        if not width:
            names[state] = ""
            continue
        point = '"." ' * (width == places)
        may_end = width <= places and not least
        names[state] = rules.terminal(f"({point}({'|'.join(options)})){'?' * may_end}")
    return rules.terminal("|".join(names[start] for start in starts))


@functools.lru_cache(64)
def _automaton(
    step: Fraction, first: int, last: int
) -> tuple[list[_State], dict[_State, list[tuple[int, _State]]]] | None:
    """A start for each length, and each state's moves, after those of the states they lead to."""
    places = places_of(step)
    stride = int(step * 10**places)
    moves: dict[_State, list[tuple[int, _State]]] = {}

    def within(low: int, high: int, start: int, end: int) -> tuple[int, int]:
        return max(low, start + (low - start) % stride), min(high, end - (end - low) % stride)

    def visit(state: _State) -> bool:
        low, high, width = state
        unit = 10 ** max(0, width - 1)
        following = []
        for digit in range(10 if width else 0):
            start = digit * unit
            least, most = within(low, high, start, start + unit - 1)
            if least <= most:
                following.append((digit, (least - start, most - start, width - 1)))
        if not all(then in moves or visit(then) for _, then in following):
            return False
        moves[state] = following
        return len(moves) <= _MAX_STATES

    if places > PLACES:
        return None
    starts = []
    for width in range(places + 1, max(places + 1, len(str(last * stride))) + 1):
        shortest = 0 if width == places + 1 else 10 ** (width - 1)
        low, high = within(first * stride, last * stride, shortest, 10**width - 1)
        if low <= high:
            starts.append((low, high, width))
    return (starts, moves) if all(map(visit, starts)) else None
