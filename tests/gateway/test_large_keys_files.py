"""A keys file is read in parts, so that a change costs little however many tenants there are."""

import tomllib
from random import Random
from unittest.mock import Mock

import pytest

from ringserve.gateway import tenants
from ringserve.gateway.tenants import ApiKeys, first_keys
from ringserve.system.errors import RingserveError
from ringserve.system.files import SETTLED_LOOKS


@pytest.mark.parametrize("end", ["\n", "\r\n"])
@pytest.mark.parametrize(
    "form",
    [
        'tN = "kN"\n',
        '"tN" = { key = [\n"kN", # one\n]}\n',
        '# N\n[tN]\nkey = "kN"\nweight = 2\n\n',
    ],
)
def test_a_change_parses_only_the_tenants_that_it_touches(tmp_path, monkeypatch, form, end):
    def save(numbers):
        path.write_text("".join(form.replace("N", str(n)) for n in numbers), newline=end)

    path = tmp_path / "keys.toml"
    save(range(1000))
    keys = ApiKeys(path)
    monkeypatch.setattr(tomllib, "loads", loads := Mock(wraps=tomllib.loads))
    save(range(1, 1001))
    for _ in range(SETTLED_LOOKS):
        keys.refresh()
    assert keys.tenant(b"Bearer k1000") == "t1000" and "t0" not in keys.grants
    assert sum(len(call.args[0]) for call in loads.call_args_list) < 200


def test_reading_in_parts_gives_what_reading_the_whole_does(tmp_path):
    def outcome(read):
        try:
            return read()
        except RingserveError as error:
            return str(error)

    lines = ['a = "1"', 'b = "1"', 'b = "2"', 'c.key = "3"', "c.weight = 2", "[d]", "[a]", "#", ""]
    lines += [
        'key = "4"',
        "weight = 3",
        "e = [",
        '"5",',
        "]",
        'f = """',
        '6"""',
        "\ufeff",
        "\r",
        "\f",
    ]
    random, path, valid = Random(0), tmp_path / "keys.toml", 0
    reader = tenants._Reader(path)
    for _ in range(5000):
        data = "\n".join(random.choices(lines, k=random.randint(0, 4))).encode()
        whole = outcome(lambda data=data: tenants._reading(*tenants._parse_file(path, data)))
        assert outcome(lambda data=data: reader.read(data)) == whole, data
        valid += not isinstance(whole, str)
    assert valid > 300


def test_a_key_in_place_of_a_tier_is_not_quoted(tmp_path):
    (path := tmp_path / "keys.toml").write_text('a = { key = "flex", tier = "sk-secret" }')
    with pytest.raises(RingserveError, match="tier") as error:
        first_keys(path)
    assert "secret" not in str(error.value)
