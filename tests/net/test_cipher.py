"""What the records of a link between machines are protected from."""

import random
import socket

import pytest
from pyaegis import Aegis256X4

from ringserve.host.net._pump import LAST_ROWS, Reader, Writer
from ringserve.host.net.cipher import decrypting, encrypting

pytestmark = pytest.mark.native
PREFIX_BYTES = TAG_BYTES = 16
SECRET, BODY = bytes(range(32)), b"rows" * 10


def encrypted(sender, *bodies):
    near, far = socket.socketpair()
    with near, far:
        writer, records = Writer((near,), encrypting(SECRET, sender)), []
        for body in bodies:
            writer.write((LAST_ROWS, 0, 1, body))
            records.append(far.recv(PREFIX_BYTES + len(body) + TAG_BYTES, socket.MSG_WAITALL))
        return records


def decrypted(sender, *records):
    near, far = socket.socketpair()
    with near, far:
        near.sendall(b"".join(records))
        reader, room = Reader((far,), decrypting(SECRET, sender), 1), memoryview(bytearray(40))
        return [bytes(reader.read(lambda *_: room, None, None)[3]) for _ in records]


def test_a_record_is_what_the_library_makes_of_its_body_its_prefix_and_its_number():
    sizes = [0, 1, 63, 1024, 1025, 32_767, 32_768, 40_001]
    bodies = [random.Random(size).randbytes(size) for size in sizes]
    key, cipher = encrypting(SECRET)[0], Aegis256X4(TAG_BYTES)
    for number, record in enumerate(encrypted("dialler", *bodies)):
        nonce, prefix = number.to_bytes(32, "little"), record[:PREFIX_BYTES]
        assert record == prefix + cipher.encrypt(key, nonce, bodies[number], prefix)


def test_the_two_directions_share_no_keystream_and_a_reflected_record_fails():
    [there], [back] = (encrypted(end, BODY) for end in ("dialler", "listener"))
    assert there[PREFIX_BYTES:][:8] != back[PREFIX_BYTES:][:8]
    assert decrypted("dialler", there) == [BODY]
    with pytest.raises(ConnectionError, match="changed"):
        decrypted("listener", there)


@pytest.mark.parametrize("order", [(0, 0), (1, 0), (0, 2)], ids=["again", "moved", "dropped"])
def test_a_record_passes_only_in_its_own_place(order):
    records = encrypted("dialler", BODY, BODY, BODY)
    assert decrypted("dialler", *records) == [BODY] * 3
    with pytest.raises(ConnectionError, match="changed"):
        decrypted("dialler", *(records[each] for each in order))


def test_a_record_fails_with_any_byte_changed():
    [record] = encrypted("dialler", BODY)
    for at in {*range(len(record))} - {4, 5, 6, 7}:  # With another size, it never ends.
        with pytest.raises(ConnectionError, match="changed"):
            decrypted("dialler", record[:at] + bytes([record[at] ^ 1]) + record[at + 1 :])
