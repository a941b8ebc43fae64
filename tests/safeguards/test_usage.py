"""The usage key, in a few fixed cases that need no search."""

import asyncio
import os
from contextlib import closing
from unittest.mock import Mock

from ringserve.protocol.usage import Entry
from ringserve.sql import Database
from ringserve.usage import booking
from ringserve.usage.log import Log
from ringserve.usage.record import Record
from ringserve.usage.record_reader import FIRST, RecordReader
from ringserve.usage.reporter import Reporter
from tests.usage.model import RINGS, batch, part, ring_id
from tests.usage.test_ledger import NOW, Books


def test_a_row_counts_once_however_often_it_is_run_or_reported(tmp_path, monkeypatch):
    monkeypatch.setattr(booking, "MAX_ATTEMPTS", 2)
    with closing(Database(tmp_path, "ledger")) as database:
        books = Books(database)
        for end in 3, 5, 5, 3:
            for session in 1, 2, 3:
                books.report("h6", part("solo", 0, (1, session, 0, end, NOW + session)))
        [line] = [line for line in books.ask()[0] if line["ring"] == "solo"]
    assert (line["rows"], line["repeated_rows"]) == (5, 10)


def test_a_log_is_synced_before_it_says_so(tmp_path, monkeypatch):
    sizes = []
    monkeypatch.setattr(os, "fsync", lambda file: sizes.append(os.fstat(file).st_size))
    log = Log(tmp_path, "h", 1)
    log.append(Entry(NOW))
    assert not log.synced and not log.owed({})
    asyncio.run(log.sync())
    assert sizes[-1:] == [log.synced] == [log.end] and log.owed({})


def test_rows_that_run_during_a_report_are_still_owed(tmp_path):
    path = Reporter(Mock(incarnation=1), tmp_path).open(ring_id("solo"), RINGS["solo"], 0)
    record, reader = Record(path), RecordReader(path)
    record.add(batch((1, 0, 0, 5)))
    reported = reader.unlogged(FIRST)
    record.add(batch((1, 0, 5, 6)))
    reader.confirm(reported)
    assert reader.unlogged(FIRST)
