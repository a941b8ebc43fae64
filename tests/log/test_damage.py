"""After any one flipped bit, zeroed sector or truncation, a file reads as before or is refused.

`python -m tests.log.test_damage FOLDER FIRST COUNT` runs more seeds.
"""

import errno
import os
import shutil
import sqlite3
import sys
from contextlib import closing, suppress
from pathlib import Path
from random import Random
from unittest.mock import Mock

import msgspec
import pytest

from ringserve.idempotency.rules import Batch, Key
from ringserve.idempotency.table import FILE_NAME, KeyTable
from ringserve.log.copy import Copy
from ringserve.log.disk import Extent
from ringserve.log.errors import DamagedError, StoreError
from ringserve.log.records import STREAMS, Record
from ringserve.system import bad_sectors, sql_sums
from ringserve.system.errors import RingserveError
from ringserve.system.sql_cache import CacheFile
from ringserve.system.sql_sums import sums_of

CLUSTER_ID = "0123456789abcdef"
SECTOR, PAGE = 512, 4096
SEEDS = range(400)


def harmed(data, seed):
    """Most of a file is rows' bodies, so half of the faults aim at the ends of its first pages."""
    chance, data = Random(seed), bytearray(data)
    at = chance.randrange(len(data))
    if chance.random() < 0.5:
        edge = chance.randrange(min(8, len(data) // PAGE)) * PAGE
        at = (edge + round(chance.gauss(0, chance.choice([30, 300])))) % len(data)
    kind = chance.choices(["bit", "sector", "end"], [8, 1, 1])[0]
    if kind == "bit":
        data[at] ^= 1 << chance.randrange(8)
    elif kind == "sector":
        data[at - at % SECTOR : at - at % SECTOR + SECTOR] = bytes(SECTOR)
    else:
        del data[at:]
    return bytes(data)


def put(folder, name, data):
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    (folder / name).write_bytes(data)


def sound_log(folder):
    """Several terms and streams, with gaps where records were released."""
    chance, records = Random(0), [Record().followed_by(0, "log", b"")]
    for index in range(2, 300):
        stream = chance.choices(STREAMS[:4], [1, 4, 10, 4])[0]
        release = index - 150 if stream in ("keys", "usage") else 0
        payload = chance.randbytes(chance.choice([5, 5, 60, 60, 5000 * (index % 9 == 0)]))
        records.append(records[-1].followed_by(index // 100, stream, payload, release))
    folder.mkdir()
    with closing(Copy(folder, CLUSTER_ID)) as copy:
        copy.add_confirmed(0, records)
        copy.database.vacuum()
    return (folder / "log.sqlite").read_bytes()


def read(copy, stream, after):
    with copy.transaction():
        extent, rows = copy.extent(), []
        while page := copy.page(rows[-1].index if rows else after, extent.last, stream):
            rows += page
    floors = dict(zip(STREAMS, extent.floors, strict=True))
    return extent, [row for row in rows if row.index >= floors[row.stream]]


def check_logs(folder, seeds):
    """Each read is judged alone, so that no other read's error can cover for it."""
    data, noticed = sound_log(folder / "sound"), 0
    reads = [(False, stream, after) for stream in (None, *STREAMS[:4]) for after in (0, 200)]
    reads.append((True, None, 0))
    with closing(Copy(folder / "sound", CLUSTER_ID)) as copy:
        expected = {each: read(copy, *each[1:]) for each in reads}
    for seed in seeds:
        put(folder / "harmed", "log.sqlite", harmed(data, seed))
        for is_sealed, *what in reads:
            copy = Copy(folder / "harmed", CLUSTER_ID, read_only=True, is_sealed=is_sealed)
            with closing(copy):
                try:
                    found = read(copy, *what)
                except DamagedError:
                    noticed += 1
                else:
                    assert found in (expected[is_sealed, *what], (Extent(), [])), (seed, what)
    return noticed


def test_a_damaged_log_reads_as_before_or_as_empty_or_is_refused(tmp_path):
    assert check_logs(tmp_path, SEEDS) > len(SEEDS)


def check_owners(folder, seeds):
    data = sound_log(folder / "owned")
    for seed in seeds:
        put(folder / "harmed", "log.sqlite", harmed(data, seed))
        with closing(Copy(folder / "harmed", CLUSTER_ID)) as copy:
            try:
                last = copy.last_record()
                copy.add_confirmed(last.index, [last.followed_by(9, "keys", b"", release=250)])
                read(copy, None, 0)
            except DamagedError:
                assert Path(copy.set_aside()).exists(), seed
                copy.add_confirmed(0, [Record().followed_by(0, "log", b"")])


def test_the_owner_of_a_damaged_log_goes_on_or_can_set_it_aside(tmp_path):
    check_owners(tmp_path, range(60))


@pytest.mark.parametrize(
    ("change", "why"),
    [("format = 2", "upgrade ringserve"), ("cluster_id = 'fedcba9876543210'", "another cluster")],
)
def test_a_sound_log_of_another_release_or_cluster_is_not_damaged(tmp_path, change, why):
    sound_log(folder := tmp_path / "log")
    with closing(sqlite3.connect(folder / "log.sqlite")) as database, database:
        database.execute(f"UPDATE log_extent SET {change}")
    with closing(Copy(folder, CLUSTER_ID)) as copy:
        with pytest.raises(RingserveError, match=why):
            copy.outline()
        assert not copy.damage


def test_a_second_damaged_file_does_not_replace_the_first(tmp_path):
    with closing(Copy(tmp_path, CLUSTER_ID)) as copy:
        for junk in b"first" * 1000, b"second" * 1000:
            (tmp_path / "log.sqlite").write_bytes(junk)
            with pytest.raises(DamagedError):
                copy.outline()
            assert Path(copy.set_aside()).read_bytes() == junk
    assert (tmp_path / "log.damaged").read_bytes().startswith(b"first")


def test_a_copy_is_not_blamed_for_another_s_damage(tmp_path):
    sound_log(tmp_path / "own")
    put(tmp_path / "backup", "log.sqlite", b"junk" * 1000)
    own, backup = (Copy(tmp_path / name, CLUSTER_ID) for name in ("own", "backup"))
    with pytest.raises(DamagedError), own.transaction():
        backup.outline()
    assert backup.damage and not own.damage


@pytest.mark.parametrize("code", ["SQLITE_CORRUPT", "SQLITE_IOERR_READ", "SQLITE_IOERR_CORRUPTFS"])
def test_a_failed_read_is_damage_only_if_it_lasts(tmp_path, monkeypatch, code):
    """SQLite reports EIO as it does a malformed page, unless that is the first."""

    def read_fails():
        error = sqlite3.DatabaseError("database disk image is malformed")
        error.sqlite_errorname = code
        with pytest.raises(StoreError) as raised, copy.transaction():
            raise error
        return isinstance(raised.value, DamagedError), bool(copy.damage)

    sound_log(folder := tmp_path / "log")
    with closing(Copy(folder, CLUSTER_ID)) as copy:
        assert read_fails() == (False, False) and copy.outline().last
        monkeypatch.setattr(Path, "open", Mock(side_effect=OSError(errno.EIO, "a bad sector")))
        monkeypatch.setattr(bad_sectors, "clock", Mock(now=iter([0, 59, 60]).__next__))
        assert [read_fails() for _ in range(3)] == [(False, False)] * 2 + [(True, True)]


def test_so_is_a_failed_read_of_a_cache(tmp_path, monkeypatch):
    def is_damage(now):
        monkeypatch.setattr(bad_sectors, "clock", Mock(now=lambda: now))
        with pytest.raises(StoreError) as raised, file.transaction():
            file.execute("SELECT * FROM t")
        return isinstance(raised.value, DamagedError)

    with closing(CacheFile(tmp_path, "c")) as file:
        with file.transaction():
            file.execute("CREATE TABLE t (n)")
        file.close()
        monkeypatch.setattr(sql_sums, "pread", Mock(side_effect=OSError(errno.EIO, "a bad sector")))
        assert list(map(is_damage, [0, 500, 504, 505])) == [False, False, False, True]


def key_records(count):
    chance, records = Random(0), [Record()]
    keys = [Key(chance.randbytes(16), b"", 1 + n, 0) for n in range(count)]
    for at in range(0, count, 50):
        payload = msgspec.msgpack.encode(Batch(keys=keys[at : at + 50]))
        records.append(records[-1].followed_by(1, "keys", payload))
    return records[1:], {key.request: key for key in keys}


def check_tables(folder, seeds, *, is_open):
    records, keys = key_records(400)
    for seed in seeds:
        put(folder / "keys", "other", b"")
        with closing(KeyTable(folder / "keys")) as table:
            table.apply(records)
            table.save() if is_open else table.close()
            files = [each for each in folder.glob(f"keys/{FILE_NAME}*") if each.stat().st_size]
            path = Random(seed).choices(sorted(files), [4, 1, 1, 1][: len(files)])[0]
            path.write_bytes(harmed(path.read_bytes().ljust(PAGE, b"\0"), seed))
            if is_open:
                with table._file.transaction():
                    table._file.execute("PRAGMA shrink_memory")
            assert catches_up(table, records, keys) == keys, seed


def catches_up(table, records, keys):
    with suppress(StoreError):
        table.apply(records)
        return table.look_up(keys)
    table.apply(records)
    return table.look_up(keys)


def test_a_lost_write_loses_no_key(tmp_path):
    records, keys = key_records(400)
    versions, path = [], tmp_path / FILE_NAME
    for upto in -1, None:
        with closing(KeyTable(tmp_path)) as table:
            table.apply(records[:upto])
        versions.append(path.read_bytes())
    (earlier, later), sums = versions, sums_of(path).read_bytes()
    for at in range(0, len(earlier), PAGE):
        path.write_bytes(later[:at] + earlier[at : at + PAGE] + later[at + PAGE :])
        sums_of(path).write_bytes(sums)
        with closing(KeyTable(tmp_path)) as table:
            assert catches_up(table, records, keys) == keys, at


def test_a_page_that_was_never_written_is_no_damage(tmp_path):
    """With a small cache, SQLite reads pages that the same transaction has taken and freed."""
    chance = Random(0)
    for number in range(60):
        with closing(CacheFile(tmp_path, f"c{number}")) as file, file.transaction():
            file.execute("PRAGMA cache_size = 10; CREATE TABLE t (k INTEGER PRIMARY KEY, v)")
            rows = {}
            for key in chance.choices(range(20), k=60):
                rows[key] = bytes(chance.choice([50, 900, 20_000]))
                file.execute("REPLACE INTO t VALUES (?, ?)", (key, rows[key]))
                if chance.random() < 0.1:
                    file.execute("DELETE FROM t")
                    rows = {}
            assert dict(file.execute("SELECT * FROM t")) == rows


def test_a_cache_waits_for_its_disk_only_in_calls_that_let_other_threads_run(tmp_path, monkeypatch):
    """APSW's own methods do not, so a stalled disk would stop the loader's event loop."""
    on_disk, real_write = {}, os.pwrite

    def write(descriptor, data, at):
        image = on_disk.setdefault(os.readlink(f"/proc/self/fd/{descriptor}"), bytearray())
        image.extend(bytes(max(0, at - len(image))))
        image[at : at + len(data)] = data
        return real_write(descriptor, data, at)

    monkeypatch.setattr(sql_sums, "pwrite", write)
    monkeypatch.setattr(os, "fdatasync", sync := Mock(wraps=os.fdatasync))
    with closing(CacheFile(tmp_path, "c")) as file, file.transaction():
        file.execute("CREATE TABLE t (n)")
    assert on_disk == {str(path): path.read_bytes() for path in tmp_path.glob("c.sqlite*")}
    assert len({call.args for call in sync.mock_calls}) == len(on_disk) == 4


def test_a_cache_is_rolled_back_and_not_rebuilt_after_a_crash_in_mid_commit(tmp_path):
    (live := tmp_path / "live").mkdir()
    with closing(CacheFile(live, "c")) as file:
        with file.transaction():
            file.execute("CREATE TABLE t (n, filler)")
            file.execute_many("INSERT INTO t VALUES (1, ?)", [(bytes(1000),)] * 100)
        with file.transaction():
            file.execute("UPDATE t SET n = 2, filler = zeroblob(3000)")
            file._connection.cache_flush()
            shutil.copytree(live, tmp_path / "crashed")
    with closing(CacheFile(tmp_path / "crashed", "c")) as file, file.transaction():
        assert file.execute("SELECT SUM(n) FROM t") == [(100,)]


def crashes(folder, monkeypatch, spills):
    """The files of a cache before each write of a transaction that changes every row."""
    images, real_write = [], os.pwrite

    def write(*what):
        images.append({path.name: path.read_bytes() for path in folder.glob("c.sqlite*")})
        return real_write(*what)

    with closing(CacheFile(folder, "c")) as file, monkeypatch.context() as patch:
        with file.transaction():
            file.execute("CREATE TABLE t (bill, filler)")
            file.execute_many("INSERT INTO t VALUES ('37 rows', ?)", [(bytes(1000),)] * 30)
        patch.setattr(sql_sums, "pwrite", write)
        with file.transaction():
            for half in "<=", ">":
                file.execute(f"UPDATE t SET bill = '38 rows' WHERE rowid {half} 15")
                if spills:
                    file._connection.cache_flush()
    return images


def bills_after(folder, image):
    put(folder, "other", b"")
    for name, data in image.items():
        (folder / name).write_bytes(data)
    with closing(CacheFile(folder, "c")) as file, file.transaction():
        return file.execute("SELECT bill, COUNT(*) FROM t GROUP BY bill")


BEFORE, AFTER = [("37 rows", 30)], [("38 rows", 30)]


def test_a_crash_at_any_write_of_a_commit_costs_no_rebuild(tmp_path, monkeypatch):
    images = crashes(tmp_path, monkeypatch, spills=False)
    found = [bills_after(tmp_path / "crashed", image) for image in images]
    assert found == [BEFORE] * (len(found) - 1) + [AFTER]


def test_a_crash_before_a_new_cache_s_first_page_costs_no_rebuild(tmp_path, monkeypatch):
    (live := tmp_path / "live").mkdir()
    write = sql_sums._File.xWrite

    def crash(*what):
        if not (tmp_path / "crashed").exists():
            shutil.copytree(live, tmp_path / "crashed")
        write(*what)

    monkeypatch.setattr(sql_sums._File, "xWrite", crash)
    with closing(CacheFile(live, "c")) as file, file.transaction():
        file.execute("CREATE TABLE t (n)")
    for _ in range(2):
        with closing(CacheFile(tmp_path / "crashed", "c")) as file, file.transaction():
            assert not file.has_table("t")


@pytest.mark.parametrize("spills", [False, True])
def test_a_crash_in_mid_commit_and_a_damaged_journal_give_no_wrong_cache(
    tmp_path, monkeypatch, spills
):
    images, journal = crashes(tmp_path, monkeypatch, spills), "c.sqlite-journal"
    for seed, image in enumerate(images):
        sound = image[journal].ljust(PAGE, b"\0")
        edited, headless = sound.replace(b"37 rows", b"77 rows"), bytes(SECTOR) + sound[SECTOR:]
        harms = [{journal: each} for each in (sound, edited, headless, b"", harmed(sound, seed))]
        for harm in [*harms, {"c.sqlite-seal": bytes(16)}]:
            with suppress(DamagedError):
                assert bills_after(tmp_path / "crashed", image | harm) in (BEFORE, AFTER), seed


@pytest.mark.parametrize("is_open", [False, True])
def test_a_damaged_table_of_keys_is_built_again_and_loses_no_key(tmp_path, is_open):
    check_tables(tmp_path, range(100), is_open=is_open)


if __name__ == "__main__":
    root, first, count = Path(sys.argv[1]), *map(int, sys.argv[2:])
    print(check_logs(root, range(first, first + count)), "reads were refused")
    check_owners(root, range(first, first + count))
    for each in False, True:
        check_tables(root, range(first, first + count), is_open=each)
