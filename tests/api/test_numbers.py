"""Grammars for numbers, held against exact arithmetic in both directions."""

import json
import operator
from decimal import Decimal
from fractions import Fraction
from random import Random

import pytest
from msgspec.json import encode

pytest.importorskip("llguidance")

from llguidance import LLTokenizer, TokenizerWrapper

from ringserve.backends.interface import PromptError
from ringserve.backends.sampling import matcher as llg
from ringserve.gateway.api.constraints import Constraint, Function
from ringserve.gateway.api.grammar.answers import write
from tests.api.grammars import BYTES, WHOLE, closed, takes, wandered

NUMBER = {"type": "number"}
CHECKS = {
    "minimum": operator.ge,
    "exclusiveMinimum": operator.gt,
    "maximum": operator.le,
    "exclusiveMaximum": operator.lt,
    "multipleOf": lambda value, step: not value % step,
}
BOUNDS = [0, 0, 0, 1, 10, 100, 0.1, 0.2, 0.3, 4.5, 0.05, 0.999, 12.345, 1e-7, 2**53 + 1, 1e19]
STEPS = [1, 3, 5, 60, 0.5, 0.25, 0.1, 0.01, 0.03, 0.07, 1.5, 5e8, 1e9, 3e-10, 2.5e-9, 1e-12]


def text_of(schema, call_format=None, **more):
    return write(encode(Constraint(schema=schema, **more)), call_format, False)


def compiled(*arguments, **more):
    matcher = llg.compiled(BYTES, text_of(*arguments, **more))
    assert not matcher.is_error(), matcher.get_error()
    return matcher


def is_valid(schema, text):
    if schema["type"] == "integer" and not text.lstrip("-").isdigit():
        return False
    given = CHECKS.keys() & schema.keys()
    return all(CHECKS[name](Fraction(text), Fraction(repr(schema[name]))) for name in given)


def may_be_written(schema, text):
    """No zeros may follow the last place of a step, or of an outer bound with a fraction."""
    if not is_valid(schema, text):
        return False
    value = Decimal(text)
    outer = schema.get("maximum" if value > 0 else "minimum", 0)
    last = schema.get("multipleOf", outer if outer % 1 and value == Decimal(repr(outer)) else None)
    if last is None:
        return True
    return value.as_tuple().exponent >= min(0, Decimal(repr(last)).normalize().as_tuple().exponent)


def drawn(random, steps):
    schema = {"type": random.choice(["number", "number", "integer"])}
    ends = sorted(random.choice(BOUNDS) * random.choice([1, 1, -1]) for _ in range(2))
    for end, names in zip(ends, ([*CHECKS][:2], [*CHECKS][2:4]), strict=True):
        if random.random() < 0.7:
            schema[random.choice(names)] = end
    return schema | ({"multipleOf": random.choice(steps)} if steps else {})


def near(schema, random):
    """Plain decimals around the bounds and the multiples, with and without zeros at their end."""
    step = Decimal(repr(schema.get("multipleOf", 0.1)))
    for centre in [0, *(schema[name] for name in CHECKS if name in schema)]:
        exact = Decimal(repr(centre))
        multiple = int(Fraction(exact) / Fraction(step)) * step
        values = [exact, *(multiple + step * n for n in (-2, -1, 0, 1, 2, random.randrange(999)))]
        values += [exact + Decimal(random.randint(-20, 20)).scaleb(-n) for n in range(-1, 9)]
        for value in values:
            text = format(value.normalize() + 0, "f")
            yield from (text + zeros for zeros in ("", "0" if "." in text else ".0"))
            yield text + ("000" if "." in text else ".000")


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("steps", [[], STEPS])
def test_just_the_valid_decimals_can_be_written(steps, seed):
    random = Random(seed)
    for _ in range(40):
        schema = drawn(random, steps)
        matcher = compiled({"anyOf": [schema, {"type": "null"}]})
        for text in near(schema, random):
            assert takes(matcher, text) == may_be_written(schema, text), (schema, text)
        for text in {wandered(matcher, random) for _ in range(10)} - {"null"}:
            assert is_valid(schema, text), (schema, text)


@pytest.mark.parametrize("step", [97, 1024, 3600, 9973, 86400, 0.333, 1.2345, 9.03125, 0.12345678])
@pytest.mark.parametrize("bounds", [{}, {"exclusiveMinimum": 0}, {"minimum": -7, "maximum": 1e12}])
def test_a_step_with_many_digits_lets_nothing_invalid_through(step, bounds):
    schema, random = NUMBER | bounds | {"multipleOf": step}, Random(0)
    matcher = compiled(schema)
    assert takes(matcher, str(Decimal(repr(step)) * 7))
    for text in near(schema, random):
        assert is_valid(schema, text) or not takes(matcher, text), text
    for text in filter(None, (wandered(matcher, random) for _ in range(10))):
        assert is_valid(schema, text), text


@pytest.mark.parametrize("step", [1000003, 399999999, 500000003, 1.234567e-10, 1e-300])
def test_a_step_that_cannot_be_enforced_is_refused_unless_a_tool_is_not_strict(step):
    schema = closed("a", a=NUMBER | {"multipleOf": step, "minimum": 0})
    with pytest.raises(PromptError, match="multipleOf"):
        text_of(schema)
    loose = compiled(None, "llama3", functions=(Function("f", schema),), must_call=True)
    assert takes(loose, '{"name": "f", "parameters": {"a": 1}}')
    assert not takes(loose, '{"name": "f", "parameters": {"a": -1}}')


@pytest.mark.parametrize(
    ("schema", "right", "wrong"),
    [
        (WHOLE | {"enum": [4, 5.0, 1e22]}, ["4", "5", "1" + "0" * 22], ["4.0", "5.0", "1e+22"]),
        (WHOLE | {"const": -4}, ["-4"], ["-4.0"]),
        (NUMBER | {"enum": [4]}, ["4", "4.0"], ["40"]),
        (NUMBER | {"minimum": 0}, ["0.5e-3", "12e3", "0e0", "-0", "-0.0"], ["-0.5e-3"]),
        (NUMBER | {"minimum": -1, "maximum": 1}, ["-0.5e-3", "5e-1"], ["0.5e1", "12e-1"]),
        (NUMBER | {"minimum": 0, "multipleOf": 5}, ["-0", "5"], ["-5", "5.0"]),
        (WHOLE | {"minimum": 0, "multipleOf": 5}, ["0", "5"], ["-0", "5.0"]),
        (NUMBER | {"minimum": 20}, ["25e3", "2e1"], ["25e-1"]),
        (NUMBER | {"minimum": 5e-324}, ["0.001", "1e-99"], ["0", "0.0"]),
        (NUMBER | {"maximum": 10**30 - 1}, ["9.9e29"], ["1e30"]),
        (NUMBER | {"minimum": 1e50}, ["1e50"], ["9e49"]),
        (NUMBER | {"minimum": 0}, ["1e100", "10e99", "2.5e-300"], ["-1e100"]),
        (NUMBER | {"multipleOf": 5}, ["5e3", "5000"], ["5e-1"]),
        (NUMBER | {"maximum": 1e150}, ["1e150", "9e149"], ["2e150"]),
        (NUMBER | {"minimum": -20, "multipleOf": 5}, ["5e3", "15E+03"], ["5e-1", "-5e3", "7e0"]),
        (NUMBER | {"minimum": 1e7, "multipleOf": 5}, ["10000000"], ["5e3"]),
    ],
)
def test_how_a_number_may_be_spelled(schema, right, wrong):
    matcher = compiled(schema)
    for text in right + wrong:
        assert takes(matcher, text) == (text in right), text


@pytest.mark.parametrize("step", [0.01, 0.05, 0.25, 0.5, 5, 10, 15, 60, 100, 1000, 1024, 86400])
@pytest.mark.parametrize("bounds", [{}, {"minimum": 0}, {"exclusiveMinimum": 0, "maximum": 1e7}])
def test_an_ordinary_step_is_exact(step, bounds):
    schema = NUMBER | bounds | {"multipleOf": step}
    matcher = compiled(schema)
    for text in near(schema, Random(0)):
        assert takes(matcher, text) == may_be_written(schema, text), text


@pytest.mark.parametrize(
    ("schema", "text"),
    [
        ({"multipleOf": 0.01}, "19.98"),
        ({"multipleOf": 0.25, "minimum": 0}, "0.50"),
        ({"multipleOf": 0.5}, "2.5"),
        ({"maximum": 0.5}, "0.5"),
        ({"minimum": -2.25}, "-2.25"),
    ],
)
def test_a_model_that_wants_another_digit_is_not_led_into_zeros(schema, text):
    matcher = compiled(NUMBER | schema)
    assert takes(matcher, text) and not takes(matcher, text + "0")


@pytest.mark.parametrize("step", [20011, 131072, 604800, 2**20, 31536000])
def test_a_large_step_is_enforced(step):
    matcher = compiled(WHOLE | {"minimum": 0, "multipleOf": step})
    assert takes(matcher, str(step * 2)) and not takes(matcher, str(step * 2 + 10))


@pytest.mark.parametrize("step", [65536, 2**20])
@pytest.mark.parametrize("maximum", [2**36, 2**53 - 1])
def test_a_step_that_would_fail_within_the_answer_is_refused(step, maximum):
    with pytest.raises(PromptError, match="multipleOf"):
        text_of(WHOLE | {"minimum": 0, "maximum": maximum, "multipleOf": step})


def test_an_optional_number_with_no_multiple_in_its_range_is_left_out():
    matcher = compiled(closed(a=NUMBER | {"minimum": 1, "maximum": 4, "multipleOf": 5}))
    assert takes(matcher, "{}") and matcher.try_consume_tokens(list(b'{"')) == 1


def test_hundreds_of_different_ranges_fit_one_schema():
    ranges = [NUMBER | {"minimum": -n / 8, "maximum": n + 0.5} for n in range(400)]
    ranges += [NUMBER | {"minimum": n, "multipleOf": 0.01} for n in range(200)]
    matcher = compiled(closed(**{f"k{n}": each for n, each in enumerate(ranges)}))
    assert takes(matcher, json.dumps({"k7": 7.25, "k500": 100.01}))


@pytest.mark.parametrize(
    ("schema", "rare", "usual"),
    [
        ({"minimum": 1, "maximum": 1000}, "0.5e2", "50"),
        ({"multipleOf": 97}, "97.0", "97"),
        ({"maximum": 0.5}, "0.50", "0.5"),
        ({"maximum": 15}, "1.50e1", "15"),
    ],
)
def test_a_valid_number_may_be_spelled_in_the_usual_way(schema, rare, usual):
    assert Fraction(rare) == Fraction(usual) and takes(compiled(NUMBER | schema), usual)


def test_a_multiple_has_at_most_40_digits():
    matcher = compiled(NUMBER | {"multipleOf": 5})
    assert takes(matcher, "5" * 40) and not takes(matcher, "5" * 41)


each_long_number = pytest.mark.parametrize(
    ("bounds", "start"),
    [
        ({"minimum": 0, "maximum": 1}, "8.5"),
        ({"minimum": 0}, "-0."),
        ({"exclusiveMinimum": 0}, "0."),
        ({"maximum": 1}, "1."),
    ],
)


@each_long_number
def test_a_long_number_ends_only_if_it_is_valid(bounds, start):
    matcher, text = compiled(NUMBER | bounds), start + "0" * 350
    assert takes(matcher, text) == is_valid(NUMBER | bounds, text)


@each_long_number
def test_a_number_cannot_run_on_for_ever(bounds, start):
    data = list((start + "0" * 500).encode())
    assert compiled(NUMBER | bounds).try_consume_tokens(data) < len(data)


@pytest.mark.parametrize(
    "schema",
    [
        NUMBER | {"minimum": 0, "maximum": 1e6, "multipleOf": 999.99},
        WHOLE | {"minimum": 0, "multipleOf": 469762048},
    ],
)
def test_a_step_with_many_digits_over_a_wide_range_is_refused_by_name(schema):
    with pytest.raises(PromptError, match="multipleOf"):
        text_of(schema)


@pytest.mark.parametrize("has_long_tokens", [False, True])
def test_a_step_that_is_let_in_works_with_any_vocabulary(has_long_tokens):
    texts = [bytes([byte]) for byte in range(256)]
    texts += [b"%0*d" % (n, i) for n in (2, 3) for i in range(10**n) if has_long_tokens]
    tokenizer = LLTokenizer(TokenizerWrapper(llg._Tokens(texts)))
    matcher = llg.compiled(tokenizer, text_of(NUMBER | {"minimum": 0, "multipleOf": 12345.67}))
    for byte in b"24691.34":
        matcher.compute_bitmask()
        matcher.consume_token(byte)
    assert (matcher.is_error(), matcher.is_accepting()) == (False, True)
