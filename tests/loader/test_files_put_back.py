"""Which changes to a SQLite store's folder make the next leader take it for a copy."""

import filecmp
import os
import shutil
import subprocess
from contextlib import closing

import pytest

from ringserve.loader import store
from ringserve.system import sql_seal
from tests.loader.stores import lead, lead_once


def origin_after(tmp_path, command):
    folder = tmp_path / "state"
    store.create(folder, "c")
    lead_once(folder)
    subprocess.run(["cp", "-a", folder, tmp_path / "old"], check=True)
    lead_once(folder)
    subprocess.run(command, shell=True, cwd=tmp_path, check=True)
    for _ in range(3):  # These leaders end before they are sure.
        lead_once(folder)
    with closing(lead(folder)[0]) as leader:
        leader.trust()
    with closing(lead(folder)[0]) as later:
        assert later.origin == "same"
    return leader.origin


@pytest.mark.parametrize(
    ("command", "origin"),
    [
        ("true", "same"),
        ("chmod -R go-rwx state", "same"),
        ("chown -R $(id -u) state", "same"),
        ("cp -al state linked", "same"),
        ("rm -r state && cp -a old state", "copied"),
        ("cp -a old/. state", "copied"),
        ("cp old/journal.sqlite state", "copied"),
        ("mv old/journal.sqlite state", "copied"),
    ],
)
def test_only_files_that_were_put_back_count_as_a_copy(tmp_path, command, origin):
    assert origin_after(tmp_path, command) == origin


@pytest.mark.parametrize(("command", "origin"), [("true", "same"), ("cp -a old/. state", "copied")])
def test_a_copy_shows_where_no_block_can_be_reserved(tmp_path, monkeypatch, command, origin):
    def refuse(*_):
        raise OSError

    monkeypatch.setattr(sql_seal, "reserve_beyond_end", refuse)
    assert origin_after(tmp_path, f"sleep 0.02; {command}") == origin  # File times are coarse.


def test_a_restore_that_rewrites_only_the_files_that_differ_counts_as_a_copy(tmp_path):
    """As `rsync -a --checksum` does."""

    def put_back(source, target):
        is_equal = filecmp.cmp(source, target, shallow=False)
        (shutil.copystat if is_equal else shutil.copy2)(source, target)

    store.create(folder := tmp_path / "state", "c")
    lead_once(folder)
    old = shutil.copytree(folder, tmp_path / "old")
    lead_once(folder)
    shutil.copytree(old, folder, copy_function=put_back, dirs_exist_ok=True)
    with closing(lead(folder)[0]) as leader:
        assert leader.origin == "copied"


@pytest.mark.parametrize(("ahead", "origin"), [(0, "same"), (1, "copied")])
def test_the_empty_lock_of_0_9_0_still_counts(tmp_path, ahead, origin):
    store.create(folder := tmp_path / "state", "c")
    lead_once(folder)
    count = sql_seal.ZERO_S + sql_seal.counted(lock := folder / "journal.lock") + ahead
    with lock.open("wb") as file:
        sql_seal.reserve_beyond_end(file.fileno(), 1)
    os.utime(lock, (count, count))
    lead_once(folder)
    with closing(lead(folder)[0]) as leader:
        assert leader.origin == origin
