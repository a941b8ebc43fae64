"""The rules of one grammar, as they are collected."""

import re

from ringserve.backends.interface import PromptError

MAX_STEPS = 400_000
"""Bounds the work for one grammar, since a small schema can have very many combinations."""
MAX_CHECKED = 3_000_000
"""How many characters of rules one grammar has checked for emptiness. That is a second or two."""
CHECK_CHARACTERS = 1000
"""A check costs as much as so many more."""
CHECK_FUEL = 50_000
"""Bounds a check's search, in llguidance's units of work. No clock does, so gateways agree."""
DEEP_FUEL = 1_000_000
DEEP_CHECKS = 8
"""So many checks that cannot tell are made again with `DEEP_FUEL`, which can take 80 ms."""
SPACE = r"[ \n\t\r]{0,24}"
"""What may stand between two parts of JSON. With no bound, a model can write spaces for ever."""


class SchemaError(PromptError):
    """A part of a schema that no grammar of ours can enforce."""

    def __init__(self, problem: str) -> None:
        super().__init__(f"the schema cannot be enforced: {problem[:300]}")

    def __reduce__(self) -> tuple[type[PromptError], tuple[str]]:
        return PromptError, (str(self),)


class Rules:
    """Names each distinct body once. A terminal is regular, and far cheaper to run than a rule."""

    def __init__(self) -> None:
        self._lines: list[str] = []
        self._terminals: dict[str, str] = {}
        self._empty: dict[str, bool] = {}
        self._names: dict[tuple[str, str], str] = {}
        self._checked = 0
        self._deep_checks = 0
        self._count = 0
        self._steps = 0
        self.patterns: dict[str, str] = {}
        """Each pattern's terminal. A grammar pays once for it, in however many tools."""
        self.doubtful: set[str] = set()
        """The patterns that may match nothing, for a lookahead or an empty class."""
        self.classes: set[tuple[str, str]] = set()
        """The classes of characters that it has paid for, with their flags."""

    def text(self) -> str:
        return "\n".join(self._lines)

    def spend(self, steps: int = 1) -> None:
        self._steps += steps
        if self._steps > MAX_STEPS:
            raise PromptError("the schema is larger or more intricate than can be enforced")

    def reserve(self, prefix: str = "r") -> str:
        self._count += 1
        return f"{prefix}{self._count}"

    def define(self, name: str, body: str) -> None:
        self.spend(1 + len(body) // 16)
        self._lines.append(f"{name}:{body}")

    def rule(self, body: str) -> str:
        return self._named("r", body)

    def terminal(self, body: str) -> str:
        name = self._named("T", body)
        self._terminals[name] = body
        return name

    def is_empty(self, text: str) -> bool:
        """Whether it is known that nothing fits these demands on a text."""
        from ringserve.backends.sampling.matcher import is_empty

        if text not in self._empty and self._checked < MAX_CHECKED:
            lines, needed = {"start": "WHOLE", "WHOLE": f'"." ({text})'}, [text]
            while needed:
                for name in re.findall(r"T\d+", needed.pop()):
                    if name in self._terminals and name not in lines:
                        lines[name] = self._terminals[name]
                        needed.append(lines[name])
            grammar = "\n".join(map(":".join, lines.items()))
            self._checked += CHECK_CHARACTERS + len(grammar)
            verdict = is_empty(grammar, CHECK_FUEL)
            if verdict is None and self._deep_checks < DEEP_CHECKS:
                self._deep_checks += 1
                verdict = is_empty(grammar, DEEP_FUEL)
            self._empty[text] = bool(verdict)
        return self._empty.get(text, False)

    def mark(self, character: str, *, before: bool, after: bool) -> str:
        """A bracket or separator, with the white space on those sides of it."""
        return self.terminal(f"/{SPACE * before}\\x{ord(character):02x}{SPACE * after}/")

    def _named(self, prefix: str, body: str) -> str:
        if (prefix, body) not in self._names:
            self._names[prefix, body] = self.reserve(prefix)
            self.define(self._names[prefix, body], body)
        return self._names[prefix, body]


def either(options: list[str]) -> str:
    return options[0] if len(options) == 1 else f"({'|'.join(options)})"


def times(least: int, most: int | None) -> str:
    return f"{{{least},{'' if most is None else most}}}"


def numerals(low: int, high: int, width: int, base: int) -> str:
    """A regular expression for the numbers from `low` to `high`, each written in `width` digits."""
    if not width:
        return ""
    unit = base ** (width - 1)
    first, last = low // unit, high // unit
    if first == last:
        return _digits(first, last) + numerals(low % unit, high % unit, width - 1, base)
    options = []
    if low % unit:
        options.append(numerals(low, (first + 1) * unit - 1, width, base))
        first += 1
    if (high + 1) % unit:
        options.append(numerals(last * unit, high, width, base))
        last -= 1
    if first <= last:
        rest = f"{_digits(0, base - 1)}{{{width - 1}}}" if width > 1 else ""
        options.append(_digits(first, last) + rest)
    return either(options)


def _digits(first: int, last: int) -> str:
    digits = "0123456789abcdef"[first : last + 1]
    digits += "0123456789ABCDEF"[max(first, 10) : last + 1]
    return digits if len(digits) == 1 else f"[{digits}]"
