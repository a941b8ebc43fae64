"""What the records of a link between machines are protected from."""

import pytest

from ringserve.host.net import cipher
from ringserve.host.net.cipher import TAG_BYTES, Decryptor, Encryptor
from ringserve.protocol.handshake import LinkError

SECRET, PREFIX, BODY = bytes(range(32)), b"prefix", b"rows" * 10


def encrypted(encryptor):
    into = bytearray(len(BODY) + TAG_BYTES)
    encryptor.encrypt(PREFIX, BODY, into)
    return bytes(into)


def decrypted(decryptor, record, prefix=PREFIX):
    into = bytearray(len(record) - TAG_BYTES)
    decryptor.decrypt(prefix, record, into)
    return into


def test_the_two_directions_share_no_keystream_and_a_reflected_record_fails():
    there, back = (encrypted(Encryptor(SECRET, end)) for end in ("dialler", "listener"))
    assert there[:8] != back[:8]
    assert decrypted(Decryptor(SECRET, "dialler"), there) == BODY
    with pytest.raises(LinkError):
        decrypted(Decryptor(SECRET, "listener"), there)


def test_a_record_cannot_be_played_again():
    record, decryptor = encrypted(Encryptor(SECRET, "dialler")), Decryptor(SECRET, "dialler")
    assert decrypted(decryptor, record) == BODY
    with pytest.raises(LinkError):
        decrypted(decryptor, record)


@pytest.mark.parametrize("change", ["body", "prefix", "order"])
def test_a_record_is_refused_with_another(change):
    encryptor = Encryptor(SECRET, "dialler")
    first, second = encrypted(encryptor), encrypted(encryptor)
    record = {"body": bytes([first[0] ^ 1]) + first[1:], "prefix": first, "order": second}[change]
    with pytest.raises(LinkError, match="changed on the way"):
        decrypted(Decryptor(SECRET, "dialler"), record, b"x" if change == "prefix" else PREFIX)


def test_a_key_is_given_up_after_its_share_of_records(monkeypatch):
    def ten():
        encryptor = Encryptor(SECRET, "dialler")
        return [encrypted(encryptor) for _ in range(10)]

    under_one_key = ten()
    monkeypatch.setattr(cipher, "RECORDS_A_KEY", 4)
    records, decryptor = ten(), Decryptor(SECRET, "dialler")
    same = [a == b for a, b in zip(records, under_one_key, strict=True)]
    assert same == [True] * 4 + [False] * 6
    assert [decrypted(decryptor, record) for record in records] == [BODY] * 10
