"""API keys, and each tenant's share of memory."""

import os
import threading
from contextlib import suppress
from pathlib import Path

import pytest

from ringserve.gateway.api.errors import ApiError
from ringserve.gateway.tenants import ApiKeys, Budget
from ringserve.gateway.web import https
from ringserve.proof.local import HANG_S
from ringserve.protocol.sessions import Share
from ringserve.system.errors import RingserveError
from ringserve.system.files import SETTLED_LOOKS, keep_reading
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
    shares = {tenant: grant.share for tenant, grant in keys.grants.items()}
    assert shares == {"ann": Share(), "bob": Share(3, 20, 9000), "cy": Share()}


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


def test_a_half_saved_table_gives_no_key_without_its_limits(tmp_path):
    keys, path = keys_from(tmp_path, b'a = "k"'), tmp_path / "keys.toml"
    for number in range(3 * SETTLED_LOOKS):
        path.write_text(f'a = "k"\nn{number} = "n"\n[b]\nkey = "b"\n' + number % 2 * "sessions = 1")
        keys.refresh()
        with pytest.raises(ApiError):
            keys.tenant(b"Bearer b")


def test_a_broken_file_that_keeps_changing_is_a_problem(tmp_path):
    keys = keys_from(tmp_path, b'a = "k"')
    for number in range(SETTLED_LOOKS):
        (tmp_path / "keys.toml").write_text(f"a =\n# {number}")
        keys.refresh()
    assert "line 1" in keys.status.problem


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


def test_keys_from_a_pipe_are_read_once_and_kept():
    reader, writer = os.pipe()
    with open(reader), open(writer, "w") as file:
        file.write('a = "k"')
        file.close()
        keys = ApiKeys(Path(f"/dev/fd/{reader}"))
        look(keys, 3 * SETTLED_LOOKS)
    assert keys.tenant(b"Bearer k") == "a"


@pytest.mark.parametrize(
    ("lines", "line"),
    [
        (b'[a]\nkey = "secret"\nweight = 0', 3),
        (b'[a]\nkey = "secret"\nwieght = 2', 3),
        (b'[b]\nkey = "k"\nweight = 1\n[a]\nkey = "secret"\nweight = 0', 6),
        (b'a = {key = "secret", wieght = 2}', 1),
        (b'a.key = "k"\na.secret = 2', 2),
        (b"[a]\nweight = 2", 1),
        (b'"(ringserve)" = "secret"', 1),
        (b'[a]\nkey = "k"\nsessions = "secret"', 3),
        (b"a = secret", 1),
        (b'a = "secret', 1),
        (b'a = "\xff"', 1),
        (b'a = ""', 1),
        (b"secret = 5", 1),
        (b"[secret]\n[secret]", 2),
        (b'a = "secret"\nb = "secret"', 2),
        (b'[a]\nb = "secret"', 2),
    ],
)
def test_a_bad_file_is_refused_by_its_line_and_never_quoted(tmp_path, lines, line):
    with pytest.raises(RingserveError, match=rf"keys\.toml, line {line + 2}: ") as caught:
        keys_from(tmp_path, b'\xef\xbb\xbf# a = 1\r\nother = "key"\r\n' + lines)
    assert "secret" not in str(caught.value)


def test_no_gateway_starts_on_an_empty_file(tmp_path):
    with pytest.raises(RingserveError, match=r"keys\.toml: it is empty"):
        keys_from(tmp_path, b"")


@pytest.mark.parametrize("way", ["in place", "by a writer that stays", "rename", "link"])
def test_a_file_with_only_a_comment_revokes_every_key_however_it_is_saved(tmp_path, way):
    keys, path = keys_from(tmp_path, b'a = "leaked"'), tmp_path / "keys.toml"
    (tmp_path / "new").write_text(comment := '# a = "leaked"\n')
    with path.open(), path.open("w") as file:
        if way in ("rename", "link"):
            (os.link if way == "rename" else os.symlink)(tmp_path / "new", tmp_path / "next")
            (tmp_path / "next").replace(path)
        else:
            print(comment, file=file, flush=True)
        if way == "in place":
            file.close()
        look(keys)
        for each in (keys, ApiKeys(path)):
            with pytest.raises(ApiError):
                each.tenant(b"Bearer leaked")
    assert (keys.status.keys, keys.status.problem) == (0, "")


@pytest.mark.parametrize(
    ("left", "why"),
    [("", "it is empty"), ("\n", "it is empty"), ("a =", "line 1"), (None, "No such")],
)
@pytest.mark.parametrize("mended", ["old", "new"])
def test_a_file_that_a_failed_command_left_is_a_problem_until_it_is_mended(
    tmp_path, left, why, mended
):
    keys, path = keys_from(tmp_path, b'a = "old"'), tmp_path / "keys.toml"
    path.unlink() if left is None else path.write_text(left)
    look(keys, SETTLED_LOOKS - 1)
    assert not keys.status.problem
    look(keys, 2 * SETTLED_LOOKS)
    assert keys.tenant(b"Bearer old") == "a" and why in keys.status.problem
    path.write_text(f'a = "{mended}"')
    look(keys)
    assert keys.tenant(f"Bearer {mended}".encode()) == "a" and not keys.status.problem


def test_files_differ_by_what_they_allow_and_not_by_their_spelling(tmp_path):
    def digest(text):
        return keys_from(tmp_path, text).status.digest

    first = digest(b'a = ["k1", "k2"]\nb = "k3"')
    assert first == digest(b'# ours\nb = "k3"\n[a]\nkey = ["k2", "k1"]\nweight = 1')
    for other in (b'"k4"', b'{key = "k3", weight = 2}', b'{key = "k3", monitor = true}'):
        assert first != digest(b'a = ["k1", "k2"]\nb = ' + other)
