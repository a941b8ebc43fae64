"""Writes the rules for the JSON values that a schema allows.

Each method returns an expression, or None if no value fits. A part that nothing fits is left out of
the rules around it, so that the model is never led where it cannot go on.
"""

import json
from dataclasses import replace
from itertools import chain, combinations
from typing import Any

from ringserve.gateway.api.grammar import patterns
from ringserve.gateway.api.grammar.formats import FORMATS
from ringserve.gateway.api.grammar.numbers import Span, exactly, number_rule
from ringserve.gateway.api.grammar.objects import Members, object_rule
from ringserve.gateway.api.grammar.rules import Rules, SchemaError, either, times
from ringserve.gateway.api.grammar.schemas import Reader, Schema, Shape, type_of
from ringserve.gateway.api.grammar.spellings import EVERY, NOTHING, any_text, one_of, quoted, texts


def json_rule(rules: Rules, schema: dict[str, Any], *, lenient: bool, also: Schema = True) -> str:
    """`also` holds for the value as a whole, and not where the schema refers to itself."""
    reader = Reader(rules, schema, lenient)
    rule = _Values(rules, reader).value(reader.shape([schema, also]))
    if rule is None:
        raise SchemaError("no value can match it")
    return rule


class _Values:
    """The rules of one schema."""

    def __init__(self, rules: Rules, reader: Reader) -> None:
        self._rules = rules
        self._reader = reader
        self._known: dict[tuple[int, ...], str | None] = {}
        """By a shape's key. It is empty while that shape's rule is being written."""
        self._numbers: dict[tuple[Span, bool], str | None] = {}

    def value(self, shape: Shape) -> str | None:
        key = shape.key
        if key in self._known:
            if self._known[key] == "":  # It holds itself, so it needs a name before it has a body.
                self._known[key] = self._rules.reserve()
            return self._known[key]
        self._known[key] = ""
        known_before = len(self._known)
        options = list(dict.fromkeys(filter(None, self._options(shape))))
        if name := self._known[key]:
            self._rules.define(name, "|".join(options) or NOTHING)
            if not options:
                # The shapes within it were written on trust that something fits it.
                for inner in filter(self._known.get, list(self._known)[known_before:]):
                    del self._known[inner]
        elif options:
            name = options[0] if len(options) == 1 else self._rules.rule("|".join(options))
        self._known[key] = name if options else None
        return self._known[key]

    def _options(self, shape: Shape) -> list[str | None]:
        if shape.choices:
            return list(map(self.value, self._branches(shape)))
        inside = self._text(shape)
        options = [inside and quoted(self._rules, inside)]
        if (values := shape.values()) is not None:
            span = Span.of(shape.nodes)
            return options + [self._constant(shape, span, value) for value in values]
        kinds = shape.types()
        if "null" in kinds:
            options.append('"null"')
        if "boolean" in kinds:
            options += '"true"', '"false"'
        if "integer" in kinds:
            wanted = Span.of(shape.nodes), "number" not in kinds
            if wanted not in self._numbers:
                self._numbers[wanted] = self._number(*wanted)
            options.append(self._numbers[wanted])
        if "array" in kinds:
            options.append(self._array(shape))
        if "object" in kinds:
            options.append(self._object(shape))
        return options

    def _number(self, span: Span, whole: bool) -> str | None:
        with self._reader.if_possible():
            return number_rule(self._rules, span, whole)
        return number_rule(self._rules, replace(span, step=None), whole)

    def _branches(self, shape: Shape) -> list[Shape]:
        branches = self._reader.branches(shape)
        return self._reader.exclusive(branches) if shape.choices[0][0] == "oneOf" else branches

    def _constant(self, shape: Shape, span: Span, value: Any) -> str | None:
        """One of a shape's listed values. Its strings are all in `_text`."""
        kind = type_of(value)
        if kind == "object":
            properties = {name: {"const": each} for name, each in value.items()}
            same = {"properties": properties, "required": [*value], "additionalProperties": False}
            return self._object(self._reader.shape([same], shape))
        if kind == "array":
            items = [{"const": each} for each in value]
            same = {"prefixItems": items, "minItems": len(items), "items": False}
            return self._array(self._reader.shape([same], shape))
        if kind in ("integer", "number"):
            whole = "number" not in shape.types()
            return exactly(self._rules, value, whole) if span.holds(value) else None
        return None if kind == "string" else f'"{json.dumps(value)}"'

    def _text(self, shape: Shape) -> str | None:
        """What may stand between a string's quotes."""
        rules = self._rules
        if shape.choices:
            options = list(filter(None, map(self._text, self._branches(shape))))
            return either(options) if options else None
        least, most = shape.bounds("Length")
        if "string" not in shape.types() or (most is not None and most < least):
            return None
        demands = []
        if (values := shape.values()) is not None:
            fits = range(least, 1 << 32 if most is None else most + 1)
            listed = [value for value in values if isinstance(value, str) and len(value) in fits]
            if not listed:
                return None
            demands.append(f"({texts(rules, listed)})")
        elif least or most is not None:
            demands.append('""' if most == 0 else one_of(rules, EVERY) + times(least, most))
        names = shape.all("format") + shape.all("contentEncoding")
        formats = [FORMATS[name] for name in names if name in FORMATS]
        for pattern in formats + shape.all("pattern"):
            with self._reader.if_possible():
                demands.append(self._pattern(pattern))
        text = "&".join(demands) or any_text(rules)
        may_clash = len(demands) > 1 or not rules.doubtful.isdisjoint(shape.all("pattern"))
        return None if may_clash and rules.is_empty(text) else text

    def _pattern(self, pattern: str) -> str:
        return patterns.translate(self._rules, pattern)

    def _array(self, shape: Shape) -> str | None:
        rules = self._rules
        least, most = shape.bounds("Items")
        # One item for each fixed place, and a last one that stands for all later places.
        fixed = max(map(len, shape.all("prefixItems")), default=0)
        items = []
        for place in range(fixed + 1):
            schemas = (
                node["prefixItems"][place]
                if place < len(node.get("prefixItems", ()))
                else node.get("items", True)
                for node in shape.nodes
            )
            item = None if place == most else self.value(self._reader.shape(schemas))
            if item is None:
                most = place
                break
            items.append(item)
        if most is not None and most < least:
            return None
        comma = rules.mark(",", before=True, after=True)
        options = [] if least else ['"]"']
        if items:
            rest = ""
            if most is None or most > len(items):
                more = times(max(0, least - len(items)), most and most - len(items))
                rest = f"({comma} {items[-1]}){more}"
            for place in range(len(items) - 1, 0, -1):
                rest = rules.rule(f"{comma} {items[place]} {rest}") + "?" * (place >= least)
            options.append(f"{items[0]} {rest} {rules.mark(']', before=True, after=False)}")
        return rules.rule(f"{rules.mark('[', before=False, after=True)} {either(options)}")

    def _object(self, shape: Shape) -> str | None:
        rules, reader = self._rules, self._reader
        required = shape.required()
        names = list(dict.fromkeys(chain(required, *shape.all("properties"))))
        key_shape = reader.shape(shape.all("propertyNames"))
        any_key = self._text(key_shape)
        named = []
        for name in names:
            key = texts(rules, [name]) + (f"&({any_key})" if key_shape.key else "")
            fits = any_key and not (key_shape.key and rules.is_empty(key))
            named.append(self._member(key, reader.member(shape, name)) if fits else None)
        if not all(named[: len(required)]):
            return None
        unnamed = []
        listed = list(dict.fromkeys(chain(*shape.all("patternProperties"))))
        for matching in chain(*(combinations(listed, count) for count in range(3) if any_key)):
            rules.spend(len(listed))
            value = reader.member_matching(shape, set(matching))
            if self.value(value):
                demands = [f"({any_key})"]
                demands += ("~" * (each not in matching) + self._pattern(each) for each in listed)
                demands += [f"~({texts(rules, names)})"] if names else []
                if not ((listed or key_shape.key) and rules.is_empty("&".join(demands))):
                    unnamed.append(self._member("&".join(demands), value))
        members = Members(
            list(filter(None, named[: len(required)])),
            list(filter(None, named[len(required) :])),
            list(filter(None, unnamed)),
            bool(listed) or any(each is not False for each in shape.all("additionalProperties")),
            *shape.bounds("Properties"),
        )
        with reader.if_possible():
            return object_rule(rules, members)
        return object_rule(rules, replace(members, least=len(required) + 1))

    def _member(self, key: str, shape: Shape) -> str | None:
        value = self.value(shape)
        colon = self._rules.mark(":", before=True, after=True)
        return value and f"{quoted(self._rules, key)} {colon} {value}"
