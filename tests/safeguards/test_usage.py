"""The usage key, in a few fixed cases that need no search."""

import errno
import os
from contextlib import closing

import msgspec

from ringserve.protocol.usage import Entry
from ringserve.system.sql import Database
from ringserve.usage import booking, record
from ringserve.usage.log import Disk, Log
from ringserve.usage.record import Label, Record
from ringserve.usage.record_reader import FIRST, RecordReader
from tests.usage.books import NOW, Books
from tests.usage.model import batch, part, ring_id


def test_a_row_counts_once_however_often_it_is_run_or_reported(tmp_path, monkeypatch):
    monkeypatch.setattr(booking, "MAX_ATTEMPTS", 2)
    with closing(Database(tmp_path, "ledger")) as database:
        books = Books(database)
        for end in 3, 5, 5, 3:
            for session in 1, 2, 3:
                books.report("h6", part("solo", 0, (1, session, 0, end, NOW + session)))
        [line] = [line for line in books.ask()[0] if line["ring"] == "solo"]
    assert (line["rows"], line["repeated_rows"]) == (5, 10)


def test_a_log_is_synced_before_it_says_so(tmp_path):
    synced = []
    disk = Disk(fsync=lambda file: synced.append(os.readlink(f"/proc/self/fd/{file}")))
    log = Log(tmp_path, "h", 1, disk)
    log.append(Entry(NOW))
    assert not log.synced
    log.note_synced(log.sync())
    assert synced[-1].endswith(".segment") and log.synced == log.end


def test_what_a_failed_sync_dropped_is_written_again(tmp_path):
    """As in Linux, the error comes once, and the pages never reach the disk."""
    errors = [OSError(errno.EIO, "Input/output error")]

    def fsync(file):
        if errors and os.readlink(f"/proc/self/fd/{file}").endswith(".segment"):
            os.pwrite(file, bytes(log.end), 0)
            raise errors.pop()

    log = Log(tmp_path, "h", 1, Disk(fsync=fsync))
    log.append(Entry(NOW))
    log.note_synced(log.sync())
    assert not log.synced and "sync" in log.errors
    log.note_synced(log.sync())
    assert log.synced == log.end and not log.errors and len(log.read(1, 0).entries) == 1


def test_rows_that_run_during_a_report_are_still_owed(tmp_path):
    path = tmp_path / "a.record"
    (path).write_bytes(record.empty(msgspec.msgpack.encode(Label(ring_id("solo"), 11))))
    writer, reader = Record(path), RecordReader(path)
    writer.add(batch((1, 0, 0, 5)))
    reported = reader.unlogged(FIRST)
    writer.add(batch((1, 0, 5, 6)))
    reader.confirm(reported)
    assert reader.unlogged(FIRST)
