"""Binds idempotency keys to generations: a durable compare-and-set, in which the first wins.

Keys have a connection and a SQLite file of their own, so a flood of them never delays the journal.
They need no term, because the store itself decides each race.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Sequence
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import NoReturn

from ringserve.loader.worker import Worker
from ringserve.protocol.control import Bind, Bound
from ringserve.sql import Database, StoreError

RETENTION_S = 24 * 3600
"""A key is kept for at least this long. After that, it may name a new request."""
MAX_WAITING = 65_536
BATCH = 1000
RETRY_S = 0.5

log = logging.getLogger(__name__)


class Keys:
    def __init__(self, location: str | Path) -> None:
        self._database = Database(location, "keys")
        self._created = False

    def bind(self, binds: Sequence[Bind], unix_time: float) -> list[Bound]:
        """Bind each key that is free, in one commit, and return what every key is bound to."""
        database = self._database
        keys = list(dict.fromkeys(bind.request for bind in binds))
        with database.transaction():
            # Even with IF NOT EXISTS, making an index locks the table against another loader.
            if not self._created and not database.has_table("keys"):
                database.execute(
                    "CREATE TABLE IF NOT EXISTS keys (request BYTEA PRIMARY KEY, input_hash BYTEA"
                    " NOT NULL, generation BIGINT NOT NULL, bound_at DOUBLE PRECISION NOT NULL)"
                )
                database.execute("CREATE INDEX IF NOT EXISTS keys_by_age ON keys (bound_at)")
            database.execute(
                "DELETE FROM keys WHERE request IN"
                " (SELECT request FROM keys WHERE bound_at < ? ORDER BY bound_at LIMIT ?)",
                (unix_time - RETENTION_S, 2 * BATCH),
            )
            database.execute(
                f"INSERT INTO keys VALUES {', '.join(['(?, ?, ?, ?)'] * len(binds))}"
                " ON CONFLICT DO NOTHING",
                [v for b in binds for v in (b.request, b.input_hash, b.generation, unix_time)],
            )
            rows = database.execute(
                "SELECT request, input_hash, generation FROM keys"
                f" WHERE request IN ({', '.join('?' * len(keys))})",
                keys,
            )
        self._created = True
        held = {request: (input_hash, generation) for request, input_hash, generation in rows}
        return [Bound(bind.question, *held[bind.request]) for bind in binds]

    def close(self) -> None:
        self._database.close()


class KeyService:
    def __init__(self, location: str | Path) -> None:
        self._location = location
        self._waiting: list[tuple[Bind, Callable[[Bound], None]]] = []
        self._wanted = asyncio.Event()

    def ask(self, bind: Bind, reply: Callable[[Bound], None]) -> None:
        """Past the limit no answer comes, and the gateway refuses the request at its deadline."""
        if len(self._waiting) < MAX_WAITING:
            self._waiting.append((bind, reply))
            self._wanted.set()

    async def run(self) -> NoReturn:
        while True:
            keys = Keys(self._location)
            with closing(Worker(keys.close)) as worker:
                try:
                    await self._bind_all(keys, worker)
                except StoreError as error:
                    log.warning("cannot bind idempotency keys: %s", error)
            await asyncio.sleep(RETRY_S)

    async def _bind_all(self, keys: Keys, worker: Worker) -> NoReturn:
        while True:
            while batch := self._waiting[:BATCH]:
                binds = [bind for bind, _ in batch]
                answers = await worker.call(partial(keys.bind, binds, time.time()))
                del self._waiting[: len(batch)]
                for (_, reply), bound in zip(batch, answers, strict=True):
                    reply(bound)
            self._wanted.clear()
            await self._wanted.wait()
