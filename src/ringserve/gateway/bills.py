"""Bills a request for the tokens that were sent to its client, which may be fewer than were made.

- The core reports tokens as the ring makes them, but a slow client's text waits in the gateway.
- The token count is logged just before each write to the socket, so a killed gateway still bills.
- The ledger never lowers a count. So it is told only of the tokens that the kernel has sent, and an
  answer is `completed` only once its last byte has left. Tokens that never left are not billed.
"""

from collections.abc import Callable, Mapping
from typing import Protocol

from msgspec.structs import replace

from ringserve.gateway.instructions import Passed
from ringserve.protocol.usage import Delivery, Result


class Connection(Protocol):
    def tokens_sent(self) -> int | None: ...
    def discard_unsent(self) -> int | None: ...


class Bills:
    def __init__(self, book: Callable[[Passed], None], count: Callable[[int, int], None]) -> None:
        """`book` logs a whole bill. `count` raises the token count of one that has been logged."""
        self._book = book
        self._count = count
        self._made: dict[int, Passed] = {}
        """By client, the core's latest bill for each answer whose end has not been logged."""
        self._written: dict[int, int] = {}
        self._over: set[int] = set()
        """The clients to which nothing more will be written. Their bills have the final result."""
        self._connections: dict[int, Connection] = {}
        """By client, from an answer's first write until its last byte has left."""
        self._clients: dict[Connection, int] = {}

    def made(self, bill: Passed) -> None:
        self._made[bill.client] = bill
        if bill.is_last and bill.delivery.result != "completed":
            self._end(bill, bill.delivery.result)
        elif bill.is_early:
            self._note(bill, "unknown")

    def writing(self, client: int, tokens: int, connection: Connection) -> None:
        if client not in self._written:
            self._begin(client, tokens, connection)
            self._note(self._made[client], "unknown")
        self._written[client] = tokens
        self._count(client, self._billed(client, tokens))

    def finishing(self, client: int, connection: Connection) -> None:
        bill = self._made[client]
        self._begin(client, bill.uncounted + bill.delivery.completion_tokens, connection)
        self._end(bill, "completed")

    def cut(self, client: int, result: Result) -> None:
        """Stop writing to a client. If its answer still runs, the core sends the last bill."""
        bill = self._made.get(client)
        if bill and bill.is_last:
            self._end(bill, result)

    def sent(self, connection: Connection) -> None:
        """The kernel has sent all that was written to this connection."""
        if (client := self._clients.pop(connection, None)) is not None:
            del self._connections[client]
            if client in self._over:
                self._end(bill := self._made[client], bill.delivery.result)

    def closed(self, connection: Connection) -> None:
        client = self._clients.get(connection)
        if client is not None and (sent := connection.discard_unsent()) is not None:
            self._written[client] = sent
            self._count(client, self._billed(client, sent))
            if (bill := self._made[client]).delivery.result == "completed":
                self._made[client] = _ending(bill, "cancelled")
        self.sent(connection)

    def leave(self) -> None:
        """The gateway is about to exit, and the kernel will go on sending."""
        for connection in list(self._clients):
            self.sent(connection)

    def running(self, in_core: Mapping[int, Delivery]) -> list[Delivery]:
        """What has been sent of each request that has not ended."""
        unfinished = {client: bill.delivery for client, bill in self._made.items()} | dict(in_core)
        sent = {client: each.tokens_sent() for client, each in self._connections.items()}
        return [
            self._so_far(client, each, self._sure_result(client, each), sent.get(client))
            for client, each in unfinished.items()
        ]

    def _billed(self, client: int, tokens: int) -> int:
        return max(0, tokens - self._made[client].uncounted)

    def _sure_result(self, client: int, last: Delivery) -> Result:
        return last.result if client in self._over and last.result != "completed" else "unknown"

    def _begin(self, client: int, tokens: int, connection: Connection) -> None:
        self._written[client] = tokens
        self._connections[client] = connection
        self._clients[connection] = client

    def _note(self, bill: Passed, result: Result) -> None:
        """Log what to bill if the gateway is killed now."""
        delivery = self._so_far(bill.client, bill.delivery, result)
        self._book(replace(bill, delivery=delivery, is_last=False))

    def _end(self, bill: Passed, result: Result) -> None:
        client = bill.client
        if client in self._connections:
            self._over.add(client)
            self._made[client] = _ending(bill, result)
            self._note(bill, result)
            return
        self._book(replace(bill, delivery=self._so_far(client, bill.delivery, result)))
        del self._made[client]
        self._written.pop(client, None)
        self._over.discard(client)

    def _so_far(
        self, client: int, delivery: Delivery, result: Result, sent: int | None = None
    ) -> Delivery:
        if tokens := self._written.get(client) if sent is None else sent:
            return replace(delivery, result=result, completion_tokens=self._billed(client, tokens))
        return replace(
            delivery, result=result, prompt_tokens=0, cached_tokens=0, completion_tokens=0
        )


def _ending(bill: Passed, result: Result) -> Passed:
    return replace(bill, delivery=replace(bill.delivery, result=result))
