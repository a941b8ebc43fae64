"""A PostgreSQL database that is put back, and one that is slow to read."""

import asyncio
import os
import shutil
import time
from contextlib import closing, suppress
from unittest.mock import AsyncMock, Mock

import pytest

from ringserve.loader import shell, store
from ringserve.loader.core import Commit
from ringserve.loader.election import TAKEOVER_S, Lead, Standby
from ringserve.loader.records import Entry, Retired, RunsNoted
from ringserve.loader.store import Store
from ringserve.loader.witness import Witness
from ringserve.proof.local import wait_for
from ringserve.protocol.fence import Tombstones
from ringserve.sql import Database, StoreError
from ringserve.sql_worker import Worker
from ringserve.usage import tables
from tests.postgres import postgres  # noqa: F401

UNLOAD = Entry(5, 0, Retired(Tombstones(((1, 1),))))


@pytest.fixture
def url(postgres):  # noqa: F811
    store.create(made := postgres.database(), "c")
    return made


def lead(url, state_dir, *entries, witness=None):
    with closing(Store(url, "c", state_dir, witness)) as leader:
        term = leader.claim(leader.lead(), "l")
        leader.commit(Commit(term, term, entries, None))
        return leader.replay()[0]


def change(url, *statements):
    with closing(Database(url, "test")) as database, database.transaction():
        for statement in statements:
            database.execute(statement)


def test_a_restored_dump_does_not_pass_for_a_promotion(url):
    lead(url, None)
    change(url, "CREATE TABLE copy AS TABLE leader", "DROP TABLE leader")
    change(url, "ALTER TABLE copy RENAME TO leader")
    state = lead(url, None)
    assert state.lost and not state.promoted


@pytest.mark.parametrize("entry", [UNLOAD, Entry(5, 0, RunsNoted(()))], ids=["unload", "run"])
def test_a_database_that_lacks_what_this_loader_committed_is_known_for_old_once(
    url, tmp_path, entry
):
    lead(url, tmp_path, entry)
    assert not lead(url, tmp_path).lost
    change(url, "DELETE FROM journal")
    lead(url, tmp_path)
    state = lead(url, tmp_path)
    assert state.lost and not state.promoted and len(state.events) == 1


def let_the_files_age(server):
    """PostgreSQL gives their times in whole seconds."""
    sql = "SELECT 1 FROM pg_stat_file('PG_VERSION') WHERE now() > change + interval '1.1 s'"
    wait_for(lambda: server.execute(sql), "the next second")


def look(url, state_dir, witness):
    with closing(Store(url, "c", state_dir, witness)) as standby:
        return standby.lead()


@pytest.mark.parametrize(
    ("copy", "taker"),
    [
        ("back_up", "new machine"),
        ("back_up", "standby that was off"),
        ("back_up", "standby that watched"),
        ("copy_stopped", "new machine"),
        ("copy_stopped", "standby that was off"),
    ],
)
def test_a_backup_is_known_for_old_by_a_loader_that_did_not_make_the_change(
    postgres,  # noqa: F811
    url,
    tmp_path,
    copy,
    taker,
):
    witness = Witness(lambda: taker != "new machine")
    lead(url, None)
    if taker == "standby that was off":
        look(url, tmp_path, Witness())
    let_the_files_age(postgres)
    getattr(postgres, copy)()
    lead(url, None, UNLOAD)
    if taker == "standby that watched":
        look(url, tmp_path, witness)
    postgres.restore()
    look(url, tmp_path, witness)
    state = lead(url, tmp_path, witness=witness)
    assert state.lost and not state.promoted
    assert len(lead(url, tmp_path, witness=witness).events) == 1


@pytest.mark.parametrize(
    ("end", "peers", "watched"),
    [("crash", False, False), ("crash", True, True), ("stop", True, False)],
)
def test_a_server_that_has_only_restarted_is_believed(postgres, url, tmp_path, end, peers, watched):  # noqa: F811
    witness = Witness(lambda: peers)
    lead(url, None)
    look(url, tmp_path, witness if watched else Witness())
    getattr(postgres, end)()
    postgres.start()
    assert not look(url, tmp_path, witness).unsure
    assert not lead(url, tmp_path, witness=witness).lost


LIKE_A_RESTART = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="to a plain role, such a copy looks like a restart"
)


@pytest.mark.parametrize(
    ("granted", "copied"),
    [
        ("", False),
        ("from the start", False),
        ("in between", False),
        ("from the start", True),
        pytest.param("", True, marks=LIKE_A_RESTART),
    ],
)
def test_a_plain_role_tells_a_stopped_server_s_copy_from_a_restart(
    postgres,  # noqa: F811
    tmp_path,
    granted,
    copied,
):
    as_admin = postgres.database()
    role = f"owner_of_{as_admin.rpartition('/')[2]}"
    change(as_admin, f"CREATE ROLE {role} LOGIN", f"GRANT ALL ON SCHEMA public TO {role}")
    grant = f"GRANT EXECUTE ON FUNCTION pg_stat_file(text) TO {role}"
    store.create(url := as_admin.replace("ringserve@", f"{role}@"), "c")
    if granted == "from the start":
        change(as_admin, grant)
    lead(url, None)
    look(url, tmp_path, Witness())
    if granted == "in between":
        change(as_admin, grant)
    let_the_files_age(postgres)
    if copied:
        postgres.copy_stopped()
        lead(url, None, UNLOAD)
        postgres.restore()
    else:
        postgres.stop()
        postgres.start()
    assert lead(url, tmp_path, witness=Witness(lambda: True)).lost == copied


def test_a_new_loader_believes_a_server_that_has_run_on(url, tmp_path):
    lead(url, None, UNLOAD)
    assert not lead(url, tmp_path, witness=Witness(lambda: True)).lost


def test_a_loader_that_cannot_speak_for_the_store_lets_one_that_can_go_first(
    postgres,  # noqa: F811
    url,
    tmp_path,
):
    lead(url, None)
    postgres.crash()
    postgres.start()
    seen, standby = look(url, tmp_path, Witness()), Standby()
    claims = [standby.should_claim(turn * TAKEOVER_S, seen) for turn in range(3)]
    assert claims == [False, False, True]


@pytest.mark.parametrize("unsure", [False, True])
def test_an_outage_of_the_store_does_not_use_up_the_wait_for_another_to_go_first(
    tmp_path, monkeypatch, unsure
):
    monkeypatch.setattr(shell.credentials, "signer", Mock())
    monkeypatch.setattr(shell, "clock", Mock(now=lambda: 0))
    node, standby = shell.LoaderNode(Mock(), tmp_path), Standby()
    seen = Lead(1, 9, "a", unsure)
    worker = Mock(call=AsyncMock(side_effect=[seen, StoreError("down")]))
    with pytest.raises(StoreError):
        asyncio.run(node._await_turn(standby, Mock(), worker))
    assert standby.should_claim(60, seen) != unsure
    assert standby.should_claim(60 + 2 * TAKEOVER_S, seen)


def test_a_loader_has_read_the_journal_before_it_takes_the_lead(tmp_path, monkeypatch):
    store.create(tmp_path, "c")
    with closing(Store(tmp_path, "c")) as first:
        first.claim(first.lead(), "l")
    (tmp_path / "journal.anchor").unlink()
    journal, terms, states = Store(tmp_path, "c"), [], []
    replay = journal.replay
    journal.replay = lambda: (terms.append(journal.lead().term), replay())[1]

    class Leadership:
        def __init__(self, core, term, _):
            terms.append(term)
            states.append(core.state)

        async def run(self, *_):
            pass

    monkeypatch.setattr(shell, "Leadership", Leadership)
    monkeypatch.setattr(shell.credentials, "signer", Mock())
    node = shell.LoaderNode(Mock(), tmp_path)
    node._identity.name = "l"

    async def take_over():
        with closing(Worker(journal.close)) as worker:
            await node._lead(
                journal, worker, await node._await_turn(shell.Standby(), journal, worker)
            )

    asyncio.run(take_over())
    assert terms == [1, 2] and states[0].lost


def test_a_dump_that_is_restored_under_a_leader_ends_its_term(url):
    with closing(Store(url, "c")) as leader:
        term = leader.claim(leader.lead(), "l")
        change(url, "CREATE TABLE copy AS TABLE leader")
        leader.commit(Commit(term, term, (UNLOAD,), None))
        change(url, "DELETE FROM journal", "DROP TABLE leader", "ALTER TABLE copy RENAME TO leader")
        with pytest.raises(store.DeposedError):
            leader.commit(Commit(term, term, (), None))
    assert lead(url, None).lost


def test_a_copy_that_lacks_only_a_run_is_noticed_when_put_back_in_place(tmp_path):
    store.create(tmp_path, "c")
    lead(tmp_path, None, UNLOAD)
    copy = (tmp_path / "journal.sqlite").read_bytes()
    assert not lead(tmp_path, None, Entry(6, 0, RunsNoted(()))).lost
    (tmp_path / "journal.sqlite").write_bytes(copy)
    assert lead(tmp_path, None).lost


def as_an_earlier_release_wrote_it(location, later_s=0):
    for sequence in 1, 2:
        lead(location, None, Entry(sequence, time.time() + later_s, RunsNoted(())))
    with closing(Database(location, "journal")) as database, database.transaction():
        database.execute("DROP TABLE anchor")
        if database.path:
            (location / "journal.anchor").unlink()


@pytest.mark.parametrize("copied", [False, True])
def test_a_folder_from_before_the_upgrade_is_known_for_a_copy(tmp_path, copied):
    store.create(folder := tmp_path / "state", "c")
    as_an_earlier_release_wrote_it(folder)
    if copied:
        written_at = time.time()
        wait_for(lambda: tmp_path.touch() or tmp_path.stat().st_ctime > written_at, "the clock")
        folder = shutil.copytree(folder, tmp_path / "copy")
    assert lead(folder, None).lost == copied


@pytest.mark.parametrize("dumped", [False, True])
def test_a_database_from_before_the_upgrade_is_known_for_a_dump(url, dumped):
    as_an_earlier_release_wrote_it(url)
    if dumped:
        change(url, "CREATE TABLE copy AS TABLE journal", "DROP TABLE journal")
        change(url, "ALTER TABLE copy RENAME TO journal")
        change(url, "ALTER TABLE journal ADD PRIMARY KEY (sequence, term)")
    assert lead(url, None).lost == dumped


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like the upgrade itself")
def test_a_base_backup_from_before_the_upgrade_is_known_for_old(postgres, url, tmp_path):  # noqa: F811
    as_an_earlier_release_wrote_it(url)
    change(url, "DROP TABLE server_run, server_intact")
    postgres.back_up()
    lead(url, None, UNLOAD)
    postgres.restore()
    assert lead(url, tmp_path).lost


def test_a_second_backup_is_known_for_old_too(url, tmp_path):
    lead(url, tmp_path, UNLOAD, Entry(9, 0, RunsNoted(())))
    change(url, "CREATE TABLE later AS SELECT * FROM journal WHERE sequence = 5")
    change(url, "DELETE FROM journal")
    assert lead(url, tmp_path).lost
    change(url, "DELETE FROM journal", "INSERT INTO journal TABLE later")
    assert lead(url, tmp_path).lost


def test_a_dump_on_a_new_server_is_doubted_although_its_tables_have_the_same_ids(
    postgres,  # noqa: F811
    url,
    tmp_path,
):
    lead(url, tmp_path)
    change(url, "UPDATE server_intact SET written_by = written_by")
    postgres.stop()
    postgres.start()
    assert lead(url, tmp_path, witness=Witness(lambda: True)).lost


def test_a_restore_that_one_loader_has_noted_is_no_second_one_to_another(url, tmp_path):
    lead(url, tmp_path, UNLOAD)
    change(url, "DELETE FROM journal", "UPDATE anchor SET changed_at = 0")
    lead(url, None)
    assert len(lead(url, tmp_path).events) == 1


def test_no_loader_leads_before_a_dump_has_its_indexes(url):
    change(url, "CREATE TABLE copy AS TABLE snapshots", "DROP TABLE snapshots")
    change(url, "ALTER TABLE copy RENAME TO snapshots")
    with pytest.raises(StoreError, match="let the restore finish"):
        lead(url, None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a new cluster")
def test_a_copy_from_before_the_first_loader_is_known_for_old(url, tmp_path, postgres):  # noqa: F811
    postgres.back_up()
    lead(url, tmp_path, UNLOAD)
    postgres.restore()
    assert lead(url, tmp_path).lost


@pytest.mark.parametrize("trace", ["a later anchor", "a ledger with its old time"])
def test_a_folder_from_before_the_upgrade_is_known_for_a_copy_when_put_back_in_place(
    tmp_path, trace
):
    store.create(tmp_path, "c")
    as_an_earlier_release_wrote_it(tmp_path)
    if trace == "a later anchor":
        (tmp_path / "journal.anchor").write_text("9\n")
    else:
        (tmp_path / "ledger.sqlite").touch()
        os.utime(tmp_path / "ledger.sqlite", (1, 1))
    assert lead(tmp_path, None).lost


def test_a_folder_that_an_earlier_release_led_from_after_its_move_is_no_copy(tmp_path):
    store.create(tmp_path, "c")
    (tmp_path / "ledger.sqlite").touch()
    os.utime(tmp_path / "ledger.sqlite", (1, 1))
    as_an_earlier_release_wrote_it(tmp_path, later_s=60)
    assert not lead(tmp_path, None).lost


def test_a_loader_whose_peer_has_gone_doubts_one_more_crash(postgres, url, tmp_path):  # noqa: F811
    lead(url, None)
    look(url, tmp_path, Witness(lambda: True))
    for _ in range(2):
        postgres.crash()
        postgres.start()
        assert len(lead(url, tmp_path).events) == 1


@pytest.mark.parametrize("ran_on", [False, True])
def test_a_standby_knows_a_backup_from_before_the_upgrade(url, tmp_path, ran_on):
    witness = Witness(lambda: True)
    lead(url, None)
    look(url, tmp_path, witness)
    change(url, "DROP TABLE server_run, server_intact")
    assert lead(url, tmp_path, witness=witness if ran_on else None).lost


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like the upgrade itself")
def test_a_folder_from_before_the_upgrade_is_known_for_a_copy_that_left_no_trace(tmp_path):
    store.create(tmp_path, "c")
    as_an_earlier_release_wrote_it(tmp_path)
    copy = (tmp_path / "journal.sqlite").read_bytes()
    lead(tmp_path, None, UNLOAD)
    (tmp_path / "journal.anchor").unlink()
    (tmp_path / "journal.sqlite").write_bytes(copy)
    assert lead(tmp_path, None).lost


def test_a_standby_that_saw_the_beat_go_back_needs_no_restart_to_know(url, tmp_path):
    witness = Witness(lambda: True)
    lead(url, None, UNLOAD)
    look(url, tmp_path, witness)
    change(url, "DELETE FROM journal", "UPDATE leader SET beat = 0")
    look(url, tmp_path, witness)
    assert lead(url, tmp_path, witness=witness).lost


def ledger_error_after_a_dump_met_its_tables(url):
    with closing(Database(url, "ledger")) as database:
        with tables.transaction(database):
            database.execute("INSERT INTO usage_ledger TABLE usage_ledger")
        try:
            with database.transaction():
                tables.upgrade(database)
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


@pytest.mark.parametrize(
    ("written", "changed_later", "is_a_copy"),
    [
        ([], ["-wal"], True),
        ([], ["-wal", "-shm"], True),
        (["-wal", "-shm"], [], False),
        pytest.param(["-shm"], ["-wal"], False, id="root took a backup"),
        pytest.param(
            [],
            ["-wal", "-shm"],
            False,
            id="another program of root's read the ledger",
            marks=pytest.mark.xfail(strict=True, reason="it leaves the times that a copy does"),
        ),
    ],
)
def test_a_killed_loader_s_folder_from_before_the_upgrade_is_known_by_its_wal_files(
    tmp_path, written, changed_later, is_a_copy
):
    store.create(tmp_path, "c")
    as_an_earlier_release_wrote_it(tmp_path)
    for suffix in "", *written, *changed_later:
        (tmp_path / f"ledger.sqlite{suffix}").touch()
    for suffix in changed_later:
        os.utime(tmp_path / f"ledger.sqlite{suffix}", (1, 1))
    assert lead(tmp_path, None).lost == is_a_copy
