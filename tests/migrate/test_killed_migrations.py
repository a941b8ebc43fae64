"""A loader that dies at any point of the conversion loses nothing, and fences the old store."""

import asyncio
import fcntl
import shutil
import sqlite3
from contextlib import closing
from functools import partial
from itertools import count

import pytest

from ringserve.log.errors import StoreError
from ringserve.log.store import is_missing, open_store
from ringserve.migrate import tables
from ringserve.migrate.store import Upgrade
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.handshake import Identity
from ringserve.system.errors import RingserveError
from tests.migrate import folders
from tests.migrate.kills import dies_at_point, old_format
from tests.migrate.stores import converted
from tests.postgres import postgres  # noqa: F401


def dump(folder):
    rows = []
    for name in tables.OldStore._fields:
        with closing(sqlite3.connect(folder / f"{name}.sqlite")) as database:
            rows += database.iterdump()
    return rows


def comparable(streams):
    """The journal's last number is the old term, which the fence raises."""
    *pages, last = streams["journal"]
    return streams | {"journal": [*pages, last.rpartition(b"forgiven_term")[0]]}


@pytest.mark.parametrize("release", ["0.5.0", "0.7.0", "0.10.0"])
def test_the_next_loader_finds_all_that_an_unbroken_migration_does(tmp_path, release):
    now = folders.unpack(release, tmp_path)["at"]
    original = tmp_path / "cluster" / "loader-loader"
    before, version = dump(original), old_format(original)
    whole = converted(tmp_path, shutil.copytree(original, tmp_path / "whole"), now)
    assert all(whole.values()) and old_format(tmp_path / "whole") > 100
    formats = set()
    for point in count():
        folder = shutil.copytree(original, tmp_path / str(point))
        if not dies_at_point(point, partial(converted, tmp_path, folder, now)):
            break
        formats.add(found := old_format(folder))
        assert found != version or dump(folder) == before, "the earlier release could go on"
        assert comparable(converted(tmp_path, folder, now)) == comparable(whole), point
        assert old_format(folder) == version + 100
        shutil.rmtree(folder)
    assert point > 20 and formats == {version, version + 100}


def test_so_does_the_next_loader_of_a_store_in_postgres(tmp_path, postgres, monkeypatch):  # noqa: F811
    """Each loader dies a little later than the last, on the same database."""
    monkeypatch.setattr("ringserve.log.election.TAKEOVER_S", 0.1)
    now = folders.unpack("0.10.0-patroni", tmp_path)["at"]
    whole = converted(tmp_path, folders.restore(tmp_path, postgres), now)
    url = folders.restore(tmp_path, postgres)
    work = partial(converted, tmp_path, url, now)
    assert next(n for n in count(0, 3) if not dies_at_point(n, work)) > 12
    assert comparable(work()) == comparable(whole)
    assert old_format(url) == 106


@pytest.fixture
def folder(tmp_path):
    folders.unpack("0.10.0", tmp_path)
    return tmp_path / "cluster" / "loader-loader"


def test_a_fenced_store_is_not_converted_again_when_its_log_is_lost(tmp_path, folder):
    """The log's copies have all that has happened since."""
    converted(tmp_path, folder, 0)
    for path in folder.glob("log.*"):
        path.unlink()
    identity = Identity(Cluster(tmp_path / "cluster"), "loader", "loader")
    asyncio.run(Upgrade(open_store(identity, folder, folder), folder, folder).prepare())
    assert is_missing(folder, Cluster(tmp_path / "cluster").id)


def test_a_store_that_an_earlier_release_still_has_open_is_left_alone(tmp_path, folder):
    with (folder / "keys.lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with pytest.raises(StoreError, match="is in use by another process"):
            converted(tmp_path, folder, 0)
    assert old_format(folder) == 6


@pytest.mark.parametrize("part", tables.OldStore._fields)
def test_a_damaged_file_is_named_and_nothing_is_fenced(tmp_path, folder, part):
    sound = (path := folder / f"{part}.sqlite").read_bytes()
    path.write_bytes(b"x" * len(sound))
    with pytest.raises(RingserveError, match=f"{part}.sqlite is damaged"):
        converted(tmp_path, folder, 0)
    path.write_bytes(sound)
    assert old_format(folder) == 6 and all(converted(tmp_path, folder, 0).values())


def test_another_cluster_s_store_is_refused(tmp_path, folder):
    folders.unpack("0.8.0", other := tmp_path / "other")
    with pytest.raises(RingserveError, match="another cluster"):
        converted(other, folder, 0)


@pytest.mark.parametrize("table", ["journal", "keys"])
def test_a_dump_that_is_half_restored_is_not_converted(tmp_path, postgres, table):  # noqa: F811
    folders.unpack("0.10.0-patroni", tmp_path)
    with tables.opened(url := folders.restore(tmp_path, postgres)) as old:
        old.journal.execute(f"ALTER TABLE {table} DROP CONSTRAINT {table}_pkey")
    with pytest.raises(StoreError, match="let the restore finish"):
        converted(tmp_path, url, 0)
    assert old_format(url) == 6
