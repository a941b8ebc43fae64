"""A sealed wire, with someone in the middle who holds every chunk and may do anything with it."""

import os
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from types import SimpleNamespace

import pytest
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from ringserve.agent import wires
from ringserve.agent.wires import CHUNK_BYTES, KEY_BYTES, NONCE_BYTES, Sealed
from ringserve.protocol.handshake import LinkError
from ringserve.stage.arena import HEADER_BYTES

KEY, SOCKETS = os.urandom(KEY_BYTES), 3
FRAME = os.urandom(HEADER_BYTES + 7 * CHUNK_BYTES)


def chunks_of(*frames, key=KEY):
    chunks = []
    tap = SimpleNamespace(sendall=lambda chunk: chunks.append(bytes(chunk)))
    wire = Sealed([tap] * SOCKETS, key)
    for frame in frames:
        wire.send(memoryview(frame))
    return chunks


def deliver(chunks, *sizes):
    """Deal the chunks out to real sockets, close those, and read frames of these sizes."""

    def send(sock, own):
        with sock, suppress(OSError):
            sock.sendall(b"".join(own))

    with ThreadPoolExecutor(SOCKETS) as pool, ExitStack() as stack:
        pairs = [socket.socketpair() for _ in range(SOCKETS)]
        for index, (near, _) in enumerate(pairs):
            pool.submit(send, near, chunks[index::SOCKETS])
        wire = Sealed([stack.enter_context(far) for _, far in pairs], KEY)
        frames = [memoryview(bytearray(size)) for size in sizes]
        for frame in frames:
            done = wire.fill(frame, 0, HEADER_BYTES)
            done = wire.fill(frame, done, len(frame) // 2)
            assert wire.fill(frame, done, len(frame)) == len(frame)
    return [bytes(frame) for frame in frames]


@pytest.mark.parametrize("chunks_a_key", [1, 2, wires.CHUNKS_A_KEY])
def test_frames_of_any_size_arrive_whole_through_changes_of_key(monkeypatch, chunks_a_key):
    monkeypatch.setattr(wires, "CHUNKS_A_KEY", chunks_a_key)
    bodies = 0, 1, CHUNK_BYTES - 1, CHUNK_BYTES, CHUNK_BYTES + 1, 7 * CHUNK_BYTES
    frames = [os.urandom(HEADER_BYTES + body) for body in bodies]
    assert deliver(chunks_of(*frames), *map(len, frames)) == frames


def test_equal_rows_never_look_alike():
    chunks = chunks_of(*[bytes(len(FRAME))] * 2)
    assert len({chunk[:16] for chunk in chunks}) == len(chunks) == 16


def test_a_key_is_given_up_after_its_share_of_chunks(monkeypatch):
    monkeypatch.setattr(wires, "CHUNKS_A_KEY", 2)
    chunks, first = chunks_of(FRAME), AESGCM(KEY)
    assert first.decrypt((1).to_bytes(NONCE_BYTES), chunks[1], None) in FRAME
    with pytest.raises(InvalidTag):
        first.decrypt((2).to_bytes(NONCE_BYTES), chunks[2], None)


def flipped(chunk, at):
    changed = bytearray(chunk)
    changed[at] ^= 1
    return changed


MEDDLING = {
    "a bit of the header": lambda c: {0: flipped(c[0], 9)},
    "a bit of a row": lambda c: {3: flipped(c[3], 5000)},
    "a bit of the last tag": lambda c: {7: flipped(c[7], -1)},
    "a byte more": lambda c: {2: b"+" + c[2]},
    "the last byte cut off": lambda c: {7: c[7][:-1]},
    "the last chunk cut off": lambda c: {7: b""},
    "a chunk dropped": lambda c: {1: b""},
    "a chunk repeated": lambda c: {1 + SOCKETS: c[1]},
    "two chunks of one socket swapped": lambda c: {1: c[1 + SOCKETS], 1 + SOCKETS: c[1]},
    "two sockets swapped": lambda c: {1: c[2], 2: c[1], 4: c[5], 5: c[4]},
    "a chunk of another link": lambda c: {1: chunks_of(FRAME, key=os.urandom(KEY_BYTES))[1]},
}


@pytest.mark.parametrize("how", MEDDLING)
def test_a_frame_is_refused_with(how):
    chunks = chunks_of(FRAME)
    changes = MEDDLING[how](chunks)
    with pytest.raises(LinkError):
        deliver([changes.get(index, chunk) for index, chunk in enumerate(chunks)], len(FRAME))


def test_a_whole_frame_cannot_be_played_again():
    frame = FRAME[: HEADER_BYTES + (SOCKETS - 1) * CHUNK_BYTES]
    with pytest.raises(LinkError, match="changed"):
        deliver(chunks_of(frame) * 2, len(frame), len(frame))
