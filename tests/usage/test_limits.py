"""What happens to bills where no system could know better."""

import socket
import struct
from urllib.parse import urlsplit

import httpx
import pytest

from ringserve.proof.local import HANG_S, wait_for
from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.usage import log
from tests.usage.bills import RING
from tests.usage.books import NOW, Books
from tests.usage.model import part
from tests.usage.world import run_stage


def test_tokens_that_a_connection_lost_are_billed_once_and_a_resend_gets_them_free(cluster):
    """No sender can know what a broken connection had delivered."""

    def billed():
        return sum(
            e["completion_tokens"] for e in cluster.json("usage", "--by", "tenant")["tenants"]
        )

    cluster.up(cluster.plan(RING))
    body = b'{"model": "m", "prompt": "hi", "max_tokens": 5, "ignore_eos": true, "stream": true}'
    head = b"POST /v1/completions HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: k\r\n"
    head += b"Content-Length: %d\r\n\r\n"
    address = urlsplit(cluster.gateways[0])
    with socket.create_connection((address.hostname, address.port)) as client:
        client.sendall(head % len(body) + body)
        wait_for(lambda: b"[DONE]" in client.recv(1 << 16, socket.MSG_PEEK), "the answer")
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    wait_for(lambda: billed() == 5, "the bill")
    url = f"{cluster.gateways[0]}/v1/completions"
    again = httpx.post(url, content=body, headers={"Idempotency-Key": "k"}, timeout=HANG_S)
    assert b"[DONE]" in again.content
    assert cluster.json("usage")["complete"] and billed() == 5


def test_a_ledger_that_is_lost_with_no_backup_lacks_what_is_older_than_the_logs_and_says_so(
    story, monkeypatch
):
    """Totals that are older than the logs are only in the ledger and its backups."""
    monkeypatch.setenv("RINGSERVE_USAGE_LOG_DAYS", "1e-9")

    async def tell(world):
        world.disk = log.Disk(segment_bytes=1)
        async with world.agent() as reporter:
            async with world.loader():
                for session in range(1, 6):
                    reporter.close(await run_stage(reporter, [(session, 0, 0, 5)]))
                    await world.usage()
            world.lose_ledger()
            async with world.loader():
                await world.accept_loss()
                rows, gaps = await world.usage()
                assert rows < 25 and "no longer has a part of its log" in gaps

    story(tell)


@pytest.mark.parametrize("first", ["comes back", "is gone"])
def test_a_rebuilt_ledger_bills_a_resend_anew_only_if_no_log_has_its_first_sending(first):
    books = Books(InMemory())
    books.send(1)
    books.checkpoint(100)
    assert books.bill(until=NOW + 50) == [(10, 3, 1)] and not books.gaps(until=NOW + 50)
    if first == "is gone":
        books.lose_logs()
    books.lose_ledger()
    books.checkpoint(1)
    books.accept_all()
    books.send(2, born=NOW)
    books.checkpoint(1)
    assert books.bill() == [(10, 3, 1)]
    assert books.bill(since=NOW + 50) == [(10, 3, 1) if first == "is gone" else (0, 0, 0)]
    assert books.ask(until=NOW + 50)[1].gaps, "the first period says that it may differ"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ledger knows no ring's hosts")
def test_a_host_s_credential_books_no_rows_to_another_s_ring():
    """A log's facts are not signed, and the ledger does not know who may state which."""
    books = Books(InMemory())
    books.report("h6", part("east", 3, (1, 1, 0, 10, NOW)))
    assert books.rows() == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the gateway's log may be lost")
def test_a_host_s_credential_bills_no_rows_that_nobody_asked_for():
    books = Books(InMemory())
    books.report("h6", part("solo", 0, (1, 1, 0, 10, NOW)))
    assert books.rows() == 0
