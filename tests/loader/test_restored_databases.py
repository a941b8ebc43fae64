"""A PostgreSQL database that is put back, and one that is slow to read."""

import asyncio
from contextlib import closing
from unittest.mock import Mock

import pytest

from ringserve.loader import shell, store
from ringserve.loader.core import Commit
from ringserve.loader.election import TAKEOVER_S, Standby
from ringserve.loader.records import Entry, Retired, RunsNoted
from ringserve.loader.store import Store
from ringserve.loader.witness import Witness
from ringserve.protocol.fence import Tombstones
from ringserve.sql import Database
from ringserve.sql_worker import Worker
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


def look(url, state_dir, witness):
    with closing(Store(url, "c", state_dir, witness)) as standby:
        return standby.lead()


LIKE_A_RESTART = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a stopped server's copy looks like a restart"
)


@pytest.mark.parametrize(
    ("copy", "taker"),
    [
        ("back_up", "new machine"),
        ("back_up", "standby that was off"),
        ("back_up", "standby that watched"),
        ("copy_stopped", "new machine"),
        pytest.param("copy_stopped", "standby that was off", marks=LIKE_A_RESTART),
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
