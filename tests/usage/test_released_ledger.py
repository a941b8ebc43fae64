"""What a release has stored counts for the same under the next, and the other way round.

`write_ledger` made the file.
"""

from collections import Counter
from pathlib import Path
from random import Random

import pytest
import pyzstd
from msgspec import msgpack
from msgspec.structs import replace

from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.protocol.usage import Sending
from ringserve.rows import CHOICE_SHIFT
from ringserve.usage import search
from ringserve.usage.accounting import Request
from tests.usage.books import NOW, Books, ended
from tests.usage.model import part
from tests.usage.write_ledger import GROUPINGS, REQUESTS, export, send

KEPT = Path(__file__).with_name("ledger-of-0.14.0.zst")


def opened(path):
    now, payloads, exports = msgpack.decode(pyzstd.decompress(path.read_bytes()))
    books = Books(InMemory(), nodes=())
    books.now, books.stream.records = now, []
    for payload in payloads:
        books.stream.append(payload)
    books.change_leader()
    return books, exports


def changed(books, exports):
    return [asked for asked, text in exports if export(books, *asked) != text]


def test_final_exports_keep_their_bytes_though_every_request_is_resent(path=KEPT):
    books, exports = opened(path)
    assert len(exports) > 30 and not changed(books, exports)
    books.runs["unused"] = 999
    for node in "h1", "h6", "g":
        books.begin(node)
    del books.runs["unused"]
    random = Random(1)
    for number in range(1, REQUESTS):
        books.now += 60
        send(books, random, number)
    books.checkpoint(3600)
    books.ledger.follow_clock(lambda: books.now)
    books.accept_all()
    assert not changed(books, exports)
    from_details = Counter()
    for line in books.ask("request")[0]:
        from_details.update({name: n for name, n in line.items() if isinstance(n, int)})
    (from_totals,) = books.ask("generation", since=NOW)[0]
    for column in "rows", "repeated_rows", "cached_tokens", "completion_tokens":
        assert from_totals[column] == from_details[column]


def as_0_14_0_reads(data):
    """It ignores the fields that came after it."""
    request = msgpack.decode(data[1:], type=Request)
    settlements = [replace(each, minds_losses=False) for each in request.settlements]
    return replace(request, settlements=settlements, flex_span=None, set_aside=None)


@pytest.mark.parametrize("cached", [(0,), (4,), (2, 3)])
@pytest.mark.parametrize("then", ["nothing", "its log comes", "a resend", "a colder resend"])
def test_going_back_changes_no_final_bill_of_a_request_that_lost_rows(monkeypatch, cached, then):
    def rows(session, starts, end):
        for choice, start in enumerate(starts):
            span = (choice << CHOICE_SHIFT) + start, (choice << CHOICE_SHIFT) + end
            books.report("h6", part("solo", 0, (1, 10 * session + choice, *span, books.now)))

    def deliver(found, sending, is_flex=False, tokens=3):
        sent = ended(1, "completed", began=books.now, tokens=tokens, cached=sum(found), born=NOW)
        kind = {"sending": sending, "is_exact": found == cached, "flex": is_flex}
        books.deliver(replace(sent, cached_by_choice=found, **kind))

    def close():
        books.checkpoint(10)
        return [((by, NOW, books.now), export(books, by, NOW, books.now)) for by in GROUPINGS]

    books = Books(InMemory())
    deliver(cached, Sending.FIRST, is_flex=True, tokens=0)
    books.now += 1
    deliver(cached, Sending.FIRST)
    rows(2, [20] * len(cached), 30)
    exports = close()
    if then == "its log comes":
        rows(1, cached, 20)
    elif then != "nothing":
        found = (0,) * len(cached) if then == "a colder resend" else cached
        rows(3, found, 30)
        deliver(found, Sending.RESENT)
    later = close()
    assert books.ask("tenant")[0][0]["cached_tokens"] == sum(cached)
    monkeypatch.setattr(search, "decode_request", as_0_14_0_reads)
    assert not changed(books, exports)
    assert not changed(books, later) or (then == "a colder resend" and any(cached))
