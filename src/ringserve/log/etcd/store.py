"""The replicated store, as one loader uses it.

etcd orders and confirms each commit. Every loader follows etcd's tail into its own copy, and one
that is behind the tail copies from another loader. Only a loader with the whole log may lead.

A loader is *stuck* if etcd has no quorum, or if the log's parts do not fit together. If every
loader in reach is stuck, the first by name takes a turn that commits nothing. It can then answer
`status`, `unload` and `recover`.
"""

import asyncio
import logging
import secrets
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from ringserve.log.disk import Room
from ringserve.log.election import POLL_S, REST_S, STUCK_TURN_S, Lead
from ringserve.log.errors import DamagedError, DeposedError, StoreError
from ringserve.log.etcd import folders, peers, tail
from ringserve.log.etcd.client import Client, NoAnswerError
from ringserve.log.etcd.follower import LACKS_COMMITS, NO_PEER, Follower
from ringserve.log.etcd.requests import GIVE_UP_S, Etcd
from ringserve.log.etcd.tail import Change, Head, Point
from ringserve.log.records import Latest, Record, next_era
from ringserve.log.store import Store, keep_idle
from ringserve.log.writer import Writer
from ringserve.protocol.handshake import Identity
from ringserve.protocol.link import Link
from ringserve.protocol.operator import Problem
from ringserve.protocol.position import Position
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.system.waits import until_one_ends, wait_at_most
from ringserve.system.worker import Worker

OLD_STORE = "patroni"
"""In a loader's state folder. It has the data folders of a store of 0.10.0 or earlier."""
BEAT_S = 0.5
REPORT_S = 1.0
TRIM_S = 5.0
INSPECT_S = 2.0
RESIGN_S = 1.0
NO_LOG = "etcd has no log; for a new cluster run `ringserve init`, or else `ringserve recover`"
UPGRADE = "follow the upgrade steps of 0.11.0 in the changelog"
NOT_UPGRADED = f"the store's data is still in PostgreSQL; {UPGRADE}"
LOSSES = NO_LOG, LACKS_COMMITS, NO_PEER

log = logging.getLogger(__name__)


def create(url: str, cluster_id: str, *, awaits_upgrade: bool = False) -> None:
    with closing(Etcd(url, cluster_id)) as etcd:
        if not awaits_upgrade and etcd.was_patronis():
            raise RingserveError(f"etcd has served an earlier store; {UPGRADE}")
        head = replace(tail.new(cluster_id, Position()), awaits_upgrade=awaits_upgrade)
        try:
            etcd.apply(Change(head))
        except DeposedError:
            raise RingserveError("etcd already holds a log") from None


def is_missing(url: str, cluster_id: str) -> bool:
    with closing(Etcd(url, cluster_id)) as etcd:
        return not etcd.read_head()


class EtcdStore(Store):
    def __init__(self, identity: Identity, url: str, state_dir: Path) -> None:
        super().__init__(identity, state_dir)
        self._etcd = Etcd(url, identity.cluster.id)
        self._worker = Worker(self._etcd.close)
        self._follower = Follower(identity, self.reader, self._etcd, self._worker)
        self._has_old_store = (state_dir / OLD_STORE).exists()
        self._stuck = ""
        self._latest = Latest()
        self._answered_at = clock.now()
        self._reported: tuple[Point | None, float] = None, 0.0
        self._first_beat: int | None = None
        self._rest_until = 0.0
        self._is_waiting = self._is_given_up = self._is_offered = False
        self._term: tuple[Writer, asyncio.Task[None]] | None = None
        self._proofs: list[asyncio.Event] = []
        self._silent_members: list[str] = []
        self._shortage, self._free_bytes = "", Room().free

    async def run(self) -> NoReturn:
        """`stand` keeps the copy up to date. This only looks for trouble."""
        await until_one_ends(self._inspect(), self.reader.keep_checking())

    async def mend(self) -> None:
        await self._follower.mend()

    async def _inspect(self) -> NoReturn:
        etcd = self._etcd
        members = {host: Client(etcd.credential, [host], folders.ETCD_PORT) for host in etcd.hosts}

        def is_silent(host: str) -> bool:
            with suppress(NoAnswerError):
                return not members[host].ask("kv/range", key=b"started")
            return True

        with closing(Worker(lambda: None)) as worker:
            while True:
                self._silent_members = await worker.call(lambda: list(filter(is_silent, members)))
                with suppress(StoreError):
                    self._shortage, self._free_bytes = await self.reader.call(self._inspect_disk)
                await asyncio.sleep(INSPECT_S)

    def _inspect_disk(self) -> tuple[str, int]:
        shortage = (copy := self.reader.copy).shortage()
        with copy.transaction():
            return shortage, copy.room().free

    async def converse(self, link: Link) -> None:
        if link.peer.role == "loader":
            is_stuck = bool(self._stuck) or self.is_down
            await peers.supply(link, self.reader, await self.read_unloads(), is_stuck=is_stuck)
        else:
            await keep_idle(link)

    def problems(self) -> list[Problem]:
        kind = "store_lost" if self._stuck in LOSSES else "store_down"
        found = [Problem(kind, self._stuck)] if self._is_waiting else []
        found += [Problem("disk_full", self._shortage)] if self._shortage else []
        for host in self._silent_members:
            text = f"the store's member on {host} is not serving, so no other may fail or restart"
            found.append(Problem("store_degraded", text, host))
        if (head := self._etcd.head) and head.tail_bytes > tail.MAX_TAIL_BYTES // 2:
            text = f"no second loader has synced the log's last {head.tail_bytes >> 20} MiB"
            limit = f"keys and usage are refused at {tail.MAX_TAIL_BYTES >> 20} MiB"
            found.append(Problem("store_degraded", f"{text}, and {limit}; start a standby"))
        return found

    def awaited(self) -> tuple[str, ...]:
        return ("etcd",) if self._is_waiting else ()

    def give_up(self) -> None:
        self._is_given_up = True

    def latest(self) -> Latest:
        return self._latest

    async def read_latest(self) -> list[Record]:
        async with peers.in_reach(self.identity) as others:
            if not (source := max(others, key=lambda peer: peer.outline.rank, default=None)):
                raise StoreError("no other loader answers")
            return await source.journal()

    def offer(self, *, is_offered: bool) -> None:
        self._is_offered = is_offered

    # Following.

    async def stand(self, explain: Callable[[str], None]) -> None:
        while excuse := await self._follow():
            explain(excuse)
            await asyncio.sleep(POLL_S)

    async def _follow(self) -> str:
        """Catch up once. Return why it is not this loader's turn, if it is not."""
        try:
            head = await self._worker.call(self._etcd.read_head)
        except StoreError as error:
            self.standby.store_failed(clock.now())
            self._stuck = f"etcd has no quorum in reach ({error}); start its members"
            is_early = clock.now() < max(self._answered_at + GIVE_UP_S, self._rest_until)
            excuse = f"is waiting for its store: {self._stuck}" if is_early else ""
        else:
            self._answered_at = clock.now()
            excuse = await (self._follow_head(head) if head else self._miss_the_log())
        if self._stuck and not excuse:
            async with peers.in_reach(self.identity) as others:
                with suppress(StoreError):
                    latest = await self._follower.latest(others)
                    # An operator's consent is for the log that was offered.
                    self._latest = self._latest if self._is_given_up else latest
                if not peers.goes_first(self.identity.name, others):
                    return f"is waiting for its store: {self._stuck}"
        return excuse

    async def _miss_the_log(self) -> str:
        self._stuck = NOT_UPGRADED if await self._worker.call(self._etcd.was_patronis) else NO_LOG
        return ""

    async def _follow_head(self, head: Head) -> str:
        lead = Lead(head.end.position.term, head.beat, head.holder)
        is_free = self.standby.should_claim(clock.now(), lead)
        self._first_beat = head.beat if self._first_beat is None else self._first_beat
        try:
            stuck = await self._follower.catch_up(head)
            # Asking takes a second if a loader hangs, so a takeover from a live leader skips it.
            if is_free and not stuck and head.beat == self._first_beat:
                stuck = await self._follower.compare_with_peers(head)
        except StoreError as error:
            return f"is waiting for its store: {error}"
        self._stuck = stuck
        if not stuck:
            await self._report(head.end)
        if head.awaits_upgrade and not self._has_old_store:
            return "is waiting for the loader that has the earlier release's store"
        if is_free:
            return ""
        if head.holder == self.identity.name:
            return "is waiting for its own earlier lead to lapse"
        return f"is a standby, and {head.holder} leads" + (self._stuck and f", but {self._stuck}")

    async def _report(self, synced: Point) -> None:
        if synced != self._reported[0] and clock.now() > self._reported[1] + REPORT_S:
            with suppress(NoAnswerError):
                await self._worker.call(partial(self._etcd.report, self.identity.name, synced))
                self._reported = synced, clock.now()

    # Leading.

    async def start(self) -> Writer:
        began = clock.now()
        while not (excuse := await self._follow()):
            if not self._stuck and (head := self._etcd.head):
                if (last := await self._follower.last()).position != head.end.position:
                    continue
                first, claim = _opening(last), tail.claim(head, self.identity.name)
                return await self._begin(first, [claim, *tail.commit(claim.head, [first])])
            self._is_waiting = True
            if self._is_given_up and self._stuck in LOSSES:
                await self._follower.take_latest()
                if (own := await self._follower.latest(())).rank >= self._latest.rank:
                    return await self._recover()
                self._latest, self._is_given_up = own, False
            if clock.now() > max(began, self._answered_at) + STUCK_TURN_S:
                self._rest_until = clock.now() + REST_S
            await asyncio.sleep(POLL_S)
        raise DeposedError(f"its turn has passed, since it {excuse}")

    async def _recover(self) -> Writer:
        """Start a new era in etcd, from the own copy."""
        last, old = await self._follower.last(), self._etcd.head
        era = max(int(time.time()), last.era + 1, old.end.position.era + 1 if old else 0)
        first = _opening(last, next_era(era, by_consent=True))
        head = tail.new(self.identity.cluster.id, last.position, self.identity.name)
        writer = await self._begin(first, tail.restart(old, head, first))
        writer.lost = True
        return writer

    async def _begin(self, first: Record, changes: Iterable[Change]) -> Writer:
        await self._apply(changes, [first])
        self._stuck, self._is_waiting, self._is_offered = "", False, False
        writer = Writer(await self.reader.outline(), self._prove)
        writer.cold_at = self._etcd.cold_at
        self._term = writer, asyncio.create_task(self._lead(writer))
        return writer

    async def _apply(self, changes: Iterable[Change], records: Sequence[Record] = ()) -> None:
        for change in changes:
            await self._worker.call(partial(self._etcd.apply, change))
        self._answered_at = clock.now()
        if records:
            try:
                async with asyncio.timeout(GIVE_UP_S):
                    await self._follower.add(records)
            except TimeoutError:
                raise StoreError("the loader's own disk does not answer") from None

    async def _prove(self) -> None:
        assert self._term
        self._proofs.append(proven := asyncio.Event())
        self._term[0].wake()
        await proven.wait()

    async def _lead(self, writer: Writer) -> None:
        news = asyncio.Event()
        writer.wake = news.set
        trim_at, synced = clock.now(), None
        try:
            while head := self._etcd.head:
                if damage := self.reader.copy.damage:
                    raise DamagedError(damage)
                news.clear()
                proofs, self._proofs = self._proofs, []
                holder = "" if self._is_offered else self.identity.name
                if records := writer.take(await self._follower.last()):
                    head = replace(head, holder=holder)
                    changes = tail.commit(head, records, is_converting=writer.is_converting)
                    await self._apply(changes, records)
                    writer.confirmed(records[-1].position)
                    news.set()
                else:
                    await self._apply([tail.beat(head, holder)])
                for proven in proofs:
                    proven.set()
                if clock.now() >= trim_at:
                    # The reports of the last round, so that a third loader has time to follow too.
                    trim_at, synced = clock.now() + TRIM_S, await self._trim(writer, synced)
                writer.free_bytes = self._free_bytes
                is_full = head.tail_bytes > tail.MAX_TAIL_BYTES
                writer.full = "etcd's tail is full, until a second loader syncs it" * is_full
                await wait_at_most(BEAT_S, news)
        except StoreError as error:
            writer.end(error)
        except Exception:  # Or this loader would go on as a leader that never commits.
            log.exception("the store has failed")
            writer.end(StoreError("the store has failed"))

    async def _trim(self, writer: Writer, synced: Point | None) -> Point | None:
        if synced and (head := self._etcd.head):
            await self._apply([tail.trim(head, synced)])
        await self._worker.call(self._etcd.compact)
        reports = await self._worker.call(partial(self._etcd.reports, self.identity.name))
        return tail.synced_by_another(writer.outline, reports)

    async def resign(self) -> None:
        def free_the_lead() -> None:
            if (head := self._etcd.head) and head.holder == self.identity.name:
                self._etcd.apply(tail.beat(head, ""))

        term, self._term = self._term, None
        self._is_waiting = self._is_given_up = False
        if term:
            writer, leading = term
            has_failed = leading.done()
            leading.cancel()
            writer.end(DeposedError("this loader has resigned"))
            if not has_failed:
                with suppress(StoreError, TimeoutError):
                    async with asyncio.timeout(RESIGN_S):
                        await self._worker.call(free_the_lead)


def _opening(last: Record, era: int = 0) -> Record:
    """The first record of a term. The random step keeps the terms of two histories apart."""
    return last.followed_by(last.term + 1 + secrets.randbelow(1 << 20), "log", b"", era=era)
