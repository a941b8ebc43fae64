"""Bills a request for what has left on its connection, which may be less than the ring made.

The core reports an answer as it is made, but a slow client's text waits in the gateway. So counts
are held to what has been written, and an answer is `completed` only with its last piece. Each word
is noted just before its bytes are written, so that a kill cannot leave them unbilled.
But the ledger takes no count back. So it hears of an answer only as far as the kernel has sent it,
and of its end once that has left. What is unsent when the connection breaks is never billed.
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
        self._over: set[int] = set()
        """Those of which no more will be written. Their last word has the result."""
        self._connections: dict[int, Connection] = {}
        """Of each answer from its first piece until its end has left."""
        self._clients: dict[Connection, int] = {}

    def made(self, word: Passed) -> None:
        self._made[word.client] = word
        if word.is_last and word.delivery.result != "completed":
            self._end(word, word.delivery.result)
        elif word.is_early:
            self._note(word, "unknown")

    def writing(self, client: int, tokens: int, connection: Connection) -> None:
        if client not in self._written:
            self._begin(client, tokens, connection)
            self._note(self._made[client], "unknown")
        self._written[client] = tokens
        self._count(client, self._billed(client, tokens))

    def finishing(self, client: int, connection: Connection) -> None:
        word = self._made[client]
        self._begin(client, word.uncounted + word.delivery.completion_tokens, connection)
        self._end(word, "completed")

    def cut(self, client: int, result: Result) -> None:
        """No more will be written. If the ring is still at work, the core's word is to come."""
        word = self._made.get(client)
        if word and word.is_last:
            self._end(word, result)

    def sent(self, connection: Connection) -> None:
        """All that is billed has left."""
        if (client := self._clients.pop(connection, None)) is not None:
            del self._connections[client]
            if client in self._over:
                self._end(word := self._made[client], word.delivery.result)

    def closed(self, connection: Connection) -> None:
        client = self._clients.get(connection)
        if client is not None and (sent := connection.discard_unsent()) is not None:
            self._written[client] = sent
            self._count(client, self._billed(client, sent))
            if (word := self._made[client]).delivery.result == "completed":
                self._made[client] = _ending(word, "cancelled")
        self.sent(connection)

    def leave(self) -> None:
        """The gateway is about to exit, and the kernel will go on sending."""
        for connection in list(self._clients):
            self.sent(connection)

    def running(self, in_core: Mapping[int, Delivery]) -> list[Delivery]:
        """What has been sent of each request that has not ended."""
        unfinished = {client: word.delivery for client, word in self._made.items()} | dict(in_core)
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

    def _note(self, word: Passed, result: Result) -> None:
        """Leave what is to be billed after a kill."""
        delivery = self._so_far(word.client, word.delivery, result)
        self._book(replace(word, delivery=delivery, is_last=False))

    def _end(self, word: Passed, result: Result) -> None:
        client = word.client
        if client in self._connections:
            self._over.add(client)
            self._made[client] = _ending(word, result)
            self._note(word, result)
            return
        self._book(replace(word, delivery=self._so_far(client, word.delivery, result)))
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


def _ending(word: Passed, result: Result) -> Passed:
    return replace(word, delivery=replace(word.delivery, result=result))
