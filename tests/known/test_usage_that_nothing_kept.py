"""Usage that is lost or billed again, because the ledger cannot know what happened."""

import zlib

import pytest
from msgspec import msgpack

from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.protocol.usage import Entry
from ringserve.usage import log
from ringserve.usage.record import Label, Record, reopened
from ringserve.usage.record_reader import new_record
from ringserve.usage.scribe import Scribe
from tests.known.marks import given, known
from tests.usage.books import NOW, Books, ended
from tests.usage.model import batch, ring_id


@pytest.fixture
def books():
    return Books(InMemory())


@known("only the lost store knew that the log had come after a period had closed")
def test_a_final_export_is_the_same_after_the_loss_of_every_copy(books):
    books.silent = {"g", "h6"}
    books.send(1)
    books.checkpoint(10)
    books.accept_all()
    end = books.now
    exported = books.bill(until=end)
    books.silent.clear()
    books.checkpoint(10)
    given(books.bill(since=end) == [(10, 3, 1)])
    books.lose_ledger()
    books.checkpoint(10)
    books.accept_all()
    assert books.bill(until=end) == exported


@known("only the lost store knew which periods had been exported")
def test_a_log_that_comes_after_a_recovery_is_not_billed_a_second_time(books):
    books.send(1)
    books.checkpoint(10)
    given((books.bill(until=books.now), books.gaps()) == ([(10, 3, 1)], ""))
    books.silent = {"g", "h6"}
    books.lose_ledger()
    books.checkpoint(10)
    books.accept_all()
    given(not books.gaps(until=(end := books.now)))
    books.silent.clear()
    books.checkpoint(10)
    assert not books.bill(since=end)


@known("the details that would tell it from a repeat are kept for 35 days")
def test_a_log_that_comes_36_days_after_its_gap_was_accepted_is_billed(books):
    books.begin("g2")
    books.silent = {"g", "h6"}
    books.send(1)
    books.deliver(ended(2, "completed", "other"), node="g2")
    books.checkpoint(60)
    books.accept_all()
    books.checkpoint(36 * 86_400)
    books.expire()
    books.silent.clear()
    books.checkpoint(1)
    given(books.bill() or "after their details had expired" in books.gaps())
    assert books.bill() == [(10, 3, 1)]


@known("a stage waits for no disk, so its newest rows are only in memory")
def test_the_rows_of_an_agent_s_last_two_seconds_outlive_its_shared_memory(tmp_path):
    (memory := tmp_path / "memory").mkdir()
    disk = log.Disk(memory=memory)
    killed = Scribe(tmp_path, "agent", "h6", 1, disk)
    killed.watch(NOW, reader := new_record(killed.roster, Label(ring_id("solo"), 11)))
    stage = Record(reopened(reader.mapping.fileno()))
    stage.add(batch((1, 0, 0, 5), began=NOW))
    stage.close()
    killed.close()
    given([path.unlink() for path in memory.iterdir()])
    later = Scribe(tmp_path, "agent", "h6", 2, disk)
    later.checkpoint(NOW + 1, 0, [])
    entries = [zlib.decompress(each) for each in later.log.read(2, 0).entries]
    later.close()
    assert any(msgpack.decode(each, type=Entry).parts for each in entries)
