"""A loader that dies at any statement of its stores' migration loses nothing."""

import os
import shutil
import sqlite3
from contextlib import closing
from functools import partial
from itertools import count

import pytest

from ringserve.loader.key_store import Keys
from ringserve.loader.store import Store
from ringserve.protocol.cluster import Cluster
from ringserve.system.sql import Database
from ringserve.usage.ledger import Ledger
from tests.migrate import folders
from tests.postgres import postgres  # noqa: F401

KILLED = 9


def open_journal(folder, cluster_id, now):
    with closing(Store(folder, cluster_id)) as store:
        lead = store.lead()
        state, _ = store.replay()
        store.claim(lead, "loader")
        store.catch_up(state)
    return state


def open_keys(folder, cluster_id, now):
    with closing(Keys(folder)) as keys:
        keys.open(now)
    return rows(folder / "keys.sqlite")


def open_ledger(folder, cluster_id, now):
    with closing(Database(folder, "ledger")) as database:
        Ledger(database).open(now, has_a_past=True)
    return rows(folder / "ledger.sqlite")


def rows(path):
    """Without the rows that count how often the store was opened."""
    with closing(sqlite3.connect(path)) as database:
        return [row for row in database.iterdump() if not row.startswith(COUNTERS)]


COUNTERS = 'INSERT INTO "keys_clock"', 'INSERT INTO "usage_ledger"'


def dies_before_statement(number, work):
    """Run `work` in a process that ends at once at that statement. Return whether it got there."""
    if not (pid := os.fork()):
        statements = count()

        def fatal(real):
            def execute(*args):
                return os._exit(KILLED) if next(statements) == number else real(*args)

            return execute

        try:
            for name in "execute", "execute_many", "change":
                setattr(Database, name, fatal(getattr(Database, name)))
            work()
            os._exit(0)
        finally:
            os._exit(1)
    status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    assert status in (0, KILLED)
    return status == KILLED


@pytest.mark.parametrize(
    ("part", "opened"), [("journal", open_journal), ("keys", open_keys), ("ledger", open_ledger)]
)
@pytest.mark.parametrize("release", ["0.5.0", "0.7.0"])
def test_the_next_loader_finds_all_that_an_unbroken_migration_does(tmp_path, release, part, opened):
    now = folders.unpack(release, tmp_path)["at"]
    cluster_id = Cluster(tmp_path / "cluster").id

    def copy(name):
        (folder := tmp_path / name).mkdir()
        shutil.copy(tmp_path / "cluster" / "loader-loader" / f"{part}.sqlite", folder)
        return folder

    whole = opened(copy("whole"), cluster_id, now)
    for statement in count():
        folder = copy(str(statement))
        if not dies_before_statement(statement, partial(opened, folder, cluster_id, now)):
            break
        assert opened(folder, cluster_id, now) == whole, statement
        shutil.rmtree(folder)
    assert statement > 8


def test_so_does_the_next_loader_of_a_journal_in_postgres(tmp_path, postgres):  # noqa: F811
    """Both kinds of store had the same tables, so the rows are copied from the SQLite file."""
    now = folders.unpack("0.7.0", tmp_path)["at"]
    cluster_id = Cluster(tmp_path / "cluster").id
    folder, url = tmp_path / "cluster" / "loader-loader", postgres.database()
    old = sqlite3.connect(folder / "journal.sqlite")
    with closing(old), closing(Database(url, "journal")) as new, new.transaction():
        for table in "leader", "journal", "snapshots":
            sql = "SELECT sql FROM sqlite_master WHERE name = ?"
            new.execute(old.execute(sql, (table,)).fetchone()[0])
            for row in old.execute(f"SELECT * FROM {table}"):
                new.execute(f"INSERT INTO {table} VALUES ({', '.join('?' * len(row))})", row)
    work = partial(open_journal, url, cluster_id, now)
    assert next(n for n in count() if not dies_before_statement(n, work)) > 8
    assert work() == open_journal(folder, cluster_id, now)
