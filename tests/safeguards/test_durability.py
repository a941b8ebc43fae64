"""What only a power loss would show, seen in the calls and settings that guard against it."""

import asyncio
import os
from contextlib import closing
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from ringserve.loader.core import Loader
from ringserve.loader.journal.state import State
from ringserve.loader.shell import Leadership
from ringserve.log.errors import DeposedError
from ringserve.proof.simulator.loader import SIGNER
from ringserve.protocol.state_file import StateFile
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.system.files import write_durably
from ringserve.system.sql import Database
from tests.postgres import Postgres, postgres  # noqa: F401
from tests.safeguards.rig import RING, assignment


@pytest.fixture
def synced(monkeypatch):
    """The path that each synced descriptor had at that moment, and what a file then held."""
    calls = []

    def fsync(descriptor):
        path = Path(f"/proc/self/fd/{descriptor}").readlink()
        calls.append((path, path.read_bytes() if path.is_file() else sorted(os.listdir(path))))

    monkeypatch.setattr(os, "fsync", fsync)
    return calls


def test_a_file_is_synced_before_it_gets_its_name_and_its_folder_after(tmp_path, synced):
    write_durably(tmp_path / "file", b"new")
    assert [content for _, content in synced] == [b"new", ["file"]]
    assert synced[0][0].name != "file"


def test_an_agents_assignment_is_synced_and_stays_in_its_cluster(tmp_path, synced):
    known = assignment("h1 h2", RING)
    StateFile(tmp_path, "ours").write(known)
    assert len(synced) == 2
    assert StateFile(tmp_path, "ours").read() == known
    with pytest.raises(RingserveError, match="another cluster"):
        StateFile(tmp_path, "theirs").read()


def test_sqlite_syncs_every_commit_and_its_folder(tmp_path, synced):
    with closing(Database(tmp_path, "journal")) as database, database.transaction():
        assert database.execute("PRAGMA synchronous") == [(3,)]  # EXTRA
    assert [path for path, _ in synced] == [tmp_path]


@pytest.mark.parametrize("setting", ["off", "local", "remote_write"])
def test_postgres_syncs_commits_even_if_the_database_is_set_not_to(postgres, setting):  # noqa: F811
    url = postgres.database()
    postgres.execute(f"ALTER DATABASE {url.rpartition('/')[2]} SET synchronous_commit = {setting}")
    with closing(Database(url, "journal")) as database, database.transaction():
        assert database.execute("SHOW synchronous_commit") == [("on",)]


def test_the_loader_is_not_told_of_a_commit_that_the_store_refuses():
    core = Loader("l", SIGNER, State(), 0, clock.now(), 0)
    core.committed = Mock()
    saver = AsyncMock(**{"save.side_effect": DeposedError("another loader has taken over")})
    with pytest.raises(DeposedError):
        asyncio.run(Leadership(core, Mock(problems=list), saver, None).run())
    assert not core.committed.called
