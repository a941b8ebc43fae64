"""API keys, and each tenant's share of memory."""

import os
import threading
from contextlib import suppress
from pathlib import Path
from unittest.mock import Mock

import pytest

from ringserve.api.errors import ApiError
from ringserve.errors import RingserveError
from ringserve.files import LIKELY_WRITER_S, LOOK_S, SETTLED_LOOKS, WRITER_S, keep_reading
from ringserve.gateway.tenants import ApiKeys, Budget
from ringserve.proof.local import HANG_S
from ringserve.protocol.sessions import Share
from ringserve.web import https
from tests.certificates import certificate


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


def look(watched, times=SETTLED_LOOKS):
    for _ in range(times):
        watched.refresh()


def test_a_half_saved_or_missing_file_changes_nothing(tmp_path):
    keys, path = keys_from(tmp_path, b'b = "k"\na = "old"'), tmp_path / "keys.toml"
    for valid_so_far in ("", 'b = "k"\n'):
        path.write_text(valid_so_far)
        look(keys, SETTLED_LOOKS - 1)
        assert keys.tenant(b"Bearer old") == "a"
    for broken in ('a = "ne', "a = " + "[" * 600, None):
        path.write_text(broken) if broken else path.unlink()
        look(keys, 3 * SETTLED_LOOKS)
        assert keys.tenant(b"Bearer old") == "a"
    path.write_text('a = "new"')
    look(keys)
    assert keys.tenant(b"Bearer new") == "a"
    with pytest.raises(ApiError):
        keys.tenant(b"Bearer old")


@pytest.mark.parametrize("left", ["", '# a = "leaked"\n'])
def test_removing_the_only_key_revokes_it(tmp_path, left):
    keys = keys_from(tmp_path, b'a = "leaked"')
    (tmp_path / "keys.toml").write_text(left)
    look(keys)
    with pytest.raises(ApiError):
        keys.tenant(b"Bearer leaked")


def test_no_error_ends_the_rereading_of_a_file():
    errors, again = [RecursionError()], threading.Event()

    def read():
        if errors:
            raise errors.pop()
        again.set()
        threading.Event().wait()

    keep_reading(read, 0)
    assert again.wait(HANG_S)


def test_a_certificate_is_taken_once_it_has_settled_and_in_spite_of_a_failed_read(
    tmp_path, monkeypatch
):
    def save():
        issued = certificate()
        (tmp_path / "pem").write_text(issued.key + issued.chain)

    def fail():
        raise RingserveError("too many open files")

    save()
    current = https._Certificate(tmp_path / "pem", None)
    old = current.context
    save()
    look(current, SETTLED_LOOKS - 1)
    with monkeypatch.context() as patch:
        patch.setattr(current, "_read", fail)
        look(current)
    assert current.context is old
    look(current)
    assert current.context is not old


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


@pytest.fixture(params=["owner", "reader"])
def either_user(request, monkeypatch):
    """Linux gives a lease only to a file's owner."""
    if request.param == "reader":
        monkeypatch.setattr("fcntl.fcntl", Mock(side_effect=PermissionError))


@pytest.mark.usefixtures("either_user")
@pytest.mark.parametrize("is_new", [False, True])
def test_a_file_that_is_still_open_for_writing_changes_nothing(tmp_path, is_new):
    keys = keys_from(tmp_path, b'a = "old"')
    if is_new:
        (tmp_path / "keys.toml").unlink()
    with (tmp_path / "keys.toml").open("w") as file:
        look(keys, 3 * SETTLED_LOOKS)
        assert keys.tenant(b"Bearer old") == "a"
        file.write('a = "new"')
    look(keys)
    assert keys.tenant(b"Bearer new") == "a"


@pytest.mark.usefixtures("either_user")
def test_no_gateway_s_read_hides_a_new_file_s_writer_from_another(tmp_path):
    path = tmp_path / "keys.toml"
    gateways = [keys_from(tmp_path, b'a = "old"'), ApiKeys(path), ApiKeys(path)]
    path.unlink()
    with path.open("w"):
        for keys in gateways * 3 * SETTLED_LOOKS:
            keys.refresh()
        assert [keys.tenant(b"Bearer old") for keys in gateways] == ["a"] * 3


@pytest.mark.parametrize("written", ["", 'b = "half"'])
@pytest.mark.parametrize("truncates_first", [False, True])
def test_readers_whose_opens_are_merged_hide_no_writer(
    tmp_path, monkeypatch, written, truncates_first
):
    monkeypatch.setattr("fcntl.fcntl", Mock(side_effect=PermissionError))
    keys, path = keys_from(tmp_path, b'a = "old"'), tmp_path / "keys.toml"
    early = path.open()  # Its close is one too many, as is that of a reader whose open was merged.
    path.open("a").close()
    if truncates_first:
        os.truncate(path, 0)
    with path.open("a" if truncates_first else "w") as file:
        print(written, end="", file=file, flush=True)
        look(keys, 2 * truncates_first)
        early.close()
        look(keys, 3 * SETTLED_LOOKS)
        assert keys.tenant(b"Bearer old") == "a"
    look(keys)
    with pytest.raises(ApiError):
        keys.tenant(b"Bearer old")


READER_STAYS = pytest.mark.xfail(strict=True, reason="an open does not say whether it is to write")


@pytest.mark.parametrize(
    ("open_s", "closes", "within_s"),
    [
        (0.5, True, 1),
        (0, True, LIKELY_WRITER_S + 1),
        pytest.param(0.5, False, 1, marks=READER_STAYS),
    ],
)
def test_a_file_that_is_emptied_beside_a_reader_revokes(
    tmp_path, monkeypatch, open_s, closes, within_s
):
    monkeypatch.setattr("fcntl.fcntl", Mock(side_effect=PermissionError))
    keys, path = keys_from(tmp_path, b'a = "old"'), tmp_path / "keys.toml"
    with path.open() as reader:
        look(keys, round(open_s / LOOK_S))
        os.truncate(path, 0)
        look(keys, 3)
        if closes:
            reader.close()
        look(keys, round(within_s / LOOK_S))
        with pytest.raises(ApiError):
            keys.tenant(b"Bearer old")


def test_a_new_file_s_writer_is_waited_for_though_it_sets_the_mode(tmp_path, monkeypatch):
    monkeypatch.setattr("fcntl.fcntl", Mock(side_effect=PermissionError))
    keys, path = keys_from(tmp_path, b'a = "old"'), tmp_path / "keys.toml"
    path.unlink()
    with path.open("w"):
        path.read_bytes()
        while (found := path.stat()).st_ctime_ns == found.st_mtime_ns:
            path.chmod(0o644)
        look(keys, 3 * SETTLED_LOOKS)
        assert keys.tenant(b"Bearer old") == "a"


SECOND_WRITER = pytest.mark.xfail(strict=True, raises=ApiError, reason="a close names no opener")


@pytest.mark.parametrize("other", ["r", pytest.param("a", marks=SECOND_WRITER)])
def test_no_other_program_hides_the_writer_of_another_user_s_file(tmp_path, monkeypatch, other):
    monkeypatch.setattr("fcntl.fcntl", Mock(side_effect=PermissionError))
    keys, path = keys_from(tmp_path, b'a = "old"'), tmp_path / "keys.toml"
    path.unlink()
    with path.open("w"):
        path.open(other).close()
        look(keys, 3 * SETTLED_LOOKS)
        assert keys.tenant(b"Bearer old") == "a"


@pytest.mark.usefixtures("either_user")
@pytest.mark.parametrize("way", ["truncate", "rename", "link", "touch", "hard link"])
def test_a_revocation_with_no_writer_left_counts_at_once(tmp_path, way):
    keys = keys_from(tmp_path, b'a = "old"')
    path, new = tmp_path / "keys.toml", tmp_path / "new"
    if way == "truncate":
        os.truncate(path, 0)
        look(keys)
    elif way in ("touch", "hard link"):
        path.unlink()
        new.touch()
        path.touch() if way == "touch" else os.link(new, path)
        look(keys)
    else:
        (tmp_path / "empty").touch()
        (os.link if way == "rename" else os.symlink)(tmp_path / "empty", new)
        with path.open("w"):
            look(keys)
            new.replace(path)
            look(keys)
    with pytest.raises(ApiError):
        keys.tenant(b"Bearer old")


@pytest.mark.usefixtures("either_user")
@pytest.mark.parametrize(("written", "key"), [('a = "new"', b"new"), ("", b"old")])
def test_a_writer_that_never_closes_the_file_delays_only_an_empty_one_for_good(
    tmp_path, written, key
):
    keys = keys_from(tmp_path, b'a = "old"')
    with (tmp_path / "keys.toml").open("w") as file:
        print(written, end="", file=file, flush=True)
        look(keys, round(WRITER_S / LOOK_S) + SETTLED_LOOKS)
        assert keys.tenant(b"Bearer " + key) == "a"


@pytest.mark.xfail(strict=True, reason="it looks just like the removal of the only tenant's key")
def test_a_file_that_a_failed_command_left_empty_changes_nothing(tmp_path):
    keys = keys_from(tmp_path, b'a = "old"')
    (tmp_path / "keys.toml").write_bytes(b"")
    look(keys)
    assert keys.tenant(b"Bearer old") == "a"


def test_keys_from_a_pipe_are_read_once_and_kept():
    reader, writer = os.pipe()
    with open(reader), open(writer, "w") as file:
        file.write('a = "k"')
        file.close()
        keys = ApiKeys(Path(f"/dev/fd/{reader}"))
        look(keys, 3 * SETTLED_LOOKS)
    assert keys.tenant(b"Bearer k") == "a"
