"""What schema libraries write is honoured, or refused by name.

Each schema in library-schemas.json is a library's own output for an object with one field, `v`.
It has a verdict for each of the file's values: `y` or `n` where the library's validator and
`jsonschema` agree, and `?` where the library's schema differs from what it checks.
"""

import json
from pathlib import Path

import pytest
from msgspec.json import encode

pytest.importorskip("llguidance")

from ringserve.backends.interface import PromptError
from ringserve.backends.sampling import matcher as llg
from ringserve.gateway.api.constraints import Constraint, Function
from ringserve.gateway.api.grammar.answers import write
from tests.api.grammars import BYTES, TEXT, WHOLE, closed, takes

STORED = json.loads(Path(__file__).with_name("library-schemas.json").read_bytes())
LIBRARIES = sorted({case["from"].partition(":")[0] for case in STORED["cases"]})


def compiled(schema=None, call_format=None, **more):
    text = write(encode(Constraint(schema=schema, **more)), call_format, False)
    return llg.compiled(BYTES, text)


@pytest.mark.parametrize("library", LIBRARIES)
def test_a_library_s_schemas_are_honoured_or_refused_by_name(library):
    for case in (each for each in STORED["cases"] if each["from"].startswith(f"{library}:")):
        if "refused" in case:
            with pytest.raises(PromptError, match=case["refused"]):
                compiled(case["schema"])
            continue
        matcher = compiled(case["schema"])
        for value, verdict in zip(STORED["values"], case["verdicts"], strict=True):
            taken = takes(matcher, json.dumps({"v": value}))
            assert verdict in ("?", "y" if taken else "n"), (case["from"], value)


NULLABLE = {"nullable": True}


@pytest.mark.parametrize(
    ("schema", "right", "wrong"),
    [
        (WHOLE | NULLABLE, [None, 1], ["a"]),
        (WHOLE | {"nullable": False}, [1], [None]),
        ({"allOf": [WHOLE | NULLABLE, WHOLE]}, [1], [None]),
        ({"oneOf": [WHOLE, TEXT]} | NULLABLE, [None, 1, "a"], [True]),
        ({"oneOf": [WHOLE | NULLABLE, TEXT]}, [None, 1, "a"], [True]),
        ({"oneOf": [WHOLE | NULLABLE, TEXT | NULLABLE]}, [1, "a"], [None]),
        ({"oneOf": [WHOLE | NULLABLE, TEXT | NULLABLE]} | NULLABLE, [None, 1, "a"], [True]),
        (closed(a={"$ref": "#"}) | NULLABLE, [None, {"a": {"a": None}}], [{"a": 1}]),
        (closed(["nullable"], nullable={"const": NULLABLE}), [{"nullable": NULLABLE}], [None]),
        (closed(a={"not": {}}, b={"not": True}), [{}], [{"a": 1}, {"b": 1}]),
        (WHOLE | {"format": "int32"}, [-(2**31), 2**31 - 1], [2**31, -(2**31) - 1]),
        (WHOLE | {"format": "uint8", "maximum": 300}, [0, 255], [-1, 256]),
        (TEXT | {"format": "base64url"}, ["_-8", "_-8="], ["a", "+/8="]),
        (TEXT | {"format": "json-pointer"}, ["", "/a~1b/0"], ["a", "/~2"]),
        (TEXT | {"format": "uri-reference"}, ["", "../a?b#c", "//h/a", "a:b"], ["1:b", "a b"]),
        (TEXT | {"format": "ipvanyinterface"}, ["::1/128", "1.2.3.4/8"], ["1.2.3.4/33"]),
        (TEXT | {"format": "a person's name"}, ["Ada"], [1]),
    ],
)
def test_words_from_beyond_the_standard(schema, right, wrong):
    matcher = compiled(schema)
    assert [takes(matcher, json.dumps(each)) for each in right + wrong] == (
        [True] * len(right) + [False] * len(wrong)
    )


def test_branches_that_share_more_than_null_overlap():
    with pytest.raises(PromptError, match="oneOf"):
        compiled({"oneOf": [WHOLE | NULLABLE, {"type": "number"} | NULLABLE]})


@pytest.mark.parametrize("strict", [False, True])
def test_a_tool_s_fields_may_be_null_but_not_its_arguments(strict):
    tool = Function("f", closed(["a"], a=WHOLE | NULLABLE) | NULLABLE, strict)
    matcher = compiled(None, "mistral_args", functions=(tool,), must_call=True)
    assert takes(matcher, '[TOOL_CALLS]f[ARGS]{"a": null}')
    assert not takes(matcher, "[TOOL_CALLS]f[ARGS]null")
