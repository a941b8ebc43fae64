"""What a client's copy of its stream may cost the gateway."""

from unittest.mock import Mock

import pytest

from ringserve.gateway.api.request import parse
from ringserve.gateway.copies import MAX_PIECES, PIECE_BYTES, Copy, Scope, checked
from ringserve.gateway.requests import Arrival
from tests.gateway.rig import SERVING, Client, Rig, load

SCOPE = Scope("cluster", "t", bytes(16), 7)


@pytest.fixture
def cipher(monkeypatch):
    cipher = Mock(wraps=SCOPE.cipher())
    monkeypatch.setattr("ringserve.gateway.copies.AESSIV", lambda _: cipher)
    return cipher


def test_valid_pieces_count_in_their_order_among_others():
    copy, pieces = Copy(SCOPE, b""), []
    transcript = b""
    for letter in b"abc":
        copy.add(entry := bytes([letter]) * PIECE_BYTES)
        transcript += entry
        pieces.append(copy.comment().decode().split()[-1])
    returned = " ".join([pieces[0], "junk", pieces[0], pieces[2], pieces[1], pieces[2]])
    assert checked(SCOPE, returned) == transcript
    assert checked(SCOPE._replace(tenant="another"), returned) == b""


def test_only_so_many_pieces_are_tried_and_none_that_is_too_short(cipher):
    assert checked(SCOPE, "AAAA " * 100_000) == b"" and not cipher.decrypt.called
    assert checked(SCOPE, ("A" * 68 + " ") * (MAX_PIECES + 100)) == b""
    assert cipher.decrypt.call_count == MAX_PIECES


def test_the_core_checks_no_piece(cipher):
    rig = Rig(load(1, a=SERVING))
    body = b'{"prompt": "a", "stream": true, "ringserve_copy": "%b"}' % (b"A" * 200)
    ask = parse(body, chat=False)
    rig.clients[1] = Client(1)
    rig.call("arrived", Arrival(1, "t", ask, 0.0, keeps_copy=True))
    assert rig.opens and not cipher.decrypt.called
