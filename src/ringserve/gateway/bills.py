"""Bills a request for what was written to its connection, which may be less than the ring made.

The core reports an answer as it is made, but a slow client's text waits in the gateway. So counts
are held to what has been written, and an answer is `completed` only with its last piece. Each word
goes to the books just before its bytes are written, so that a kill cannot leave them unbilled.
But the ledger takes no count back. So it hears of a running answer only as far as the kernel has
sent it, and what is still unsent when the connection breaks is discarded, and never billed.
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
        """`count` raises the tokens of a client whose first word has been booked."""
        self._book = book
        self._count = count
        self._made: dict[int, Passed] = {}
        """The core's last word on each answer that has begun, until its end is booked."""
        self._written: dict[int, int] = {}
        self._connections: dict[int, Connection] = {}

    def made(self, word: Passed) -> None:
        if word.is_last and word.delivery.result != "completed":
            self._end(word, word.delivery.result)
        else:
            self._made[word.client] = word

    def writing(self, client: int, tokens: int, connection: Connection) -> None:
        if client not in self._written:
            self._connections[client] = connection
            self._written[client] = tokens
            word = self._made[client]
            delivery = self._so_far(client, word.delivery, "unknown")
            self._book(replace(word, delivery=delivery, is_last=False))
        self._written[client] = tokens
        self._count(client, tokens)

    def finishing(self, client: int) -> None:
        self._written.pop(client, None)
        self._connections.pop(client, None)
        self._book(self._made.pop(client))

    def hung_up(self, client: int) -> None:
        connection = self._connections.pop(client, None)
        if connection and (sent := connection.discard_unsent()) is not None:
            self._written[client] = sent
        self.cut(client, "cancelled")

    def cut(self, client: int, result: Result) -> None:
        """No more will be written. If the ring is still at work, the core's word is to come."""
        word = self._made.get(client)
        if word and word.is_last:
            self._end(word, result)

    def running(self, in_core: Mapping[int, Delivery]) -> list[Delivery]:
        """What has been sent of each request that has not ended."""
        unfinished = {client: word.delivery for client, word in self._made.items()} | dict(in_core)
        sent = {client: each.tokens_sent() for client, each in self._connections.items()}
        return [
            self._so_far(client, each, "unknown", sent.get(client))
            for client, each in unfinished.items()
        ]

    def _end(self, word: Passed, result: Result) -> None:
        self._book(replace(word, delivery=self._so_far(word.client, word.delivery, result)))
        self._made.pop(word.client, None)
        self._written.pop(word.client, None)
        self._connections.pop(word.client, None)

    def _so_far(
        self, client: int, delivery: Delivery, result: Result, sent: int | None = None
    ) -> Delivery:
        if tokens := self._written.get(client) if sent is None else sent:
            return replace(delivery, result=result, completion_tokens=tokens)
        return replace(
            delivery, result=result, prompt_tokens=0, cached_tokens=0, completion_tokens=0
        )
