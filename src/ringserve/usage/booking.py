"""Books parts of the nodes' usage logs in one transaction, with the positions that they reach.

- A log's position moves in the same record as the counts, so each entry is booked exactly once.
- A fact is dated when its request arrived, or at its run's last checkpoint if that is later, and
  never in a closed period.
- A request's *details* (its `accounting.Request`) are read back and its old count is subtracted, so
  booking a fact twice changes nothing.
- Details are kept while any run could repeat them (see `expiry` and `spared`). Without them a
  repeat cannot be told from a new fact, so such a fact makes a gap, and adds nothing to a bill.
"""

import math
import zlib
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import starmap

import msgspec
import numpy as np
import numpy.typing as npt
from msgspec.structs import replace

from ringserve.protocol.fence import RingId
from ringserve.protocol.usage import (
    NEVER,
    RANGE,
    SKEW_S,
    Booked,
    Closed,
    Delivery,
    Entry,
    Part,
    Report,
)
from ringserve.rows import tenant_id
from ringserve.system.sql import Database
from ringserve.usage import recovery, spared
from ringserve.usage.accounting import Claim, Counts, Request, Settlement, claim_of
from ringserve.usage.earlier.entries import OldEntries
from ringserve.usage.expiry import RETENTION_S
from ringserve.usage.gaps import add_gap
from ringserve.usage.going_back import to_store
from ringserve.usage.log import LENGTH
from ringserve.usage.runs import Account, new_account, read_accounts, write_accounts
from ringserve.usage.spared import Key
from ringserve.usage.tables import (
    HOUR_S,
    LARGEST,
    LONG_S,
    Head,
    decode_request,
    encode,
    find_rings,
    put_generations,
    put_ring,
    read_repeats,
    stamp,
    update,
)

AHEAD_S = 60
"""A date that is further ahead of the loader's clock than this is replaced by that clock's."""
MAX_ATTEMPTS = 8
"""Past this, a request's attempts that hold no credit are stored apart from it."""
MAX_ENTRY_BYTES = 4 << 20
FACTS_AT_ONCE = 1000
"""Few enough that their objects stay in the processor's cache, and die before a collection."""
_DATED = np.dtype([*RANGE.descr, ("at", "<f8"), ("layer", "<u4"), ("ring", "<u4")])
"""A range with its date. `ring` is a place in `Booking._rings`."""
_FIRST_ARRAY_BYTE = 0x90
"""An entry of format 1 is an array in MessagePack, and a later one a map."""

_Ranges = npt.NDArray[np.void]
_Dating = tuple[float, float]
"""The earliest date that an entry's facts may have, and the present time."""
_decode_entry = msgspec.msgpack.Decoder(Entry).decode


@dataclass(frozen=True)
class Arrival:
    role: str
    node: str
    at: float
    """The loader's Unix time."""
    report: Report


class _News(msgspec.Struct, gc=False):
    tenant: int
    first: float
    latest: float
    born: float
    """When the request was first sent, or when one of these attempts began if that is earlier."""
    ranges: list[tuple[int, str, int, float, int, int, float]] = []
    """As `Request.learn` takes them."""
    claims: list[Claim] = []
    settlements: list[Settlement] = []
    completion_id: str = ""
    id_ending: tuple[float, str] = (NEVER, "")
    has_outlived: bool = False
    flex_at: float = NEVER
    first_tokens: tuple[float, float, bool] = (NEVER, NEVER, False)
    """Their date, when their sending arrived, and whether it was flex work."""


class Booking:
    """The work of one transaction. Grouping by request saves most of its reads and writes."""

    def __init__(self, db: Database, head: Head, now: float, runs: Iterable[int]) -> None:
        self.latest_checkpoint = 0.0
        self._db = db
        self._stored = read_accounts(db, runs)
        self._head = head
        # No details of the last minutes expire, so a later time is that of a faster clock.
        self._expired = min(head.expired or -math.inf, now - LONG_S)
        self.requests = head.requests
        self._accounts: dict[int, Account] = {}
        self._parts: defaultdict[RingId, list[tuple[Part, _Dating]]] = defaultdict(list)
        self._names: dict[RingId, str] = {}
        self._rings: list[tuple[int, str]] = []
        """Generation and name."""
        self._deliveries: list[Delivery] = []
        self._datings: list[_Dating] = []
        """One for each delivery."""
        self._news: dict[Key, _News] = {}
        self._older = OldEntries(db)
        self._tenants: dict[str, tuple[int, float]] = {}
        self._totals: defaultdict[tuple[int, int, int], Counts] = defaultdict(lambda: Counts(int))
        """Changes, by hour, generation and tenant."""

    def take(self, arrival: Arrival) -> Booked:
        report = arrival.report
        account = self._account(arrival, report.run)
        if account.run.role != arrival.role:  # Its own node may still bring that log.
            return Booked({report.run: report.end})
        if report.after <= account.position < report.end:
            # Safeguard: a hole in a log is a gap
            has_hole = report.start > account.position
            account.written_off_at, account.heard_at = 0, arrival.at
            position = report.start
            for packed in report.entries:
                if position >= account.position:
                    has_hole = self._take_packed(arrival, account, packed, has_hole)
                position += LENGTH.size + len(packed)
            if has_hole:
                self._note_hole(account, arrival.at)
            account.position = report.end
        return Booked({report.run: account.position})

    def _account(self, arrival: Arrival, number: int) -> Account:
        """The run's account. Make one if the journal has lost, dropped or never had the run."""
        if number not in self._accounts:
            stored = self._stored.get(number) or read_accounts(self._db, [number]).get(number)
            account = stored or new_account(number, arrival.role, arrival.node)
            account.seal(min(self._head.closed, arrival.at))
            self._accounts[number] = account
        return self._accounts[number]

    def _note_hole(self, account: Account, until: float) -> None:
        cause = f"{account.node} no longer has a part of its log that the ledger lacks"
        account.note_work()
        since = max(account.booked_through, self._head.closed)
        add_gap(self._db, account.run.name, cause, None, since, max(since, until))

    def _keep_gap(self, account: Account, closed: float) -> None:
        """A release before 0.15.0 may have closed a later period while this run had a gap.

        The run's facts must be dated after that period, so its own goes on lacking them.
        """
        if (gap := account.gap(closed)) and gap.until < closed:
            cause = f"{account.node} reported after a later period had been closed"
            for spell in account.spells(gap):
                add_gap(self._db, account.run.name, cause, None, spell.since, spell.until)
            account.sealed = closed

    def _take_packed(
        self, arrival: Arrival, account: Account, packed: bytes, has_hole: bool
    ) -> bool:
        """Return whether a hole remains to be noted."""
        try:
            data = zlib.decompressobj().decompress(packed, MAX_ENTRY_BYTES)
            is_old = data[0] >= _FIRST_ARRAY_BYTE
            entry = self._older.decode(data) if is_old else _decode_entry(data)
        except (zlib.error, msgspec.DecodeError, IndexError):
            return True
        now = arrival.at
        has_hole |= arrival.role != "agent" and bool(entry.parts)
        entry = self._within_role(arrival, entry)
        if has_hole or entry.follows_a_loss:
            self._note_hole(account, min(entry.at or now, now))
        author = account
        if entry.left_by and not (earlier := self._account(arrival, entry.left_by)).whole:
            author = earlier
        has_facts = bool(entry.deliveries or entry.parts)
        if entry.at or entry.through or (has_facts and author is account):
            account.note_work(entry.at)
        if author is not account:
            author.note_work()
        if has_facts and author.booked_through < self._head.closed <= now:
            self._keep_gap(author, self._head.closed)
        earliest = 0 if is_old else author.through
        # Safeguard: nothing is booked into a closed period
        earliest = max(earliest, self._head.closed)
        dating = earliest, now
        if entry.models:
            put_generations(self._db, self._head, [(*each, 0) for each in entry.models])
        for ring_id, ring in entry.rings:
            put_ring(self._db, ring_id, ring)
        for number, name, since in entry.gateways if arrival.role == "agent" else ():
            gateway = self._account(Arrival("gateway", name, now, arrival.report), number)
            gateway.run = replace(gateway.run, since=min(gateway.run.since, since, now))
        if is_old or not all(part.has_outcomes for part in entry.parts):
            self._older.take(entry, lambda began: max(_possible(began, now), earliest))
        self._deliveries += entry.deliveries
        self._datings += [dating] * len(entry.deliveries)
        for part in entry.parts:
            self._parts[part.ring].append((part, dating))
            if part.dropped:
                cause = f"{account.node} had no room to record some sessions"
                until = max(earliest, min(entry.at or now, now))
                add_gap(self._db, account.run.name, cause, part.ring.generation, earliest, until)
        self.latest_checkpoint = max(self.latest_checkpoint, entry.through)
        if entry.through <= now + SKEW_S:  # Another clock's says nothing of the present.
            through = min(entry.through, now)
            account.through = through if entry.rewinds else max(account.through, through)
        if entry.through:
            account.is_closing = entry.is_closing
        account.horizon = entry.horizon or account.horizon
        account.whole = False  # A second process on its folder may have taken it for dead.
        if entry.at > account.ended_at:
            account.ended_at = NEVER
        for closed in entry.closed:
            self._close(arrival, closed, min(entry.at or now, now))
        return False

    def _within_role(self, arrival: Arrival, entry: Entry) -> Entry:
        """Drop what the sender's role cannot know: only a host runs rows."""
        if arrival.role != "agent" and (entry.parts or entry.rings):
            entry = replace(entry, parts=(), rings=())
        if not (entry.left_by or entry.closed):
            return entry
        known = read_accounts(self._db, {entry.left_by, *(each.run for each in entry.closed)})
        foreign = {number for number, each in known.items() if each.run.role != arrival.role}
        return replace(
            entry,
            left_by=0 if entry.left_by in foreign else entry.left_by,
            closed=tuple(each for each in entry.closed if each.run not in foreign),
        )

    def _close(self, arrival: Arrival, closed: Closed, at: float) -> None:
        is_known = closed.run in self._accounts or read_accounts(self._db, [closed.run])
        if not (closed.length or is_known or (self._head.lost_at and not closed.whole)):
            return  # It never reached a loader. After a recovery, only the lost journal could say.
        account = self._account(arrival, closed.run)
        if closed.run == arrival.report.run:
            account.whole = True
        elif account.position < closed.length:
            self._note_hole(account, at)
            account.position = closed.length
            account.whole = True
        elif closed.whole and account.position == closed.length:
            account.whole = True
        if self._head.lost_at and account.run.since == NEVER and not account.whole:
            # Only the lost journal could say whether it had work.
            account.note_work(at)
            account.run = replace(account.run, idle_since=self._head.lost_at)
        if account.whole or closed.dead:
            account.ended_at = min(account.ended_at, at)
        if account.ended_at < account.doubted_until:  # A run that nothing knows may have followed.
            later = recovery.stand_in((account.run.role, account.run.name), account.doubted_until)
            if not read_accounts(self._db, [later.run.number]):
                self._accounts[later.run.number] = later

    def _take_delivery(self, delivery: Delivery, dating: _Dating) -> None:
        earliest, now = dating
        began = _possible(delivery.began, now)
        at = max(began, earliest)
        tenant, named_at = self._tenants.get(delivery.tenant) or (tenant_id(delivery.tenant), NEVER)
        if at < named_at:
            self._tenants[delivery.tenant] = tenant, at
        born = delivery.born or began
        news = self._about((delivery.request, delivery.generation), tenant, born, at)
        news.latest = max(news.latest, min(born, now + RETENTION_S))
        news.claims.append(claim_of(at, delivery))
        news.flex_at = min(news.flex_at, at if delivery.flex else NEVER)
        if delivery.prompt_tokens:
            news.first_tokens = min(news.first_tokens, (at, began, delivery.flex))
        by_choice = delivery.cached_by_choice
        if delivery.prompt_tokens and by_choice and by_choice is not True:
            found = by_choice, delivery.is_exact, delivery.n
            news.settlements.append(Settlement(at, delivery.sending, began, *found, True, True))
        news.completion_id, x, cached = delivery.completion_id.partition("x")
        if x:
            news.id_ending = min(news.id_ending, (at, x + cached))

    def _about(self, key: Key, tenant: int, born: float, at: float) -> _News:
        news = self._news.get(key)
        if news is None:
            news = self._news[key] = _News(tenant, at, at, born)
        elif at != news.first or born != news.born:
            news.first, news.latest = min(news.first, at), max(news.latest, at)
            news.born = min(news.born, born)
        return news

    def _sift(self, ring_id: RingId, parts: list[tuple[Part, _Dating]]) -> _Ranges:
        """Most ranges are implied by a later layer's of their date, and are dropped in bulk."""
        parts.sort(key=lambda each: -each[0].layer)
        ranges = np.frombuffer(b"".join(part.ranges for part, _ in parts), RANGE)
        sizes = [len(part.ranges) // RANGE.itemsize for part, _ in parts]
        facts = [(part.layer, earliest, now) for part, (earliest, now) in parts]
        layers, earliest, now = np.repeat(np.array(facts), sizes, axis=0).T
        began = ranges["began"]
        began = np.where((began > 0) & (began < now + AHEAD_S), began, now)
        dates = np.maximum(began, earliest)
        order = np.lexsort((dates, ranges["session"]))
        halves = ranges.view("<u8")[:: RANGE.itemsize // 8]  # Of the requests' ids.
        is_first = np.zeros(len(order), bool)
        for column in ranges["session"][order], halves[order], dates[order]:
            is_first[1:] |= column[1:] != column[:-1]
        furthest = np.maximum.accumulate(np.cumsum(is_first) << 32 | ranges["end"][order])
        kept = order[np.diff(furthest, prepend=-1) > 0]
        kept = kept[ranges["start"][kept] < ranges["end"][kept]]
        dated = np.empty(len(kept), _DATED)
        dated[list(RANGE.names or ())] = ranges.take(kept)
        dated["tenant"] &= LARGEST
        dated["began"], dated["at"], dated["layer"] = began[kept], dates[kept], layers[kept]
        dated["ring"] = len(self._rings)
        # Safeguard: the usage key has the generation
        generation = ring_id.generation
        self._rings.append((generation, self._names[ring_id]))
        return dated

    def _take_ranges(self, ranges: _Ranges) -> None:
        columns = (ranges[name].tolist() for name in _DATED.names or ())
        for request, session, tenant, began, start, end, at, layer, ring in zip(
            *columns, strict=True
        ):
            generation, name = self._rings[ring]
            news = self._about((request, generation), tenant, began, at)
            news.ranges.append((session, name, start, began, layer, end, at))

    def write(self) -> None:
        self._names = find_rings(self._db, self._parts)
        ranges = np.concatenate([np.empty(0, _DATED), *starmap(self._sift, self._parts.items())])
        ids = b"".join([each.request for each in self._deliveries]) + ranges["request"].tobytes()
        count = len(self._deliveries)
        for batch in _batches(ids):
            for index in batch[batch < count].tolist():
                self._take_delivery(self._deliveries[index], self._datings[index])
            self._take_ranges(ranges.take(batch[batch >= count] - count))
            self._write_requests()
        self._write_totals()
        self._db.execute_many(
            "INSERT INTO usage_tenants AS t VALUES (?, ?, ?) ON CONFLICT (tenant) "
            "DO UPDATE SET since = excluded.since WHERE excluded.since < t.since",
            [(tenant, name.encode(), at) for name, (tenant, at) in self._tenants.items()],
        )
        write_accounts(self._db, self._accounts.values())
        update(self._db, requests=self.requests)

    def _write_requests(self) -> None:
        db, keys = self._db, sorted(self._news)
        sql = "SELECT request, generation, details, began, latest FROM usage_requests WHERE request"
        stored = {row[:2]: row for row in db.among(sql, (request for request, _ in keys))}
        aged = [key for key in keys if self._news[key].born <= self._expired]
        absences = spared.absences(db)
        # A row does not say when its request was born.
        is_recent = any(self._expired < bound + spared.AWAITED_S for _, bound in absences)
        aside = spared.read(db, keys if is_recent else aged)
        filed: list[tuple[object, ...]] = []
        grown: list[tuple[object, ...]] = []
        for key in keys:
            news = self._news.pop(key)
            row = stored.get(key)
            details = row[2] if row else aside.get(key)
            request = decode_request(details) if details else Request(news.tenant, NEVER, 0)
            if request.has_shed:
                read_repeats(db, key, request, {each[0] for each in news.ranges})
            if news.born <= self._expired:
                is_kept = any(since <= news.born <= bound for since, bound in absences)
                is_aged = not is_kept or (row and key in aside)
                if is_aged and not self._drop_aged(key, request, news):
                    continue
            if details and not row:
                db.execute("DELETE FROM usage_spared WHERE request = ? AND generation = ?", key)
            request = self._apply(key, request, news)
            latest = last if (last := request.counts_until) > request.first + LONG_S else None
            keeps_dates = row and row[3] == request.first and row[4] == latest  # Indexes cost most.
            dates = float(request.first), latest and float(latest)
            if (now := encode(to_store(request))) != details or not keeps_dates:
                (grown if keeps_dates else filed).append((*key, now, *dates))
        into = "usage_requests (request, generation, details, began, latest)"
        grow = "(request, generation) DO UPDATE SET details = excluded.details"
        db.insert(into, grown, grow)
        db.insert(into, filed, f"{grow}, began = excluded.began, latest = excluded.latest")
        self.requests += sum(row[:2] not in stored for row in filed)

    def _write_totals(self) -> None:
        changes = [
            (*where, *measure, amount)
            for where, totals in self._totals.items()
            for measure, amount in totals.items()
            if amount
        ]
        self._db.insert(
            "usage_totals AS t",
            [(*change, stamp(*change)) for change in changes],
            "(hour, generation, tenant, ring, layer, measure) "
            "DO UPDATE SET amount = t.amount + excluded.amount, "
            "stamp = t.stamp + excluded.amount",
        )
        self._db.execute_many(
            "DELETE FROM usage_totals WHERE hour = ? AND generation = ? AND tenant = ? "
            "AND amount = 0",
            {change[:3] for change in changes if change[-1] < 0},
        )

    def _drop_aged(self, key: Key, request: Request, news: _News) -> bool:
        """Keep only what can be told from a repeat. Return whether anything is left."""
        ranges, claims = len(news.ranges), len(news.claims)
        # Details that have been here since an attempt began have all that was booked of it.
        kept_since = min(self._expired, request.first - AHEAD_S)
        news.ranges = [r for r in news.ranges if r[3] > kept_since or request.attempt(r[0])]
        lacks_first = not (request.claims or request.first <= self._expired)
        is_resend = bool(news.ranges) or any(claim[0] > kept_since for claim in news.claims)
        if request.outlived_at or (news.born <= kept_since and lacks_first):
            news.claims, news.settlements = [], []
            news.has_outlived = True
        if len(news.ranges) < ranges or len(news.claims) < claims:
            cause = "a node reported requests after their details had expired"
            add_gap(self._db, "", cause, key[1], news.first, news.latest)
        return is_resend or bool(news.claims)

    def _apply(self, key: Key, request: Request, news: _News) -> Request:
        request.latest = max(request.latest, news.latest)
        if request.first < NEVER:
            # Safeguard: a request's earlier count is taken back
            self._count(request, key[1], news.first, -1)
        request.first, request.born = min(request.first, news.first), min(request.born, news.born)
        if news.has_outlived:
            request.outlived_at = min(request.outlived_at or NEVER, news.first)
        for each in news.ranges:
            request.learn(*each)
        if news.claims and (request.flex_span or min(request.flex_at, news.flex_at) < NEVER):
            request.settle_tier(news.flex_at, news.first_tokens[0], news.first_tokens[2])
        for claim in news.claims:
            request.claim(claim)
        for settlement in news.settlements:
            request.settle(settlement)
        request = self._older.apply(key, request, news.first, news.latest)
        request.completion_id = request.completion_id or news.completion_id
        request.id_ending = min(request.id_ending, news.id_ending)
        self._count(request, key[1], news.first, 1)
        if len(request.attempts) > MAX_ATTEMPTS:
            self._db.execute_many(
                "INSERT INTO usage_repeats VALUES (?, ?, ?, ?) ON CONFLICT "
                "(request, generation, session) DO UPDATE SET attempt = excluded.attempt",
                [(*key, each.session.to_bytes(8), encode(each)) for each in request.shed_repeats()],
            )
        return request

    def _count(self, request: Request, generation: int, since: float, sign: int) -> None:
        """Add or subtract the request in the hourly totals. No hour before `since` can change."""
        hour = int(since // HOUR_S)
        totals = self._totals[hour, generation, request.tenant]
        while (end := (hour + 1.0) * HOUR_S) <= request.counts_until:
            request.count_into(totals, end, sign)
            hour += 1
            totals = self._totals[hour, generation, request.tenant]
            request.count_into(totals, end, -sign)
        request.count_into(totals, end, sign)


def _possible(began: float, now: float) -> float:
    return began if 0 < began < now + AHEAD_S else now


def _batches(ids: bytes) -> list[npt.NDArray[np.intp]]:
    """Split facts by their requests' ids, in the store's order. A request's facts stay together."""
    halves = np.frombuffer(ids, ">u8")[::2].astype(np.uint64)
    order = np.argsort(halves, kind="stable")
    halves = halves[order]
    return np.split(order, np.unique(halves.searchsorted(halves[FACTS_AT_ONCE::FACTS_AT_ONCE])))
