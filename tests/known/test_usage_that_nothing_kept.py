"""Usage that is lost or billed again, because the ledger cannot know what happened."""

import pytest
from msgspec.structs import replace

from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.usage import log, spared, stream_copy
from tests.known.marks import given, known
from tests.usage.books import Books, ended
from tests.usage.conftest import story  # noqa: F401
from tests.usage.world import answered, until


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


@known("a bounded ledger cannot keep the details that would tell it from a repeat")
def test_a_log_that_comes_36_days_late_to_a_busy_ledger_is_billed(books, monkeypatch):
    monkeypatch.setattr(spared, "MAX_OVERDUE", 0)
    books.begin("g2")
    books.silent = {"g", "h6"}
    books.send(1)
    books.deliver(ended(2, "completed", "other"), node="g2")
    books.checkpoint(60)
    books.accept_all()
    books.checkpoint(36 * 86_400)
    books.expire()
    books.expire()
    books.silent.clear()
    books.checkpoint(1)
    given(books.bill() or "after their details had expired" in books.gaps())
    assert books.bill() == [(10, 3, 1)]


@known("a gateway waits for no thread between a count and its token")
def test_a_gateway_s_very_last_token_outlives_its_shared_memory(story, tmp_path):  # noqa: F811
    async def tell(world):
        world.disk = log.Disk(memory=tmp_path)
        async with world.gateway() as gateway:
            gateway.passed(7, replace(answered(1), result="unknown"), is_last=False)
            await until(lambda: list(stream_copy.left_in(gateway._scribe.stream_copy._path)))
            gateway.streams.count(7, 4)
            gateway._scribe.stream_copy.write = lambda _: None  # It is killed at this point.
        given([path.unlink() for path in tmp_path.glob("ringserve-streams-*")])
        async with world.loader(), world.gateway():
            billed.append((await world.usage("completion_tokens", by=("tenant",)))[0])

    billed = []
    story(tell)
    given(billed[0] >= 3)
    assert billed == [4]
