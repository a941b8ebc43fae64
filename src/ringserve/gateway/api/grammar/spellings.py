"""Every way in which a JSON string may spell a character: as itself, or by an escape.

Half of a surrogate pair is no character, so a pair is always whole.
"""

import functools
from collections.abc import Iterable
from itertools import groupby, takewhile

from ringserve.gateway.api.grammar.rules import Rules, either, numerals

Ranges = tuple[tuple[int, int], ...]
"""A set of characters, as the first and last code point of each run."""
EVERY: Ranges = ((0, 0x10FFFF),)
NOTHING = r"/[^\x00-\x{10ffff}]/"

_AS_ITSELF: Ranges = ((0x20, 0x21), (0x23, 0x5B), (0x5D, 0xD7FF), (0xE000, 0x10FFFF))
_ONE_ESCAPE: Ranges = ((0, 0xD7FF), (0xE000, 0xFFFF))
_TWO_ESCAPES: Ranges = ((0x10000, 0x10FFFF),)
_SHORT_ESCAPES = dict(zip(b'"\\/\b\f\n\r\t', b'"\\/bfnrt', strict=True))


def one_of(rules: Rules, ranges: Ranges) -> str:
    return rules.terminal(_spellings(ranges))


def any_text(rules: Rules) -> str:
    return rules.terminal(f"{one_of(rules, EVERY)}*")


def is_unspellable(ranges: Ranges) -> bool:
    return _spellings(ranges) == NOTHING


def quoted(rules: Rules, inside: str) -> str:
    return rules.terminal(f'"\\"" ({inside}) "\\""')


def texts(rules: Rules, options: Iterable[str]) -> str:
    """Exactly these texts. They share their beginnings, so that a long list stays quick."""
    ordered = sorted(set(options))
    if not ordered:
        return NOTHING
    pairs = zip(ordered[0], ordered[-1], strict=False)
    shared = "".join(first for first, _ in takewhile(lambda pair: pair[0] == pair[1], pairs))
    rules.spend(len(ordered) // 8)
    words = [one_of(rules, ((code, code),)) for code in map(ord, shared)]
    rests = [text[len(shared) :] for text in ordered if text != shared]
    if rests:
        branches = [texts(rules, group) for _, group in groupby(rests, lambda text: text[0])]
        words.append(rules.terminal("|".join(branches)) + "?" * (len(rests) < len(ordered)))
    return " ".join(words) or '""'


@functools.lru_cache(1024)
def _spellings(ranges: Ranges) -> str:
    escapes = [
        f"\\x{letter:02x}"
        for code, letter in _SHORT_ESCAPES.items()
        if _within(ranges, ((code, code),))
    ]
    escapes += [_escape(*run) for run in _within(ranges, _ONE_ESCAPE)]
    escapes += [pair for run in _within(ranges, _TWO_ESCAPES) for pair in _pairs(*run)]
    if not escapes:
        return NOTHING
    plain = "".join(f"\\x{{{low:x}}}-\\x{{{high:x}}}" for low, high in _within(ranges, _AS_ITSELF))
    return f"/{plain and f'[{plain}]|'}\\\\{either(escapes)}/"


def _within(ranges: Ranges, bounds: Ranges) -> list[tuple[int, int]]:
    cut = ((max(low, least), min(high, most)) for low, high in ranges for least, most in bounds)
    return [(low, high) for low, high in cut if low <= high]


def _escape(low: int, high: int) -> str:
    return "u" + numerals(low, high, 4, 16)


def _pairs(low: int, high: int) -> list[str]:
    """Each leading surrogate stands for 1,024 characters, of which the trailing one picks one."""
    first, start = divmod(low - 0x10000, 1024)
    last, end = divmod(high - 0x10000, 1024)
    parts = [(first, first, start, end)]
    if first < last:
        parts = [(first, first, start, 1023), (first + 1, last - 1, 0, 1023), (last, last, 0, end)]
    return [
        _escape(0xD800 + first, 0xD800 + last) + "\\\\" + _escape(0xDC00 + start, 0xDC00 + end)
        for first, last, start, end in parts
        if first <= last
    ]
