"""Both ends of a link for rows, on real sockets, with and without something in between."""

import asyncio
import contextlib
import ctypes
import errno
import fcntl
import platform
import socket
import struct
import termios
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from ringserve.host.net import joining
from ringserve.host.net.joining import SOCKETS
from ringserve.host.net.wire import shut_down
from ringserve.host.stage.arena import BUFFERS
from ringserve.host.stage.flags import Outcome
from ringserve.proof.local import wait_for
from ringserve.protocol import credentials, link, tcp
from ringserve.protocol.fence import RingId
from ringserve.protocol.handshake import ROWS, split_address
from ringserve.protocol.health import FULL_SIZE_BYTES
from ringserve.protocol.ring import Lane
from tests.net.hop import ROW_BYTES, WAIT_S, Hop, Host, Proxy, new_cluster

pytestmark = pytest.mark.native
BOTH_WIRES = pytest.mark.parametrize("change", [None, bytes], ids=["local", "remote"])


@pytest.fixture
def connect(tmp_path):
    def connect(change=None, **proxy):
        cluster = new_cluster(tmp_path)
        near, far = Host(cluster, "h1"), Host(cluster, "h2")
        hop = Hop(near, far, change and Proxy(far.address, change, **proxy))
        return stack.enter_context(contextlib.closing(hop))

    with contextlib.ExitStack() as stack:
        yield connect


@pytest.fixture
def invitations(monkeypatch):
    made, make = [], joining.Invitation
    monkeypatch.setattr(joining, "Invitation", lambda *each: made.append(make(*each)) or made[-1])
    return made


@BOTH_WIRES
def test_rows_arrive_whole_and_every_buffer_comes_back(connect, change):
    hop = connect(change)
    for rows in [1, 256, 17, *[1] * BUFFERS]:
        hop.send(rows, byte := bytes([rows % 251]))
        arrived = hop.next()
        assert arrived.batch.rows == rows and (hop.rows(arrived) == ord(byte)).all()
        hop.far.pool.free(arrived.index)


@BOTH_WIRES
def test_a_header_goes_ahead_but_its_rows_wait_for_their_flag(connect, change):
    hop = connect(change)
    sent = hop.send(1, b"x", hop.near.flags.new(), lane=Lane.DECODE)
    arrived = hop.next()
    time.sleep(0.1)
    assert not hop.rows(arrived).any() and hop.far.flags.peek(arrived.flag) is Outcome.PENDING
    hop.near.pool.arena.rows(sent.index, 1)[:] = ord("r")
    hop.near.flags.set(sent.flag)
    assert hop.next() == "whole"
    assert (hop.rows(arrived) == ord("r")).all()
    assert hop.far.flags.peek(arrived.flag) is Outcome.SET


@BOTH_WIRES
def test_a_stage_that_is_stuck_or_dies_holds_up_no_other_hop(connect, change):
    hop = connect(change)
    stuck = hop.send(1, b"x", hop.near.flags.new(), lane=Lane.DECODE, stage=2)
    announced = hop.next()
    for lane in Lane:
        hop.send(100, lane=lane, stage=4)
        assert hop.next().batch.stage == 4
    hop.near.flags.void(stuck.flag)
    assert hop.next() == "lost"
    assert not hop.rows(announced).any() and hop.near.changes.empty()


def test_a_batch_of_an_unknown_ring_is_refused_and_the_link_goes_on(connect):
    hop, other = connect(), RingId(9, 9, "east")
    hop.near.do(hop.near.plane.open, other, ROW_BYTES)
    hop.send(100, ring=other)
    hop.send(3)
    assert hop.next() == other
    assert (hop.rows(hop.next()) == ord("r")).all()


def test_rows_are_encrypted_through_a_proxy_that_looks_like_the_same_machine(connect, monkeypatch):
    async def from_another_machine(family, target, **how):
        return await open_socket(family, "\0nobody" if family == socket.AF_UNIX else target, **how)

    seen, open_socket = bytearray(), tcp.open_socket
    monkeypatch.setattr(tcp, "open_socket", from_another_machine)
    hop = connect(lambda data: seen.extend(data) or data, ip="127.0.0.1")
    hop.send(100)
    wait_for(lambda: len(seen) > 100 * ROW_BYTES or not hop.near.changes.empty(), "the rows")
    assert hop.near.changes.empty() and b"r" * 16 not in seen
    assert (hop.rows(hop.next()) == ord("r")).all()
    assert len(hop.proxy.sockets) == 1 + SOCKETS


def flip(data):
    is_rows = len(data) > 2 * FULL_SIZE_BYTES
    return data if not is_rows else data[:5000] + bytes([data[5000] ^ 1]) + data[5001:]


def test_a_flipped_bit_ends_the_link_and_voids_the_flag_of_its_rows(connect):
    """The rows wait for the header, or the flip could hit the padding ahead of that."""
    announced = None
    hop = connect(lambda data: flip(data) if announced else data)
    hop.send(10, flag=(flag := hop.near.flags.new()), lane=Lane.DECODE)
    announced = hop.next()
    hop.near.flags.set(flag)
    assert hop.next() == "lost" and hop.far.flags.peek(announced.flag) is Outcome.VOID
    assert hop.changed() == (False, False)


@pytest.mark.parametrize("which", range(1 + SOCKETS))
def test_the_loss_of_any_one_socket_ends_an_idle_link_and_it_is_dialled_again(connect, which):
    hop = connect(bytes)
    hop.proxy.sockets[which].shutdown(socket.SHUT_RDWR)
    assert hop.changed() == (False, False)
    assert hop.changed() == (True, True)
    hop.send(20)
    assert (hop.rows(hop.next()) == ord("r")).all()


def test_a_link_that_is_reset_while_its_sockets_join_is_dialled_again(connect, monkeypatch):
    async def noting(dialled, *arguments):
        links.append(dialled)
        return await join(dialled, *arguments)

    async def resetting(family, target, **how):
        if how.get("for_rows") and len(links) == 1:
            links[0].abort()
        return await open_socket(family, target, **how)

    links, join, open_socket = [], joining.join, tcp.open_socket
    monkeypatch.setattr(joining, "join", noting)
    monkeypatch.setattr(tcp, "open_socket", resetting)
    hop = connect(bytes)
    hop.send(20)
    assert (hop.rows(hop.next()) == ord("r")).all() and len(links) == 2


def test_a_sender_that_is_blocked_sees_its_link_end_and_gives_its_buffers_back(connect):
    flowing = threading.Event()
    flowing.set()
    hop = connect(lambda data: flowing.wait() and data)
    flowing.clear()
    for _ in range(20):
        hop.send(256, lane=Lane.DECODE)
    hop.proxy.sockets[0].shutdown(socket.SHUT_RDWR)
    assert hop.near.changes.get(timeout=tcp.DEAD_PEER_S / 2) is False
    assert not hop.near.links.buffers()
    flowing.set()


def test_a_pause_of_one_socket_outlasts_the_handshakes_timeout(connect, monkeypatch):
    pauses = []
    monkeypatch.setattr(joining, "HANDSHAKE_S", 2)
    hop = connect(lambda data: time.sleep(pauses.pop() if pauses else 0) or data)
    pauses.append(3)
    for byte in b"abcdefgh":
        hop.send(256, bytes([byte]))
    for byte in b"abcdefgh":
        assert (hop.rows(hop.next()) == byte).all()
    assert hop.near.changes.empty()


def test_a_rotation_loses_no_batch_but_an_untrusted_link_is_cut(connect, monkeypatch):
    monkeypatch.setattr(link, "CHECK_S", 0.2)
    hop = connect(bytes)
    cluster = hop.near.identity.cluster
    for _ in range(3):
        before = len(hop.proxy.sockets)
        credentials.rotate(cluster)
        wait_for(lambda before=before: len(hop.proxy.sockets) > before, "a new connection")
        time.sleep(1)
        hop.send(20)
        assert (hop.rows(hop.next()) == ord("r")).all()
    assert hop.near.changes.empty()
    hop.proxy.close()
    hop.proxy = None
    for _ in range(3):
        credentials.rotate(cluster)
    assert hop.changed() == (False, False)


def test_each_link_has_its_own_secret_and_a_ticket_serves_once(connect, invitations):
    hop = connect(bytes)
    hop.proxy.sockets[0].shutdown(socket.SHUT_RDWR)
    assert [hop.changed(), hop.changed()] == [(False, False), (True, True)]
    assert invitations[0].secret != invitations[-1].secret
    with socket.create_connection(split_address(hop.far.address), WAIT_S) as late:
        late.sendall(ROWS + invitations[-1].tickets[0])
        assert late.recv(1) == b""
    hop.send(20)
    assert (hop.rows(hop.next()) == ord("r")).all()


def test_a_process_without_the_ticket_cannot_take_the_local_socket(
    connect, monkeypatch, invitations
):
    async def after_another_process(family, target, **how):
        if family == socket.AF_UNIX and not strangers:
            strangers.append(stranger := socket.socket(family))
            stranger.connect(target)
            stranger.sendall(bytes(joining.TICKET_BYTES))
        return await open_socket(family, target, **how)

    strangers, open_socket = [], tcp.open_socket
    monkeypatch.setattr(tcp, "open_socket", after_another_process)
    connect()
    with strangers[0] as stranger:
        assert len(invitations) == 2, "the first link should have been given up"
        stranger.settimeout(WAIT_S)
        assert stranger.recv(1) == b""


def test_the_core_hears_why_a_link_cannot_be_made_and_when_it_can(connect):
    hop = connect(bytes)
    hop.far.welcomes = False
    hop.proxy.sockets[0].shutdown(socket.SHUT_RDWR)
    assert hop.near.failures.get(timeout=WAIT_S) == "it expects h1 at another address"
    hop.far.welcomes = True
    assert hop.near.failures.get(timeout=WAIT_S) == ""


def test_a_link_that_carries_only_small_batches_still_learns_its_cost(connect):
    def crawl(data):
        with cable:
            time.sleep(len(data) / ROW_BYTES * 0.002)
        return data

    def learnt():
        hop.send(1)
        hop.next()
        return hop.near.links.cost("h2", ROW_BYTES)[1] > 0.001

    cable = threading.Lock()
    hop = connect(crawl)
    wait_for(learnt, "the link's cost")


def test_timing_a_link_disturbs_no_live_one_and_leaves_out_a_failure(connect):
    def crawl(data):
        with cable:
            time.sleep(len(data) / 20e6)
        return data

    cable = threading.Lock()
    hop = connect(crawl)
    addresses = {"h2": hop.proxy.address, "h3": hop.proxy.address}
    timing = asyncio.run_coroutine_threadsafe(hop.near.plane.time_links(addresses), hop.near.loop)
    speeds = timing.result(WAIT_S)
    assert list(speeds) == ["h2"] and 0 < speeds["h2"].bytes_per_s < 40e6
    hop.send(1)
    assert hop.next().batch.rows == 1 and hop.far.changes.empty()


def refuse_to_report_backlogs():
    """Have the kernel answer this thread, and those that it starts, as gVisor does (seccomp(2))."""
    ioctl = {"x86_64": 16, "aarch64": 29}[platform.machine()]
    load, unless_equal_skip, answer = 0x20, 0x15, 0x06
    steps = [
        (load, 0, 0),  # The call's number.
        (unless_equal_skip, 3, ioctl),
        (load, 0, 24),  # Its second argument.
        (unless_equal_skip, 1, termios.TIOCOUTQ),
        (answer, 0, 0x50000 | errno.ENOTTY),
        (answer, 0, 0x7FFF0000),  # Allowed.
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HxBI", *step) for step in steps))
    prctl, no_new_privileges, set_filter = ctypes.CDLL(None).prctl, (38, 1, 0, 0, 0), (22, 2)
    assert prctl(*map(ctypes.c_ulong, no_new_privileges)) == 0
    assert prctl(*set_filter, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0
    with socket.socket() as sock, pytest.raises(OSError, match="Inappropriate ioctl"):
        fcntl.ioctl(sock, termios.TIOCOUTQ, bytes(4))


def test_rows_cross_where_the_kernel_does_not_report_a_backlog(connect):
    with ThreadPoolExecutor(1, initializer=refuse_to_report_backlogs) as thread:
        hop = thread.submit(connect, bytes).result()
    for _ in range(3):
        hop.send(200)
        assert (hop.rows(hop.next()) == ord("r")).all()


def test_a_socket_that_is_shut_does_not_wait_out_a_pause():
    with socket.socket() as sock:
        tcp.set_patience(sock, for_pause=True)
        shut_down([sock])
        limit_ms = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT)
    assert limit_ms == tcp.DEAD_PEER_S * 1000
