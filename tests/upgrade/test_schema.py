"""Two releases share a cluster during an upgrade, and an operator may go back to the first."""

import json
from typing import Literal

import pytest
from msgspec import defstruct

from ringserve import __version__
from ringserve.host.keeper.handover import MEMORY_FORMAT
from tests.upgrade.schema import LAST, breaches, kept_bytes, schema


def test_since_the_last_release_only_optional_fields_and_messages_were_added():
    last = json.loads(LAST.read_text())
    assert last["version"] != __version__, "raise the version after a release"
    assert breaches(last, schema()) == []


def test_kept_memory_has_the_last_release_s_bytes_or_a_new_format():
    last = json.loads(LAST.read_text())
    assert last["memory"][0] != MEMORY_FORMAT or kept_bytes() == last["kept"]


def link(*fields, name="Inner", more=(), **options):
    inner = defstruct(name, fields, **options)
    kinds = defstruct("Message", [("inner", list[inner])], tag=True)
    for tag in more:
        kinds |= defstruct(tag, [], tag=True)
    return schema({"link": kinds}, {})


A, B = ("a", int), ("b", Literal["x", "y"], "x")


def test_an_optional_field_a_new_message_and_a_renamed_class_pass():
    assert not breaches(link(A, B), link(A, B, ("c", str, ""), name="Other", more=["New"]))


@pytest.mark.parametrize(
    ("old", "new", "words"),
    [
        (link(A, B), link(A), "Inner.b was"),
        (link(A, B), link(A, ("c", int), B), "Inner.c is new, and has no default"),
        (link(A, B), link(("a", float), B), "Inner.a was int, and is float"),
        (link(A, B), link(("a", int, 0), B), "Inner.a was"),
        (link(A, B), link(A, ("b", Literal["x", "y"], "y")), "Inner.b was 'x', and is 'y'"),
        (link(A, B), link(A, ("b", Literal["x", "y", "z"], "x")), "Inner.b was"),
        (link(A, B), link(A, B, array_like=True), "the encoding"),
        (link(A, more=["Old"]), link(A), "Old from link"),
        (link(A, B, array_like=True), link(A, ("c", int, 0), B, array_like=True), "their places"),
        (link(A, name="Pin"), link(A, B, name="Pin"), "would ignore it"),
    ],
)
def test_any_other_change_is_named(old, new, words):
    (breach,) = breaches(old, new)
    assert words in breach
