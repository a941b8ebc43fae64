"""Which changes to a SQLite store's folder make the next leader take it for a copy."""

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
    def refuse(_):
        raise OSError

    monkeypatch.setattr(sql_seal, "reserve_beyond_end", refuse)
    assert origin_after(tmp_path, f"sleep 0.02; {command}") == origin  # File times are coarse.
