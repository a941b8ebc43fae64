"""A grammar takes every valid value, however JSON writes it, and leads to no other."""

import datetime
import decimal
import enum
import ipaddress
import json
import pathlib
import re
from random import Random
from typing import Annotated, Literal

import jsonschema
import pydantic
import pytest
import regex
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.json import encode

pytest.importorskip("llguidance")

from ringserve.backends.interface import PromptError
from ringserve.backends.sampling import matcher as llg
from ringserve.gateway.api.constraints import Constraint, Function
from ringserve.gateway.api.grammar import patterns, spellings
from ringserve.gateway.api.grammar.answers import grammar, write
from ringserve.gateway.api.grammar.formats import FORMATS
from ringserve.gateway.api.grammar.patterns import matches
from ringserve.gateway.api.grammar.rules import Rules
from tests.api.grammars import BYTES, TEXT, WHOLE, closed, compiled, takes, wandered


def spelled(value, random):
    """Any way to write the value: its keys are shuffled, and each character is escaped or not."""
    space = random.choice(["", " ", "\n  "])
    if isinstance(value, dict):
        members = [
            f"{spelled(k, random)}{space}:{space}{spelled(v, random)}" for k, v in value.items()
        ]
        random.shuffle(members)
        return "{" + space + f"{space},{space}".join(members) + "}"
    if isinstance(value, list):
        return "[" + f",{space}".join(spelled(each, random) for each in value) + space + "]"
    if not isinstance(value, str):
        return json.dumps(value)
    text = ""
    for character in value:
        units = re.findall("....", character.encode("utf-16-be").hex())
        escaped = "".join("\\u" + random.choice([unit, unit.upper()]) for unit in units)
        plain = json.dumps(character, ensure_ascii=False)[1:-1]
        text += random.choice([plain, plain.replace("/", "\\/"), escaped])
    return f'"{text}"'


def tagged(tag, **properties):
    return closed(["tag"], tag={"const": tag}, **properties)


TREE = closed(["n"], n=WHOLE, more={"type": "array", "items": {"$ref": "#"}, "maxItems": 2})
CASES = [
    ({"type": "object"}, [{}, {"José": ["北京 🙂", "a/b", '"\\\n\x7f', -1.5e-7, None]}, [], 1]),
    (TEXT | {"minLength": 2, "maxLength": 3}, ["é", "🙂🙂", "\n\t/", "abcd"]),
    (
        {"enum": ["Zürich", "Zug", "Z", "", "a/b", 1, 2.5, None]},
        ["Zürich", "Z", "", "a/b", "Zu", 1, 1.0, 2.5, None, True],
    ),
    ({"enum": ["a", "abc", 4, 5], "maxLength": 2, "minimum": 5}, ["a", "abc", 4, 5]),
    ({"const": {"b": [1, "é"], "a": {}}}, [{"a": {}, "b": [1, "é"]}, {"a": {}, "b": [1]}, {}]),
    (closed(city=TEXT, unit=TEXT), [{}, {"unit": "C", "city": "Oslo"}, {"city ": "Oslo"}]),
    (closed("ab", a=WHOLE, b=WHOLE, é=TEXT), [{"a": 1, "b": 2, "é": ""}, {"a": 1, "é": ""}]),
    (
        {"type": "object", "properties": {"a": WHOLE, "b": False}},
        [{"a": 1, "c": []}, {"a": ""}, {"b": 1}],
    ),
    (
        {"type": "object", "required": ["a"], "additionalProperties": WHOLE},
        [{"a": 1, "b": 2, "c": 3}, {"a": ""}, {"b": 1}],
    ),
    (
        closed("a", a=WHOLE, b=WHOLE, c=WHOLE) | {"minProperties": 2, "maxProperties": 2},
        [{"a": 1}, {"a": 1, "c": 2}, {"b": 1, "c": 2}, dict.fromkeys("abc", 1)],
    ),
    (closed("a", a=WHOLE, b=WHOLE) | {"maxProperties": 1}, [{"a": 1}, {"a": 1, "b": 1}]),
    ({"type": "object", "maxProperties": 1}, [{}, {"a": 1}, {"a": 1, "b": 2}]),
    ({"type": "object", "propertyNames": {"enum": ["é", "b"]}}, [{"é": 1, "b": 2}, {"c": 1}]),
    (
        closed(xa={"maximum": 5}) | {"patternProperties": {"^x": WHOLE, "y$": {"minimum": 3}}},
        [{"xa": 5, "xy": 3, "y": ""}, {"xa": 1.5}, {"xy": 2}, {"z": 1}],
    ),
    (
        {
            "$id": "http://a.example/",
            "$ref": "b#/$defs/c",
            "$defs": {
                "c": TEXT,
                "b": {"$id": "b", "$defs": {"c": {"$ref": "#n"}, "d": WHOLE | {"$anchor": "n"}}},
            },
        },
        [1, ""],
    ),
    (TREE, [{"n": 1, "more": [{"n": 2, "more": []}]}, {"n": 1, "more": [{}]}]),
    (
        {
            "allOf": [
                {"properties": {"a": WHOLE}, "required": ["a"]},
                closed(a={"minimum": 2}, b=TEXT),
            ]
        },
        [{"b": "", "a": 2}, {"a": 1}, {"b": ""}],
    ),
    (
        closed(a=WHOLE, b=WHOLE) | {"anyOf": [{"required": ["a"]}, {"required": ["b"]}]},
        [{}, {"b": 1}, {"a": 1, "b": 1}],
    ),
    (
        {"oneOf": [tagged("a", x=WHOLE), tagged("b", x=TEXT), WHOLE]},
        [{"x": "", "tag": "b"}, {"x": "", "tag": "a"}, 3],
    ),
    (
        {"anyOf": [WHOLE, {"type": "number", "maximum": 1}, {"type": "null"}]},
        [15, 0.5, 1.5, 1e-7, None],
    ),
    (
        {
            "type": "array",
            "prefixItems": [TEXT, WHOLE],
            "items": {"type": "null"},
            "minItems": 1,
            "maxItems": 4,
        },
        [[], [""], ["", 1], ["", 1, None, None], ["", 1, 1], ["", 1, *[None] * 3]],
    ),
    ({"type": "array", "prefixItems": [TEXT, False]}, [[], [""], ["", 1]]),
    ({"type": "array", "items": WHOLE, "minItems": 3}, [[1, 2], [1, 2, 3], [1] * 9]),
    (
        WHOLE | {"minimum": -(2**63), "maximum": 2**63 - 1},
        [0, -(2**63), 2**63 - 1, 2**63, -(2**63) - 1],
    ),
    (WHOLE | {"exclusiveMinimum": 7.5, "exclusiveMaximum": 1203}, [7, 8, 99, 100, 1202, 1203]),
    (WHOLE | {"multipleOf": 5, "minimum": 1}, [0, 5, 12, 1000]),
    ({"type": "number", "minimum": 0}, [0, 1e-05, 2.5e30, -1e-05, 12.5]),
    (
        {"type": "number", "minimum": -2.5e-7, "exclusiveMaximum": 3e20},
        [-2.5e-7, -2.6e-7, 2.9e20, 3e20, 1e-20],
    ),
    ({"type": "number", "minimum": -1.7976931348623157e308}, [0.5, -4, -1e30]),
    (TEXT | {"pattern": "^[A-ZÀ-ÿ][^/🙂]+$"}, ["Éa", "É/", "É🙂", "É🙃", "e"]),
    (
        TEXT | {"pattern": r"a/b|^\d{2,3}(\.x)?$", "maxLength": 5},
        ["éa/b", "12", "123.x", "1234", "  a/b  "],
    ),
    (TEXT | {"pattern": r"^(?!\.)(?!.*\.\.)[a-z.|\[]+@(?:a|b)$"}, ["a.b|[@a", ".a@a", "a..b@b"]),
    (TEXT | {"pattern": r"^(?!^[-+.]*$)[+-]?\d*\.?\d*$"}, ["-1.50", "1.", ".", "-", ""]),
    (TEXT | {"pattern": r"^(?=.*\d)(?=.*[A-Z]).{3,}$"}, ["a1B", "a1b", "1B"]),
    (TEXT | {"pattern": r"^[\d-][^\W\d][^\D][ \t][\w.-]$"}, ["-a1 -", "1_2\ta", "111 a", ".a1 a"]),
    (TEXT | {"pattern": r"(?i)(^ab$)|(^\u00e9+?)"}, ["AB", "Éx", "xab"]),
]


@pytest.mark.parametrize(("schema", "values"), CASES)
def test_a_grammar_agrees_with_a_validator_in_both_directions(schema, values):
    matcher, random = compiled(schema), Random(0)
    validator = jsonschema.Draft202012Validator(schema)
    for value in values:
        for _ in range(12):
            text = spelled(value, random)
            assert takes(matcher, text) == validator.is_valid(value), text
    texts = list(filter(None, (wandered(matcher, random) for _ in range(30))))
    assert len(texts) > 10
    for text in texts:
        validator.validate(json.loads(text))


@settings(max_examples=200, deadline=None)
@given(st.lists(st.characters(codec="utf-8"), min_size=3, max_size=3), st.randoms())
def test_any_range_of_characters_has_just_its_own_spellings(characters, random):
    low, high = sorted(map(ord, characters[:2]))
    matcher = compiled(TEXT | {"pattern": f"^[\\u{{{low:x}}}-\\u{{{high:x}}}]$"})
    for code in (low - 1, low, high, high + 1, ord(characters[2])):
        if 0 <= code < 0xD800 or 0xE000 <= code < 0x110000:
            assert takes(matcher, spelled(chr(code), random)) == (low <= code <= high)


@settings(max_examples=200, deadline=None)
@given(st.lists(st.integers(-(10**22), 10**22), min_size=3, max_size=3))
def test_any_range_of_whole_numbers_is_exact(numbers):
    low, high = sorted(numbers[:2])
    matcher = compiled(WHOLE | {"minimum": low, "maximum": high})
    for number in (low - 1, low, high, high + 1, numbers[2], (low + high) // 2):
        assert takes(matcher, str(number)) == (low <= number <= high)


def test_a_key_is_never_pushed_into_a_near_miss():
    matcher = compiled(
        {"type": "object", "properties": {"a": WHOLE, "b": WHOLE}, "required": ["b"]}
    )
    assert takes(matcher, '{"b": 1, "a": 2, "note": 3, "b": 1}')
    # While a required key is due, a model that would rather close cannot make others up.
    assert not takes(matcher, '{"a": 1, "a ": 2, "b": 3}')
    assert not takes(compiled(closed(a=WHOLE)), '{"a": 1, "a": 1}')


def test_an_object_may_have_more_keys_than_a_rule_has_bits():
    names = [f"k{number}" for number in range(150)]
    matcher = compiled(closed(names[:100], **dict.fromkeys(names, WHOLE)))
    order = names[:99:-1] + names[50:100] + names[49::-1]
    assert takes(matcher, json.dumps(dict.fromkeys(order, 1)))
    for missing in ("k0", "k70", "k99"):
        assert not takes(matcher, json.dumps({name: 1 for name in order if name != missing}))
    assert takes(compiled({"type": "object"}), json.dumps(dict.fromkeys(map(str, range(3000)), 1)))


class Colour(enum.Enum):
    RED = "röd"


class Cat(pydantic.BaseModel):
    kind: Literal["cat"]


class Dog(pydantic.BaseModel):
    kind: Literal["dog"]
    friends: list["Dog"] = []


@pytest.mark.parametrize(
    ("annotation", "right", "wrong"),
    [
        (
            pydantic.UUID4,
            "3f2b8c1e-9d4a-4b6f-8a2c-1e5d7f9b0c3a",
            "3f2b8c1e-9d4a-1b6f-8a2c-1e5d7f9b0c3a",
        ),
        (pathlib.Path, "/a/é", 1),
        (bytes, "abc", 1),
        (pydantic.SecretStr, "abc", None),
        (dict[Colour, int], {"röd": 1}, {"blå": 1}),
        (decimal.Decimal, "-1.50", None),
        (pydantic.AnyUrl, "https://a.example/b?c=%20#d", "a b"),
        (datetime.datetime, "2024-02-29T23:59:00.5+01:00", "2023-02-29T23:59:00Z"),
        (datetime.timedelta, "P1DT2S", "PT"),
        (tuple[int, str], [1, ""], [1]),
        (
            Annotated[Cat | Dog, pydantic.Field(discriminator="kind")],
            {"friends": [{"kind": "dog"}], "kind": "dog"},
            {},
        ),
        (Annotated[str, pydantic.Field(pattern=r"^\p{Lu}\p{Han}+$")], "É北京", "é北京"),
    ],
)
def test_the_types_of_pydantic_are_enforced(annotation, right, wrong):
    matcher, random = compiled(pydantic.TypeAdapter(annotation).json_schema()), Random(0)
    assert all(takes(matcher, spelled(right, random)) for _ in range(10))
    assert not takes(matcher, json.dumps(wrong))


@pytest.mark.parametrize(
    ("name", "read", "examples"),
    [
        ("date", datetime.date.fromisoformat, ["2000-02-29", "1999-12-31"]),
        ("ipv4", ipaddress.IPv4Address, ["0.10.199.255"]),
        ("ipv6", ipaddress.IPv6Address, ["::", "::1", "a::", "1:2:3:4:5:6:7:8", "::ffff:1.2.3.4"]),
        ("email", re.compile('(".*"|[^@]+)@[^@]+').fullmatch, ["a.b+c@d-e.example"]),
    ],
)
def test_a_format_leads_to_what_its_reader_takes(name, read, examples):
    matcher, random = compiled(TEXT | {"format": name}), Random(0)
    assert all(takes(matcher, spelled(each, random)) for each in examples)
    for _ in range(100):
        text = json.loads(wandered(matcher, random))
        assert read(text) and re.search(FORMATS[name], text)


@pytest.mark.parametrize(
    ("odd", "named"),
    [
        (TEXT | {"pattern": r"\bcat\b"}, r"\\b"),
        (TEXT | {"pattern": "(?<=a)b"}, "<="),
        (TEXT | {"pattern": "[z-a]"}, "range"),
        ({"uniqueItems": True}, "uniqueItems"),
        ({"oneOf": [TEXT, {"maxLength": 3}]}, "oneOf"),
        ({"propertyNames": {"oneOf": [{"pattern": "^a"}, {"pattern": "b$"}]}}, "oneOf"),
        ({"minProperties": 2}, "minProperties"),
        ({"properties": {"a": {}}, "additionalProperties": {}, "minProperties": 2}, "minProp"),
        ({"$ref": "https://a.example/b"}, "a.example"),
        ({"required": True}, "required"),
        ({"patternProperties": {r"(a)\1": TEXT}}, r"\\1"),
    ],
)
def test_what_cannot_be_enforced_is_refused_unless_a_tool_is_not_strict(odd, named):
    schema = closed("ab", a=odd, b=WHOLE)
    with pytest.raises(PromptError, match=named):
        compiled(schema)
    with pytest.raises(PromptError, match=named):
        compiled(None, "llama3", functions=(Function("f", schema, strict=True),))
    matcher = compiled(None, "llama3", functions=(Function("f", schema),), must_call=True)
    assert takes(matcher, '{"name": "f", "parameters": {"b": 1, "a": "x"}}')
    assert not takes(matcher, '{"name": "f", "parameters": {"b": "", "a": "x"}}')


@pytest.mark.parametrize("name", ["uri", "email", "date-time"])
def test_the_most_tools_may_each_have_a_format(name):
    schema = closed("a", a=TEXT | {"format": name})
    functions = tuple(Function(f"f{number}", schema, strict=True) for number in range(128))
    assert takes(compiled(None, "hermes", functions=functions), "No call.")


def test_no_format_and_no_common_class_is_tried_on_every_character(monkeypatch):
    tried, characters = [], patterns._characters
    monkeypatch.setattr(patterns, "_characters", lambda n: tried.append(n) or characters(n))
    patterns._members.cache_clear()
    for pattern in [*FORMATS.values(), r"^[^<>\n]+\s[a-z\d_-]\W\S\.$"]:
        patterns.translate(Rules(), pattern)
    assert max(tried) < 1 << 16


CLASS_PARTS = [*"^a-z[ ~\x7f\x80é", "[:alpha:]", *(f"\\{c}" for c in r"dDwWsSnth\].-")]
CLASS_PARTS += [r"\xff", r"\200", r"\u2028", r"\p{L}"]


@pytest.mark.parametrize("flags", ["", "s", "i"])
def test_a_class_has_the_same_members_as_if_every_character_were_tried(monkeypatch, flags):
    random = Random(flags)
    classes = ["".join(["[", *random.choices(CLASS_PARTS, k=3), "]"]) for _ in range(15)]

    def spelled(token):
        try:
            return spellings._spellings(patterns._members.__wrapped__(token, flags))
        except regex.error:
            return None

    tokens = [".", "k", r"\s", r"\S", r"\W", r"[^\d]", r"[^\s<]", *classes]
    quick = list(map(spelled, tokens))
    monkeypatch.setattr(patterns, "_last_to_try", lambda *_: 0x10FFFF)
    assert quick == list(map(spelled, tokens))


def test_a_small_schema_with_very_many_combinations_is_refused():
    choices = [{"anyOf": [{"required": [f"a{n}"]}, {"required": [f"b{n}"]}]} for n in range(40)]
    with pytest.raises(PromptError, match="intricate"):
        compiled({"allOf": choices})


@pytest.mark.parametrize(
    ("call_format", "frame"),
    [
        ("hermes", '<tool_call>{"name": "f", "arguments": %s}</tool_call>'),
        ("mistral", '[TOOL_CALLS][{"name": "f", "arguments": %s}]'),
        ("mistral_args", "[TOOL_CALLS]f[CALL_ID]abcdefghi[ARGS]%s"),
        ("llama3", '{"name": "f", "parameters": %s}'),
    ],
)
@pytest.mark.parametrize("opening", ["", "\n<think>"])
def test_a_strict_tool_leaves_thinking_free_and_holds_the_call_after_it(
    call_format, frame, opening
):
    functions = (Function("f", closed("a", a=WHOLE), strict=True),)
    matcher = compiled(None, call_format, thinking=not opening, functions=functions)
    right, wrong = frame % '{"a": 1}', frame % '{"b": 1}'
    thought = f"{opening}Perhaps {wrong}? No.</think>\n\n"
    for text in (thought + right, thought + "Noon.", thought, opening + wrong):
        assert takes(matcher, text), text
    assert not takes(matcher, thought + wrong)
    if call_format != "llama3":
        for before in (thought, "Well." if opening else "</think>Well."):
            assert takes(matcher, f"{before}<think>{right}"), "a later tag is text"
            assert not takes(matcher, f"{before}<think>{wrong}</think>{right}")
            assert not takes(matcher, f"{before}<think></think>{wrong}")
    if opening:
        assert takes(matcher, right) and takes(matcher, "a <think>") and not takes(matcher, wrong)


def test_with_no_marker_what_looks_like_a_call_keeps_to_its_tool():
    functions = (Function("a.b", closed("a", a=WHOLE), strict=True),)
    matcher = compiled({"type": "object"}, "llama3", functions=functions)
    assert takes(matcher, '{"name": "a.b", "parameters": {"a": 1}}')
    assert not takes(matcher, '{"name": "a.b", "parameters": {"a": "all of it"}}')
    for answer in ({}, {"name": "a.b", "x": 1}, {"name": "a-b", "parameters": 1}, {"name": 1}):
        assert takes(matcher, json.dumps(answer))
    nested = compiled({"additionalProperties": {"$ref": "#"}}, "llama3", functions=functions)
    assert takes(nested, '{"x": {"name": "a.b", "parameters": 1}}')


def test_a_repeated_key_does_not_count_towards_min_properties():
    matcher = compiled({"properties": {"a": {}, "b": {}}, "minProperties": 2})
    assert takes(matcher, '{"b":1,"a":2}') and takes(matcher, '{"a":1,"x":2}')
    assert not takes(matcher, '{"a":1,"a":2}') and not takes(matcher, '{"x":1,"x":2}')
    assert takes(compiled({"minProperties": 1}), '{"x":1,"y":2}')


@pytest.mark.parametrize(
    ("pattern", "right", "wrong"),
    [
        ("^.$", "a\x85", "\n\r\u2028\u2029"),
        ("^(?s:.)$", "a\n\r", ""),
        (r"^\s$", " \t\v\xa0\u2003\ufeff", "a\x1c\x85\u200b"),
        (r"^[\S]$", "a\x1c\x85\u200b🙂", " \t\v\xa0\u2003\ufeff"),
        ("^a$", "a", ["a\n"]),
    ],
)
def test_a_pattern_means_what_it_does_in_javascript(pattern, right, wrong):
    matcher = compiled(TEXT | {"pattern": pattern})
    for text in [*right, *wrong]:
        assert takes(matcher, json.dumps(text)) == matches(pattern, text) == (text in right)


@pytest.mark.parametrize(
    ("name", "right", "wrong"),
    [
        (
            "uri",
            ["http://u:p@[::1]:80/a//b?c=/?#d", "urn:a:b", "mailto:a@b", "file:///a", "a:/"],
            ["http://a:b/", "http://a@b@c/", "http://[:::]/", "http://[::1]x", "a:#b#c"],
        ),
        ("hostname", [".".join(["a" * 63] * 4)[:253]], [".".join(["a" * 63] * 4)[:254]]),
        ("duration", ["P1Y2M3DT4H5M6S", "PT36H", "P2W"], ["P1Y2D", "PT1H2S", "PT0.5S"]),
        ("time", ["23:59:60Z", "23:59:60.5+00:00"], ["22:59:60Z", "23:59:60+01:00"]),
        (
            "time",
            ["15:59:60-08:00", "01:29:60.25+01:30", "05:44:60+05:45", "20:29:60-03:30"],
            ["15:59:60+08:00", "15:58:60-08:00", "16:59:60-08:00", "01:29:60+01:00"],
        ),
        (
            "date-time",
            ["1990-12-31T15:59:60-08:00", "2017-01-01T08:59:60+09:00", "2016-12-31T23:59:60Z"],
            ["1990-12-30T15:59:60-08:00", "2016-12-31T08:59:60+09:00"],
        ),
        ("email", ['"a b@c"@d.example', "a@[IPv6:::1]"], ['"a"b"@c', "a@[IPv6:1]"]),
    ],
)
def test_a_format_is_as_its_standard_has_it(name, right, wrong):
    matcher = compiled(TEXT | {"format": name})
    for text in right + wrong:
        assert takes(matcher, json.dumps(text)) == (text in right), text


@pytest.mark.parametrize(
    ("schema", "rare", "usual"),
    [
        ({"required": ["a"]}, '{"note": 1, "a": 2}', '{"a": 2, "note": 1}'),
        (WHOLE, "1.0", "1"),
    ],
)
def test_a_valid_value_may_be_spelled_in_the_usual_way(schema, rare, usual):
    assert json.loads(rare) == json.loads(usual) and takes(compiled(schema), usual)


def test_an_empty_schema_allows_any_arguments_and_a_missing_one_allows_none():
    call = '{"name": "f", "parameters": {"a": 1}}'
    for parameters in ({}, None):
        matcher = compiled(None, "llama3", functions=(Function("f", parameters),), must_call=True)
        assert takes(matcher, call) == (parameters is not None)


@pytest.mark.parametrize("sign", [1, -1])
def test_a_bound_that_no_float_holds_is_not_rounded_outwards(sign):
    low, high = sorted([sign * (2**54 + 1), sign * (2**54 + 99)])
    matcher = compiled({"type": "number", "minimum": low, "maximum": high})
    assert takes(matcher, str(low + 50))
    assert not takes(matcher, str(low - 1)) and not takes(matcher, str(high + 1))


@pytest.mark.parametrize(
    "schema",
    [
        {"properties": {"abc": {}}, "propertyNames": {"enum": ["b"]}},
        {"properties": {"abc": {"type": "string", "pattern": "^x$", "minLength": 2}}},
        {"properties": {"abc": {"type": "string", "enum": ["x"], "format": "date"}}},
        {"properties": {"abc": {"type": "string", "pattern": r"^(?=.{8,}$)\d{4}$"}}},
        {"properties": {"abc": {"type": "string", "pattern": "^.{300}$", "maxLength": 200}}},
        {"properties": {"abc": {"type": "string", "pattern": r"^[^\s\S]$"}}},
        {"propertyNames": {"enum": ["b"]}},
        {"patternProperties": {"^abc": {}}, "propertyNames": {"enum": ["b"]}},
    ],
)
@pytest.mark.parametrize("more", [{}, {"additionalProperties": False}])
def test_an_optional_part_that_nothing_fits_leads_into_no_dead_end(schema, more):
    properties = schema.get("properties", {}) | {"b": {"const": 1}}
    start = compiled(schema | {"type": "object", "properties": properties} | more)
    assert takes(start, '{"b":1}')
    assert not meets_a_dead_end(start, '{"abc":') and not meets_a_dead_end(start, '{"b":1,')


def test_a_part_that_requires_an_impossible_one_which_holds_it_is_left_out():
    node, link = {"$ref": "#/$defs/node"}, {"$ref": "#/$defs/link"}
    pin = TEXT | {"pattern": "^x$", "minLength": 2}
    parts = {
        "node": {"type": "object", "properties": {"pin": pin, "next": link}, "required": ["pin"]},
        "link": {"type": "object", "properties": {"to": node}, "required": ["to"]},
    }
    start = compiled({"properties": {"first": node, "next": link}, "$defs": parts})
    assert takes(start, "{}") and not meets_a_dead_end(start, '{"next":{"to":')


def costly_strings(count):
    words = r"(\S+\s+){18,}\S+$"
    return {f"q{n}": TEXT | {"maxLength": 1000, "pattern": f"^Q{n}: {words}"} for n in range(count)}


def test_the_search_for_impossible_parts_has_one_bound_on_its_work(monkeypatch):
    fuels, real = [], llg.LLMatcher

    def counted(*arguments, limits, **options):
        fuels.append(limits.initial_lexer_fuel)
        return real(*arguments, limits=limits, **options)

    monkeypatch.setattr(llg, "LLMatcher", counted)
    properties = costly_strings(100) | {"abc": TEXT | {"pattern": "^x$", "minLength": 2}}
    text = write(encode(Constraint(schema={"properties": properties})), None, False)
    assert 0 < sum(fuels) < 25_000_000
    assert not meets_a_dead_end(llg.compiled(BYTES, text), '{"abc":')


def test_a_part_that_nothing_fits_fails_the_grammar_after_other_intricate_ones():
    properties = costly_strings(10) | {"abc": TEXT | {"pattern": "^.{300}$", "maxLength": 200}}
    assert "fuel" in llg.problem_of(
        grammar(Constraint(schema={"properties": properties}), None, False)
    )


def meets_a_dead_end(start, text):
    matcher = start.deep_copy()
    for byte in text.encode() + b" " * 30:
        if not matcher.try_consume_tokens([byte]):
            break
        matcher.compute_bitmask()
    return matcher.is_error()


def test_a_part_that_nothing_fits_is_left_out_after_hundreds_that_need_a_check():
    sound = {f"k{n}": TEXT | {"pattern": "^x+$", "maxLength": n + 1} for n in range(400)}
    properties = sound | {"abc": TEXT | {"pattern": "^x$", "minLength": 2}}
    assert not meets_a_dead_end(compiled({"properties": properties}), '{"abc":')


def test_thousands_of_parts_that_need_a_check_are_served():
    sound = {f"k{n}": TEXT | {"pattern": "^x+$", "maxLength": n + 1} for n in range(2500)}
    start = compiled({"properties": sound})
    assert takes(start, '{"k2499":"xx"}') and not meets_a_dead_end(start, '{"abc":')


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the search for such is bounded")
def test_a_part_that_nothing_fits_is_left_out_after_thousands_that_need_a_check():
    sound = {f"k{n}": TEXT | {"pattern": "^x+$", "maxLength": n + 1} for n in range(2500)}
    properties = sound | {"abc": TEXT | {"pattern": "^x$", "minLength": 2}}
    assert not meets_a_dead_end(compiled({"properties": properties}), '{"abc":')


def test_a_schema_whose_patterns_no_key_fits_in_pairs_is_served():
    patterns = {f"_{end}$": TEXT for end in ("id", "url", "at", "count", "name")}
    named = dict.fromkeys(("title", "body", "author", "status"), TEXT)
    start = compiled({"properties": named, "patternProperties": patterns})
    assert takes(start, '{"title":"a","user_id":"b"}')


def test_a_value_may_begin_in_thousands_of_ways():
    kinds = [closed(["kind"], kind={"const": f"k{n}"}) for n in range(2500)]
    assert takes(compiled({"anyOf": kinds}), '{"kind":"k2499"}')


NUMBER = {"type": "number"}


@pytest.mark.parametrize(
    ("schema", "text", "right"),
    [
        (WHOLE | {"multipleOf": 500000000}, "100000000", False),
        (WHOLE | {"enum": [4]}, "4.0", False),
        (NUMBER | {"minimum": 0}, "0.5e-3", True),
        (NUMBER | {"exclusiveMinimum": 0}, "0.50", True),
        (NUMBER | {"exclusiveMinimum": 0, "multipleOf": 0.25}, "0.5", True),
        (TEXT | {"pattern": r"^[a-z\s-']+$"}, '"a-b"', True),
    ],
)
def test_a_mask_takes_just_what_is_valid(schema, text, right):
    assert takes(compiled(schema), text) == right


def test_an_answer_may_end_with_a_line_break_after_a_call():
    matcher = compiled(None, "hermes", functions=(Function("f", closed()),), must_call=True)
    assert takes(matcher, '<tool_call>{"name": "f", "arguments": {}}</tool_call>\n')


def test_a_tool_that_is_not_strict_may_have_any_step():
    loose = Function("f", closed(a=NUMBER | {"multipleOf": 0.07}))
    compiled(None, "hermes", functions=(loose,), must_call=True)


@pytest.mark.parametrize("how", [{"must_call": True}, {}])
@pytest.mark.parametrize(
    ("call_format", "call", "end"),
    [
        ("hermes", '<tool_call>{"name": "f", "arguments": {}}</tool_call>', ""),
        ("mistral_args", "[TOOL_CALLS]f[ARGS]{}", ""),
        ("mistral", '[TOOL_CALLS][{"name": "f", "arguments": {}}', "]"),
    ],
)
def test_white_space_after_a_call_commits_to_no_other(call_format, call, end, how):
    functions = (Function("f", closed(), strict=True),)
    matcher = compiled(None, call_format, functions=functions, **how)
    assert takes(matcher, call + end) and takes(matcher, f"{call}\n{end}")
    assert end or takes(matcher, f"{call}\n{call}")


def test_a_hyphen_after_white_space_in_a_class_is_itself():
    pattern = r"^[a-z\s-']+[\\s-u]$"
    matcher = compiled(TEXT | {"pattern": pattern})
    for text, right in {"o'b-c dt": True, "a\\": True, "a&t": False, "a-": False}.items():
        assert takes(matcher, json.dumps(text)) == matches(pattern, text) == right
