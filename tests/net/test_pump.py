"""Records on real sockets: how runs are cut and paced, and what a receiver does with any bytes."""

import os
import random
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import msgspec
import pytest

from ringserve.host.agent.arrivals import Arrivals
from ringserve.host.net._pump import (
    HEADER,
    LAST_ROWS,
    MAX_RECORD_BYTES,
    MAX_SOCKETS,
    PADDING,
    ROWS,
    Reader,
    Writer,
    backlog_bytes,
)
from ringserve.host.net.cipher import decrypting, encrypting
from ringserve.host.net.records import Inbox, new_outbox
from ringserve.host.net.wire import Receiver
from ringserve.host.stage.arena import frame_bytes
from ringserve.host.stage.flags import Outcome
from ringserve.proof.local import wait_for
from ringserve.proof.simulator.data_plane import SimPool
from ringserve.proof.simulator.flags import Flags
from ringserve.protocol.fence import RingId
from ringserve.protocol.ring import Batch, Lane

pytestmark = pytest.mark.native
RING, ROW_BYTES, SECRET = RingId(1, 2, "east"), 64, bytes(range(32))
PREFIX = struct.Struct("<B??xIQ")
CLOSED = "the other end closed it"
SEEDS = int(os.environ.get("FUZZ_SEEDS", 600))


@pytest.fixture
def pair():
    near, far = socket.socketpair()
    with near, far:
        yield near, far


def write_rows(writer, ticket, rows, record_bytes):
    for at in range(0, len(rows), record_bytes):
        kind = ROWS if at + record_bytes < len(rows) else LAST_ROWS
        writer.write((kind, 0, ticket, rows[at : at + record_bytes]))


def recorded(draw, secret):
    """The bytes of a link that carries three batches, and those batches' frames."""
    near, far = socket.socketpair()
    writer, frames = Writer((near,), encrypting(secret)), []
    record_bytes = draw.randint(80, 500)
    with near, far:
        for ticket in range(3):
            batch = Batch(RING, 1, Lane.DECODE, ticket, draw.randint(1, 3))
            frames.append(draw.randbytes(frame_bytes(batch.rows, ROW_BYTES)))
            writer.write((HEADER, draw.random() < 0.5, ticket, msgspec.msgpack.encode(batch)))
            writer.write((PADDING, False, 0, bytes(draw.randrange(20))))
            write_rows(writer, ticket, frames[-1], record_bytes)
        return bytearray(far.recv(1 << 20)), frames


def received(data, secret):
    """The frames that a receiver delivers whole from these bytes, and why its link ended."""
    near, far = socket.socketpair()
    with near:
        near.sendall(data)
    flags, core, pool, reasons = Flags(), Mock(), SimPool(Mock(), ROW_BYTES), []
    inbox = Inbox(flags, Arrivals("h1", core, {RING: pool}, lambda event, _: event(0)))
    receiver = Receiver([far], secret, inbox, lambda why: (reasons.append(why), receiver.stop()))
    receiver.run()
    buffers = [call.args[1] for call in core.batch_arrived.call_args_list]
    assert sorted(pool.held) == sorted(buffer.index for buffer in buffers), "a buffer leaked"
    assert Outcome.PENDING not in [flags.peek(buffer.flag) for buffer in buffers]
    whole = [buffer for buffer in buffers if flags.peek(buffer.flag) is Outcome.SET]
    return [bytes(pool.frame(each.index, each.batch.rows, 0)) for each in whole], reasons


def mutate(draw, data):
    for _ in range(draw.randint(1, 3)):
        starts = [0]
        while (at := starts[-1]) + PREFIX.size < len(data):
            starts.append(at + PREFIX.size + PREFIX.unpack_from(data, at)[3])
        in_a_prefix = draw.choice(starts) + draw.randrange(PREFIX.size)
        at = draw.choice([in_a_prefix, draw.randrange(len(data) + 1)])
        elsewhere = data[draw.choice(starts) :][: draw.randrange(600)]
        new = draw.choice([draw.randbytes(1), bytes([draw.randrange(5)]), b"", elsewhere])
        data[at : at + draw.choice([0, 1, 1, 1, 300])] = new


@pytest.mark.parametrize("secret", [None, SECRET], ids=["plain", "encrypted"])
def test_mutated_bytes_end_a_link_in_good_order(secret):
    reasons = set()
    for seed in range(SEEDS):
        draw = random.Random(seed)
        data, frames = recorded(draw, secret)
        if seed < 20:
            assert received(data, secret) == (frames, [CLOSED])
        mutate(draw, data)
        delivered, [reason] = received(data, secret)
        reasons.add(reason[:20])
        assert not secret or delivered == frames[: len(delivered)], f"seed {seed}"
    assert len(reasons) >= (3 if secret else 6), reasons


def test_a_changed_record_ends_the_link_and_delivers_nothing():
    data, frames = recorded(random.Random(0), SECRET)
    data[-20] ^= 1
    assert received(data, SECRET) == (frames[:2], ["its bytes were changed on the way"])


@pytest.mark.parametrize(("size", "room"), [(MAX_RECORD_BYTES + 1, 1 << 20), (11, 10)])
def test_a_record_is_never_larger_than_the_limit_or_its_destination(pair, size, room):
    pair[0].sendall(PREFIX.pack(LAST_ROWS, False, False, size, 1) + bytes(11))
    with pytest.raises(OSError, match="too long"):
        Reader(pair[1:], None, 1).read(lambda *_: memoryview(bytearray(room)), None, None)


@pytest.mark.parametrize("count", [0, MAX_SOCKETS + 1])
def test_a_link_has_a_bounded_number_of_sockets(pair, count):
    with pytest.raises(ValueError, match="sockets"):
        Writer(pair[:1] * count, None)


def test_prefill_stops_at_the_window_and_decode_passes_it(pair):
    def read():
        return reader.read(lambda *_: memoryview(bytearray(10_000)), None, None)[:3:2]

    outbox, reader, news = new_outbox(None), Reader(pair[1:], None, 1000), os.eventfd(0)
    outbox.pace(10_000, 20_000, 1e9)
    outbox.add(1, b"", bytes(80_000), 0, False, 0, 80_000)
    with ThreadPoolExecutor(1) as thread:
        serving = thread.submit(Writer(pair[:1], None).serve, outbox, news, 0, 1000, 1000)
        try:
            wait_for(lambda: backlog_bytes(pair[0]) >= 20_000, "a full window")
            outbox.add(2, b"", bytes(20_000), 0, True, 0, 20_000)
            os.eventfd_read(news)
            wait_for(lambda: outbox.take_news()[0] == [2], "decode to leave")
            passed = [(HEADER, 2), (ROWS, 2), (LAST_ROWS, 2)]
            rest = [(ROWS, 1)] * 5 + [(LAST_ROWS, 1)]
            assert [read() for _ in range(12)] == [(HEADER, 1), *[(ROWS, 1)] * 2, *passed, *rest]
        finally:
            outbox.close()
    os.close(news)
    assert serving.result() is None


@pytest.mark.parametrize("is_announced", [False, True])
def test_a_receiver_hears_when_one_record_of_an_announced_batch_is_left(pair, is_announced):
    writer, reader, nearly_whole = Writer(pair[:1], None), Reader(pair[1:], None, 1), Mock()
    writer.write((HEADER, is_announced, 7, b""))
    write_rows(writer, 7, bytes(100_000), 10_000)
    for _ in range(2):
        run = reader.read(lambda *_: memoryview(bytearray(100_000)), nearly_whole, None)
    assert run == (LAST_ROWS, 0, 7, bytes(100_000))
    assert nearly_whole.call_args_list == [((7,),)] * is_announced


@pytest.mark.parametrize("steady", [False, True])
def test_a_wait_counts_only_if_the_record_was_due(pair, steady):
    writer, reader, waited = Writer(pair[:1], None), Reader(pair[1:], None, 0.001), Mock()
    for _ in range(2):
        writer.write((PADDING, False, 0, b"x"), steady)
        reader.read(lambda *_: memoryview(bytearray(1)), None, waited)
        time.sleep(0.002)
    assert (waited.call_count, reader.records()) == (steady, 2)


def test_a_backlog_that_the_kernel_does_not_report_counts_as_none():
    with open(os.devnull) as refuses_like_gvisor:
        assert backlog_bytes(refuses_like_gvisor) == 0


@pytest.fixture
def tcp_pairs():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        near = [socket.create_connection(listener.getsockname()) for _ in range(MAX_SOCKETS)]
        far = [listener.accept()[0] for _ in near]
    yield tuple(near), tuple(far)
    for sock in near + far:
        sock.close()


def test_the_largest_records_cross_between_two_threads(tcp_pairs):
    near, far = (each[:4] for each in tcp_pairs)
    writer, reader = Writer(near, encrypting(SECRET)), Reader(far, decrypting(SECRET), 1)
    bodies = [random.Random(seed).randbytes(MAX_RECORD_BYTES) for seed in range(7)] * 10
    with ThreadPoolExecutor(1) as thread:
        thread.map(writer.write, [(LAST_ROWS, False, 1, body) for body in bodies])
        room = memoryview(bytearray(MAX_RECORD_BYTES))
        assert [bytes(reader.read(lambda *_: room, None, None)[3]) for _ in bodies] == bodies
