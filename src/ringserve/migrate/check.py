"""The leader's end of the nodes' links for the upgrade. See `node`.

The leader is held until most nodes' old marks have shown that the old store had lost nothing, or
all of them if that store was a copy. A mark that its history lacks halts the leader. Unlike 0.10.0
it takes a node's word with no signature, but only for a day.
"""

import asyncio
import logging
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from typing import NoReturn

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from ringserve.idempotency.rules import RETENTION_S, Batch, Facts, Key
from ringserve.idempotency.service import KeyService
from ringserve.loader.core import Loader
from ringserve.loader.review import listed
from ringserve.log.errors import StoreError
from ringserve.log.writer import Writer
from ringserve.migrate.history import History
from ringserve.migrate.keys import Awaited
from ringserve.migrate.node import PAGE, SILENT_S, LoggedKey, Order, Page, Shown
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.link import Link
from ringserve.protocol.operator import Problem

ALL_BEFORE = 2**60
LOOK_S = 0.1
_SHOWN, _PAGE = msgspec.msgpack.Decoder(Shown), msgspec.msgpack.Decoder(Page)

log = logging.getLogger(__name__)


class Progress(Struct, frozen=True, tag=1):
    """Each record of the log's stream `upgrade`. The tag is the number of its format."""

    history: History
    awaited: Awaited
    is_checked: bool = False
    """Enough nodes have shown their marks."""


class Check:
    """For one term. `progress` is None if the log was not converted from an old store."""

    def __init__(
        self, progress: Progress | None, core: Loader, keys: KeyService, writer: Writer
    ) -> None:
        self._progress = progress
        self._core = core
        self._keys = keys
        self._writer = writer
        self._shown: set[tuple[str, str]] = set()
        self._blank: set[tuple[str, str]] = set()
        """Nodes that joined with no memory, and so have nothing to show."""
        self._returned: set[str] = set()
        self._links: set[Link] = set()

    def _is_of_old_store(self) -> bool:
        """False once an operator has recovered the log, which forgives all that it lacks."""
        recovered_at = self._core.state.recovered_at
        return bool(self._progress and self._progress.history.recovered_at == recovered_at)

    def _is_over(self) -> bool:
        """Whether a day has passed since the conversion, so that every old key has expired."""
        batch = self._keys.present()
        return bool(batch and batch.clock > RETENTION_S and self._core.sure)

    async def run(self) -> NoReturn:
        if self._progress and self._is_of_old_store() and not self._progress.is_checked:
            if self._progress.history.loss:
                self._core.halt(self._progress.history.loss)
            if self._progress.history.origin != "same":  # Every disk may have gone back with it.
                self._core.skip_numbers()
        try:
            while self._progress and self._is_of_old_store() and not self._is_over():
                with suppress(StoreError):  # The service of keys reports it, or the term ends.
                    await self._advance(self._progress)
                await asyncio.sleep(LOOK_S)
            self._core.held = None
            await self._writer.ended()
        finally:
            for link in self._links:
                link.abort()

    async def _advance(self, before: Progress) -> None:
        core, progress = self._core, before
        self._blank |= {(n.role, n.name) for n in core.fleet.joined() if not n.has_memory}
        if not progress.is_checked:
            core.held = None if core.state.halted else self._waiting(progress.history)
            if not core.sure:
                return
            progress = replace(progress, is_checked=True)
        awaited = progress.awaited
        blank = {name for role, name in self._blank if role == "gateway"}
        returned = awaited.returned | self._returned | blank
        if awaited.for_s:
            progress = replace(progress, awaited=replace(awaited, returned=returned))
        if progress != before:
            # The nodes vouch for this log, so it now outranks any that the old store's recovery
            # gave up, which a node that was away may still have.
            era = 0 if before.is_checked else int(progress.history.recovered_at)
            payload = msgspec.msgpack.encode(progress)
            await self._writer.submit("upgrade", payload, ALL_BEFORE, era).confirmed
            self._progress = progress
        # After a recovery some logs may be lost too, so the doubt lasts out its day as it does now.
        is_whole = core.state.gateways.keys() <= returned and not progress.history.recoveries
        if is_whole and (batch := self._keys.present()) and batch.doubt_s:
            await self._keys.commit((), _end_doubt)

    def _waiting(self, history: History) -> Problem | None:
        enrolled = set[tuple[str, str]](self._core.state.nodes())
        is_copy = history.origin == "copied"
        absent = sorted(enrolled - self._shown - self._blank)
        if not absent or (2 * len(enrolled & self._shown) > len(enrolled) and not is_copy):
            return None
        return Problem(
            "awaiting_marks",
            f"the loader starts and moves nothing until {'all' if is_copy else 'most'} nodes have "
            "shown that the store from before the upgrade is not an old copy: it waits for "
            f"{listed('node', [' '.join(node) for node in absent])}; `forget` any that is gone",
        )

    async def converse(self, link: Link) -> None:
        self._links.add(link)
        try:
            await self._converse(link, await link.receive(_SHOWN, SILENT_S))
        except StoreError as error:
            await asyncio.sleep(1)
            raise LinkError(str(error)) from error
        finally:
            self._links.remove(link)

    async def _converse(self, link: Link, shown: Shown) -> None:
        core, peer = self._core, link.peer
        if self._progress and self._is_of_old_store() and not self._is_over():
            for part in filter(None, map(self._progress.history.lacking, shown.marks)):
                core.halt(f"the {part} lacks commits that {peer.role} {peer.name} has seen")
        (self._shown if shown.marks else self._blank).add((peer.role, peer.name))
        has_log = peer.role == "gateway"
        while not link.has_ended:
            if has_log and self._wants_log(peer.name):
                await self._take_log(link)
                has_log = False
            is_checked = self._progress and self._progress.is_checked and core.sure
            is_done = self._is_over() or bool(is_checked and not shown.has_keys)
            link.send(Order(is_done=is_done))
            await asyncio.sleep(1)

    def _wants_log(self, name: str) -> bool:
        state = self._core.state
        if self._is_over():
            return False
        if state.halted or not (self._progress and self._is_of_old_store()):
            return bool(state.halted or state.recoveries)
        return bool(self._progress.awaited.for_s) and name not in self._progress.awaited.returned

    async def _take_log(self, link: Link) -> None:
        while True:
            link.send(Order(send_page=True))
            page = await link.receive(_PAGE)
            if len(page.keys) > PAGE:
                raise LinkError(f"a page may have {PAGE} keys")
            if not page.keys:
                break
            keys = [*filter(_is_storable, page.keys)]
            await self._keys.commit([key.request for key in keys], partial(_merge, keys))
        self._returned.add(link.peer.name)
        log.info("gateway %s has sent its log of idempotency keys", link.peer.name)


def _end_doubt(batch: Batch, stored: object, facts: Facts) -> None:
    if not batch.recovered_at:
        batch.doubt_until = 0


def _merge(keys: list[LoggedKey], batch: Batch, stored: Mapping[bytes, Key], facts: Facts) -> None:
    """Add a gateway's logged keys. Of two bindings the later holds, since the first ended."""
    changed: dict[bytes, Key] = {}
    for key in keys:
        held = changed.get(key.request) or stored.get(key.request)
        if not (held and held.generation and held.at >= key.at):
            load = key.generation, key.at, key.load_id, key.born
            cached = None if key.cached < 0 else key.cached
            changed[key.request] = Key(
                key.request, key.input_hash, *load, cached, None, batch.clock
            )
        elif held.askers is not None:  # The gateway may have answered under it.
            changed[key.request] = replace(held, askers=None)
    batch.keys += changed.values()


def _is_storable(key: LoggedKey) -> bool:
    """Whether the key is sound. A power loss may have ended a log with zeros."""
    is_short = max(len(key.request), len(key.input_hash)) <= 16
    return is_short and key.generation > 0 and abs(key.at) < 2**53
