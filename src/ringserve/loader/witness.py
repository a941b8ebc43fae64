"""Whether a PostgreSQL server that has started again may have been put back.

To a plain role, a base backup looks exactly like a crash, and a copy of a stopped server like a
restart. So the database is believed only as far as the loader can speak for it:

- A loader that watched it up to where it now stands knows that nothing is missing.
- A loader on a new machine knows nothing.
- After a crash or a promotion, a loader's `journal.seen` is enough only if it has no peer, which
  may have led while it was away. The same goes for a copy of its files, which shows only to a
  role that may call `pg_stat_file`.
"""

from collections.abc import Callable
from dataclasses import dataclass

from ringserve.sql import Database

WATCHED_BEATS = 100
"""How many commits a standby may have missed between two looks."""


@dataclass(frozen=True)
class Restart:
    crashed: bool
    """Or it is a base backup, a replica or a dump. None keeps an unlogged row as it was written.
    Or its files are known for copies."""


def _started_at(database: Database) -> str:
    [(at,)] = database.execute(
        "SELECT CAST(EXTRACT(EPOCH FROM pg_postmaster_start_time()) AS TEXT)"
    )
    return str(at)


def _files(database: Database) -> str:
    """What no copy of the server's files keeps, or nothing if the role may not look."""
    if database.execute(  # Before version 11 every role has the privilege, and is refused anyway.
        "SELECT 1 WHERE has_function_privilege('pg_stat_file(text)', 'EXECUTE')"
        " AND CAST(current_setting('server_version_num') AS INT) >= 110000"
    ):
        [(at,)] = database.execute(
            "SELECT CAST(EXTRACT(EPOCH FROM change) AS BIGINT) FROM pg_stat_file('PG_VERSION')"
        )
        return f"files of {at}"
    return ""


def is_marked(database: Database) -> bool:
    return database.path is None and database.has_table("server_run")


def restart(database: Database) -> Restart | None:
    """Of a marked database: what its server has been through since a loader last took the lead."""
    if database.execute("SELECT started_at FROM server_run") == [(_started_at(database),)]:
        return None
    intact = "SELECT 1 FROM server_intact WHERE written_by = CAST(xmin AS TEXT)"
    marks = database.execute("SELECT written_by FROM server_intact WHERE written_by LIKE 'files%'")
    copied = any(_files(database) not in ("", files) for (files,) in marks)
    return Restart(crashed=copied or not database.execute(intact))


def mark(database: Database) -> None:
    """Call it in the transaction that takes the lead, and journals any doubt."""
    database.execute("CREATE TABLE IF NOT EXISTS server_run (started_at TEXT NOT NULL)")
    database.execute("DELETE FROM server_run")
    database.execute("INSERT INTO server_run VALUES (?)", (_started_at(database),))
    database.execute("CREATE UNLOGGED TABLE IF NOT EXISTS server_intact (written_by TEXT NOT NULL)")
    database.execute("DELETE FROM server_intact")
    database.execute("INSERT INTO server_intact VALUES (txid_current() % 4294967296)")
    if files := _files(database):
        database.execute("INSERT INTO server_intact VALUES (?)", (files,))


class Witness:
    """It outlasts connections and terms."""

    def __init__(self, has_peers: Callable[[], bool] = lambda: False) -> None:
        self.has_peers = has_peers
        self.noted_peers: bool | None = None
        """What the loader's folder was last made to say of that."""
        self.saw: tuple[int, int] | None = None
        """The last term and beat, on a server that had not started again since its mark."""

    def is_ahead(self, term: int, beat: int) -> bool:
        return self.saw is not None and self.saw > (term, beat)

    def doubt(
        self, after: Restart, term: int, beat: int, *, known: bool, had_peers: bool, promoted: bool
    ) -> str:
        """What the store may be. `known` and `had_peers` are what the loader's folder says."""
        if self.saw:
            # A commit that the replica never confirmed may have been seen on the primary.
            if self.is_ahead(term, beat + promoted):
                return "a backup, or a promoted replica that lagged"
            if beat - self.saw[1] <= WATCHED_BEATS:
                return ""
        if not (known or self.saw):
            return "perhaps a backup: its server has restarted, and this loader is new to it"
        if after.crashed and (had_peers or self.has_peers()):
            return "perhaps a backup: its server has recovered, and another loader may have led"
        return ""
