"""A gateway's log of keys is whole, or says that it is not."""

import asyncio
import math
import os
import shutil
import struct
from pathlib import Path
from types import SimpleNamespace

import pytest

from ringserve.protocol.control import Bound
from ringserve.protocol.keys import RETENTION_S, ForKeyLog
from ringserve.usage import key_log
from ringserve.usage.key_keeper import KeyKeeper
from tests.usage.world import full, until

NOW, TERM, OFF_S = 1.8e9, 7, 2 * RETENTION_S


def key(number, at=NOW, generation=1):
    return Bound(0, bytes(16), generation, number.to_bytes(16), at)


@pytest.fixture
def log(tmp_path):
    (log := key_log.KeyLog(tmp_path)).begin(TERM)
    return log


@pytest.fixture
def add(log, monkeypatch):
    def add(number, here_s=0, store_s=0):
        monkeypatch.setattr(key_log, "time", SimpleNamespace(time=lambda: NOW + here_s))
        log.sure = NOW + store_s
        log.add(key(number, log.sure))

    return add


CLOCKS = {"fast here": (OFF_S, 0), "slow here": (-OFF_S, 0), "fast store": (0, OFF_S)}


@pytest.mark.parametrize("off_s", CLOCKS.values(), ids=CLOCKS)
def test_no_one_clock_deletes_a_key(log, add, off_s):
    for number, clocks in enumerate(sorted([(0, 0), off_s])):
        add(number, *clocks)
    assert len(list(log.newest_first())) == 2


def test_a_log_that_had_no_room_for_a_key_is_not_whole_for_a_day(log, add, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(key_log, "open", full, raising=False)
        add(1)
    add(2)
    assert key_log.KeyLog(tmp_path).begun_in() == math.inf
    add(3, OFF_S, OFF_S)
    assert log.begun_in() == TERM


@pytest.mark.parametrize("pattern", ["keys", "keys/*", "keys/*.v*"])
def test_a_log_that_is_deleted_in_use_is_not_whole_for_a_day(log, add, tmp_path, pattern):
    add(1)
    for path in list(tmp_path.glob(pattern)):
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    assert log.begun_in() == math.inf
    add(2)
    assert key_log.KeyLog(tmp_path).begun_in() == math.inf
    for number in 3, 4:
        add(number, OFF_S, OFF_S)
    assert log.begun_in() <= TERM


def test_a_key_and_its_file_s_name_are_synced(log, tmp_path, monkeypatch):
    synced = {}
    monkeypatch.setattr(os, "fsync", lambda file: synced.update({(s := os.fstat(file)).st_ino: s}))
    log.add(key(1))
    (path,) = tmp_path.glob("keys/*.v*")
    assert synced[path.stat().st_ino].st_size == key_log.ENTRY.size
    assert path.parent.stat().st_ino in synced


def test_a_log_of_format_3_is_read(log, tmp_path):
    old = bytes(16), 1, b"k" * 16, NOW, 77, 5
    (tmp_path / "keys" / "1.v3").write_bytes(struct.pack("<16sQ16sdQQ", *old))
    assert list(log.newest_first()) == [Bound(0, *old)]


def test_no_answer_leaves_under_a_key_whose_lack_cannot_even_be_noted(log, monkeypatch):
    monkeypatch.setattr(key_log, "open", full, raising=False)
    monkeypatch.setattr(Path, "touch", full)

    async def main():
        keeper, heard = KeyKeeper(log), []
        keeper.keep(key(1))
        keeper.keep(key(2, generation=0))
        running = asyncio.create_task(keeper.run(heard.append))
        await until(lambda: heard)
        running.cancel()
        return heard

    assert asyncio.run(main()) == [key(2, generation=0)]


def test_a_log_that_could_not_begin_takes_no_key_until_it_can(tmp_path, monkeypatch):
    log = key_log.KeyLog(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr(key_log, "write_durably", full)
        with pytest.raises(OSError, match="No space"):
            log.begin(TERM)
        with pytest.raises(FileNotFoundError):
            log.add(key(1))
    log.add(key(2))
    assert (list(log.newest_first()), log.begun_in()) == ([key(2)], TERM)


@pytest.mark.parametrize(("own", "begun_in"), [([], TERM), ([key(2)], math.inf)])
def test_only_a_gateway_s_own_keys_leave_a_hole(log, monkeypatch, own, begun_in):
    monkeypatch.setattr(key_log, "open", full, raising=False)

    async def main():
        keeper, heard = KeyKeeper(log), []
        for each in own:
            keeper.keep(each)
        keeper.hear(ForKeyLog(NOW, [key(1)]))
        running = asyncio.create_task(keeper.run(heard.append))
        await until(lambda: heard)
        running.cancel()

    asyncio.run(main())
    assert log.begun_in() == begun_in
