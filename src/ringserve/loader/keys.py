"""Binds idempotency keys to loads: a durable compare-and-set, in which the first wins.

Keys have a connection and a SQLite file of their own, so a flood of them never delays the journal.
They need no term, because the store itself decides each race. Keys that it has lost come back
from the nodes: see `protocol.keys`.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Collection, Sequence
from contextlib import closing
from functools import partial
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from ringserve import clock
from ringserve.protocol.control import Bind, Bound, OfferKeys, Restore, Restored
from ringserve.protocol.handshake import LinkError
from ringserve.protocol.keys import PAGE, RETENTION_S, Hold, SureClock, copy_to, hosts_to_copy_to
from ringserve.protocol.link import Link
from ringserve.protocol.operator import Problem
from ringserve.sql import LOSES_COMMITS, Database, FileGoneError, StoreError
from ringserve.sql_worker import Worker

MAX_WAITING = 65_536
BATCH = 1000
RETRY_S = 0.5
HOLD_POLL_S = 0.02
RESTORED_LATER_S = 0.001
RESTORES_S = 1.0
"""More than all its restores have added to a key's time."""
ROUNDING_S = 0.001
FORMAT = 2
HALF_RESTORED = (
    "PostgreSQL: a dump is being restored, or its restore left the table `keys` without its "
    "primary key; see the runbook on `keys_down`"
)

Place = tuple[float, bytes]
"""A key's time and request."""

log = logging.getLogger(__name__)


class Keys:
    """After a `StoreError`, use a new one."""

    def __init__(self, location: str | Path, saved_at: float = 0) -> None:
        """`saved_at` is that of the one which this follows."""
        self.saved_at = saved_at
        """The store's own time at the last commit. A store that lacks it has lost keys."""
        self.put_back = 0
        """How many keys the last `restore` added."""
        self._database = Database(location, "keys")
        self._clock: SureClock | None = None

    def bind(self, binds: Sequence[Bind], unix_time: float) -> list[Bound]:
        """Bind each key that is free, in one commit, and return what every key is bound to."""
        keys = [
            Bound(b.question, b.input_hash, b.generation, b.request, unix_time, load_id=b.load_id)
            if not b.only_looks
            else Bound(b.question, b"", 0, b.request)
            for b in binds
        ]
        return self._insert(keys, unix_time, confirms=True)

    def restore(self, keys: Sequence[Bound], unix_time: float) -> int:
        """Put back those of a gateway's keys that are missing. Count all that were ever put back.

        They get a slightly later time, or another gateway's offer would take them for the store's
        own, and stop short.
        """
        with self._database.transaction():
            oldest = self._oldest_kept(unix_time)
            newest = max((key.at for key in keys if _storable(key)), default=0)
            [(held_until,)] = self._database.execute("SELECT COALESCE(MAX(bound_at), 0) FROM keys")
            if held_until < newest < oldest + RETENTION_S:
                # The store has lost its clock too, and these may be dated by a slower one.
                self._clock = SureClock(clock.now(), newest)
                oldest = self._oldest_kept(unix_time)
            live = [key for key in keys if _storable(key) and key.at >= oldest]
            # An idle log may have brought back a binding that had expired before this one was made.
            self._database.execute_many(
                "DELETE FROM keys WHERE request = ? AND bound_at < ?",
                [(key.request, key.at - RETENTION_S + RESTORES_S) for key in live],
            )
        marked = [replace(key, at=key.at + RESTORED_LATER_S) for key in live]
        held = self._insert(marked, unix_time) if live else []
        self.put_back = sum(key.new for key in held)
        return sum(key.at != logged.at for key, logged in zip(held, live, strict=True))

    def page_after(self, place: Place, until: float, unix_time: float) -> list[Bound]:
        """Copies of the next keys in the order in which they were bound."""
        with self._database.transaction():
            if self._clock is None:
                self._oldest_kept(unix_time)
            rows = self._database.execute(
                "SELECT input_hash, generation, request, bound_at, load_id FROM keys"
                " WHERE bound_at BETWEEN ? AND ? AND (bound_at, request) > (?, ?)"
                " ORDER BY bound_at, request LIMIT ?",
                (place[0], until, *place, PAGE),
            )
        return [
            Bound(0, input_hash, generation, request, at, load_id=load_id)
            for input_hash, generation, request, at, load_id in rows
        ]

    def begin_copy(self, gateway: str, since: float, unix_time: float) -> float:
        """From when the gateway lacks keys. Its log cannot say, if an earlier copy was cut off."""
        database = self._database
        with database.transaction():
            self._oldest_kept(unix_time)
            earlier = database.execute("SELECT since FROM keys_owed WHERE gateway = ?", (gateway,))
            since = min([since, *(at for (at,) in earlier)])
            database.execute(
                "INSERT INTO keys_owed VALUES (?, ?) ON CONFLICT (gateway) DO UPDATE SET since = ?",
                (gateway, since, since),
            )
        return since

    def end_copy(self, gateway: str) -> None:
        with self._database.transaction():
            self._database.execute("DELETE FROM keys_owed WHERE gateway = ?", (gateway,))

    def _insert(
        self, keys: Sequence[Bound], unix_time: float, *, confirms: bool = False
    ) -> list[Bound]:
        database = self._database
        requests = list(dict.fromkeys(key.request for key in keys))
        find = f"SELECT * FROM keys WHERE request IN ({', '.join('?' * len(requests))})"
        with database.transaction():
            if confirms and (weakness := database.weakness()) in LOSES_COMMITS:
                raise StoreError(f"PostgreSQL: {weakness}")
            oldest = self._oldest_kept(unix_time)
            database.execute(
                "DELETE FROM keys WHERE request IN"
                " (SELECT request FROM keys WHERE bound_at < ? ORDER BY bound_at LIMIT ?)",
                (oldest, 2 * BATCH),
            )
            known = {request for request, *_ in database.execute(find, requests)}
            if wanted := [key for key in keys if key.generation]:
                database.execute(
                    f"INSERT INTO keys VALUES {', '.join(['(?, ?, ?, ?, ?)'] * len(wanted))}"
                    # Safeguard: a key's first binding wins
                    " ON CONFLICT (request) DO NOTHING",
                    [value for key in wanted for value in _row(key)],
                )
            held = {row[0]: row for row in database.execute(find, requests)}
        self.saved_at = oldest + RETENTION_S - ROUNDING_S
        return [
            Bound(key.question, input_hash, generation, request, at, request not in known, load_id)
            for key in keys
            for request, input_hash, generation, at, load_id in [held.get(key.request, _row(key))]
        ]

    def _oldest_kept(self, unix_time: float) -> float:
        database = self._database
        now = clock.now()
        if self._clock is None:
            is_new = not database.has_table("keys")
            last_sure = self._open(unix_time)
            if self.saved_at > (0 if is_new else last_sure):
                # Gateways offer their logs on new links, which the next spell as leader makes.
                raise FileGoneError("the store of keys was emptied or replaced while it was in use")
            self._clock = SureClock(now, last_sure)
        sure = self._clock.read(now, unix_time)
        # This write also makes the commit wait for a replica, which may lack a key that is found.
        # Safeguard: a key that is found also waits for the replica
        database.execute("UPDATE keys_clock SET sure = ?", (sure,))
        # Safeguard: a key is kept for a day
        return sure - RETENTION_S

    def _open(self, unix_time: float) -> float:
        """Make the tables that are missing, and return the last sure time."""
        database = self._database
        # Even with IF NOT EXISTS, making an index locks the table against another loader.
        if not database.has_table("keys"):
            database.execute(
                "CREATE TABLE keys (request BYTEA PRIMARY KEY, input_hash BYTEA NOT NULL,"
                " generation BIGINT NOT NULL, bound_at DOUBLE PRECISION NOT NULL)"
            )
            database.execute("CREATE INDEX keys_by_age ON keys (bound_at)")
        elif not (database.path or database.has_table("keys_pkey")):
            # A dump makes that last, and without it every binding of a key would win.
            raise StoreError(HALF_RESTORED)
        if not database.has_table("keys_clock"):
            database.execute("CREATE TABLE keys_clock (sure DOUBLE PRECISION NOT NULL)")
            newest = "SELECT COALESCE(MAX(bound_at), ?) FROM keys"
            database.execute(f"INSERT INTO keys_clock {newest}", (unix_time,))
        if not database.has_table("keys_format"):
            database.execute("ALTER TABLE keys ADD COLUMN load_id BIGINT NOT NULL DEFAULT 0")
            database.execute("CREATE TABLE keys_format (version BIGINT NOT NULL)")
            database.execute("INSERT INTO keys_format VALUES (?)", (FORMAT,))
        if not database.has_table("keys_owed"):
            database.execute(
                "CREATE TABLE keys_owed (gateway TEXT PRIMARY KEY, since DOUBLE PRECISION NOT NULL)"
            )
        if not (rows := database.execute("SELECT version, sure FROM keys_format, keys_clock")):
            raise StoreError(HALF_RESTORED)
        version, sure = max(rows)
        if version > FORMAT:
            raise StoreError(f"the keys have format {version}, but this release reads {FORMAT}")
        return float(sure)

    def abort(self) -> None:
        self._database.abort()

    def close(self) -> None:
        self._database.close()


def _row(key: Bound) -> tuple[bytes, bytes, int, float, int]:
    return key.request, key.input_hash, key.generation, key.at, key.load_id


def _storable(key: Bound) -> bool:
    """A page that the store refuses would be tried for ever, and no key bound meanwhile."""
    short = max(len(key.request), len(key.input_hash)) <= 16
    return short and 0 < key.generation < 2**63 and key.at < 2**53


class KeyService:
    def __init__(
        self,
        location: str | Path,
        gateways: Callable[[], Collection[str]],
        *,
        lost: bool,
        needed: Callable[[], Collection[str]] = tuple,
        unix_time: Callable[[], float] = time.time,
    ) -> None:
        """`unix_time` is the clock that dates usage, with which a key's time is compared."""
        self._unix_time = unix_time
        self._location = location
        self._hold = Hold(gateways, lost=lost, needed=needed)
        self._keepers: dict[str, Link] = {}
        """The linked gateways that keep a log."""
        self._hosts: dict[str, Link] = {}
        """The linked agents that do."""
        self._asked: set[Link] = set()
        """Those of them whose offer is wanted, or has been made."""
        self._binding = False
        self._late: dict[Link, bool] = {}
        """Hosts that were asked after binding had begun without them, and whether keys wait for
        their offer. They do only while it brings some that the store lacks."""
        self._offers: dict[tuple[str, str], tuple[Restore, Link]] = {}
        self._just_linked: list[str] = []
        self._missed: dict[str, tuple[Place, float]] = {}
        """For each gateway, the last key that it has and the time at which it linked again."""
        self._copy_at = 0.0
        self._waiting: list[tuple[Bind, Link]] = []
        self._wanted = asyncio.Event()
        self._error = ""

    def problems(self) -> list[Problem]:
        text = f"requests with a key of their own are refused: {self._error}"
        return [Problem("keys_down", text)] if self._error else []

    def ask(self, link: Link, bind: Bind) -> None:
        """Past the limit no answer comes, and the gateway refuses the request at its deadline."""
        if len(self._waiting) < MAX_WAITING:
            self._waiting.append((bind, link))
            self._wanted.set()

    def host_linked(self, link: Link) -> None:
        self._hosts[link.peer.name] = link

    def ask_hosts(self) -> None:
        """After a loss, ask each host that has not been asked on its link."""
        for link in set(self._hosts.values()) - self._asked:
            self._asked.add(link)
            if self._binding:
                self._late[link] = True
            self._hold.heard_host(clock.now(), link.peer.name, offering=True)
            link.send(OfferKeys())

    def restore(self, link: Link, page: Restore) -> None:
        if len(page.keys) > PAGE:
            raise LinkError(f"a page may have {PAGE} keys")
        gateway = link.peer.name
        if link.peer.role == "agent":
            if link not in self._asked:
                raise LinkError("no keys were asked for")
        elif self._keepers.get(gateway) is not link:
            newest = (max((key.at for key in page.keys if _storable(key)), default=0), b"")
            place, _ = self._missed.get(gateway, (newest, 0))
            self._missed[gateway] = min(place, newest), self._unix_time()
            self._keepers[gateway] = link
            if gateway not in self._just_linked:
                self._just_linked.append(gateway)
            self._wanted.set()
        self._heard(link, page)
        if page.keys:
            self._offers[link.peer.role, link.peer.name] = page, link
            self._wanted.set()

    def _heard(self, link: Link, page: Restore) -> None:
        if link.peer.role == "agent":
            awaited = bool(page.keys) and self._late.get(link, True)
            self._hold.heard_host(clock.now(), link.peer.name, offering=awaited)
        else:
            self._hold.heard(clock.now(), link.peer.name, page)

    def disconnected(self, link: Link) -> None:
        self._asked.discard(link)
        self._late.pop(link, None)
        for linked in self._keepers, self._hosts:
            if linked.get(link.peer.name) is link:
                del linked[link.peer.name]

    async def run(self) -> NoReturn:
        saved_at = 0.0
        while True:
            keys = Keys(self._location, saved_at)
            with closing(Worker(keys.close, keys.abort)) as worker:
                try:
                    await self._bind_all(keys, worker)
                except StoreError as error:
                    log.warning("cannot bind idempotency keys: %s", error)
                    self._error = str(error)
            saved_at = keys.saved_at
            await asyncio.sleep(RETRY_S)

    async def _bind_all(self, keys: Keys, worker: Worker) -> NoReturn:
        while True:
            behind = [name for name in self._missed if name in self._keepers]
            if self._offers:
                await self._restore_a_page(keys, worker)
            elif self._just_linked:
                await self._begin_copy(keys, worker)
            elif behind and clock.now() >= self._copy_at:
                await self._copy_a_page(behind[0], keys, worker)
            elif behind and not self._waiting:
                await asyncio.sleep(HOLD_POLL_S)
            elif not self._waiting:
                self._wanted.clear()
                await self._wanted.wait()
            elif self._hold.holds(clock.now()):
                await asyncio.sleep(HOLD_POLL_S)
            else:
                self._binding = True
                batch = self._waiting[:BATCH]
                binds = [bind for bind, _ in batch]
                answers = await worker.call(partial(keys.bind, binds, self._unix_time()))
                self._error = ""
                del self._waiting[: len(batch)]
                self._hand_out([link for _, link in batch], answers)

    def _hand_out(self, links: list[Link], answers: list[Bound]) -> None:
        others = {link: copy_to(link.peer.name, self._keepers) for link in set(links)}
        hosts = [self._hosts[name] for name in hosts_to_copy_to(self._keepers, self._hosts)]
        for link, bound in zip(links, answers, strict=True):
            if bound.generation:
                for keeper in (*(self._keepers[name] for name in others[link]), *hosts):
                    keeper.send(replace(bound, question=0))
            link.send(bound)

    async def _begin_copy(self, keys: Keys, worker: Worker) -> None:
        """Before any newer key reaches that gateway's log, and hides what it lacks."""
        gateway = self._just_linked[0]
        (newest, _), _ = self._missed[gateway]
        since = await worker.call(partial(keys.begin_copy, gateway, newest, self._unix_time()))
        place, until = self._missed[gateway]
        self._missed[gateway] = min(place, (since, b"")), until
        self._just_linked.remove(gateway)

    async def _copy_a_page(self, gateway: str, keys: Keys, worker: Worker) -> None:
        """Send a gateway the keys that were bound while it was away, or before it existed."""
        place, until = missed = self._missed[gateway]
        page = await worker.call(partial(keys.page_after, place, until, self._unix_time()))
        self._error = ""
        self._copy_at = clock.now() + HOLD_POLL_S
        if self._missed[gateway] is missed and (link := self._keepers.get(gateway)):
            for key in page:
                link.send(key)
            if len(page) == PAGE:
                self._missed[gateway] = (page[-1].at, page[-1].request), until
                return
            await worker.call(partial(keys.end_copy, gateway))
            if self._missed[gateway] is missed:
                del self._missed[gateway]

    async def _restore_a_page(self, keys: Keys, worker: Worker) -> None:
        node, offer = next(iter(self._offers.items()))
        page, link = offer
        if missing := await worker.call(partial(keys.restore, page.keys, self._unix_time())):
            log.warning("%s %s offered %d keys that the store once lost", *node, missing)
        self._error = ""
        if link in self._late:
            self._late[link] = keys.put_back > 0
        if self._offers[node] is offer:
            del self._offers[node]
            self._heard(link, page)  # A slow store is no silent node.
            link.send(Restored(missing))
