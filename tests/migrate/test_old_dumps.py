"""A dump from before an upgrade goes back over the upgraded database."""

import sqlite3
from contextlib import closing
from pathlib import Path

from ringserve.loader import store
from ringserve.system.sql import Database
from tests.loader.stores import lead
from tests.postgres import Postgres

OLD = Path(__file__).with_name("written") / "0.4.0" / "journal.sqlite"


def loads_of(url):
    with closing(lead(url)[0]) as leader:
        return [live.load for live in leader.replay()[0].live.values()]


def test_a_dump_of_an_earlier_format_is_restored_in_place_and_imported_again():
    with closing(sqlite3.connect(f"{OLD.as_uri()}?immutable=1", uri=True)) as old:
        entries = old.execute("SELECT sequence, term, entry FROM journal").fetchall()
        version = old.execute("SELECT format FROM leader").fetchone()
    with closing(Postgres()) as server:
        store.create(url := server.database(), "c")
        with closing(Database(url, "journal")) as database, database.transaction():
            database.execute_many(store.APPEND, entries)
            database.execute("UPDATE leader SET format = ?", version)
        server._run("pg_dump", "-Fc", "-f", "dump", url)
        imported = loads_of(url)
        server._run("pg_restore", "--clean", "--if-exists", "-d", url, "dump")
        assert loads_of(url) == imported != []
