import ctypes
import errno
import itertools
import math
import multiprocessing
import os
import random
import signal
import sys
import time

import msgspec
import numpy as np
import pytest

from ringserve.protocol.usage import RANGE
from ringserve.rows import MAX_SESSIONS, PROBE
from ringserve.usage import record
from ringserve.usage.record import Label, Record
from ringserve.usage.record_reader import RecordReader
from tests.usage.model import batch, request_id, ring_id

TRACE_ME, CONTINUE, SINGLE_STEP = 0, 7, 9


@pytest.fixture
def path(tmp_path):
    label = msgspec.msgpack.encode(Label(ring_id("east"), 2))
    (tmp_path / "a.record").write_bytes(record.empty(label)[:8192])  # So that it soon must grow.
    return tmp_path / "a.record"


def reap(reader, ends, *, running_too=True, confirm=True):
    """Merge what is owed into `ends`. Every session here starts at its number modulo 7."""
    dropped = False
    for window in reader.windows():
        if taken := reader.unlogged(window, math.inf if running_too else 0):
            for request, session, _, _, start, end in np.frombuffer(
                taken.parts[0].ranges, RANGE
            ).tolist():
                assert (request, start) == (request_id(session), session % 7)
                assert end > start
                ends[session] = max(ends.get(session, 0), end)
            dropped |= taken.parts[0].dropped
            if confirm:
                reader.confirm(taken)
    return dropped


def traffic(seed, seats):
    """Endless batches, each with the ends that it brings its sessions to."""
    rng, numbers, seated = random.Random(seed), itertools.count(1), {}
    while True:
        sessions = []
        for seat in rng.sample(range(seats), rng.randint(1, min(seats, 12))):
            if seat not in seated or rng.random() < 0.4:
                session = next(numbers)
                seated[seat] = session, session % 7
            session, start = seated[seat]
            seated[seat] = session, start + rng.randint(1, 3)
            sessions.append((session, seat, start, seated[seat][1]))
        yield batch(*sessions), {session: end for session, _, _, end in sessions}


def test_the_agent_may_read_between_any_two_instructions_of_the_stage(path):
    writer, reader, seen, ran = Record(path), RecordReader(path), {}, {}
    rng = random.Random(1)

    def trace(frame, event, _):
        if frame.f_code.co_filename != record.__file__:
            return None
        frame.f_trace_opcodes = True
        fresh = {}
        reap(reader, fresh, confirm=rng.random() < 0.01)
        assert all(end <= ran[session] for session, end in fresh.items())
        seen.update(fresh)
        return trace

    for table, ends in itertools.islice(traffic(1, 20), 120):
        ran.update(ends)
        before = sys.gettrace()
        sys.settrace(trace)
        try:
            writer.add(table)
        finally:
            sys.settrace(before)
        assert seen == ran
    assert len(ran) > 2 * len(reader.mapping.entries), "entries were never reused"


def ptrace(request, pid=0):
    assert ctypes.CDLL(None).ptrace(request, pid, None, None) == 0


def write_when_traced(path, writing):
    """Stop before each native call. `writing` counts the batches while one runs, and is else 0."""
    writer, add, count = Record(path), record._record.add, 0

    def traced(*arguments):
        writing.value = count
        signal.raise_signal(signal.SIGSTOP)
        result = add(*arguments)
        writing.value = 0
        return result

    record._record.add = traced
    ptrace(TRACE_ME)
    record.MIN_SPARE = 4  # Each instruction takes long, so entries must be reused soon.
    for table, _ in traffic(1, 5):
        count += 1
        writer.add(table)


@pytest.mark.slow
def test_the_agent_may_read_between_any_two_machine_instructions_of_the_stage(path):
    context = multiprocessing.get_context("spawn")
    writing, reader, seen, ran = context.RawValue("q"), RecordReader(path), {}, {}
    batches = [ends for _, ends in itertools.islice(traffic(1, 5), 14)]
    stage = context.Process(target=write_when_traced, args=(path, writing))
    stage.start()
    rng, before = random.Random(1), b""
    try:
        while os.WIFSTOPPED(os.waitpid(stage.pid, 0)[1]) and writing.value <= len(batches):
            if before != (before := reader.mapping.memory[:]):
                ran.update(batches[writing.value - 1] if writing.value else {})
                fresh = {}
                reap(reader, fresh, confirm=rng.random() < 0.3)
                assert all(end <= ran[session] for session, end in fresh.items())
                seen.update(fresh)
            ptrace(SINGLE_STEP if writing.value else CONTINUE, stage.pid)
    finally:
        stage.kill()
        stage.join()
    assert seen == ran == {session: end for ends in batches for session, end in ends.items()}
    assert len(ran) > np.count_nonzero(reader.mapping.marks), "entries were never reused"


def write_for_ever(path, seed, released):
    writer = Record(path)
    for table, _ in traffic(seed, 300):
        writer.add(table)
        released.value += 1


@pytest.mark.parametrize("seed", range(3))
def test_a_stage_killed_under_a_running_reader_leaves_every_released_row(path, seed):
    context = multiprocessing.get_context("spawn")
    released, seen, reader = context.RawValue("q"), {}, RecordReader(path)
    stage = context.Process(target=write_for_ever, args=(path, seed, released))
    stage.start()
    try:
        while released.value < 3000:
            assert stage.is_alive()
            reap(reader, seen, running_too=random.random() < 0.5)
            time.sleep(random.random() / 500)
        with pytest.raises(BlockingIOError):
            reader.mapping.lock()
    finally:
        os.kill(stage.pid, signal.SIGKILL)
        stage.join()
    reap(RecordReader(path), seen)  # As a new agent would.
    batches, sure = traffic(seed, 300), {}
    for _, ends in itertools.islice(batches, released.value):
        sure.update(ends)
    possible = sure | next(batches)[1]
    assert all(seen[session] >= end for session, end in sure.items())
    assert all(end <= possible[session] for session, end in seen.items())


def test_probes_count_for_nothing_and_running_sessions_wait_until_they_stand_still(path):
    writer, reader, seen = Record(path), RecordReader(path), {}
    writer.add(batch((9, 0, 2, 3), flags=PROBE))
    writer.add(batch((7, 0, 0, 5), (14, MAX_SESSIONS - 1, 0, 2)))
    reap(reader, seen, running_too=False)
    writer.add(batch((7, 0, 5, 6)))
    reap(reader, seen, running_too=False)
    assert seen == {14: 2}
    reap(reader, seen, running_too=False)
    assert seen == {14: 2, 7: 6}


@pytest.mark.native
def test_a_record_holds_a_long_outage_and_then_stops_growing(path):
    writer, reader, seen, ran = Record(path), RecordReader(path), {}, {}
    batches = traffic(2, 50)
    for table, ends in itertools.islice(batches, 4000):
        writer.add(table)
        ran.update(ends)
    size = path.stat().st_size
    assert path.stat().st_blocks * 512 >= size > 64 * len(ran)
    for number, (table, ends) in enumerate(itertools.islice(batches, 8000)):
        if number % 50 == 0:
            assert not reap(reader, seen)
        writer.add(table)
        ran.update(ends)
    reap(reader, seen)
    assert seen == ran
    assert path.stat().st_size == size
    assert len(reader.windows()) == 1


@pytest.mark.native
@pytest.mark.parametrize("cause", ["full disk", "limit"])
def test_a_record_with_no_room_says_so_and_recovers(path, monkeypatch, cause):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(record, "RETRY_FULL_S", 0)
    if cause == "limit":
        monkeypatch.setattr(record, "MAX_ENTRIES", 200)
    else:
        monkeypatch.setattr(os, "posix_fallocate", full)
    writer, reader, seen = Record(path), RecordReader(path), {}
    for session in range(7, 7 * 300, 7):
        writer.add(batch((session, 0, 0, 3)))
    assert reap(reader, seen)
    assert 100 < len(seen) < 200
    assert set(seen.values()) == {3}
    writer.add(batch((7000, 0, 0, 4)))
    assert not reap(reader, seen)
    assert seen[7000] == 4


def test_a_session_with_no_room_is_a_gap_until_an_entry_has_all_its_rows(path, monkeypatch):
    monkeypatch.setattr(record, "RETRY_FULL_S", 0)
    monkeypatch.setattr(record, "MAX_ENTRIES", 3)
    writer, reader, seen = Record(path), RecordReader(path), {}
    writer.add(batch((7, 0, 0, 3), (14, 1, 0, 3), (23, 2, 2, 5)))
    assert reap(reader, seen)
    writer.add(batch((23, 2, 5, 6)))
    assert reap(reader, seen) and 23 not in seen
    monkeypatch.setattr(record, "MAX_ENTRIES", 4)
    writer.add(batch((23, 2, 6, 7)))
    assert not reap(reader, seen) and seen == {7: 3, 14: 3, 23: 7}
