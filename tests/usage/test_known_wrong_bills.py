"""Reports that were once wrong and said `complete`, after an upgrade or a loss."""

import msgspec
import pytest
from msgspec.structs import replace

from ringserve.loader.state import State
from ringserve.proof.simulator.books import InMemory
from ringserve.protocol.control import Assignment
from ringserve.protocol.fence import Tombstones
from ringserve.state_file import StateFile
from ringserve.usage import service
from ringserve.usage.accounting import Orphan
from ringserve.usage.tables import decode_request, encode
from tests.usage.books import NOW, Books, ended
from tests.usage.model import part
from tests.usage.test_expiry import bill, pass_minutes, send
from tests.usage.test_rebuilt import accept_all
from tests.usage.test_reporting import run_stage, story, until  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("forgot", [False, True])
def test_a_lost_journal_is_a_gap_if_its_only_witness_lost_its_assignment(
    story, forgot, monkeypatch
):
    async def tell(world):
        async with world.loader(), world.gateway():
            period = {"since": world.journal.runs_known_at}
            async with world.agent() as host:
                await run_stage(host, [(1, 0, 0, 5)])
                period["until"] = world.journal.runs_known_at
                assert await world.usage() == (5, "")
            StateFile(world.folder / "g", "c").write(Assignment(1, 5, 0, (), Tombstones(), {}))
        world.lose_ledger()
        if forgot:
            (world.folder / "g" / "assignment.json").unlink()
        else:  # The host is awaited, and never comes.
            monkeypatch.setattr(service, "COLLECT_S", 0.1)
        state = StateFile(world.folder / "g", "c")
        world.journal.state = State(
            runs=world.journal.state.runs if state.read() else {}, lost=True
        )
        async with world.loader(), world.gateway() as reporter:
            reporter.may_forget = state.is_behind
            run = world.journal.state.runs[reporter._identity.incarnation]
            world.journal.note_runs([replace(run, came_blank=not state.read())], ())
            await until(lambda: reporter._is_all_booked)
            for _ in range(2):  # One collects the old log, and the next weighs it as a witness.
                await world.usage()
            rows, gaps = await world.usage(**period)
        assert rows == 5 or gaps

    story(tell)


@pytest.mark.parametrize("upgraded", [False, True])
def test_a_second_late_resend_is_not_billed_though_its_rows_come_first(upgraded):
    books = Books(InMemory())
    send(books, 1)
    pass_minutes(books, 20)
    send(books, 2, first_sent=NOW)
    books.checkpoint(10)
    accept_all(books)
    with books.db.transaction():
        for (details,) in books.db.execute("SELECT details FROM usage_requests"):
            request = decode_request(details)
            if upgraded and (orphan := request.orphan):  # As an earlier release stored it.
                request.orphan, request.presumed_at = Orphan(orphan.arrived, orphan.since), 0
                sql = "UPDATE usage_requests SET details = ? WHERE details = ?"
                books.db.execute(sql, (encode(request), details))
    books.report("h6", part("solo", 0, (1, 3, 0, 10, books.now)))
    books.deliver(msgspec.structs.replace(ended(1, "completed", began=books.now), first_sent=NOW))
    books.checkpoint(10)
    assert bill(books) == [(10, 3, 1)]
