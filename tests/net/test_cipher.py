"""What the records of a link between machines are protected from."""

import pytest
from cryptography.exceptions import InvalidTag

from ringserve.host.net import cipher
from ringserve.host.net.cipher import decrypting, encrypting

TAG_BYTES = 16
SECRET, PREFIX, BODY = bytes(range(32)), b"prefix", b"rows" * 10


def encrypted(encryptor):
    into = bytearray(len(BODY) + TAG_BYTES)
    call, nonce = next(encryptor)
    call(nonce, BODY, PREFIX, into)
    return bytes(into)


def decrypted(decryptor, record, prefix=PREFIX):
    into = bytearray(len(record) - TAG_BYTES)
    call, nonce = next(decryptor)
    call(nonce, record, prefix, into)
    return into


def test_the_two_directions_share_no_keystream_and_a_reflected_record_fails():
    there, back = (encrypted(encrypting(SECRET, end)) for end in ("dialler", "listener"))
    assert there[:8] != back[:8]
    assert decrypted(decrypting(SECRET, "dialler"), there) == BODY
    with pytest.raises(InvalidTag):
        decrypted(decrypting(SECRET, "listener"), there)


def test_a_record_cannot_be_played_again():
    record, decryptor = encrypted(encrypting(SECRET, "dialler")), decrypting(SECRET, "dialler")
    assert decrypted(decryptor, record) == BODY
    with pytest.raises(InvalidTag):
        decrypted(decryptor, record)


@pytest.mark.parametrize("change", ["body", "prefix", "order"])
def test_a_record_is_refused_with_another(change):
    encryptor = encrypting(SECRET, "dialler")
    first, second = encrypted(encryptor), encrypted(encryptor)
    record = {"body": bytes([first[0] ^ 1]) + first[1:], "prefix": first, "order": second}[change]
    with pytest.raises(InvalidTag):
        decrypted(decrypting(SECRET, "dialler"), record, b"x" if change == "prefix" else PREFIX)


def test_a_key_is_given_up_after_its_share_of_records(monkeypatch):
    def ten():
        encryptor = encrypting(SECRET, "dialler")
        return [encrypted(encryptor) for _ in range(10)]

    under_one_key = ten()
    monkeypatch.setattr(cipher, "RECORDS_A_KEY", 4)
    records, decryptor = ten(), decrypting(SECRET, "dialler")
    same = [a == b for a, b in zip(records, under_one_key, strict=True)]
    assert same == [True] * 4 + [False] * 6
    assert [decrypted(decryptor, record) for record in records] == [BODY] * 10
