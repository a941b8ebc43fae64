"""Real stores that are restarted, copied and put back, under a loader that checks marks."""

import asyncio
import shutil
from contextlib import closing, suppress
from unittest.mock import Mock

import pytest

from ringserve.loader import shell, store
from ringserve.loader.store import Store
from ringserve.system.sql import Database, StoreError
from ringserve.system.sql_worker import Worker
from ringserve.usage import tables
from tests.loader.stores import lacking, lead_once
from tests.postgres import postgres  # noqa: F401


@pytest.fixture
def url(postgres):  # noqa: F811
    store.create(made := postgres.database(), "c")
    return made


def change(url, *statements):
    with closing(Database(url, "test")) as database, database.transaction():
        for statement in statements:
            database.execute(statement)


@pytest.mark.parametrize("led_before", [False, True])
@pytest.mark.parametrize("copy", ["back_up", "copy_stopped"])
def test_a_server_that_is_put_back_lacks_a_later_mark(postgres, url, copy, led_before):  # noqa: F811
    earlier = lead_once(url) if led_before else None
    getattr(postgres, copy)()
    later = lead_once(url)
    postgres.restore()
    for _ in range(3):  # It then has more terms and entries than the lost store had.
        assert lacking(url, later) == "journal"
    assert not (earlier and lacking(url, earlier))


@pytest.mark.parametrize("end", ["crash", "stop"])
def test_a_server_that_has_only_restarted_lacks_nothing(postgres, url, end):  # noqa: F811
    mark = lead_once(url)
    getattr(postgres, end)()
    postgres.start()
    assert not lacking(url, mark)


@pytest.mark.parametrize("is_old", [False, True])
def test_a_restored_dump_lacks_only_what_came_after_it(url, is_old):
    mark = lead_once(url)
    change(url, *(f"CREATE TABLE dump_{name} AS TABLE {name}" for name in ("leader", "journal")))
    mark = lead_once(url) if is_old else mark
    for name in "leader", "journal":
        change(url, f"DROP TABLE {name}", f"ALTER TABLE dump_{name} RENAME TO {name}")
    change(url, "ALTER TABLE journal ADD PRIMARY KEY (sequence, term)")
    assert bool(lacking(url, mark)) == is_old


@pytest.mark.parametrize("is_old", [False, True])
@pytest.mark.parametrize("where", ["in place", "elsewhere"])
def test_a_copied_folder_lacks_only_what_came_after_it(tmp_path, where, is_old):
    store.create(folder := tmp_path / "state", "c")
    mark = lead_once(folder)
    copy = shutil.copytree(folder, tmp_path / "copy")
    mark = lead_once(folder) if is_old else mark
    if where == "in place":
        (folder / "journal.sqlite").write_bytes((copy / "journal.sqlite").read_bytes())
    assert bool(lacking(folder if where == "in place" else copy, mark)) == is_old


@pytest.fixture
def lead_in_process(tmp_path, monkeypatch):
    """Has one loader process lead the journal in `tmp_path` for a commit, and gives its core."""
    store.create(tmp_path, "c")
    cores = []

    class Leadership:
        def __init__(self, core, *_):
            self.core = core
            cores.append(core)

        async def run(self, journal, _):
            self.core.tick(0)
            journal.commit(self.core.out.pop())
            self.core.committed(0)

    monkeypatch.setattr(shell, "Leadership", Leadership)
    monkeypatch.setattr(shell.credentials, "signer", Mock())
    ledger = Mock(watch_file=lambda: asyncio.Event().wait())
    node = shell.LoaderNode(Mock(cluster=Mock(folder=tmp_path)), tmp_path, ledger)
    node._identity.name = "l"

    async def take_over(journal):
        with closing(Worker(journal.close)) as worker:
            seen = await node._await_turn(shell.Standby(), journal, worker)
            await node._lead(journal, worker, seen)
            await worker.call(journal.close)
        return cores[-1]

    return lambda journal: asyncio.run(take_over(journal))


def test_a_loader_has_read_the_journal_before_it_takes_the_lead(tmp_path, lead_in_process):
    journal, terms = Store(tmp_path, "c"), []
    replay = journal.replay
    journal.replay = lambda: (terms.append(journal.lead().term), replay())[1]
    assert lead_in_process(journal).durable.term > 0 and terms == [0]


def test_a_loader_that_runs_on_needs_no_node_to_show_that_its_store_went_back(
    tmp_path, lead_in_process
):
    lead_in_process(Store(tmp_path, "c"))
    copy = (tmp_path / "journal.sqlite").read_bytes()
    assert not lead_in_process(Store(tmp_path, "c")).state.halted
    (tmp_path / "journal.sqlite").write_bytes(copy)
    assert "loader l has seen" in lead_in_process(Store(tmp_path, "c")).state.halted


def test_no_loader_leads_before_a_dump_has_its_indexes(url):
    change(url, "CREATE TABLE copy AS TABLE snapshots", "DROP TABLE snapshots")
    change(url, "ALTER TABLE copy RENAME TO snapshots")
    with pytest.raises(StoreError, match="let the restore finish"):
        lead_once(url)


def ledger_error_after_a_dump_met_its_tables(url):
    with closing(Database(url, "ledger")) as database:
        with tables.transaction(database):
            database.execute("INSERT INTO usage_ledger TABLE usage_ledger")
        try:
            with database.transaction():
                tables.lock(database)
        except Exception as error:
            return error
    return None


def test_a_ledger_that_a_dump_has_doubled_does_not_end_the_loader(url):
    assert isinstance(ledger_error_after_a_dump_met_its_tables(url), StoreError)


@pytest.mark.parametrize(
    "journal", ["ALTER TABLE journal DROP CONSTRAINT journal_pkey", "DROP TABLE journal", None]
)
def test_the_ledger_makes_no_tables_while_a_dump_is_restored_under_its_leader(url, journal):
    drops = [f"DROP TABLE usage_{name}" for name in tables.TABLES]
    with closing(Database(url, "ledger")) as database:
        for _ in range(2):
            with tables.transaction(database):
                pass
        change(url, *drops, *filter(None, [journal]))
        with suppress(StoreError), tables.transaction(database):
            pass
        with database.transaction():
            assert database.has_table("usage_ledger") == (journal is None)
