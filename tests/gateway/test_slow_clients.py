"""What a slow reader gets, and is billed: the site over a real socket, with no ring."""

import asyncio
import socket
import ssl
import struct
from contextlib import asynccontextmanager, suppress
from unittest.mock import Mock

import pytest
import uvloop

from ringserve.backends.answer import Finish
from ringserve.gateway.tenants import BUDGET_BYTES
from ringserve.gateway.web.connection import UNREAD_S
from ringserve.gateway.web.output import SEND_BYTES, Output
from ringserve.proof.local import HANG_S
from tests.descriptors import is_readable
from tests.gateway.fronts import TOKENS, WORD, serving, until
from tests.gateway.wire import HELLO, post

PIECE_TOKENS = SEND_BYTES // len(WORD) + 1
EVERY_WAY = pytest.mark.parametrize(
    ("tls", "version", "stream"),
    [(tls, *way) for tls in (False, True) for way in ((b"1.0", 1), (b"1.1", 1), (b"1.1", 0))],
)


@asynccontextmanager
async def asked(tmp_path, tls, version, stream):
    async with serving(tmp_path, tls) as front:
        body = {**HELLO, "max_tokens": TOKENS, "stream": bool(stream)}
        with await front.connect(post(body, b"Connection: close\r\n", version)) as sock:
            await until(lambda: front.opens)
            yield front, sock


async def read(sock, most=float("inf")):
    """Return what came, and whether the connection then ended cleanly."""

    def receive():
        data = b""
        with suppress(ConnectionResetError, ssl.SSLError):
            while len(data) < most and (more := sock.recv(1 << 16)):
                data += more
            return data, True
        return data, False

    return await asyncio.to_thread(receive)


@EVERY_WAY
def test_a_steady_reader_gets_it_all_and_only_then_has_the_answer_ended(
    tmp_path, tls, version, stream
):
    async def main():
        async with asked(tmp_path, tls, version, stream) as (front, sock):
            front.make(finish=True)
            data = b""
            while len(data) < TOKENS * len(WORD) / 2:
                assert not front.connection.idle
                assert [each.result for each in front.bills.running({})] == ["unknown"]
                assert "completed" not in [each.result for each in front.booked]
                data += (await read(sock, 60_000))[0]
                front.pass_time(UNREAD_S - 5)
            rest, clean = await read(sock)
            assert clean and (data + rest).count(WORD[:2]) >= TOKENS - 1
            assert b'"finish_reason":"length"' in rest
            assert (front.booked[-1].result, front.booked[-1].completion_tokens) == (
                "completed",
                TOKENS,
            )

    uvloop.run(main())


@EVERY_WAY
def test_an_answer_that_is_left_unread_is_visibly_cut_and_billed_as_far_as_it_was_written(
    tmp_path, tls, version, stream
):
    async def main():
        async with asked(tmp_path, tls, version, stream) as (front, sock):
            front.make(finish=True)
            await until(lambda: front.pass_time(UNREAD_S + 1) or not front.site.connections)
            data, clean = await read(sock)
            assert not (clean and version == b"1.0") and b"length" not in data
            bill = front.booked[-1]
            assert bill.result == "cancelled" and 0 < bill.completion_tokens < TOKENS / 4

    uvloop.run(main())


@pytest.mark.parametrize("cause", ["the ring", "the gateway"])
def test_text_that_was_held_back_is_not_billed_when_the_stream_fails(tmp_path, cause):
    async def main():
        async with asked(tmp_path, False, b"1.0", True) as (front, sock):
            front.make(finish=cause == "the gateway")
            before = sock.recv(1 << 20, socket.MSG_PEEK).count(WORD)
            [running] = front.bills.running(front.core.answers.running())
            arrived = sock.recv(1 << 20, socket.MSG_PEEK).count(WORD)
            if cause == "the ring":
                front.assign(retired=[1])
            else:
                front.site.leave()
            data, clean = await read(sock)
            assert clean and b"event: error" in data and b"[DONE]" not in data
            bill = front.booked[-1]
            assert bill.result == "failed" and 0 < bill.completion_tokens < TOKENS
            assert data.count(WORD) == bill.completion_tokens
            assert front.counted == bill.completion_tokens
            assert (
                0
                < before
                <= running.completion_tokens
                <= min(front.counted, arrived + PIECE_TOKENS)
            )

    uvloop.run(main())


@pytest.mark.parametrize("tls", [False, True])
def test_silent_connections_make_room_but_one_with_an_answer_does_not(tmp_path, tls):
    async def main():
        async with asked(tmp_path, tls, b"1.1", True) as (front, sock):
            strangers = [socket.create_connection(front.address, HANG_S) for _ in range(12)]
            for stranger in strangers[:8]:
                assert (await read(stranger))[0] == b""
            front.give(front.opens[0], 0, finish=Finish.LENGTH)
            assert b"[DONE]" in (await read(sock))[0]
            for stranger in strangers:
                stranger.close()

    uvloop.run(main())


@pytest.mark.parametrize("tls", [False, True])
@pytest.mark.parametrize("reads", [False, True])
def test_one_long_last_write_waits_for_a_steady_reader_and_is_otherwise_reset(tmp_path, tls, reads):
    async def main():
        async with asked(tmp_path, tls, b"1.0", True) as (front, sock):
            front.give(front.opens[0], 0, TOKENS * WORD, Finish.LENGTH)
            for _ in range(3 * reads):
                assert not front.connection.idle
                await read(sock, 100_000)
                front.pass_time(UNREAD_S - 5)
            if not reads:
                await until(lambda: front.pass_time(UNREAD_S + 1) or not front.site.connections)
            rest, clean = await read(sock)
            assert (clean, b"[DONE]" in rest) == (reads, reads)

    uvloop.run(main())


@pytest.mark.parametrize("stream", [False, True])
def test_a_full_tenant_loses_a_stream_that_is_far_behind_but_no_finished_answer(tmp_path, stream):
    async def main():
        async with asked(tmp_path, False, b"1.1", stream) as (front, sock):
            front.site._memory.add("default", BUDGET_BYTES)
            front.make(finish=True)
            data, _ = await read(sock)
            assert (b'"finish_reason":"length"' in data) == (not stream)

    uvloop.run(main())


def test_under_tls_even_an_http_1_0_stream_has_chunks_to_show_its_end(tmp_path):
    async def main():
        async with asked(tmp_path, True, b"1.0", True) as (front, sock):
            front.give(front.opens[0], 0, finish=Finish.LENGTH)
            data, _ = await read(sock)
            assert b"Transfer-Encoding: chunked\r\n" in data and data.endswith(b"\r\n0\r\n\r\n")

    uvloop.run(main())


@pytest.mark.parametrize("ending", ["it is dropped", "it hangs up"])
@pytest.mark.parametrize("stream", [0, 1])
def test_tokens_that_the_kernel_never_sent_are_not_billed(tmp_path, stream, ending):
    async def main():
        async with asked(tmp_path, False, b"1.1", stream) as (front, sock):
            ours = front.connection.transport.get_extra_info("socket")
            ours.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 64 << 10)
            front.make(finish=True)
            await until(lambda: front.connection.blocked and front.bills.running({}))
            [running] = front.bills.running({})
            if ending == "it is dropped":
                await until(lambda: front.pass_time(UNREAD_S + 1) or not front.site.connections)
                data, _ = await read(sock)
            else:
                data = sock.recv(1 << 20, socket.MSG_PEEK)
                sock.close()
                await until(lambda: not front.site.connections)
            return running, front.booked[-1], data.count(b"x") // len(WORD)

    running, bill, got = uvloop.run(main())
    assert bill.result == "cancelled" and running.completion_tokens <= bill.completion_tokens
    assert 0 < got <= bill.completion_tokens <= got + PIECE_TOKENS + 1


@asynccontextmanager
async def unread(tmp_path, *, finish, stream=True):
    """An answer of more than the client's buffer holds, and less than the gateway's would."""
    async with asked(tmp_path, False, b"1.1", stream) as (front, sock):
        ours = front.connection.transport.get_extra_info("socket")
        ours.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        for index in range(40):
            front.give(front.opens[0], index, WORD, Finish.LENGTH * (finish and index == 39))
            await asyncio.sleep(0)
        await until(lambda: front.connection.tokens_sent() is not None)
        yield front, sock


def words(data):
    return data.count(b"x") // len(WORD)


def arrived(sock):
    return words(sock.recv(1 << 20, socket.MSG_PEEK))


def late_reader(front, sock):
    """The client reads in the instant between the count and the socket's close."""
    late, book = [], front.bills._book

    def book_and_read(word):
        book(word)
        while word.is_last and is_readable(sock, 0.3):
            if not (data := sock.recv(1 << 20)):
                break
            late.append(data)

    front.bills._book = book_and_read
    return late


@pytest.mark.parametrize("finish", [False, True])
def test_a_client_that_closes_only_its_sending_half_is_billed_for_all_that_it_can_read(
    tmp_path, finish
):
    async def main():
        async with unread(tmp_path, finish=finish) as (front, sock):
            late = late_reader(front, sock)
            sock.shutdown(socket.SHUT_WR)
            await until(lambda: not (front.core.answers.requests or front.site._clients))
            assert [each.result for each in front.bills.running({})] == ["cancelled"]
            data, _ = await read(sock)
            await until(lambda: not front.site.connections)
            return front.booked[-1], words(b"".join(late) + data)

    bill, got = uvloop.run(main())
    assert bill.result == "cancelled" and 0 < got <= bill.completion_tokens <= got + 1


def test_a_client_that_wakes_as_it_is_dropped_gets_no_more_than_is_billed(tmp_path):
    async def main():
        async with asked(tmp_path, False, b"1.1", True) as (front, sock):
            await fill(front, sock)
            late = late_reader(front, sock)
            await until(lambda: front.pass_time(UNREAD_S + 1) or not front.site.connections)
            return front.booked[-1], b"".join(late).count(b"#")

    bill, got = uvloop.run(main())
    assert 0 < got <= bill.completion_tokens


async def fill(front, sock):
    """Give small tokens, a send for each, until one does not leave. Return how many there are."""
    made = 0
    while front.connection.tokens_sent() is None:
        front.give(front.opens[0], made, b"#", 0)
        made += 1
        await asyncio.sleep(0)
        await until(lambda: front.connection.tokens_sent() is None or is_full(front))
    return made


def is_full(front):
    """The kernel fills a window that is too small for a segment only later, so it must be shut."""
    ours = front.connection.transport.get_extra_info("socket")
    info = ours.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 232)
    on_the_way, window = struct.unpack("24xI200xI", info)
    return not on_the_way and not window and front.connection._output.progress()[2] > 0


@pytest.mark.parametrize("leaving", ["hangs up", "is dropped", "half-closes and hangs up"])
@pytest.mark.parametrize("end", ["none", "finish", "error"])
def test_an_end_that_never_left_the_socket_bills_nothing_that_did_not(tmp_path, end, leaving):
    async def main():
        async with asked(tmp_path, False, b"1.1", True) as (front, sock):
            made = await fill(front, sock)
            if end == "finish":
                front.give(front.opens[0], made, b"#", Finish.LENGTH)
            elif end == "error":
                front.assign(retired=[1])
            got = sock.recv(1 << 20, socket.MSG_PEEK).count(b"#")
            await leave(front, sock, leaving)
            return front.final, got, made

    [bill], got, made = uvloop.run(main())
    assert bill.result == ("failed" if end == "error" else "cancelled")
    assert got <= bill.completion_tokens <= min(got + 1, made)


@pytest.mark.parametrize("leaving", ["hangs up", "is dropped", "half-closes and hangs up"])
@pytest.mark.parametrize("stream", [False, True])
def test_a_whole_answer_that_the_socket_has_room_for_is_billed_as_far_as_it_left(
    tmp_path, stream, leaving
):
    async def main():
        async with unread(tmp_path, finish=True, stream=stream) as (front, sock):
            got = arrived(sock)
            await leave(front, sock, leaving)
            return front.final, got

    [bill], got = uvloop.run(main())
    assert bill.result == "cancelled" and got <= bill.completion_tokens <= got + PIECE_TOKENS + 1


async def leave(front, sock, how):
    if how == "is dropped":
        await until(lambda: front.pass_time(UNREAD_S + 1) or not front.site.connections)
    elif how != "hangs up":
        sock.shutdown(socket.SHUT_WR)
        await until(lambda: not front.site._clients)
    sock.close()
    await until(lambda: not front.site.connections)


def test_tokens_that_share_a_send_are_billed_one_by_one(tmp_path):
    async def main():
        async with asked(tmp_path, False, b"1.1", True) as (front, sock):
            for index in range(TOKENS):
                front.give(front.opens[0], index, b"#", 0)
            await until(lambda: is_full(front))
            got = sock.recv(1 << 20, socket.MSG_PEEK).count(b"#")
            await leave(front, sock, "hangs up")
            return front.final, got

    [bill], got = uvloop.run(main())
    assert 0 < got <= bill.completion_tokens <= got + 1


def test_a_client_that_is_far_behind_is_billed_little_of_a_joined_piece(tmp_path):
    async def main():
        async with serving(tmp_path, False) as front:
            with await front.connect(post({**HELLO, "max_tokens": 9000, "stream": True})) as sock:
                await until(lambda: front.opens)
                for index in range(8000):
                    front.give(front.opens[0], index, b"########", 0)
                data = b""
                while data.count(b"#") < 8 * 1000:
                    data += (await read(sock, 1))[0]
                await until(lambda: is_full(front))
                data += sock.recv(1 << 20, socket.MSG_PEEK)
                await leave(front, sock, "hangs up")
                return front.final, data.count(b"#") // 8

    [bill], got = uvloop.run(main())
    assert got <= bill.completion_tokens <= got + 10


def test_a_request_behind_an_answer_that_has_not_left_is_not_begun(tmp_path):
    async def main():
        async with serving(tmp_path, False) as front:
            with await front.connect(2 * post({**HELLO, "stream": True})) as sock:
                await until(lambda: front.opens)
                ours = front.connection.transport.get_extra_info("socket")
                ours.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
                front.give(front.opens[0], 0, 20 * WORD, Finish.LENGTH)
                await asyncio.sleep(0)
                assert len(front.opens) == 1
                await read(sock, 20 * len(WORD))
                await until(lambda: len(front.opens) == 2)

    uvloop.run(main())


@pytest.mark.parametrize("reads", [False, True])
def test_a_last_write_is_completed_only_once_it_has_left(tmp_path, reads):
    async def main():
        async with asked(tmp_path, False, b"1.1", True) as (front, sock):
            ours = front.connection.transport.get_extra_info("socket")
            ours.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
            front.give(front.opens[0], 0, 20 * WORD, Finish.LENGTH)
            assert not front.final and front.booked[-1].result == "completed", "after a kill"
            if reads:
                await read(sock)
            await leave(front, sock, "hangs up")
            return front.final

    assert [bill.result for bill in uvloop.run(main())] == ["completed" if reads else "cancelled"]


def test_an_error_that_follows_a_send_just_as_it_leaves_ends_the_response(tmp_path):
    async def main():
        async with asked(tmp_path, False, b"1.1", True) as (front, sock):
            made, data = await fill(front, sock), b""
            while data.count(b"#") < made:  # The gateway's loop does not turn meanwhile.
                data += sock.recv(1 << 20)
            front.assign(retired=[1])
            await until(lambda: front.final)
            assert b"event: error" in (await read(sock))[0]

    uvloop.run(main())


def test_a_half_close_resets_no_stream_that_was_written_to_its_end(tmp_path):
    async def main():
        async with asked(tmp_path, False, b"1.0", True) as (front, sock):
            front.give(front.opens[0], 0, 20 * WORD, Finish.LENGTH)
            sock.shutdown(socket.SHUT_WR)
            await until(lambda: front.connection._hung_up)
            data, clean = await read(sock)
            assert clean and b"[DONE]" in data and front.final[0].result == "completed"

    uvloop.run(main())


def test_a_gateway_that_leaves_books_the_ends_that_its_kernel_will_still_send(tmp_path):
    async def main():
        async with unread(tmp_path, finish=False) as (front, sock):
            front.assign(retired=[1])
            front.site.leave()
            [bill] = front.final
            assert bill.completion_tokens == (await read(sock))[0].count(WORD)

    uvloop.run(main())


def test_at_the_end_of_its_grace_a_gateway_bills_at_most_one_send_more(tmp_path):
    async def main():
        async with unread(tmp_path, finish=False) as (front, sock):
            front.core.leave()
            front.drain()
            front.site.leave()
            return front.final, arrived(sock)

    [bill], got = uvloop.run(main())
    assert bill.result == "failed" and got <= bill.completion_tokens <= got + PIECE_TOKENS


def test_a_client_that_reads_less_than_its_own_buffer_in_a_minute_is_visibly_cut(tmp_path):
    """TCP tells a sender nothing until much of the receiver's buffer is free."""

    async def main():
        async with asked(tmp_path, False, b"1.1", True) as (front, sock):
            front.make(finish=True)
            await until(lambda: is_full(front))
            for _ in range(20):
                sock.recv(1)
                front.pass_time(UNREAD_S / 2)
            return await read(sock), front.final

    (data, ended_cleanly), [bill] = uvloop.run(main())
    assert b"[DONE]" not in data and not ended_cleanly and bill.result != "completed"


def test_the_count_that_outlives_a_kill_has_at_most_one_send_more(tmp_path):
    async def main():
        async with unread(tmp_path, finish=False) as (front, sock):
            return front.counted, arrived(sock)

    counted, got = uvloop.run(main())
    assert got <= counted <= got + PIECE_TOKENS


def test_a_body_that_left_in_part_is_billed_in_part(tmp_path):
    async def main():
        async with serving(tmp_path, False) as front:
            with await front.connect(post({**HELLO, "max_tokens": 15_000})) as sock:
                await until(lambda: front.opens)
                for index in range(15_000):
                    front.give(front.opens[0], index, b"#", Finish.LENGTH * (index == 14_999))
                await until(lambda: is_full(front))
                got = sock.recv(1 << 20, socket.MSG_PEEK).count(b"#")
                await leave(front, sock, "hangs up")
                return front.final, got

    [bill], got = uvloop.run(main())
    assert got <= bill.completion_tokens <= got + 512


def test_bytes_that_were_sent_twice_bill_no_others_after_a_reset():
    """The transport has forgotten the second send, and the kernel has repeated the first."""
    info = bytearray(232)
    struct.pack_into("Q", info, 120, 1000)  # Acknowledged.
    struct.pack_into("QQ", info, 200, 2000, 1000)  # Sent, and of those sent again.
    transport = Mock(**{"get_write_buffer_size.return_value": 0, "is_closing.return_value": False})
    transport.get_extra_info().getsockopt = lambda _level, _option, size: bytes(info[:size])
    output = Output(transport, None, Mock(**{"forget.return_value": False}), Mock(), Mock())
    for tokens in 10, 20:
        output.count(tokens)
        output.data = b"#" * 1000
        output.flush()
    assert output.tokens_sent() == 10
