"""A run that has worked with no loader is awaited, although the journal has never had it."""

from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.protocol.usage import Run
from ringserve.usage.booking import Arrival
from ringserve.usage.ledger import Journaled, Ledger
from ringserve.usage.log import Disk
from ringserve.usage.scribe import Scribe
from tests.usage.books import NOW


def scribe(folder, run):
    return Scribe(folder, "agent", "h", run, Disk(memory=folder))


def awaited(last, journaled):
    """Each run that a report lacks once this scribe has sent all its logs, and since when."""
    ledger, end = Ledger(InMemory()), NOW + 100
    ledger.follow_journal(Journaled({n: Run(n, "agent", "h", NOW) for n in journaled}), NOW)
    last.checkpoint(end, end, [])
    while last.log.owed(last.booked):
        assert ledger.behind(end), "a report would be complete while logs are still to come"
        last.booked |= ledger.book([Arrival("agent", "h", end, last.report())])[0].positions
    return {account.run.number: gap.since - NOW for account, gap in ledger.behind(end)}


def test_the_log_that_closes_a_run_has_its_successor_awaited(tmp_path):
    scribe(tmp_path, 1).close()
    second = scribe(tmp_path, 2)
    assert second.begin_unjournaled(NOW + 10)
    second.checkpoint(0, 0, [])
    second.confirm(second.log.sync())
    second.close()
    rebooted = Disk(lambda folder: b"another boot", memory=tmp_path)
    assert awaited(Scribe(tmp_path, "agent", "h", 3, rebooted), [1, 3]) == {2: 10}


def test_a_gateway_is_awaited_on_its_heads_word(tmp_path):
    head = scribe(tmp_path, 1)
    head.serves(7, "g", NOW + 10)
    assert awaited(head, [1]) == {7: 10}


def test_a_run_that_cannot_write_its_log_may_not_work_with_no_loader(tmp_path):
    (tmp_path / "usage").touch()
    assert not scribe(tmp_path, 1).begin_unjournaled(NOW)
