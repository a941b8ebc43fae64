"""Reads a JSON Schema into shapes: all that one value must satisfy at once.

- A keyword that is malformed or cannot be enforced is refused, or in a lenient schema left out.
  A keyword that neither JSON Schema nor a popular schema library knows is a note.
- `$ref` and `allOf` add nodes to a shape, and `anyOf` and `oneOf` add choices that are still open.
- OpenAPI's `nullable` is a choice between null and all the rest of its schema.
"""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Annotated, Any, Literal, get_args
from urllib.parse import unquote, urljoin

from msgspec import Meta, ValidationError, convert

from ringserve.gateway.api.grammar import patterns
from ringserve.gateway.api.grammar.formats import UNENFORCED_FORMATS
from ringserve.gateway.api.grammar.rules import Rules, SchemaError

Schema = dict[str, Any] | bool
Node = dict[str, Any]
"""One schema's own keywords, checked."""

_Type = Literal["null", "boolean", "integer", "number", "string", "array", "object"]
_Count = Annotated[float, Meta(ge=0, multiple_of=1)]
_Schemas = Annotated[list[Schema], Meta(min_length=1)]
_APPLICATORS: dict[str, Any] = {"$ref": str} | dict.fromkeys(("allOf", "anyOf", "oneOf"), _Schemas)
_COUNTS = [end + what for end in ("min", "max") for what in ("Length", "Items", "Properties")]
_PYDANTIC = {
    "ge": "minimum",
    "gt": "exclusiveMinimum",
    "le": "maximum",
    "lt": "exclusiveMaximum",
    "multiple_of": "multipleOf",
}
"""It writes bounds under its own names if a validator comes before them."""
_WIDTHS = {
    **{
        f"int{n}": {"minimum": -(1 << n - 1), "exclusiveMaximum": 1 << n - 1}
        for n in (8, 16, 32, 64)
    },
    **{f"uint{n}": {"minimum": 0, "exclusiveMaximum": 1 << n} for n in (8, 16, 32, 64)},
}
"""The `format`s of numbers."""
_KEYWORDS: dict[str, Any] = {
    **_APPLICATORS,
    **dict.fromkeys(_COUNTS, _Count),
    **dict.fromkeys(("minimum", "maximum", *_PYDANTIC), int | float),
    **dict.fromkeys(("exclusiveMinimum", "exclusiveMaximum"), int | float | bool),
    **dict.fromkeys(("properties", "patternProperties"), dict[str, Schema]),
    **dict.fromkeys(("additionalProperties", "propertyNames", "additionalItems"), Schema),
    **dict.fromkeys(("pattern", "format", "contentEncoding"), str),
    "type": _Type | list[_Type],
    "enum": list[Any],
    "const": Any,
    **dict.fromkeys(("multipleOf", "multiple_of"), Annotated[float, Meta(gt=0)]),
    "nullable": bool,
    "items": Schema | list[Schema],
    "prefixItems": list[Schema],
    "required": list[str],
}
_UNENFORCED = frozenset(
    """
    not if contains uniqueItems dependencies dependentRequired dependentSchemas unevaluatedItems
    unevaluatedProperties $dynamicRef $recursiveRef contentSchema disallow divisibleBy extends
    formatMinimum formatMaximum formatExclusiveMinimum formatExclusiveMaximum
    decimal_places max_digits
    """.split()  # noqa: SIM905
)
_NEVER: Node = {"type": []}
_NULL: Node = {"type": ["null"]}
_NOT_NULL: Node = {"type": [kind for kind in get_args(_Type) if kind != "null"]}
_TYPE_OF = {type(None): "null", bool: "boolean", str: "string", list: "array", dict: "object"}


@dataclass(frozen=True, slots=True)
class Shape:
    """Nodes that all hold, and choices of which one branch holds."""

    nodes: list[Node] = field(default_factory=list)
    choices: list[tuple[str, list[Schema]]] = field(default_factory=list)
    seen: set[int] = field(default_factory=set)
    """The schemas that are in it, so that references may run in a circle."""

    @property
    def key(self) -> tuple[int, ...]:
        return *map(id, self.nodes), *(id(branches) for _, branches in self.choices)

    def all(self, keyword: str) -> list[Any]:
        return [node[keyword] for node in self.nodes if keyword in node]

    def bounds(self, what: str) -> tuple[int, int | None]:
        """The least and most `Length`, `Items` or `Properties`. No answer has 2**22 of any."""
        most = min(self.all("max" + what), default=1 << 22)
        return int(max(self.all("min" + what), default=0)), int(most) if most < 1 << 22 else None

    def types(self) -> list[str]:
        """Wherever `number` is among them, so is `integer`."""
        kinds = list(get_args(_Type))
        for named in self.all("type"):
            kinds = [k for k in kinds if k in named or (k == "integer" and "number" in named)]
        return kinds

    def values(self) -> list[Any] | None:
        """The only values that it allows, if it lists them."""
        lists = self.all("enum") + [[value] for value in self.all("const")]
        if not lists:
            return None
        kinds = self.types()
        others = [set(map(_identity, values)) for values in lists[1:]]
        return [
            value
            for value in lists[0]
            if type_of(value) in kinds and all(_identity(value) in each for each in others)
        ]

    def required(self) -> list[str]:
        return list(dict.fromkeys(name for names in self.all("required") for name in names))


class Reader:
    """Reads the parts of one schema."""

    def __init__(self, rules: Rules, root: dict[str, Any], lenient: bool) -> None:
        self._rules = rules
        self._bases: dict[int, str] = {}
        """By a schema's `id`, the address that its `$ref` is relative to."""
        self._addressed: dict[str, Schema] = {"": root}
        self._index(root, "")
        self._lenient = lenient
        self._read: dict[int, tuple[Schema, Node, Node]] = {}
        """By a schema's `id`: itself, which keeps that taken, its node and its applicators."""

    @contextmanager
    def if_possible(self) -> Iterator[None]:
        """Leave out what the block cannot enforce, if the schema is lenient."""
        try:
            yield
        except SchemaError:
            if not self._lenient:
                raise

    def shape(self, schemas: Iterable[Schema], base: Shape | None = None) -> Shape:
        shape = Shape([*base.nodes], [*base.choices], {*base.seen}) if base else Shape()
        for schema in schemas:
            self._add(shape, schema)
        return shape

    def branches(self, shape: Shape) -> list[Shape]:
        """The shape with its first choice made, in each way."""
        rest = Shape(shape.nodes, shape.choices[1:], shape.seen)
        return [self.shape([branch], rest) for branch in shape.choices[0][1]]

    def member(self, shape: Shape, name: str) -> Shape:
        """The shape of an object's value under this key."""
        matching = set()
        for table in shape.all("patternProperties"):
            self._rules.spend(len(table))
            matching |= {pattern for pattern in table if patterns.matches(pattern, name)}
        return self.member_matching(shape, matching, name)

    def member_matching(self, shape: Shape, matching: set[str], name: str | None = None) -> Shape:
        """The shape of a value whose key matches just these `patternProperties`."""
        schemas = []
        for node in shape.nodes:
            own = [each for p, each in node.get("patternProperties", {}).items() if p in matching]
            if name in node.get("properties", ()):
                own.append(node["properties"][name])
            schemas += own or [node.get("additionalProperties", True)]
        return self.shape(schemas)

    def exclusive(self, branches: list[Shape]) -> list[Shape]:
        """A `oneOf` is an `anyOf` if no value can match two of its branches.

        OpenAPI's schemas often make each branch nullable. Null is then not valid, and is left out.
        """
        if sum(not self._disjoint(branch, Shape([_NULL]), 0) for branch in branches) > 1:
            branches = [self.shape([_NOT_NULL], branch) for branch in branches]
        listed = [branch.values() for branch in branches]
        values = [_identity(value) for each in listed for value in each or ()]
        if None not in listed and len(values) == len(set(values)):
            return branches
        with self.if_possible():
            for index, branch in enumerate(branches):
                if not all(self._disjoint(branch, other, 4) for other in branches[:index]):
                    raise SchemaError("the branches of a `oneOf` may overlap; use `anyOf`")
        return branches

    def _disjoint(self, one: Shape, other: Shape, depth: int) -> bool:
        self._rules.spend()
        if one.choices:
            return all(self._disjoint(other, branch, depth) for branch in self.branches(one))
        if other.choices:
            return self._disjoint(other, one, depth)
        both = Shape(one.nodes + other.nodes)
        if not both.types() or both.values() == []:
            return True
        return (depth > 0 and both.types() == ["object"]) and any(
            self._disjoint(self.member(one, name), self.member(other, name), depth - 1)
            for name in both.required()
        )

    def _add(self, shape: Shape, schema: Schema) -> None:
        self._rules.spend()
        if schema is False:
            shape.nodes.append(_NEVER)
        if isinstance(schema, bool) or id(schema) in shape.seen:
            return
        shape.seen.add(id(schema))
        if id(schema) not in self._read:
            self._read[id(schema)] = schema, *self._split(schema)
        _, node, applicators = self._read[id(schema)]
        if node:
            shape.nodes.append(node)
        shape.choices.extend(pair for pair in applicators.items() if pair[0] in ("anyOf", "oneOf"))
        for part in applicators.get("allOf", ()):
            self._add(shape, part)
        if "$ref" in applicators:
            with self.if_possible():
                self._add(shape, self._resolve(self._bases[id(schema)], applicators["$ref"]))

    def _split(self, schema: dict[str, Any]) -> tuple[Node, Node]:
        """A schema's own node, and its applicators. Libraries' words become standard ones here."""
        if schema.get("nullable") is True:
            rest = schema | {"nullable": False}
            self._bases[id(rest)] = self._bases[id(schema)]
            return {}, {"anyOf": [rest, {"type": "null"}]}
        if schema.get("not") == {} or schema.get("not") is True:
            return _NEVER, {}
        node = self._checked(schema)
        node.pop("nullable", None)
        applicators = {name: node.pop(name) for name in _APPLICATORS if name in node}
        implied = [{ours: node.pop(theirs)} for theirs, ours in _PYDANTIC.items() if theirs in node]
        implied += [_WIDTHS[node["format"]]] if node.get("format") in _WIDTHS else []
        return node, applicators | {"allOf": [*applicators.get("allOf", ()), *implied]}

    def _checked(self, schema: dict[str, Any]) -> Node:
        node = {}
        for name, value in schema.items():
            with self.if_possible():
                if name in _UNENFORCED and (name, value) != ("uniqueItems", False):
                    raise SchemaError(f"`{name}` is not supported")
                if name in _KEYWORDS:
                    try:
                        convert(value, _KEYWORDS[name])
                    except ValidationError as error:
                        raise SchemaError(f"`{name}` is malformed: {error}") from None
                    if name == "format" and value in UNENFORCED_FORMATS:
                        raise SchemaError(f"the `format` {value} is not supported")
                    node[name] = value
        with self.if_possible():
            try:
                for pattern in node.get("patternProperties", ()):
                    patterns.translate(self._rules, pattern)
            except SchemaError:
                # Without its patterns, nothing tells which keys are additional.
                node = node | {"patternProperties": {}, "additionalProperties": {}}
                raise
        return _modern(node)

    def _resolve(self, base: str, reference: str) -> Schema:
        address, _, fragment = reference.partition("#")
        address, fragment = _joined(base, address), unquote(fragment)
        is_anchor = fragment and not fragment.startswith("/")
        target: Any = self._addressed.get(f"{address}#{fragment}" if is_anchor else address)
        try:
            for step in fragment.split("/")[1:]:
                key = step.replace("~1", "/").replace("~0", "~")
                target = target[int(key) if isinstance(target, list) else key]
        except (LookupError, TypeError, ValueError):
            target = None
        if not isinstance(target, dict | bool):
            raise SchemaError(f"the `$ref` {reference} is not in this schema")
        return target

    def _index(self, value: Any, base: str) -> None:
        if isinstance(value, dict):
            if isinstance(name := value.get("$id"), str):
                address, _, fragment = name.partition("#")
                base = _joined(base, address)
                self._addressed.setdefault(f"{base}#{fragment}" if fragment else base, value)
            if isinstance(anchor := value.get("$anchor"), str):
                self._addressed.setdefault(f"{base}#{anchor}", value)
            self._bases[id(value)] = base
        for child in value.values() if isinstance(value, dict) else value:
            if isinstance(child, dict | list):
                self._rules.spend()
                self._index(child, base)


def _joined(base: str, address: str) -> str:
    try:
        return urljoin(base, address)
    except ValueError:
        return address


def type_of(value: Any) -> str:
    return _TYPE_OF.get(type(value)) or ("number" if value % 1 else "integer")


def _identity(value: Any) -> object:
    """Equal for values that JSON Schema calls equal. In Python, `True` would equal 1."""
    if isinstance(value, dict):
        return frozenset((name, _identity(each)) for name, each in value.items())
    return tuple(map(_identity, value)) if isinstance(value, list) else (type_of(value), value)


def _modern(node: Node) -> Node:
    """Put the forms of older drafts into today's."""
    if isinstance(node.get("type"), str):
        node["type"] = [node["type"]]
    if isinstance(node.get("items"), list):
        node["prefixItems"] = node["items"]
        node["items"] = node.get("additionalItems", True)
    for bound, flag in (("minimum", "exclusiveMinimum"), ("maximum", "exclusiveMaximum")):
        if isinstance(node.get(flag), bool) and node.pop(flag) and bound in node:
            node[flag] = node.pop(bound)
    return node
