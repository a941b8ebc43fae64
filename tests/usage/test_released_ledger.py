"""What a release has stored counts for the same under this one. `write_ledger` made the file."""

from collections import Counter
from pathlib import Path
from random import Random

import pyzstd
from msgspec import msgpack

from ringserve.proof.simulator.ledger_store import InMemory
from tests.usage.books import NOW, Books
from tests.usage.write_ledger import REQUESTS, export, send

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
