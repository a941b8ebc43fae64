"""The idempotency keys in SQL. `protocol.keys` has the rules.

Keys have a connection and a SQLite file of their own, so a flood of them never delays the journal.
Each transaction first locks the one row of `keys_clock`, so the store itself decides each race.
Under that lock it checks the term, so a new leader's first count includes all that the last one
could put in a mark.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from msgspec import Struct, msgpack
from msgspec.structs import replace

from ringserve.protocol.control import Bind, Bound
from ringserve.protocol.fence import Tombstones
from ringserve.protocol.keys import (
    NONE_RETIRED,
    PAGE,
    RETENTION_S,
    SureClock,
    after_question,
    after_return,
    answer_to,
    is_certain,
)
from ringserve.system import clock
from ringserve.system.sql import LOSES_COMMITS, Database, StoreError

FORMAT = 4
FIRST_COUNTED_FORMAT = 3
TABLES = (
    "CREATE TABLE keys (request BYTEA PRIMARY KEY, input_hash BYTEA NOT NULL,"
    " generation BIGINT NOT NULL, bound_at DOUBLE PRECISION NOT NULL, load_id BIGINT NOT NULL,"
    " born BIGINT NOT NULL, cached BIGINT, askers BYTEA)",
    "CREATE INDEX keys_by_age ON keys (bound_at)",
    "CREATE TABLE keys_clock (sure DOUBLE PRECISION NOT NULL, commits BIGINT NOT NULL,"
    " recovered_at DOUBLE PRECISION NOT NULL, recovered_until DOUBLE PRECISION NOT NULL)",
    "CREATE TABLE keys_returned (gateway TEXT PRIMARY KEY)",
    "CREATE TABLE keys_format (version BIGINT NOT NULL)",
)
COLUMNS = "input_hash, generation, request, bound_at, load_id, born, cached, askers"
"""In the order of the fields of `Bound`."""
AWAIT_LOGS = "UPDATE keys_clock SET recovered_at = ?, recovered_until = ?"
HALF_RESTORED = (
    "PostgreSQL: a dump is being restored, or its restore left the table `keys` without its "
    "primary key; see the runbook on `keys_down`"
)
_decode_askers = msgpack.Decoder(tuple[int, ...] | None).decode


class Returns(Struct, frozen=True):
    """How far the gateways' logs have come since the last recovery."""

    recovered_at: float = 0
    until: float = 0
    """A day later, on the store's `SureClock`. By then every key that was lost has expired."""
    gateways: frozenset[str] = frozenset()
    """Those that have sent their whole log, or have been forgotten. A host is `host NAME`."""


class Keys:
    """Call `open` first. After a `StoreError`, use a new one."""

    def __init__(self, location: str | Path, term: Callable[[], int] | None = None) -> None:
        """`term` gives the term of the loader that signs marks with `commits`."""
        self._term = term
        self.commits = 0
        """How many transactions the store durably holds, for the loader's marks."""
        self.returns = Returns()
        self._database = Database(location, "keys")
        self._clock = SureClock(clock.now(), 0)
        self.sure = 0.0

    def open(self, unix_time: float, *, has_a_past: bool = False) -> None:
        """Make or migrate the tables, and read how far the store has got.

        A cluster that has served and has no tables has lost them, even if no mark says so.
        """
        database = self._database
        with database.transaction():
            is_lost = has_a_past and not database.has_table("keys")
            self._prepare(unix_time)
            if is_lost:
                database.execute(AWAIT_LOGS, (unix_time, unix_time + RETENTION_S))
            if not database.path:  # A row's lock is a write, which would wait for a replica.
                database.execute("LOCK TABLE keys_clock IN SHARE MODE")
            sql = "SELECT sure, commits, recovered_at, recovered_until FROM keys_clock"
            if not (rows := database.execute(sql)):
                raise StoreError(HALF_RESTORED)
            self._check_term()
            returned = database.execute("SELECT gateway FROM keys_returned")
        self.sure, self.commits, recovered_at, until = max(rows)
        self._clock = SureClock(clock.now(), self.sure)
        self.returns = Returns(recovered_at, until, frozenset(name for (name,) in returned))

    def lacks_logs(self, gateways: Collection[str], unix_time: float) -> list[str]:
        """Those of these gateways that may have keys which the store has lost."""
        return sorted(set(gateways) - self.returns.gateways) if self.wants_logs(unix_time) else []

    def wants_logs(self, unix_time: float) -> bool:
        return self._clock.read(clock.now(), unix_time) < self.returns.until

    def begin_recovery(self, recovered_at: float, unix_time: float) -> None:
        """Want every gateway's log again."""
        with self._commit(unix_time):
            returns = Returns(recovered_at, self.sure + RETENTION_S)
            self._database.execute(AWAIT_LOGS, (recovered_at, returns.until))
            self._database.execute("DELETE FROM keys_returned")
        self.returns = returns

    def take_back(self, keys: Iterable[Bound], unix_time: float) -> None:
        """Store a page of a gateway's log."""
        logged = [key for key in keys if _is_storable(key)]
        with self._commit(unix_time):
            before = self._read(key.request for key in logged)
            held = dict(before)
            for key in logged:
                held[key.request] = after_return(held.get(key.request), key)
            self._write(before, held)

    def stop_awaiting(self, gateway: str, unix_time: float) -> None:
        with self._commit(unix_time):
            sql = "INSERT INTO keys_returned VALUES (?) ON CONFLICT DO NOTHING"
            self._database.execute(sql, (gateway,))
        self.returns = replace(self.returns, gateways=self.returns.gateways | {gateway})

    def bind(
        self,
        binds: Sequence[Bind],
        unix_time: float,
        *,
        lacks_logs: bool = False,
        retired: Tombstones = NONE_RETIRED,
    ) -> list[Bound | None]:
        """Answer each question, in one commit. None: a log that has yet to come may have it."""
        answers: list[Bound | None] = []
        retired = NONE_RETIRED if lacks_logs else retired  # The store may have lost an asker.
        with self._commit(unix_time):
            if (weakness := self._database.weakness()) in LOSES_COMMITS:
                raise StoreError(f"PostgreSQL: {weakness}")
            self._expire()
            before = self._read(bind.request for bind in binds)
            held = dict(before)
            for bind in binds:
                key = held.get(bind.request)
                if lacks_logs and not is_certain(key, self.returns.recovered_at):
                    answers.append(None)
                else:
                    key = held[bind.request] = after_question(key, bind, unix_time, retired)
                    answers.append(answer_to(bind, key))
            self._write(before, held)
        return answers

    @contextmanager
    def _commit(self, unix_time: float) -> Iterator[None]:
        database = self._database
        with database.transaction():
            self.sure = self._clock.read(clock.now(), unix_time)
            # This write also makes the commit wait for a replica, which may lack a found key.
            database.execute("UPDATE keys_clock SET sure = ?, commits = commits + 1", (self.sure,))
            [(commits,)] = database.execute("SELECT COALESCE(MAX(commits), 0) FROM keys_clock")
            if commits <= self.commits:
                raise StoreError("the store of keys has lost commits while it was in use")
            self._check_term()
            yield
        self.commits = commits

    def _check_term(self) -> None:
        """Only one process can have a SQLite journal open, so none is deposed there."""
        database = self._database
        sql = "SELECT 1 FROM leader WHERE term > ?"
        if self._term and not database.path and database.execute(sql, (self._term(),)):
            raise StoreError("another loader has taken over")

    def _expire(self) -> None:
        # A log may be dated by a slower clock than the store's, so its keys get a whole new day.
        if self.sure >= self.returns.until:
            self._database.execute(
                "DELETE FROM keys WHERE request IN"
                " (SELECT request FROM keys WHERE bound_at < ? ORDER BY bound_at LIMIT ?)",
                (self.sure - RETENTION_S, 2 * PAGE),
            )

    def _read(self, requests: Iterable[bytes]) -> dict[bytes, Bound]:
        rows = self._database.among(f"SELECT {COLUMNS} FROM keys WHERE request", requests)
        return {key.request: key for key in map(_key, rows)}

    def _write(self, before: dict[bytes, Bound], after: dict[bytes, Bound]) -> None:
        self._database.insert(
            f"keys ({COLUMNS})",
            "bytea int8 bytea float8 int8 int8 int8 bytea",
            [_row(key) for request, key in after.items() if key is not before.get(request)],
            "(request) DO UPDATE SET input_hash = excluded.input_hash,"
            " generation = excluded.generation, bound_at = excluded.bound_at,"
            " load_id = excluded.load_id, born = excluded.born, cached = excluded.cached,"
            " askers = excluded.askers",
        )

    def _prepare(self, unix_time: float) -> None:
        database = self._database
        if not database.has_table("keys"):
            for name in "keys_clock", "keys_returned", "keys_format":
                database.execute(f"DROP TABLE IF EXISTS {name}")  # They counted keys that are gone.
            for statement in TABLES:
                database.execute(statement)
            database.execute("INSERT INTO keys_clock VALUES (?, 0, 0, 0)", (unix_time,))
            database.execute("INSERT INTO keys_format VALUES (?)", (FORMAT,))
        elif not (database.path or database.has_table("keys_pkey")):
            raise StoreError(HALF_RESTORED)  # A dump makes the primary key last.
        version = 1
        if database.has_table("keys_format"):
            [(version,)] = database.execute("SELECT MAX(version) FROM keys_format")
        if version is None:
            raise StoreError(HALF_RESTORED)
        if version > FORMAT:
            raise StoreError(f"the keys have format {version}, but this release reads {FORMAT}")
        if version < FORMAT:
            from ringserve.migrate.keys import upgrade_store

            upgrade_store(database, version, unix_time)
        if version < FIRST_COUNTED_FORMAT:  # No mark can show that it is an old copy.
            database.execute(AWAIT_LOGS, (unix_time, unix_time + RETENTION_S))
        # Each key from before commits were counted stands for one, or no mark would miss it.
        sql = "SELECT 1 FROM keys_clock WHERE commits = 0 AND EXISTS (SELECT 1 FROM keys)"
        if database.execute(sql):
            database.execute("UPDATE keys_clock SET commits = (SELECT COUNT(*) FROM keys)")

    def abort(self) -> None:
        self._database.abort()

    def close(self) -> None:
        self._database.close()


def _row(key: Bound) -> tuple[object, ...]:
    load = key.generation, key.request, key.at, key.load_id
    return key.input_hash, *load, key.born, key.cached, msgpack.encode(key.askers)


def _key(row: Sequence[Any]) -> Bound:
    askers = row[-1] and _decode_askers(row[-1])
    return replace(Bound(0, *row[:-1]), askers=askers)


def _is_storable(key: Bound) -> bool:
    """A page that the store refuses would be tried for ever, and no key bound meanwhile."""
    fits = all(0 <= number < 2**63 for number in (key.generation, key.load_id, key.born))
    fits &= 0 <= (key.cached or 0) < 2**31
    is_short = max(len(key.request), len(key.input_hash)) <= 16
    return fits and is_short and key.generation > 0 and abs(key.at) < 2**53
