"""A plan's text costs little to refuse, and no slip in its URL gets a secret quoted."""

import tracemalloc

import pytest

from ringserve.backends.interface import ModelError
from ringserve.protocol.plan.parse import parse_toml
from ringserve.protocol.plan.url import is_url, public
from ringserve.protocol.plan.values import PlanError


@pytest.mark.parametrize(
    "text",
    [
        ".".join(["a"] * 3000) + " = 1",
        " . ".join(['"a\\""', "'.'", "b"] * 1000) + " = 1",
        "[" + ".".join(["a"] * 3000) + "]",
        "a = " + "[" * 400 + "]" * 400,
    ],
    ids=["key", "quoted key", "table", "array"],
)
def test_deep_nesting_is_refused_before_it_takes_memory(text):
    tracemalloc.start()
    try:
        with pytest.raises(PlanError, match="nested too deeply"):
            parse_toml(text)
        assert tracemalloc.get_traced_memory()[1] < 1 << 20
    finally:
        tracemalloc.stop()


def test_a_long_line_of_dotted_names_is_no_deep_key():
    stages = ", ".join(f'{{ host = "h{n}.rack.example.com", x = 0.5 }}' for n in range(1000))
    assert len(parse_toml(f"stages = [{stages}]")["stages"]) == 1000


@pytest.mark.parametrize(
    "url",
    [
        "'http://me:zebra@host/v7'",
        '"s3://k:zebra@b/v7"',
        "s3:/KEY:a/zebra@b/v7",
        "http:/zebra@host",
    ],
)
def test_a_mistyped_url_is_refused_and_not_quoted_as_a_folder(url):
    with pytest.raises(ModelError, match="is malformed") as refusal:
        public(url)
    assert "zebra" not in str(refusal.value)


@pytest.mark.parametrize("folder", ["/models/v7@12:30", "runs/a:b/step@3", "(old) v7", "./s3:/x@y"])
def test_an_odd_folder_is_still_a_folder(folder):
    assert not is_url(folder)


def test_many_keys_that_are_each_shallow_enough_are_refused_unparsed():
    text = "".join(f"k{n}{'.a' * 30} = 1\n" for n in range(10_000))
    with pytest.raises(PlanError, match="dots and opening brackets"):
        parse_toml(text)
