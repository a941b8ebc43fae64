"""Answers questions about idempotency keys, and fetches the gateways' logs after a recovery."""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import NoReturn, TypeVar

from msgspec.structs import replace

from ringserve.loader.core import Loader
from ringserve.loader.key_store import Keys
from ringserve.loader.records import Recovery
from ringserve.loader.review import listed
from ringserve.protocol.control import SILENT_S, Bind, Bound, KeyPage, SendKeys
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.keys import PAGE, RETENTION_S, ForKeyLog, ends_whole_log
from ringserve.protocol.link import Link
from ringserve.protocol.operator import Problem
from ringserve.system import clock
from ringserve.system.sql import FileGoneError, StoreError
from ringserve.system.sql_worker import Worker

MAX_WAITING = 65_536
"""Past this the oldest questions are dropped. A gateway asks again until its request's deadline."""
RETRY_S = 0.5
LOOK_S = 0.1
"""How often an idle service looks whether the loader has become sure, or has recovered."""
HOST_COPIES = 2
FORGOTTEN = "forgotten "
"""With a gateway's name, it is stored among the returned logs if that one will never come."""

T = TypeVar("T")
log = logging.getLogger(__name__)


def _recent(recoveries: Sequence[Recovery]) -> list[Recovery]:
    """The last one, and any before it whose day was not over by then."""
    return [each for each in recoveries if each.at > recoveries[-1].at - RETENTION_S]


def named_gateways(recoveries: Sequence[Recovery]) -> set[str]:
    return {name for each in _recent(recoveries) for name in each.gateways}


def _is_host(link: Link) -> bool:
    return link.peer.role == "agent"


def _log_name(link: Link) -> str:
    return f"host {link.peer.name}" if _is_host(link) else link.peer.name


class KeyService:
    def __init__(self, location: str | Path, core: Loader) -> None:
        self._core = core
        self._new_keys = partial(Keys, location, lambda: core.term)
        self._keys = self._new_keys()
        self._waiting: deque[tuple[float, Bind, Link]] = deque(maxlen=MAX_WAITING)
        self._asked_for: dict[Link, float] = {}
        """For each node's link, the last recovery for which its log was asked for."""
        self._copiers: dict[Link, list[Link]] = {}
        """Who else logs each gateway's keys."""
        self._pages: dict[Link, KeyPage] = {}
        self._news = asyncio.Event()
        self._error = ""

    def problems(self) -> list[Problem]:
        if self._error:
            text = f"requests with a key of their own are refused: {self._error}"
            return [Problem("keys_down", text)]
        gateways, hosts = self.awaited(), self._awaited_hosts()
        if gateways or hosts:
            awaited = listed("gateway", gateways) if gateways else listed("host", hosts)
            text = (
                "requests with a new key of their own are refused, since the store may have lost "
                f"keys: it waits for the key log of {awaited}; start each, or "
                "`forget` one that is gone or has lost its disk"
            )
            text += "" if gateways else ", after a `replace` or `load` has taken it off its rings"
            return [Problem("keys_awaited", text)]
        return []

    def awaited(self) -> list[str]:
        """The gateways that a recovery has named, and whose logs new keys wait for."""
        state = self._core.state
        recoveries = state.recoveries
        named = named_gateways(recoveries) if recoveries or state.halted else state.gateways
        if recoveries and recoveries[-1].at != self._keys.returns.recovered_at:
            return sorted(named)
        return self._keys.lacks_logs(named, self._unix_time())

    def _awaited_hosts(self) -> list[str]:
        """Those that are away are awaited only if they may have a key's last copies."""
        state, keys = self._core.state, self._keys
        if not keys.wants_logs(self._unix_time()):
            return []
        hosts = {link.peer.name for link in self._asked_for if _is_host(link)}
        returned, gateways = keys.returns.gateways, named_gateways(state.recoveries)
        lacking = {name for name in (*hosts, *state.agents) if f"host {name}" not in returned}
        dropped = {name for each in _recent(state.recoveries) for name in each.dropped_gateways}
        is_forgotten = any(FORGOTTEN + name in returned for name in gateways)
        # One lost log is enough, since the other gateways may have been away when it got a key.
        is_lost_by_gateways = is_forgotten or not dropped <= returned
        is_on_no_other_host = len(lacking) >= min(HOST_COPIES, len(state.agents))
        return sorted(lacking if is_lost_by_gateways and is_on_no_other_host else lacking & hosts)

    def needs_log_of(self, gateway: str) -> bool:
        """Whether a recovery waits for that gateway's log, or one that is to come will."""
        return bool(self._core.state.halted) or gateway in self.awaited()

    def linked(self, node: Link) -> None:
        self._asked_for.setdefault(node, 0)
        self._copiers.clear()
        self._news.set()

    def disconnected(self, link: Link) -> None:
        if self._asked_for.pop(link, None) is not None:
            self._copiers.clear()
        self._pages.pop(link, None)

    def ask(self, link: Link, bind: Bind) -> None:
        self._waiting.append((clock.now(), bind, link))
        self._news.set()

    def take_page(self, link: Link, page: KeyPage) -> None:
        if len(page.keys) > PAGE:
            raise LinkError(f"a page may have {PAGE} keys")
        if page.recovered_at and page.recovered_at == self._asked_for.get(link):
            self._pages[link] = page
            self._news.set()

    async def run(self) -> NoReturn:
        while True:
            with closing(Worker(self._keys.close, self._keys.abort)) as worker:
                try:
                    await self._serve(worker)
                except (StoreError, FileGoneError) as error:
                    if str(error) != self._error:
                        log.warning("cannot bind idempotency keys: %s", error)
                    self._error = str(error)
            await asyncio.sleep(RETRY_S)
            self._keys = self._new_keys()

    async def _serve(self, worker: Worker) -> NoReturn:
        has_a_past = bool(self._core.state.highest_generation)
        await self._call(worker, partial(self._keys.open, has_a_past=has_a_past))
        while True:
            self._news.clear()
            # A gateway repeats a question that it still has. Any other request has been refused,
            # and its key must stay free.
            while self._waiting and self._waiting[0][0] < clock.now() - SILENT_S:
                self._waiting.popleft()
            if not self._waiting:
                self._error = ""
            if not (self._core.sure and await self._work(worker)):
                with suppress(TimeoutError):
                    async with asyncio.timeout(LOOK_S):
                        await self._news.wait()

    async def _work(self, worker: Worker) -> bool:
        """Make one commit, if there is cause, and say whether there was."""
        keys = self._keys
        recoveries = self._core.state.recoveries
        if recoveries and recoveries[-1].at != keys.returns.recovered_at:
            await self._call(worker, partial(keys.begin_recovery, recoveries[-1].at))
            return True
        self._ask_for_logs()
        # This is stored, since a new gateway may take the name.
        if forgotten := [name for name in self.awaited() if name not in self._core.state.gateways]:
            for name in FORGOTTEN + forgotten[0], forgotten[0]:
                await self._call(worker, partial(keys.stop_awaiting, name))
        # Pages and questions take turns, so that a long log holds up no key that is known.
        elif self._pages and (not self._waiting or keys.commits % 2):
            await self._take_back(worker, next(iter(self._pages)))
        elif self._waiting:
            await self._answer(worker)
        else:
            return False
        return True

    def _ask_for_logs(self) -> None:
        """A gateway that was not named is asked too, since it may have left before the loss."""
        recovered_at = self._keys.returns.recovered_at
        unasked = [link for link, at in self._asked_for.items() if at != recovered_at]
        lacking = self._keys.lacks_logs([*map(_log_name, unasked)], self._unix_time())
        for link in unasked:
            self._asked_for[link] = recovered_at
            self._pages.pop(link, None)
            if _log_name(link) in lacking:
                link.send(SendKeys(recovered_at))

    async def _take_back(self, worker: Worker, link: Link) -> None:
        page, state = self._pages[link], self._core.state
        if page.keys:
            keys = () if _is_host(link) else page.keys
            await self._call(worker, partial(self._keys.take_back, keys))
            link.send(SendKeys(page.recovered_at))
        elif (
            _is_host(link) or not state.recoveries or ends_whole_log(page, state.forgiven_term + 1)
        ):
            await self._call(worker, partial(self._keys.stop_awaiting, _log_name(link)))
            log.info("%s %s has sent its log of idempotency keys", link.peer.role, link.peer.name)
        else:
            log.warning("the key log of gateway %s is younger than the recovery", link.peer.name)
        self._pages.pop(link, None)

    async def _answer(self, worker: Worker) -> None:
        batch = [self._waiting.popleft() for _ in range(min(PAGE, len(self._waiting)))]
        binds = [bind for _, bind, _ in batch]
        lacks_logs = bool(self.awaited() or self._awaited_hosts())
        retired = self._core.state.tombstones
        try:
            answers = await self._call(
                worker, partial(self._keys.bind, binds, lacks_logs=lacks_logs, retired=retired)
            )
        except (StoreError, FileGoneError):
            self._waiting.extendleft(reversed(batch))
            raise
        self._error = ""
        if not self._core.sure:
            return
        by_link: dict[Link, list[Bound]] = {link: [] for _, _, link in batch}
        for (_, _, link), bound in zip(batch, answers, strict=True):
            by_link[link] += [bound] if bound else []
        for link, keys in by_link.items():
            copies = [replace(key, question=0) for key in keys if key.generation]
            if copies and (copiers := self._copiers_for(link)):
                for copier in copiers:
                    copier.send(ForKeyLog(self._keys.sure, copies))
            link.send(ForKeyLog(self._keys.sure, []))
            for key in keys:
                link.send(key)

    def _copiers_for(self, first: Link) -> list[Link]:
        """The next gateway and hosts by name, on other machines if there are any."""
        sources, name = self._core.state.sources, first.peer.name

        def rank(link: Link) -> tuple[bool, bool, str]:
            other = link.peer.name
            source = sources.get(("agent" if _is_host(link) else "gateway", other))
            return source == sources.get(("gateway", name)), other < name, other

        if first not in self._copiers:
            others = sorted((each for each in self._asked_for if _log_name(each) != name), key=rank)
            gateways = [each for each in others if not _is_host(each)]
            self._copiers[first] = gateways[:1] + [*filter(_is_host, others)][:HOST_COPIES]
        return self._copiers[first]

    async def _call(self, worker: Worker, transaction: Callable[[float], T]) -> T:
        return await worker.call(partial(transaction, self._unix_time()))

    def _unix_time(self) -> float:
        return self._core.unix_time(clock.now())
