"""Rules for the numbers between two bounds.

llguidance writes those for decimal fractions and for multiples. Whole numbers are written here,
exactly at any size, and so are exponents: without them, a model that means `1e-05` would give `1`.
"""

import json
import math
from dataclasses import dataclass
from decimal import Decimal
from fractions import Fraction
from itertools import groupby

from ringserve.api.grammar.rules import Rules, either, numerals
from ringserve.api.grammar.schemas import Node

_LARGEST_FRACTION = 10**18
"""llguidance takes no larger bound. Larger numbers need an exponent."""
_LONGEST_WHOLE = 10**40 - 1
_EXPONENTS = range(-99, 100)
_ANY_NUMBER = r"/-?(0|[1-9][0-9]*)(\.[0-9]+)?([eE][+-]?[0-9]+)?/"
_INFINITY = Decimal("Infinity")


@dataclass(frozen=True, slots=True)
class Span:
    """The numbers that a schema allows."""

    low: Decimal = -_INFINITY
    high: Decimal = _INFINITY
    low_open: bool = False
    high_open: bool = False
    step: Fraction | None = None

    @staticmethod
    def of(nodes: list[Node]) -> "Span":
        span = Span()
        for node in nodes:
            for name, is_open in (("minimum", False), ("exclusiveMinimum", True)):
                if name in node:
                    span = span.meet(Span(low=_exact(node[name]), low_open=is_open))
            for name, is_open in (("maximum", False), ("exclusiveMaximum", True)):
                if name in node:
                    span = span.meet(Span(high=_exact(node[name]), high_open=is_open))
            if "multipleOf" in node:
                span = span.meet(Span(step=Fraction(_exact(node["multipleOf"]))))
        return span

    def meet(self, other: "Span") -> "Span":
        low, low_open = max((self.low, self.low_open), (other.low, other.low_open))
        high, closed = min((self.high, not self.high_open), (other.high, not other.high_open))
        step = self.step or other.step
        if self.step and other.step:
            step = self.step * (other.step / self.step).numerator
        return Span(low, high, low_open, not closed, step)

    @property
    def empty(self) -> bool:
        return self.low > self.high or (self.low == self.high and (self.low_open or self.high_open))

    def holds(self, number: float) -> bool:
        exact = _exact(number)
        off_step = self.step and Fraction(exact) % self.step
        return not (off_step or self.meet(Span(exact, exact)).empty)


def number_rule(rules: Rules, span: Span, whole: bool) -> str | None:
    if span.empty:
        return None
    if span.step:
        return _decimals(rules, span, "integer" if whole else "number")
    if whole:
        return _integers(rules, span)
    if span == Span():
        return rules.terminal(_ANY_NUMBER)
    rules.spend(len(_EXPONENTS))
    options = [_decimals(rules, span), *_with_exponents(rules, span)]
    return rules.rule("|".join(filter(None, options))) if any(options) else None


def exactly(rules: Rules, number: float) -> str:
    """The number with any zeros after it, or as Python writes it."""
    digits = format(_exact(number), "f").removesuffix(".0")
    plain = digits + ("0*" if "." in digits else "(.0+)?")
    written = repr(number).replace("+", "[+]?").replace("e-0", "e-0?")
    return rules.terminal(f"/{plain}|{written}/".replace(".", "[.]"))


def _exact(number: float) -> Decimal:
    return Decimal(repr(number))


def _decimals(rules: Rules, span: Span, kind: str = "number") -> str | None:
    largest = Decimal(_LARGEST_FRACTION)
    if span.meet(Span(-largest, largest)).empty:
        return None
    schema: dict[str, object] = {"type": kind}

    def as_float(bound: Decimal, side: int) -> float:
        return float(bound) if rules.first_version else _inward(bound, side)

    if span.low.is_finite():
        schema["exclusiveMinimum" if span.low_open else "minimum"] = as_float(
            max(span.low, -largest), 1
        )
    if span.high.is_finite():
        schema["exclusiveMaximum" if span.high_open else "maximum"] = as_float(
            min(span.high, largest), -1
        )
    if span.step:
        schema["multipleOf"] = float(span.step)
    return rules.rule(
        "%json " + json.dumps(schema | {"x-guidance": {"whitespace_flexible": False}})
    )


def _inward(bound: Decimal, side: int) -> float:
    """llguidance takes a bound as a float, and the nearest may lie outside it."""
    near = float(bound)
    while (
        min((Decimal(near) - bound) * side, (_exact(near) - bound) * side) < 0 and abs(near) > 2**53
    ):
        near = math.nextafter(near, side * math.inf)
    return near


def _with_exponents(rules: Rules, span: Span) -> list[str]:
    """Numbers such as `2.5e-7`. Most exponents allow any first part, or none."""
    options = []
    one, ten = Decimal(1), Decimal(10)
    for decade in (Span(one, ten, high_open=True), Span(-ten, -one, low_open=True)):
        scaled = (
            Span(span.low.scaleb(-power), span.high.scaleb(-power), span.low_open, span.high_open)
            for power in _EXPONENTS
        )
        firsts = zip(map(decade.meet, scaled), _EXPONENTS, strict=True)
        for first, group in groupby(firsts, lambda pair: pair[0]):
            if first.empty:
                continue
            powers = [power for _, power in group]
            exponent = _signed(powers[0], powers[-1], plus="[+]?0*", minus="-0*")
            options.append(f"{_decimals(rules, first)} {rules.terminal(f'/[eE]{exponent}/')}")
    return options


def _integers(rules: Rules, span: Span) -> str | None:
    if span == Span():
        return rules.terminal("/-?(0|[1-9][0-9]*)/")
    span = span.meet(Span(Decimal(-_LONGEST_WHOLE), Decimal(_LONGEST_WHOLE)))
    low = math.floor(span.low) + 1 if span.low_open else math.ceil(span.low)
    high = math.ceil(span.high) - 1 if span.high_open else math.floor(span.high)
    return rules.terminal(f"/{_signed(low, high, plus='', minus='-')}/") if low <= high else None


def _signed(low: int, high: int, plus: str, minus: str) -> str:
    options = []
    if high >= 0:
        options.append(plus + _unsigned(max(low, 0), high))
    if low < 0:
        options.append(minus + _unsigned(max(-high, 1), -low))
    return either(options)


def _unsigned(low: int, high: int) -> str:
    shortest, longest = len(str(low)), len(str(high))
    options = [numerals(low, min(high, 10**shortest - 1), shortest, 10)]
    if longest > shortest + 1:
        options.append(f"[1-9][0-9]{{{shortest},{longest - 2}}}")
    if longest > shortest:
        options.append(numerals(10 ** (longest - 1), high, longest, 10))
    return either(options)
