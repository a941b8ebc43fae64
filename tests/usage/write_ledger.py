"""Has a release book a busy, random history, and keeps its log and its final exports.

In that release's checkout, with its Python: PYTHONPATH=. python PATH/TO/write_ledger.py SEED FILE
"""

import sys
from pathlib import Path
from random import Random

import pyzstd
from msgspec import json, msgpack
from msgspec.structs import replace

from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.protocol.usage import Sending
from ringserve.rows import CHOICE_SHIFT
from tests.usage.books import NOW, Books, ended
from tests.usage.model import part

REQUESTS = 150
GROUPINGS = "stage", "request", "tenant model", "day tier", "tenant generation stage"


def send(books, random, number):
    """One sending, whose rows may begin anywhere, as if an earlier attempt's were lost."""
    tenant, prompts = f"tenant {number % 3}", 1 + (number % 5 == 0)
    cached = tuple(random.choice([0, 0, 2, 3]) for _ in range(prompts))
    for _ in range(random.choice([0, 1, 1, 2])):
        for choice, found in enumerate(cached):
            start = (choice << CHOICE_SHIFT) + random.choice([found, found, 0, 6, 20])
            rows = number, random.getrandbits(60), start, start + random.randint(1, 12), books.now
            host, ring, stage = random.choice([("h6", "solo", 0), ("h1", "east", 1)])
            books.report(host, part(ring, stage, rows, tenant=tenant))
    result = random.choice(["completed", "completed", "cancelled", "failed"])
    sent = ended(number, result, tenant, books.now, random.randint(0, 5), sum(cached), NOW)
    kind = {"sending": random.choice(list(Sending)), "is_exact": random.random() < 0.7}
    books.deliver(replace(sent, cached_by_choice=cached, flex=random.random() < 0.3, **kind))


def export(books, by, since, until):
    lines, answer = books.ask(by, since=since, until=until)
    return json.encode([lines, answer]) if all(gap.accepted for gap in answer.gaps) else None


def write(seed):
    random, books, exports = Random(seed), Books(InMemory()), {}
    for step in range(REQUESTS):
        for _ in range(3):
            books.now += random.choice([0, 0.3, 5])
            send(books, random, max(1, step - random.choice([0, 0, 1, 30])))
        if random.random() < 0.05:
            books.silent.add(host := random.choice(["h6", "h1"]))
            books.checkpoint(5)
            books.leave(host)
        books.checkpoint(random.choice([1, 60, 3600]))
        until = random.choice([books.now, books.now // 3600 * 3600])
        asked = random.choice(GROUPINGS), until - random.choice([1, 3600, 7200, 10**5]), until
        if text := export(books, *asked):
            exports[asked] = text
        if random.random() < 0.03:
            books.accept_all()
        if books.silent and random.random() < 0.3:
            books.restart(min(books.silent), closing=random.random() < 0.7)
    payloads = [record.payload for record in books.backup()]
    return pyzstd.compress(msgpack.encode([books.now, payloads, list(exports.items())]), 19)


if __name__ == "__main__":
    Path(sys.argv[2]).write_bytes(write(int(sys.argv[1])))
