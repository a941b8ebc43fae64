"""The usage key, in a few fixed cases that need no search."""

from contextlib import closing

from ringserve.protocol.usage import Report
from ringserve.sql import Database
from ringserve.usage import booking, losses
from ringserve.usage.harvest import FIRST, Harvest
from ringserve.usage.record import Record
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


def test_a_disk_that_went_back_under_the_same_id_is_a_loss():
    host = losses.Host()
    assert not host.hear(1, Report(7, 10, 0, NOW, (), ()), NOW)
    assert host.hear(2, Report(7, 5, 4, NOW, (), ()), NOW) == [losses.LOST_RECORDS]


def test_rows_that_run_during_a_report_are_still_owed(tmp_path):
    path = Reporter(None, tmp_path).open(ring_id("solo"), RINGS["solo"], 0)
    record, harvest = Record(path), Harvest(path)
    record.add(batch((1, 0, 0, 5)))
    reported = harvest.take(FIRST)
    record.add(batch((1, 0, 5, 6)))
    harvest.confirm(reported)
    assert harvest.take(FIRST)
