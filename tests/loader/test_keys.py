"""Keys that a store has lost come back from a gateway's log."""

import asyncio
import sqlite3
import struct
import threading
import time
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ringserve import clock, key_log
from ringserve.key_keeper import KeyKeeper
from ringserve.key_log import KeyLog
from ringserve.loader.keys import Keys, KeyService
from ringserve.loader.shell import Leadership
from ringserve.protocol.control import Bind, Bound, OfferKeys, Restore, Restored
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.keys import MAX_HOLD_S, MIN_HOLD_S, PAGE, RETENTION_S, Hold, Offer, copy_to
from ringserve.sql import Database, FileGoneError, StoreError
from tests.loader.world import World
from tests.postgres import postgres  # noqa: F401

COUNT, AT = 4 * PAGE + 7, time.time()


def bind(store, numbers, generation):
    binds = [Bind(n, n.to_bytes(16), bytes(16), generation) for n in numbers]
    return store.bind(binds, AT)


def link_of(role, sent):
    return Mock(send=sent.append, peer=SimpleNamespace(role=role, name="n1"))


def give_back(offer, store, pages=100):
    """Return how many pages it took."""
    page, sent = offer.linked(), 0
    while page.keys:
        missing, sent = store.restore(page.keys, time.time()), sent + 1
        if sent == pages:
            break
        page = offer.restored(Restored(missing))
    return sent


@pytest.fixture
def log(tmp_path):
    log = KeyLog(tmp_path)
    for n in range(COUNT):
        log.add(Bound(0, bytes(16), 1, n.to_bytes(16), AT, True))
    return log


@pytest.fixture
def store(tmp_path):
    with closing(Keys(tmp_path)) as keys:
        yield keys


def generations(store):
    return {key.generation for key in bind(store, range(COUNT), 2)}


@pytest.mark.parametrize(("kept", "pages"), [(COUNT, 1), (COUNT - PAGE - 1, 3), (1, 5)])
def test_an_offer_goes_back_only_as_far_as_the_store_has_forgotten(log, store, kept, pages):
    bind(store, range(kept), 1)
    assert give_back(Offer(log.newest_first), store) == pages
    assert generations(store) == {1}


def test_an_interrupted_offer_does_not_stop_at_what_it_restored_itself(log, store):
    offer = Offer(log.newest_first)
    give_back(offer, store, pages=2)
    for key in bind(store, range(COUNT, COUNT + PAGE), 1):
        log.add(key)
        offer.logged(1)
    give_back(offer, store, pages=1)
    give_back(offer, store)
    assert generations(store) == {1}
    assert give_back(offer, store) == 1


def test_keys_that_another_offer_restored_end_no_offer(log, store):
    """The other may be a gateway that got the same requests, or this one before it restarted."""
    give_back(Offer(log.newest_first), store, pages=1)
    give_back(Offer(log.newest_first), store)
    assert generations(store) == {1}


def test_resends_of_a_kept_key_do_not_hide_the_lost_ones(log, store):
    bind(store, [0], 1)
    for key in bind(store, [0] * PAGE, 1):
        log.add(key)
    give_back(Offer(log.newest_first), store)
    assert generations(store) == {1}


def test_a_torn_or_zeroed_log_loses_only_its_end_and_old_hours_go(
    log, store, tmp_path, monkeypatch
):
    with max((tmp_path / "keys").iterdir()).open("ab") as file:
        file.write(bytes(100))
    log.add(key := Bound(0, bytes(16), 1, b"k" * 16, time.time(), True))
    assert next(log.newest_first()) == key
    give_back(Offer(log.newest_first), store)
    assert generations(store) == {1}
    assert store.restore([replace(key, at=AT - RETENTION_S - 1)], AT) == 0
    monkeypatch.setattr(key_log.time, "time", lambda: key.at + RETENTION_S + 7200)
    log.add(key)
    assert list(log.newest_first()) == [key]


def test_keys_wait_for_every_gateway_but_not_for_ever():
    page = Restore((Bound(0, b"", 1),))
    prompt, silent, lost = (Hold(lambda: ["a", "b"], lost=n == 2) for n in range(3))
    for hold in prompt, silent, lost:
        hold.heard(100, "a", Restore(()))
    for hold in prompt, lost:
        hold.heard(100, "b", Restore(()))
    assert prompt.holds(100) and not prompt.holds(100 + MIN_HOLD_S)
    for hold in silent, lost:
        assert hold.holds(100 + MIN_HOLD_S) and not hold.holds(100 + MAX_HOLD_S)
    silent.heard(200, "b", page)
    assert silent.holds(201) and not silent.holds(210)


def test_each_gateways_keys_are_copied_to_two_others_evenly():
    assert [copy_to(name, "dbca") for name in "abcd"] == [
        list(pair) for pair in ("bc", "cd", "da", "ab")
    ]
    assert (copy_to("a", "a"), copy_to("a", "ab"), copy_to("old", "ab")) == ([], ["b"], ["a", "b"])


def test_a_stalled_disk_holds_up_only_keys_and_nothing_overtakes_the_log(tmp_path):
    stalled, go_on = threading.Event(), threading.Event()
    key, question = Bound(7, bytes(16), 1, b"k" * 16, AT, True), Bind(8, b"l" * 16, bytes(16), 1)

    class Slow(KeyLog):
        def add(self, *keys):
            stalled.set()
            assert go_on.wait(60)
            super().add(*keys)

    async def tell():
        keeper, heard = KeyKeeper(Slow(tmp_path)), asyncio.Queue()
        task = asyncio.create_task(keeper.run(heard.put_nowait))
        keeper.take(heard.put_nowait, key)
        while heard.empty() and not stalled.is_set():
            await asyncio.sleep(0.01)
        keeper.linked(heard.put_nowait)
        keeper.take(heard.put_nowait, question)
        await asyncio.sleep(0.05)
        assert heard.empty()
        go_on.set()
        logged = Bound(0, key.input_hash, 1, key.request, AT, True)
        assert [await heard.get() for _ in range(3)] == [key, Restore((logged,)), question]
        task.cancel()

    asyncio.run(tell())


def test_a_store_and_a_log_of_the_first_format_open_whole(tmp_path):
    old, new = b"o" * 16, b"n" * 16
    with closing(sqlite3.connect(Database(tmp_path, "keys").path)) as database, database:
        database.execute(
            "CREATE TABLE keys (request BYTEA PRIMARY KEY, input_hash BYTEA NOT NULL,"
            " generation BIGINT NOT NULL, bound_at DOUBLE PRECISION NOT NULL)"
        )
        database.execute("INSERT INTO keys VALUES (?, ?, 3, ?)", (old, bytes(16), AT))
    for _ in range(2):
        with closing(Keys(tmp_path)) as store:
            held = store.bind([Bind(0, key, bytes(16), 4, 99) for key in (old, new)], AT)
        assert [(key.generation, key.load_id) for key in held] == [(3, 0), (4, 99)]

    (tmp_path / "keys").mkdir()
    entry = struct.pack("<16s16sQd?", old, bytes(16), 3, AT, False)
    (tmp_path / "keys" / f"{int(time.time() // 3600)}.v1").write_bytes(entry)
    KeyLog(tmp_path).add(held[1])
    assert list(KeyLog(tmp_path).newest_first()) == held[::-1]


def test_a_store_that_was_emptied_between_two_connections_binds_nothing(tmp_path):
    with closing(Keys(tmp_path)) as first:
        bind(first, [1], 1)
    with closing(Keys(tmp_path, first.saved_at)) as second:
        assert bind(second, [1], 2)[0].generation == 1
    for path in tmp_path.glob("keys.sqlite*"):
        path.unlink()
    with closing(Keys(tmp_path, second.saved_at)) as third, pytest.raises(FileGoneError):
        bind(third, [1], 2)


def test_keys_that_cannot_be_bound_are_a_problem(tmp_path):
    (tmp_path / "keys.sqlite").write_text("This is no database, and is long enough to show it.")

    async def first_problem():
        service = KeyService(tmp_path, list, lost=False)
        running = asyncio.create_task(service.run())
        service.ask(None, Bind(1, bytes(16), bytes(16), 1))
        while not (service.problems() or running.done()):
            await asyncio.sleep(0.01)
        running.cancel()
        return service.problems()[0]

    assert asyncio.run(first_problem()).kind == "keys_down"


@pytest.mark.parametrize("had", [0, 3])
def test_a_gateway_that_links_is_sent_the_keys_that_it_has_missed(tmp_path, had):
    with closing(Keys(tmp_path)) as store:
        logged = bind(store, range(3), 1)[:had]
        later = [Bind(n, n.to_bytes(16), bytes(16), 2) for n in range(3, COUNT)]
        store.bind(later, AT + 0.01)
    sent = []

    async def link():
        service = KeyService(tmp_path, list, lost=False)
        running = asyncio.create_task(service.run())
        service.restore(link_of("gateway", sent), Restore(tuple(logged)))
        while service._missed and not running.done():
            await asyncio.sleep(0.01)
        running.cancel()

    asyncio.run(link())
    copies = [key for key in sent if isinstance(key, Bound)]
    assert {key.request for key in (*logged, *copies)} == {n.to_bytes(16) for n in range(COUNT)}
    assert not any(key.question or key.new for key in copies)


def test_keys_are_dated_on_the_clock_of_usage_whatever_the_machines_says(tmp_path):
    core = World().core
    sent = []

    async def ask():
        service = Leadership(core, 1, tmp_path)._keys
        service._hold.holds = lambda _: False
        running = asyncio.create_task(service.run())
        service.ask(Mock(send=sent.append), Bind(1, bytes(16), bytes(16), 1))
        while not (sent or running.done()):
            await asyncio.sleep(0.01)
        running.cancel()

    before = core.unix_time(clock.now())
    asyncio.run(ask())
    assert before <= sent[0].at <= core.unix_time(clock.now())


def test_a_copy_that_a_restart_cut_off_is_finished_though_the_log_has_newer_keys(tmp_path):
    with closing(Keys(tmp_path)) as store:
        bind(store, range(COUNT), 1)
        newer = store.bind([Bind(0, b"n" * 16, bytes(16), 1)], AT + 0.01)

    async def link(logged, most):
        service, sent = KeyService(tmp_path, list, lost=False), []
        running = asyncio.create_task(service.run())
        gateway = link_of("gateway", sent)
        gateway.send = lambda key: (sent.append(key), len(sent) == most and running.cancel())
        service.restore(gateway, Restore(tuple(logged)))
        while service._missed and not running.done():
            await asyncio.sleep(0.01)
        running.cancel()
        await asyncio.wait([running])
        return {key.request for key in sent if isinstance(key, Bound)}

    first = asyncio.run(link((), PAGE))
    assert len(first | asyncio.run(link(newer, None))) == COUNT + 1
    assert asyncio.run(link(newer, None)) == {newer[0].request}


def test_a_host_may_offer_keys_only_when_it_is_asked_and_is_then_waited_for(tmp_path):
    service, sent = KeyService(tmp_path, list, lost=False), []
    host = link_of("agent", sent)
    service.host_linked(host)
    with pytest.raises(LinkError):
        service.restore(host, Restore(()))
    assert service._hold.holds(-MIN_HOLD_S)
    asked_at = clock.now()
    for _ in range(2):
        service.ask_hosts()
    assert sent == [OfferKeys()] and service._hold.holds(asked_at)
    service.restore(host, Restore(()))
    assert not service._hold.holds(asked_at)


def test_a_new_store_takes_back_keys_that_a_slow_clock_has_dated(tmp_path):
    key = Bound(0, bytes(16), 1, (1).to_bytes(16), AT - 2 * RETENTION_S, True)
    with closing(Keys(tmp_path)) as store:
        assert store.restore([key], AT) == 1
    with closing(Keys(tmp_path, store.saved_at)) as store:
        assert bind(store, [1], 2)[0].generation == 1


@pytest.mark.parametrize("lacked", [False, True])
def test_a_host_that_returns_later_holds_keys_only_while_it_brings_lost_ones(tmp_path, lacked):
    page = Restore((Bound(0, bytes(16), 1, (1).to_bytes(16), AT, True),))
    with closing(Keys(tmp_path)) as store:
        store.restore(() if lacked else page.keys, AT)

    async def offer():
        service, sent = KeyService(tmp_path, list, lost=False, unix_time=lambda: AT), []
        service._hold.holds(-MIN_HOLD_S)
        running = asyncio.create_task(service.run())
        service.ask(link_of("gateway", sent), Bind(1, b"k" * 16, b"", 1))
        while not sent:
            await asyncio.sleep(0.01)
        service.host_linked(host := link_of("agent", sent))
        service.ask_hosts()
        service.restore(host, page)
        while len(sent) < 3:
            await asyncio.sleep(0.01)
        running.cancel()
        await asyncio.wait([running])
        service.restore(host, page)
        return service._hold.holds(clock.now())

    assert asyncio.run(offer()) == lacked


@pytest.mark.parametrize("order", [1, -1])
def test_an_expired_binding_that_an_idle_log_brings_back_gives_way_to_a_later_one(tmp_path, order):
    expired = Bound(0, bytes(16), 1, (1).to_bytes(16), AT - RETENTION_S - 60, True)
    again = replace(expired, generation=2, at=expired.at + RETENTION_S + 0.0001)
    with closing(Keys(tmp_path)) as store:
        for key in (expired, again)[::order]:
            store.restore([key], AT)
        assert bind(store, [1], 3)[0].generation == 2


@pytest.mark.parametrize(
    ("lack", "mend"),
    [
        (
            "ALTER TABLE keys DROP CONSTRAINT keys_pkey",
            "ALTER TABLE keys ADD PRIMARY KEY (request)",
        ),
        ("DELETE FROM keys_format", "INSERT INTO keys_format VALUES (2)"),
    ],
)
def test_a_dump_that_is_half_restored_takes_no_key(postgres, lack, mend):  # noqa: F811
    def change(statement):
        with closing(Database(url, "test")) as database, database.transaction():
            database.execute(statement)

    url = postgres.database()
    with closing(Keys(url)) as store:
        logged = bind(store, [1], 1)
        change(lack)
        if "pkey" in lack:
            with pytest.raises(StoreError):
                bind(store, [1], 2)
    with closing(Keys(url)) as store, pytest.raises(StoreError, match="dump"):
        store.restore(logged, AT)
    change(mend)
    with closing(Keys(url)) as store:
        assert bind(store, [1], 2)[0].generation == 1
