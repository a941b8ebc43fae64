"""One piece on its way into the depot, which peers may follow as it is written."""

import asyncio
import hashlib
from collections.abc import Callable

from ringserve.weights.depot import Place


class Arrival:
    def __init__(self, place: Place, make_room: Callable[[int], None]) -> None:
        self.place = place
        self._make_room = make_room
        self.written = 0
        self.attempt = 0
        """Counts the times that the bytes so far were discarded."""
        self.failures = 0
        """How many rounds of the fetch have failed to get this piece."""
        self.over = False
        self.can_go_on = False
        """The transfer of the bytes so far was broken off. A URL is asked only for the rest."""
        self.news = asyncio.Event()
        self._hash = hashlib.sha256()

    def tell(self) -> None:
        self.news.set()
        self.news.clear()

    def restart(self) -> None:
        self.can_go_on = False
        if self.written:
            self.written, self._hash = 0, hashlib.sha256()
            self.attempt += 1
            self.tell()

    def end(self) -> None:
        self.over = True
        self.tell()

    async def add(self, read: Callable[[], bytes | memoryview]) -> None:
        """Append the bytes that `read` returns. It runs on a thread."""
        self.written += await asyncio.to_thread(lambda: self._write(read()))
        self.tell()

    def _write(self, data: bytes | memoryview) -> int:
        data = data[: self.place.piece.size - self.written]
        self._make_room(len(data))  # Others may have been writing to this disk too.
        with self.place.path.open("r+b") as file:
            file.seek(self.place.piece.offset + self.written)
            file.write(data)
        self._hash.update(data)
        return len(data)

    @property
    def is_right(self) -> bool:
        return self._hash.hexdigest()[:32] == self.place.piece.digest
