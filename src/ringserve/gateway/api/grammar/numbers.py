"""Rules for the numbers between two bounds.

They are exact, and take exponents: without those, a model that means `1e-05` would give `1`.
llguidance writes only the multiples that are too many to list.
"""

import json
import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from decimal import MAX_PREC, Decimal, localcontext
from fractions import Fraction
from itertools import groupby

from ringserve.gateway.api.grammar import decimals
from ringserve.gateway.api.grammar.decimals import DIGITS, MORE_DIGITS, PADDING
from ringserve.gateway.api.grammar.rules import Rules, SchemaError, either
from ringserve.gateway.api.grammar.schemas import Node

_LARGEST_FRACTION = 10**18
"""llguidance takes no larger bound. Larger numbers need an exponent."""
_LONGEST_WHOLE = 10**40 - 1
_LONGEST_MULTIPLES = _LONGEST_WHOLE, 10**20 - 1
"""The first of these under which a step's multiples can be listed."""
_MAX_BEYOND_TENS = 2**18
"""Past this, without a step's factors 2 and 5, llguidance runs out of time."""
_MANY_REMAINDERS = 2**16
"""With so many remainders, between two bounds, it runs out of fuel in the answer."""
_EXPONENTS = range(-307, 308)
"""Those with which any first part gives a normal 64-bit float."""
_ANY_WHOLE = f"-?(0|[1-9]{MORE_DIGITS})"
_ANY_NUMBER = rf"/{_ANY_WHOLE}(\.{DIGITS})?([eE][+-]?{DIGITS})?/"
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

    def sides(self) -> list[tuple[str, "Span"]]:
        """Each sign that its numbers have, with their sizes."""
        low, high = self.high.copy_negate(), self.low.copy_negate()
        sides = [("", self)]
        if self.low <= 0:
            sides.append(('"-" ', Span(low, high, self.high_open, self.low_open, self.step)))
        sizes = ((sign, side.meet(Span(Decimal(0)))) for sign, side in sides)
        return [(sign, size) for sign, size in sizes if not size.empty]

    def holds(self, number: float) -> bool:
        exact = _exact(number)
        off_step = self.step and Fraction(exact) % self.step
        return not (off_step or self.meet(Span(exact, exact)).empty)


_DECADE = Span(Decimal(1), Decimal(10), high_open=True)


def number_rule(rules: Rules, span: Span, whole: bool) -> str | None:
    if span.empty:
        return None
    if span.step:
        return _multiples(rules, span, Fraction(span.step.numerator) if whole else span.step, whole)
    if whole:
        return _integers(rules, span)
    if span == Span():
        return rules.terminal(_ANY_NUMBER)
    rules.spend(len(_EXPONENTS) // 4)
    with localcontext(prec=MAX_PREC):
        found = [sign + each for sign, size in span.sides() for each in _sized(rules, size)]
    return rules.terminal("|".join(found)) if found else None


def exactly(rules: Rules, number: float, whole: bool) -> str:
    """An integer's digits, or else the number with any zeros after it or as Python writes it."""
    if whole:
        return rules.terminal(f"/{int(_exact(number))}/")
    digits = format(_exact(number), "f").removesuffix(".0")
    plain = digits + (PADDING if "." in digits else f"(.0{PADDING})?")
    written = repr(number).replace("+", "[+]?").replace("e-0", "e-0?")
    return rules.terminal(f"/{plain}|{written}/".replace(".", "[.]"))


def _exact(number: float) -> Decimal:
    return Decimal(repr(number))


def _decimals(rules: Rules, span: Span, kind: str) -> str | None:
    largest = Decimal(_LARGEST_FRACTION)
    if span.meet(Span(-largest, largest)).empty:
        return None
    schema: dict[str, object] = {"type": kind}
    if span.low.is_finite():
        schema["exclusiveMinimum" if span.low_open else "minimum"] = _inward(
            max(span.low, -largest), 1
        )
    if span.high.is_finite():
        schema["exclusiveMaximum" if span.high_open else "maximum"] = _inward(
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


def _exponents(span: Span) -> Iterator[tuple[Span, str]]:
    """The two parts of numbers such as `2.5e-7`. Most exponents allow any first part, or none."""
    scaled = (
        Span(span.low.scaleb(-power), span.high.scaleb(-power), span.low_open, span.high_open)
        for power in _EXPONENTS
    )
    firsts = zip(map(_DECADE.meet, scaled), _EXPONENTS, strict=True)
    for first, group in groupby(firsts, lambda pair: pair[0]):
        if not first.empty:
            powers = [power for _, power in group]
            yield first, _exponent(powers[0], powers[-1])


def _exponent(low: int, high: int) -> str:
    return f"/[eE]{_signed(low, high, plus='[+]?' + PADDING, minus='-' + PADDING)}/"


def _sized(rules: Rules, size: Span) -> Iterator[str]:
    """The ways to write a number after its sign.

    A first part is in [1, 10) or itself within the bounds. With any other, a model that began a
    number too large would be led on to an exponent.
    """
    parts = [(size, ""), *_exponents(size)]
    least = _EXPONENTS[0] if size.low == 0 else 0
    parts.append((size, _exponent(least, 0 if size.high.is_finite() else _EXPONENTS[-1])))
    for first, exponent in parts:
        high = Fraction(first.high) if first.high.is_finite() else None
        if plain := decimals.between(Fraction(first.low), high, first.low_open, first.high_open):
            yield f"{rules.terminal(f'/{plain}/')} {exponent and rules.terminal(exponent)}"


def _multiples(rules: Rules, span: Span, step: Fraction, whole: bool) -> str | None:
    for longest in _LONGEST_MULTIPLES:
        runs = []
        for sign, size in span.sides():
            size = size.meet(Span(high=Decimal(longest)))
            low, high = Fraction(size.low) / step, Fraction(size.high) / step
            first = math.floor(low) + 1 if size.low_open else math.ceil(low)
            last = math.ceil(high) - 1 if size.high_open else math.floor(high)
            if first <= last and not (whole and sign and span.low == 0):  # No unsigned `-0`.
                runs.append((sign, first, last))
        if not runs and longest == _LONGEST_WHOLE:
            return None
        if runs and all(decimals.can_list(step, first, last) for _, first, last in runs):
            options = [sign + decimals.multiples(rules, step, a, b) for sign, a, b in runs]
            # With no bound, ten times a multiple is one too. So few digits keep a float exact.
            options += [
                f"({each} & /-?[0-9]{{1,6}}/) /[eE][+]?0?[0-9]/"
                for each, (sign, _, _) in zip(options, runs, strict=True)
                if not whole and (span.low if sign else span.high).is_infinite()
            ]
            return rules.terminal("|".join(options))
    if not _llguidance_can_divide(step, span):
        raise SchemaError("a `multipleOf` has too many digits for so wide a range")
    return _decimals(rules, replace(span, step=step), "integer" if whole else "number")


def _llguidance_can_divide(step: Fraction, span: Span) -> bool:
    """It finds a step's digits by multiplying a float, and keeps remainders in 32 bits.

    For each mask it searches the remainders of whole parts, until one is near a multiple.
    """
    remainders = step.numerator
    beyond_tens = remainders // math.gcd(remainders, 10**16)
    lacks_fuel = remainders >= _MANY_REMAINDERS and span.low.is_finite() and span.high.is_finite()
    if step > 10 and (lacks_fuel or beyond_tens > _MAX_BEYOND_TENS * step.denominator):
        return False
    places = decimals.places_of(step)
    stride = step * 10**places
    if stride * 10 + 9 * 10**places >= 2**32:
        return False
    found = float(step)
    for _ in range(places):
        found *= 10
    return bool(found == stride)


def _integers(rules: Rules, span: Span) -> str | None:
    if span == Span():
        return rules.terminal(f"/{_ANY_WHOLE}/")
    span = span.meet(Span(Decimal(-_LONGEST_WHOLE), Decimal(_LONGEST_WHOLE)))
    low = math.floor(span.low) + 1 if span.low_open else math.ceil(span.low)
    high = math.ceil(span.high) - 1 if span.high_open else math.floor(span.high)
    return rules.terminal(f"/{_signed(low, high, plus='', minus='-')}/") if low <= high else None


def _signed(low: int, high: int, plus: str, minus: str) -> str:
    options = []
    if high >= 0:
        options.append(plus + decimals.whole_numbers(max(low, 0), high))
    if low < 0:
        options.append(minus + decimals.whole_numbers(max(-high, 1), -low))
    return either(options)
