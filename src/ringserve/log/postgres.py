"""A user's own PostgreSQL as a lone store, which several loaders may share.

The database is the loaders' one disk, so a failover that loses commits is an old disk like any
other. The table `log_lead` only decides whose turn it is. Safety rests on the holders' terms.
"""

import asyncio
import secrets
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

from ringserve.log.election import POLL_S, TAKEOVER_S, Lead
from ringserve.log.errors import DeposedError, StoreError
from ringserve.log.etcd.peers import Summary
from ringserve.log.lone import LoneStore
from ringserve.log.restore import end_restore, is_restored, take_backup
from ringserve.log.writer import Writer
from ringserve.protocol.handshake import Hello, Identity
from ringserve.protocol.link import Link
from ringserve.system import clock
from ringserve.system.sql import Database
from ringserve.system.sql_worker import SharedWorker
from ringserve.system.waits import until_one_ends

TABLE = "CREATE TABLE log_lead AS SELECT 0::BIGINT AS turn, 0::BIGINT AS beat, ''::TEXT AS holder"
RESIGN_S = 1.0


class PostgresStore(LoneStore):
    def __init__(self, identity: Identity, url: str, state_dir: Path) -> None:
        super().__init__(identity, url)
        self._state_dir = state_dir
        self._database = Database(url, "lead")
        self._worker = SharedWorker(self._database)
        self._turn = 0
        """A random number while it is this loader's turn."""
        self._is_offered = False
        self._beating: asyncio.Task[None] | None = None

    async def run(self) -> NoReturn:
        try:
            await super().run()
        finally:
            self._worker.close()

    async def stand(self, explain: Callable[[str], None]) -> None:
        try:
            await super().stand(explain)
            # Before the turn, since the loader that has the backup may not be the one to recover.
            await self.reader.call(partial(take_backup, self._state_dir, self.reader.copy))
            while True:
                lead = await self._worker.call(self._read)
                if self.standby.should_claim(clock.now(), lead):
                    break
                self.drop_links()
                if lead.holder == self.identity.name:
                    explain("is waiting for its own earlier lead to lapse")
                else:
                    explain(f"is a standby, and {lead.holder} leads")
                await asyncio.sleep(POLL_S)
            turn = 1 + secrets.randbits(62)
            await self._change(
                "turn = ?, holder = ? WHERE turn = ? AND (beat = ? OR holder = '')",
                (turn, self.identity.name, lead.term, lead.beat),
            )
        except StoreError:
            self.standby.store_failed(clock.now())
            self.drop_links()
            raise
        self._turn, self._is_offered = turn, False

    async def start(self) -> Writer:
        self._beating = asyncio.create_task(self._beat())
        writer = await until_one_ends(super().start(), self._yield_to_a_leader())
        if self._peers.has_backup:
            await self.reader.call(partial(end_restore, self.reader.copy))
        return writer

    def _has_backup(self) -> bool:
        return is_restored(self.reader.copy)

    async def _yield_to_a_leader(self) -> NoReturn:
        """A turn that was won on a former primary would keep its nodes from the leader for ever."""
        while True:
            await asyncio.sleep(TAKEOVER_S)
            if self.awaited() and any(peer.leads for peer in await self.ask_loaders()):
                await self._worker.call(self._database.shun_server)
                await self.reader.call(self.reader.copy.database.shun_server)
                self._turn = 0
                self.drop_links()
                raise DeposedError("another loader leads, perhaps on another server")

    async def resign(self) -> None:
        await super().resign()
        self._peers.forgotten.clear()  # Another leader may give those names copies again.
        if self._beating:
            self._beating.cancel()
        turn, self._turn = self._turn, 0
        if turn:
            with suppress(StoreError, TimeoutError):
                async with asyncio.timeout(RESIGN_S):
                    await self._change("holder = '' WHERE turn = ?", (turn,))

    def objection(self, hello: Hello) -> str | None:
        is_wanted = self._turn or hello.role == "loader"
        return None if is_wanted else f"loader {self.identity.name} does not lead"

    async def converse(self, link: Link) -> None:
        if link.peer.role == "loader":  # It needs no copy, since the loaders share theirs.
            unloads = await self.read_unloads()
            leads = bool(self._writer and not self._writer.away)
            link.send(Summary([], 0, self.is_down, unloads, leads))
            await link.drain()
        else:
            await super().converse(link)

    def offer(self, *, is_offered: bool) -> None:
        self._is_offered = is_offered

    async def _beat(self) -> None:
        try:
            while True:
                await asyncio.sleep(POLL_S)
                holder = "" if self._is_offered else self.identity.name
                await self._change(
                    "beat = beat + 1, holder = ? WHERE turn = ?", (holder, self._turn)
                )
        except StoreError as error:
            self.end(error)

    def _read(self) -> Lead:
        with self._database.transaction():
            if not self._database.has_table("log_lead"):
                self._database.execute(TABLE)
            rows = self._database.execute("SELECT turn, beat, holder FROM log_lead")
        if not rows:
            raise StoreError("the table log_lead is empty; let the restore finish")
        return Lead(*rows[0])

    async def _change(self, how: str, parameters: tuple[object, ...]) -> None:
        def change(sql: str) -> int:
            with self._database.transaction():
                return self._database.change(sql, parameters)

        if not await self._worker.call(partial(change, f"UPDATE log_lead SET {how}")):
            raise DeposedError("another loader has the lead")
