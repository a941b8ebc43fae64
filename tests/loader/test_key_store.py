"""The store of idempotency keys, on SQLite and PostgreSQL."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

import pytest
from msgspec.structs import replace

from ringserve.loader import store
from ringserve.loader.key_store import Keys
from ringserve.proof.local import wait_for
from ringserve.protocol.control import Bind, Bound
from ringserve.protocol.keys import PAGE, RETENTION_S
from ringserve.system.sql import Database, StoreError
from tests.postgres import Postgres, postgres  # noqa: F401

AT, KEY = 1.8e9, b"k" * 16


@pytest.fixture
def url(postgres):  # noqa: F811
    return postgres.database()


@pytest.fixture(params=["sqlite", "postgres"])
def location(request, tmp_path):
    return tmp_path if request.param == "sqlite" else request.getfixturevalue("url")


@pytest.fixture
def later(monkeypatch):
    """Moves the clock that cannot be set, by that many seconds from the start."""
    monkeypatch.setattr("ringserve.system.clock.now", lambda: 0)
    return lambda seconds: monkeypatch.setattr("ringserve.system.clock.now", lambda: seconds)


@contextmanager
def opened(location, unix_time=AT):
    with closing(Keys(location)) as keys:
        keys.open(unix_time)
        yield keys


def change(location, *statements):
    with closing(Database(location, "keys")) as database, database.transaction():
        for statement in statements:
            database.execute(statement)


def generation_of(keys, at=AT, **options):
    [bound] = keys.bind([Bind(0, KEY, b"", 99)], at, **options)
    return bound and bound.generation


def test_the_first_binding_of_a_key_stands_until_its_retention_ends(location, later):
    def bind(at, *binds):
        later(at)
        return [Bound(b.question, b.input_hash, b.generation) for b in keys.bind(binds, at)]

    first, second = Bind(1, KEY, b"one", 7), Bind(2, KEY, b"two", 8)
    with opened(location, 0) as keys:
        assert bind(0, first, second) == [Bound(1, b"one", 7), Bound(2, b"one", 7)]
    with opened(location, 0) as keys:
        assert bind(0, second) == bind(RETENTION_S, second) == [Bound(2, b"one", 7)]
        assert bind(RETENTION_S + 1, second) == [Bound(2, b"two", 8)]


def test_a_look_leaves_a_key_free_but_fixes_its_birth_until_the_key_expires(location, later):
    def ask(at, bind):
        later(at)
        [bound] = keys.bind([bind], AT + at)
        return bound.generation, bound.born / 1000 - AT

    look = Bind(1, KEY, b"one", 7, only_looks=True)
    with opened(location) as keys:
        assert ask(0, look) == ask(5, look) == (0, 0)
        assert ask(6, Bind(2, KEY, b"two", 8, born=int(AT * 1000))) == ask(7, look) == (8, 0)
        assert ask(RETENTION_S + 7, look) == (0, RETENTION_S + 7)


@pytest.mark.parametrize("days", [2, -2])
def test_a_wrong_clock_shortens_no_keys_day(location, later, days):
    def bind(at, wrong, generation):
        later(at)
        binds = [Bind(0, name, b"", generation) for name in (b"early", b"late")[: 1 + bool(at)]]
        return [key.generation for key in keys.bind(binds, AT + at + wrong * RETENTION_S)]

    with opened(location) as keys:
        assert bind(0, 0, 1) == [1]
        assert bind(10, days, 2) == [1, 2]
    for at, wrong in (20, days), (30, 0):  # A restart with the wrong clock, and one without.
        later(at)
        with opened(location, AT + at + wrong * RETENTION_S) as keys:
            assert bind(at, wrong, 3) == bind(at + 1, wrong, 3) == [1, 2]
    later(40)
    with opened(location, AT + 40) as keys:
        assert bind(40, 0, 3) == bind(RETENTION_S, 0, 3) == [1, 2]
        assert bind(4 * RETENTION_S, 0, 4) == [4, 4]


def test_the_count_of_commits_is_durable_and_opening_does_not_raise_it(location):
    with opened(location) as keys:
        assert keys.commits == 0
        generation_of(keys)
        generation_of(keys)
    for _ in range(2):
        with opened(location) as keys:
            assert keys.commits == 2
    change(location, "DROP TABLE keys")
    with opened(location) as keys:
        assert keys.commits == 0


def test_tables_that_go_back_under_an_open_connection_bind_nothing(url):
    with opened(url) as keys:
        keys.bind([Bind(0, KEY, b"", 1)], AT)
        change(url, "DELETE FROM keys", "UPDATE keys_clock SET commits = 0")
        with pytest.raises(StoreError, match="lost commits"):
            generation_of(keys)


def test_while_a_log_is_awaited_only_a_key_that_no_log_can_overrule_is_answered(location):
    def answered(request):
        [bound] = keys.bind([Bind(0, request, b"", 2)], AT, lacks_logs=True)
        return bound and bound.generation

    with opened(location) as keys:
        keys.bind([Bind(0, b"known", b"", 1), Bind(0, b"looked up", b"", 1, only_looks=True)], AT)
        keys.begin_recovery(AT, AT)
        keys.take_back([Bound(0, b"", 1, b"expired", AT - RETENTION_S - 1)], AT)
        asked = b"known", b"looked up", b"expired", b"unknown"
        assert [answered(request) for request in asked] == [1, None, None, None]
        keys.take_back([Bound(0, b"", 3, request, AT) for request in asked[1:]], AT)
        assert [answered(request) for request in asked] == [1, 3, 3, 3]


def test_a_log_is_awaited_for_a_day_whatever_the_clock_says(location, later):
    with opened(location) as keys:
        keys.begin_recovery(AT, AT)
        keys.stop_awaiting("g1", AT)
    with opened(location) as keys:
        later(RETENTION_S - 1)
        assert keys.lacks_logs(["g1", "g2"], AT + 9 * RETENTION_S) == ["g2"]
        later(RETENTION_S + 1)
        assert keys.lacks_logs(["g1", "g2"], AT + 9 * RETENTION_S) == []
        keys.begin_recovery(AT + 1, AT + 9 * RETENTION_S)
        assert keys.lacks_logs(["g1", "g2"], AT + 9 * RETENTION_S) == ["g1", "g2"]


def test_keys_that_a_slow_clock_has_dated_get_a_day_from_the_recovery(location, later):
    with opened(location) as keys:
        keys.begin_recovery(AT, AT)
        keys.take_back([Bound(0, b"", 1, KEY, AT - 2 * RETENTION_S)], AT)
        later(RETENTION_S - 1)
        assert generation_of(keys, AT + RETENTION_S - 1) == 1
        later(RETENTION_S + 1)
        assert generation_of(keys, AT + RETENTION_S + 1) == 99


@pytest.mark.parametrize("order", [1, -1])
def test_an_expired_binding_that_an_idle_log_brings_back_gives_way_to_a_later_one(location, order):
    expired = Bound(0, b"", 1, KEY, AT - RETENTION_S - 60)
    again = replace(expired, generation=2, at=expired.at + RETENTION_S + 0.0001)
    with opened(location) as keys:
        keys.begin_recovery(AT, AT)
        for key in (expired, again)[::order]:
            keys.take_back([key], AT)
        assert generation_of(keys) == 2


def test_a_key_that_no_store_could_take_holds_up_no_other(location):
    usual = Bound(0, b"", 1, KEY, AT)
    changes = {"request": os.urandom(10_000)}, {"born": 2**63}, {"at": float("nan")}
    with opened(location) as keys:
        keys.take_back([*(replace(usual, generation=2, **each) for each in changes), usual], AT)
        assert generation_of(keys) == 1


@pytest.mark.parametrize("isolation", ["read committed", "serializable"])
def test_two_loaders_that_bind_the_same_keys_agree(url, isolation):
    name = url.rpartition("/")[2]
    change(url, f"ALTER DATABASE {name} SET default_transaction_isolation = '{isolation}'")

    def bind(generation):
        binds = [Bind(n, n.to_bytes(16), b"", generation) for n in range(PAGE)]
        with opened(url) as keys:
            return [(key.request, key.generation) for key in keys.bind(binds, AT)]

    with opened(url), ThreadPoolExecutor() as pool:
        first, second = pool.map(bind, (1, 2))
    assert first == second


def test_a_key_is_not_confirmed_at_a_second_try_while_no_replica_has_it():
    """A commit stands if its wait for the replica is cancelled, and reading never waits."""
    cancel = "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    with closing(Postgres()) as server:
        url = server.database()
        with opened(url):
            # A store with keys but no commits would write on opening, and wait there.
            change(url, "UPDATE keys_clock SET commits = 1")
            server.execute("ALTER SYSTEM SET synchronous_standby_names = 'absent'")
        server.crash()
        server.start()
        idle = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'CheckpointerMain'"
        wait_for(lambda: server.execute(idle), "the checkpointer, which applies that setting")
        for _ in range(2):
            with opened(url) as keys, ThreadPoolExecutor(1) as pool:
                bound = pool.submit(generation_of, keys)
                wait_for(lambda bound=bound: bound.done() or server.execute(cancel), "the commit")
                assert isinstance(bound.exception(), StoreError)


@pytest.mark.parametrize(
    ("lack", "mend"),
    [
        (
            "ALTER TABLE keys DROP CONSTRAINT keys_pkey",
            "ALTER TABLE keys ADD PRIMARY KEY (request)",
        ),
        ("DELETE FROM keys_format", "INSERT INTO keys_format VALUES (4)"),
    ],
)
def test_a_dump_that_is_half_restored_takes_no_key(url, lack, mend):
    with opened(url) as keys:
        keys.bind([Bind(0, KEY, b"", 1)], AT)
        change(url, lack)
        if "pkey" in lack:
            with pytest.raises(StoreError):
                keys.bind([Bind(0, b"new", b"", 2)], AT)
    with pytest.raises(StoreError, match="dump"), opened(url):
        pass
    change(url, mend)
    with opened(url) as keys:
        assert generation_of(keys) == 1


FORMAT_1 = (
    "CREATE TABLE keys (request BYTEA PRIMARY KEY, input_hash BYTEA NOT NULL,"
    " generation BIGINT NOT NULL, bound_at DOUBLE PRECISION NOT NULL)",
    "CREATE INDEX keys_by_age ON keys (bound_at)",
)
CLOCK = (
    "CREATE TABLE keys_clock (sure DOUBLE PRECISION NOT NULL)",
    f"INSERT INTO keys_clock VALUES ({AT})",
)
FORMAT_2 = (
    "ALTER TABLE keys ADD COLUMN load_id BIGINT NOT NULL DEFAULT 0",
    "UPDATE keys SET load_id = 77",
    "CREATE TABLE keys_format (version BIGINT NOT NULL)",
    "INSERT INTO keys_format VALUES (2)",
    "CREATE TABLE keys_owed (gateway TEXT PRIMARY KEY, since DOUBLE PRECISION NOT NULL)",
)


@pytest.mark.parametrize(("since", "load_id"), [((), 0), (CLOCK, 0), (CLOCK + FORMAT_2, 77)])
def test_a_store_of_an_earlier_format_opens_whole_even_under_a_wrong_clock(
    location, since, load_id
):
    change(location, *FORMAT_1)
    with closing(Database(location, "keys")) as database, database.transaction():
        database.execute("INSERT INTO keys VALUES (?, ?, 3, ?)", (KEY, b"old", AT))
    change(location, *since)
    wrong = AT + 9 * RETENTION_S
    binds = [Bind(0, request, b"new", 4, 99, born=5) for request in (KEY, b"other")]
    for _ in range(2):
        with opened(location, wrong) as keys:
            assert keys.bind(binds, wrong) == [
                Bound(0, b"old", 3, KEY, AT, load_id, 0),
                Bound(0, b"new", 4, b"other", wrong, 99, 5),
            ]


def test_a_store_of_format_3_opens_whole(location):
    with opened(location) as keys:
        old = keys.bind([Bind(0, KEY, b"old", 3, 77, born=5)], AT)
    change(location, *(f"ALTER TABLE keys DROP COLUMN {each}" for each in ("cached", "askers")))
    change(location, "UPDATE keys_format SET version = 3")
    for cached in 16, 32:
        with opened(location) as keys:
            *again, new = keys.bind([Bind(0, k, b"", 4, cached=cached) for k in (KEY, b"new")], AT)
        assert (again, new.cached) == (old, 16)


def test_keys_from_before_an_upgrade_count_for_more_than_an_empty_store(location):
    change(location, *FORMAT_1)
    with closing(Database(location, "keys")) as database, database.transaction():
        database.execute("INSERT INTO keys VALUES (?, ?, 3, ?)", (KEY, b"old", AT))
    for _ in range(2):
        with opened(location, AT) as keys:
            assert keys.commits == 1


def test_an_unknown_key_waits_for_the_logs_after_an_upgrade_that_no_mark_vouches_for(location):
    change(location, *FORMAT_1, *CLOCK, *FORMAT_2)
    for _ in range(2):
        with opened(location, AT) as keys:
            assert keys.lacks_logs(["g1"], AT) == ["g1"]


def test_a_store_of_a_later_format_is_refused(tmp_path):
    with opened(tmp_path):
        pass
    change(tmp_path, "UPDATE keys_format SET version = 5")
    with pytest.raises(StoreError, match="format 5"), opened(tmp_path, time.time()):
        pass


def lead(url):
    with closing(store.Store(url, "c")) as journal:
        return journal.claim(journal.lead(), "loader")


def test_a_deposed_loader_counts_no_commit_beyond_where_its_successor_began(url):
    """Its mark would lie outside the history, and halt a sound store."""
    store.create(url, "c")
    first = lead(url)
    with closing(Keys(url, lambda: first)) as deposed:
        deposed.open(AT)
        assert generation_of(deposed) == 99
        second = lead(url)
        with closing(Keys(url, lambda: second)) as successor:
            successor.open(AT)
            began_at = successor.commits
            with pytest.raises(StoreError, match="taken over"):
                generation_of(deposed)
            assert generation_of(successor) == 99
        assert deposed.commits == began_at
    with closing(Keys(url, lambda: first)) as again, pytest.raises(StoreError, match="taken over"):
        again.open(AT)


def test_a_successor_counts_the_commit_that_the_deposed_loader_had_under_way(url):
    store.create(url, "c")
    first = lead(url)

    def count():
        with opened(url) as successor:
            return successor.commits

    with ThreadPoolExecutor(1) as pool, closing(Keys(url, lambda: first)) as deposed:
        deposed.open(AT)
        with closing(Database(url, "keys")) as onlooker, deposed._commit(AT):

            def is_waiting():
                with onlooker.transaction():
                    return onlooker.execute("SELECT 1 FROM pg_locks WHERE NOT granted")

            lead(url)
            counted = pool.submit(count)
            wait_for(lambda: counted.done() or is_waiting(), "the successor")
        assert counted.result() == deposed.commits == 1
