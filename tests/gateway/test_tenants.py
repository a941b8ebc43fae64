"""API keys, and each tenant's share of memory."""

from contextlib import suppress

import pytest

from ringserve.api.errors import ApiError
from ringserve.errors import RingserveError
from ringserve.gateway.tenants import ApiKeys, Budget
from ringserve.protocol.sessions import Share


def keys_from(tmp_path, data):
    (tmp_path / "keys.toml").write_bytes(data)
    return ApiKeys(tmp_path / "keys.toml")


def test_keys_as_people_save_them(tmp_path):
    keys = keys_from(tmp_path, b'\xef\xbb\xbf# ours\r\nann = "k1 "\r\n"b b" = ["k2", "k3"]\r\n')
    headers = b"Bearer k1", b"bearer  k2 ", b"Bearer k3"
    assert [keys.tenant(header) for header in headers] == ["ann", "b b", "b b"]
    for header in (b"", b"Bearer", b"Bearer k", b"Basic k1", b"k1"):
        with pytest.raises(ApiError):
            keys.tenant(header)


def test_a_tenant_s_table_gives_its_weight_and_limits(tmp_path):
    table = b'[bob]\nkey = ["k2", "k3"]\nweight = 3\nsessions = 20\ncache_rows = 9000\n'
    keys = keys_from(tmp_path, b'ann = "k1"\ncy = {key = "k4", monitor = true}\n' + table)
    assert keys.tenant(b"Bearer k3") == "bob" and keys.monitors == {"cy"}
    assert keys.shares == {"ann": Share(), "bob": Share(3, 20, 9000), "cy": Share()}


@pytest.mark.parametrize(
    "data",
    [
        b'[a]\nkey = "secret"\nweight = 0',
        b'[a]\nkey = "secret"\nwieght = 2',
        b"[a]\nweight = 2",
        b'"(ringserve)" = "secret"',
        b'[a]\nkey = "k"\nsessions = "secret"',
        b"",
        b"a = secret",
        b'a = ""',
        b"a = 5",
        b'a = "secret"\nb = "secret"',
        b'[a]\nb = "secret"',
    ],
)
def test_a_bad_file_is_refused_without_quoting_a_key(tmp_path, data):
    with pytest.raises(RingserveError, match=r"keys\.toml") as caught:
        keys_from(tmp_path, data)
    assert "secret" not in str(caught.value)


def test_a_half_saved_or_missing_file_changes_nothing(tmp_path):
    keys, path = keys_from(tmp_path, b'a = "old"'), tmp_path / "keys.toml"
    for damage in (lambda: path.write_text('a = "ne'), lambda: path.write_text(""), path.unlink):
        damage()
        keys.refresh()
        assert keys.tenant(b"Bearer old") == "a"
    path.write_text('a = "new"')
    keys.refresh()
    assert keys.tenant(b"Bearer new") == "a"
    with pytest.raises(ApiError):
        keys.tenant(b"Bearer old")


def test_floods_leave_room_for_the_next_tenant():
    budget, held = Budget(10_000), []
    for tenant in "abc":
        before = budget.used
        with suppress(ApiError):
            while True:
                budget.take(tenant, 10)
        held.append(budget.used - before)
    assert held == [8000, 1600, 320]
    budget.give_back("a", 8000)
    budget.take("c", 1000)
