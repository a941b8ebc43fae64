"""Translates a schema's `pattern` into a terminal that matches the same texts, in any spelling.

- A pattern may match anywhere in a text, unless it is anchored. `.`, `$`, `\\d`, `\\s` and `\\w`
  mean what they do in JavaScript, whose patterns JSON Schema uses.
- A lookahead becomes an intersection with all that follows it, so it cannot be inside a repeat.
- What no regular expression of llguidance can say raises `SchemaError`.
"""

import functools
import re
from dataclasses import dataclass

import numpy as np
import regex

from ringserve.gateway.api.grammar.rules import Rules, SchemaError, either, times
from ringserve.gateway.api.grammar.spellings import Ranges, any_text, is_unspellable, one_of

_CLASS_STEPS = 500
"""What a class costs of a grammar's budget, since it may be tried on every character there is."""
_ESCAPE = r"\\(?:[pPxu]\{[^}]*\}|[pP].|x..|u[dD][89abAB]..\\u....|u....|.)"
_TOKEN = re.compile(
    rf"\[\^?(?:\[:\^?\w+:\]|{_ESCAPE}|[^]])*+\]|{_ESCAPE}"
    r"|\(\?(?:P?<\w+>|[a-z]*[:)]|<?.)|(?:[*+?]|\{\d+,?\d*\})\??|.",
    re.DOTALL,
)
_SPACE_AND_HYPHEN = re.compile(rf"(\\s-)(?!-|(?:{_ESCAPE}|.)-[^]])|{_ESCAPE}", re.DOTALL)
_REPEAT = re.compile(r"([*+?]|\{(\d+)(,?)(\d*)\})\??")
_GROUP = re.compile(r"\((?:\?(?:P?<\w+>|([isu]*):|([=!])))?")
_FLAGS = re.compile(r"\(\?([isu]+)\)")
_BOUNDS = {"*": (0, None), "+": (1, None), "?": (0, 1)}
_ANCHORS = {"^": "^", "\\A": "^", "$": "$", "\\z": "$", "\\Z": "$"}
_CLASSES = {
    "d": "0-9",
    "D": r"\0-/:-\U0010ffff",
    "w": "0-9A-Z_a-z",
    "W": r"\0-/:-@\[-^`{-\U0010ffff",
    "s": r"\t-\r\x20\xa0\u1680\u2000-\u200a\u2028\u2029\u202f\u205f\u3000\ufeff",
    "S": r"\0-\x08\x0e-\x1f!-\x9f\xa1-\u167f\u1681-\u1fff\u200b-\u2027\u202a-\u202e"
    r"\u2030-\u205e\u2060-\u2fff\u3001-\ufefe\uff00-\U0010ffff",
}
_DOT = r"[^\n\r\u2028\u2029]"
_NAMES_ONLY_ASCII = re.compile(r"(?a)(?:\\[dDwWsSfnrtv\W]|(?!\[:)[^\\])*+")
_LAST = 0x10FFFF


@dataclass(frozen=True, slots=True)
class _Group:
    options: list[list["_Item"]]
    look: str = ""
    """`=` or `!` for a lookahead."""


_Item = _Group | str
"""A group, `^`, `$`, or a finished expression."""


def translate(rules: Rules, pattern: str) -> str:
    try:
        if pattern not in rules.patterns:
            rules.patterns[pattern] = _Translation(rules, pattern).terminal()
        return rules.patterns[pattern]
    except (ValueError, regex.error) as error:
        raise SchemaError(f"the pattern {pattern[:100]!r} has {error}") from None


def matches(pattern: str, text: str) -> bool:
    """Say what the pattern's terminal would. The caller's process bounds the cost."""
    flags = [""]
    source = ""
    for token in _tokens(pattern):
        if setting := _FLAGS.fullmatch(token):
            flags[-1] += setting[1]
        elif opening := _GROUP.fullmatch(token):
            flags.append(flags[-1] + (opening[1] or ""))
        elif token == ")" and flags[1:]:
            flags.pop()
        source += r"\Z" if token == "$" else _source(token, flags[-1])
    try:
        return bool(regex.search(source, text, regex.V0))
    except regex.error as error:
        raise SchemaError(f"the pattern {pattern[:100]!r} has {error}") from None


def _tokens(pattern: str) -> list[str]:
    """In a class, a hyphen after `\\s` is itself, and makes no range with the last space."""
    return [
        _SPACE_AND_HYPHEN.sub(lambda found: r"\s\-" if found[1] else found[0], token)
        if token[0] == "["
        else token
        for token in _TOKEN.findall(pattern)
    ]


class _Translation:
    """Parses one pattern, and writes it out from the outside in."""

    def __init__(self, rules: Rules, pattern: str) -> None:
        rules.spend(len(pattern))
        self._rules = rules
        self._pattern = pattern
        self._tokens: list[str] = _tokens(pattern)[::-1]

    def terminal(self) -> str:
        whole = _Group(self._options(""))
        if self._tokens:
            raise ValueError("a `)` too many")
        padding = any_text(self._rules)
        return self._sequence([whole], padding, padding)

    def _options(self, flags: str) -> list[list[_Item]]:
        options: list[list[_Item]] = [[]]
        while self._tokens and self._tokens[-1] != ")":
            token = self._tokens.pop()
            items = options[-1]
            if token == "|":
                options.append([])
            elif setting := _FLAGS.fullmatch(token):
                flags += setting[1]
            elif repeat := _REPEAT.fullmatch(token):
                if not items:
                    raise ValueError("nothing to repeat")
                items.append(self._repeated(items.pop(), repeat))
            elif token[0] == "(":
                items.append(self._group(token, flags))
            else:
                items.append(_ANCHORS.get(token) or self._character(token, flags))
        return options

    def _character(self, token: str, flags: str) -> str:
        ranges = self._set(token, flags)
        if is_unspellable(ranges):
            self._rules.doubtful.add(self._pattern)
        return one_of(self._rules, ranges)

    def _group(self, token: str, flags: str) -> _Group:
        opening = _GROUP.fullmatch(token)
        if not opening:
            raise ValueError(f"`{token}`")
        options = self._options(flags + (opening[1] or ""))
        if not self._tokens:
            raise ValueError("a `(` too many")
        self._tokens.pop()
        return _Group(options, opening[2] or "")

    def _repeated(self, item: _Item, repeat: re.Match[str]) -> _Item:
        sign, least, comma, most = repeat.groups()
        most = most if comma else least
        bounds = _BOUNDS.get(sign) or (int(least), int(most) if most else None)
        if bounds[1] is not None and bounds[1] < bounds[0]:
            raise ValueError(f"`{sign}`")
        if bounds == (0, 1):  # As a choice, it may still hold an anchor.
            return _Group([[item], []])
        body = self._sequence([item], None, None)
        return '""' if bounds[1] == 0 else self._rules.terminal(body + times(*bounds))

    def _set(self, token: str, flags: str) -> Ranges:
        if len(token) == 1 and token not in ".[\\" and not ("i" in flags and token.isalpha()):
            return ((ord(token), ord(token)),)
        if re.fullmatch(r"\\[1-9bBkGKRX]", token):
            raise ValueError(f"`{token}`")
        named = token, "".join(sorted(set(flags)))
        if named not in self._rules.classes:
            self._rules.classes.add(named)
            self._rules.spend(_CLASS_STEPS)
        return _members(*named)

    def _sequence(self, items: list[_Item], left: str | None, right: str | None) -> str:
        """Write the items between what may pad them, which is None away from the text's ends."""
        self._rules.spend()
        while items and items[-1] == "$" and right is not None:
            items, right = items[:-1], ""
        words: list[str] = []
        for index, item in enumerate(items):
            at_end = index == len(items) - 1
            if item == "^" and left is not None:
                left = ""
            elif item in ("^", "$"):
                raise ValueError(f"`{item}` in its middle")
            elif isinstance(item, str):
                words += left or "", item
                left = None
            elif item.look:
                start = "" if left == "" else None
                words += left or "", self._ahead(item, items[index + 1 :], start, right)
                left = right = None
                break
            else:
                after = right if at_end else None
                words.append(either([self._sequence(each, left, after) for each in item.options]))
                left = None
                right = None if at_end else right
        return self._rules.terminal(" ".join(filter(None, [*words, left, right])) or '""')

    def _ahead(self, look: _Group, rest: list[_Item], left: str | None, right: str | None) -> str:
        if right is None:
            raise ValueError("a lookahead in a group that more follows")
        self._rules.doubtful.add(self._pattern)
        seen = self._sequence([_Group(look.options)], left, any_text(self._rules))
        return f"({self._sequence(rest, left, right)}&{'~' * (look.look == '!')}{seen})"


@functools.lru_cache(1024)
def _members(token: str, flags: str) -> Ranges:
    """The characters that a class, an escape or a dot matches."""
    source, last = _source(token, flags), _last_to_try(token, flags)
    found = regex.finditer(f"(?V0u{flags})(?:{source})+", _characters(last))
    return tuple((run.start(), _LAST if run.end() > last else run.end() - 1) for run in found)


def _last_to_try(token: str, flags: str) -> int:
    """The class treats all later characters as it does this one.

    Each schema has a new process, with nothing remembered, and to try them all takes long.
    """
    if "i" in flags or not (token.isascii() and _NAMES_ONLY_ASCII.fullmatch(token)):
        return _LAST
    return 0xFF00 if token == "." or "\\s" in token.lower() else 0x80


def _source(token: str, flags: str) -> str:
    return _DOT if token == "." and "s" not in flags else re.sub(_ESCAPE, _in_python, token)


def _in_python(found: re.Match[str]) -> str:
    part = found[0]
    if part[1:3] in ("x{", "u{"):
        return f"\\U{int(part[3:-1], 16):08x}"
    if part[1] == "u" and len(part) == 12:
        pair = bytes.fromhex(part.replace("\\u", "")).decode("utf-16-be")
        return f"\\U{ord(pair):08x}"
    members = _CLASSES.get(part[1:])
    if members is None:
        return part
    # Surrogates are never spelled. As a class, they keep a `-` before this from making a range.
    return rf"\p{{Cs}}{members}" if found.string[0] == "[" else f"[{members}]"


@functools.cache
def _characters(last: int) -> str:
    return np.arange(last + 1, dtype="<u4").tobytes().decode("utf-32-le", "surrogatepass")
