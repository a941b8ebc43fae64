"""Every format of the old store of keys and of the nodes' logs of them."""

import asyncio
import sqlite3
import struct
from contextlib import closing
from itertools import takewhile

import msgspec
import pytest

from ringserve.idempotency.rules import RETENTION_S, Batch, Key
from ringserve.migrate import keys, tables
from ringserve.migrate.history import History, Recovery, Term
from ringserve.migrate.node import PAGE, LoggedKey, key_pages
from ringserve.system.errors import RingserveError
from tests.idempotency.desk import serving
from tests.migrate import folders
from tests.migrate.stores import converting
from tests.postgres import postgres  # noqa: F401

AT, KEY = 1.8e9, b"k" * 16
NO_RECOVERY = History([Term(7, 1)], [])
FORMAT_1 = (
    "CREATE TABLE keys (request BYTEA PRIMARY KEY, input_hash BYTEA NOT NULL,"
    " generation BIGINT NOT NULL, bound_at DOUBLE PRECISION NOT NULL)",
)
FORMAT_2 = (
    "ALTER TABLE keys ADD COLUMN load_id BIGINT NOT NULL DEFAULT 77",
    "CREATE TABLE keys_format (version BIGINT NOT NULL)",
    "INSERT INTO keys_format VALUES (2)",
)
FORMAT_3 = (
    *FORMAT_2,
    "ALTER TABLE keys ADD COLUMN born BIGINT NOT NULL DEFAULT 5",
    "CREATE TABLE keys_clock (sure DOUBLE PRECISION, commits BIGINT,"
    " recovered_at DOUBLE PRECISION, recovered_until DOUBLE PRECISION)",
    f"INSERT INTO keys_clock VALUES ({AT}, 1, 0, 0)",
    "CREATE TABLE keys_returned (gateway TEXT PRIMARY KEY)",
    "UPDATE keys_format SET version = 3",
)
FORMAT_4 = (
    *FORMAT_3,
    "ALTER TABLE keys ADD COLUMN cached BIGINT DEFAULT 16",
    "ALTER TABLE keys ADD COLUMN askers BYTEA",
    "UPDATE keys_format SET version = 4",
)


@pytest.fixture(params=["sqlite", "postgres"])
def old(request, tmp_path):
    in_postgres = request.param == "postgres"
    location = request.getfixturevalue("postgres").database() if in_postgres else tmp_path
    (tmp_path / "keys.sqlite").touch()
    with tables.opened(location) as store:
        yield store.keys


def change(old, *statements):
    for statement in statements:
        old.execute(statement)


def batches(old):
    payloads = keys.payloads(old, NO_RECOVERY, 0)
    return [msgspec.msgpack.decode(payload, type=Batch) for payload in payloads]


@pytest.mark.parametrize(
    ("since", "rest"),
    [((), ()), (FORMAT_2, (77,)), (FORMAT_3, (77, 5)), (FORMAT_4, (77, 5, 16))],
    ids=["1", "2", "3", "4"],
)
def test_a_store_of_each_format_opens_whole(old, monkeypatch, since, rest):
    monkeypatch.setattr(keys, "BATCH_KEYS", 2)
    change(old, *FORMAT_1)
    requests = [n.to_bytes(16) for n in range(5)]
    for request in requests:
        old.execute("INSERT INTO keys VALUES (?, ?, 3, ?)", (request, b"in", AT))
    change(old, *since)
    found = [key for batch in batches(old) for key in batch.keys]
    assert found == [Key(request, b"in", 3, AT, *rest) for request in requests]
    is_vouched_for = len(rest) > 1
    assert keys.doubt_s(old, NO_RECOVERY) == (0 if is_vouched_for else RETENTION_S)


def test_a_key_keeps_its_askers(old):
    change(old, *FORMAT_1, *FORMAT_4)
    for request, askers in (b"a", ()), (b"b", (4, 5)), (b"c", None):
        row = request, b"", AT, msgspec.msgpack.encode(askers)
        old.execute("INSERT INTO keys VALUES (?, ?, 3, ?, 0, 0, 0, ?)", row)
    assert [key.askers for key in batches(old)[0].keys] == [(), (4, 5), None]


def test_a_store_of_a_later_format_is_refused(old):
    change(old, *FORMAT_1, *FORMAT_4, "UPDATE keys_format SET version = 5")
    with pytest.raises(RingserveError, match="format 5"):
        batches(old)


@pytest.mark.parametrize(("recovered_at", "left_s"), [(AT - 60, 600), (AT - 30, RETENTION_S)])
def test_the_day_after_a_recovery_goes_on(old, recovered_at, left_s):
    """It begins again if the old keys had yet to hear of the journal's last recovery."""
    awaiting = f"UPDATE keys_clock SET recovered_at = {AT - 60}, recovered_until = {AT + 600}"
    change(old, *FORMAT_1, *FORMAT_4, awaiting)
    assert keys.doubt_s(old, History([Term(7, 1)], [Recovery(recovered_at)])) == left_s


def test_a_log_of_each_format_is_read_whole_but_for_its_torn_end(tmp_path):
    entries = {
        "1.v1": struct.pack("<16s16sQd?", KEY, bytes(16), 1, AT, True),
        "2.v2": struct.pack("<16s16sQd?Q", KEY, bytes(16), 2, AT, True, 77),
        "3.v3": struct.pack("<16sQ16sdQQ", bytes(16), 3, KEY, AT, 77, 5) * (PAGE + 1),
        "4.v4": struct.pack("<16sQ16sdQQi64s", bytes(16), 4, KEY, AT, 77, 5, 16, b"s" * 64),
    }
    for name, data in entries.items():
        (tmp_path / name).write_bytes(data + b"torn")
    pages = list(takewhile(lambda page: page.keys, key_pages(tmp_path)))
    assert [key for page in pages for key in page.keys] == [
        LoggedKey(bytes(16), 4, KEY, AT, 77, 5, 16),
        *[LoggedKey(bytes(16), 3, KEY, AT, 77, 5)] * (PAGE + 1),
        LoggedKey(bytes(16), 2, KEY, AT, 77),
        LoggedKey(bytes(16), 1, KEY, AT),
    ]
    assert max(len(page.keys) for page in pages) == PAGE


@pytest.mark.parametrize("release", folders.RELEASES)
def test_every_key_that_a_release_stored_keeps_its_binding(tmp_path, release):
    now = folders.unpack(release, tmp_path)["at"]
    folder = tmp_path / "cluster" / "loader-loader"
    with closing(sqlite3.connect(folder / "keys.sqlite")) as database:
        rows = database.execute("SELECT request, input_hash, generation FROM keys").fetchall()

    async def main():
        async with converting(tmp_path, folder, now) as term, serving(*term, folder) as desk:
            answers = [await desk.ask(request) for request, _, _ in rows]
            return [(each.request, each.input_hash, each.generation) for each in answers]

    assert asyncio.run(main()) == rows and len(rows) >= 10
