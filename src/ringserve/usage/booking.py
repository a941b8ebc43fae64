"""Books stretches of logs in one transaction, together with the positions that they reach.

- A position moves in the same commit as the counts, so no entry is skipped, whatever fails.
- A fact is dated when its request arrived, or at its run's last checkpoint if that is later. Both
  are in the log, so a ledger that reads the logs again gives every fact the same date.
- A request's details are read back and its old count taken back, so a repeat changes nothing.
- Without its details a repeat cannot be told from news, so such a fact makes a gap and no count.
  So does a resend whose first sending may have gone with its details, or with an earlier ledger.
"""

import math
import zlib
from collections import defaultdict
from dataclasses import dataclass
from itertools import starmap
from typing import NamedTuple

import msgspec
import numpy as np
import numpy.typing as npt
from msgspec.structs import replace

from ringserve.protocol.fence import RingId
from ringserve.protocol.keys import RETENTION_S as KEY_LIFETIME_S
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
    Run,
)
from ringserve.rows import tenant_id
from ringserve.sql import Database
from ringserve.usage import left_out, older
from ringserve.usage.accounting import Claim, Counts, Orphan, Request, claim_of
from ringserve.usage.gaps import NO_OUTCOMES
from ringserve.usage.log import LENGTH
from ringserve.usage.outcomes import Outcome, Outcomes
from ringserve.usage.runs import Account, read_accounts, write_accounts
from ringserve.usage.tables import (
    DAY_S,
    HOUR_S,
    LARGEST,
    LONG_S,
    STAMP,
    add_gap,
    decode_request,
    decode_ring,
    encode,
    find_ring,
    last_restart,
    put_ring,
    read_repeats,
    stamp,
)

AHEAD_S = 60
"""A date that is further ahead of the loader's clock than this is replaced by that clock's."""
MAX_ATTEMPTS = 8
"""Past this, a request's attempts that hold no credit are stored apart from it."""
MAX_ENTRY_BYTES = 4 << 20
FACTS_AT_ONCE = 1000
"""Few enough that their objects stay in the processor's cache, and die before a collection."""
KEY_USED_AGAIN = "an expired key was used again, and an earlier ledger may have billed that anew"
_DATED = np.dtype([*RANGE.descr, ("at", "<f8"), ("layer", "<u4"), ("ring", "<u4")])
"""A range with its date. `ring` is a place in `Booking._rings`."""
_FIRST_ARRAY_BYTE = 0x90
"""An entry of format 1 is an array in MessagePack, and a later one a map."""

Key = tuple[bytes, int]
"""Request and generation."""
_Ranges = npt.NDArray[np.void]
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
    began: float
    """When the earliest of these attempts and sendings began."""
    ranges: list[tuple[int, str, int, float, int, int, float]] = []
    """As `Request.learn` takes them."""
    claims: list[Claim] = []
    completion_id: str = ""
    prompt_claims: list[Claim] = []
    """Those of runs that were in touch when details last expired, and so held theirs back."""
    running_at: float = 0
    """When it was last known to be under way."""
    resends: list[tuple[float, float, float]] = []
    """When each arrived, its date, and its `first_sent`."""
    bound_at: float = NEVER
    """When its key was bound, if a resend says so. Later work is no first sending's."""
    has_first_sending: bool = False
    """By its gateway's own word, a sending that was no resend has passed on a token."""
    first_sendings: tuple[tuple[float, float], ...] = ()
    """The arrival and date of each that is called no resend, if an earlier ledger may have it."""


class _Dating(NamedTuple):
    """Of one entry's facts."""

    earliest: float
    now: float
    logged_at: float
    is_prompt: bool
    is_copy: bool
    outcome: Outcome | None
    """In a log of 0.5.0."""


class Booking:
    """The work of one transaction. Grouping by request saves most of its reads and writes."""

    def __init__(self, db: Database, horizon: float, now: float) -> None:
        self._db = db
        self._expired_through = horizon or -math.inf
        # No details of the last minutes expire, so a later horizon is that of a faster clock.
        self._horizon = min(self._expired_through, now - LONG_S)
        ((self._closed,),) = db.execute("SELECT closed FROM usage_ledger")
        self._forgot_at = last_restart(db)
        self._delays = left_out.delays(db)
        self._accounts: dict[int, Account] = {}
        self._parts: defaultdict[RingId, list[tuple[Part, float, float]]] = defaultdict(list)
        """With the earliest and the latest date that each part's facts may have."""
        self._rings: list[tuple[int, str]] = []
        """Generation and name."""
        self._deliveries: list[Delivery] = []
        self._datings: list[_Dating] = []
        """Of each delivery."""
        self._news: dict[Key, _News] = {}
        self._unwitnessed: set[Key] = set()
        self._outcomes: defaultdict[Key, Outcomes] = defaultdict(Outcomes)
        self._tenants: dict[str, tuple[int, float]] = {}
        self._totals: defaultdict[tuple[int, int, int], Counts] = defaultdict(lambda: Counts(int))
        """Changes, by hour, generation and tenant."""

    def take(self, arrival: Arrival) -> Booked:
        report = arrival.report
        account = self._account(arrival, report.run)
        if account.run.role != arrival.role:  # Its own node may still bring that log.
            return Booked({report.run: report.end})
        # Safeguard: a ledger that went back is sent the rest again
        if report.after <= account.position < report.end:
            # Safeguard: a hole in a log is a gap
            has_hole = report.start > account.position
            position = report.start
            for packed in report.entries:
                if position >= account.position:
                    has_hole = self._take_packed(arrival, account, packed, position, has_hole)
                position += LENGTH.size + len(packed)
            if has_hole:
                self._note_hole(account, arrival.at)
            account.position = report.end
        return Booked({report.run: account.position})

    def _account(self, arrival: Arrival, number: int) -> Account:
        """The journal may have lost or dropped a run, or never have been reached by it."""
        if number not in self._accounts:
            stored = read_accounts(self._db, [number]).get(number)
            self._accounts[number] = stored or Account(
                Run(number, arrival.role, arrival.node, NEVER)
            )
        return self._accounts[number]

    def _note_hole(self, account: Account, until: float) -> None:
        cause = f"{account.node} no longer has a part of its log that the ledger lacks"
        account.note_work()
        since = max(account.earliest_date(account.position, until), self._closed)
        add_gap(self._db, account.run.name, cause, None, since, max(since, until))

    def _take_packed(
        self, arrival: Arrival, account: Account, packed: bytes, position: int, has_hole: bool
    ) -> bool:
        """Return whether a hole remains to be noted."""
        try:
            data = zlib.decompressobj().decompress(packed, MAX_ENTRY_BYTES)
            is_old = data[0] >= _FIRST_ARRAY_BYTE
            entry, outcome = older.entry(data) if is_old else (_decode_entry(data), None)
        except (zlib.error, msgspec.DecodeError, IndexError):
            return True
        now = arrival.at
        has_hole |= arrival.role != "agent" and bool(entry.parts)
        entry = self._within_role(arrival, entry)
        if has_hole or entry.follows_a_loss:
            self._note_hole(account, min(entry.at or now, now))
        if entry.away:
            account.note_away(*entry.away)
        author = account
        if entry.left_by and not (earlier := self._account(arrival, entry.left_by)).whole:
            author = earlier
        has_facts = bool(entry.deliveries or entry.parts)
        if entry.at or entry.through or (has_facts and author is account):
            account.note_work()
        earliest = account.earliest_date(position, now)
        if author is not account:
            author.note_work()
            earliest = author.take_left(now)
        # Safeguard: nothing is booked into a closed period
        earliest = max(0 if is_old and not account.run.cuts else earliest, self._closed)
        for ring_id, ring in entry.rings:
            put_ring(self._db, ring_id, ring)
        self._deliveries += entry.deliveries
        is_prompt = author.booked_through > self._horizon
        is_copy = arrival.role == "agent"
        dating = _Dating(earliest, now, min(entry.at, now), is_prompt, is_copy, outcome)
        self._datings += [dating] * len(entry.deliveries)
        for part in entry.parts:
            self._parts[part.ring].append((part, earliest, now))
            generation = part.ring.generation
            if is_old:
                self._note_reach(part, earliest, now)
            if not part.has_outcomes:
                requests = np.frombuffer(part.ranges, RANGE)["request"].tolist()
                self._unwitnessed.update((request, generation) for request in requests)
            # Safeguard: dropped sessions make a gap
            if part.dropped:
                cause = f"{account.node} had no room to record some sessions"
                until = max(earliest, min(entry.at or now, now))
                add_gap(self._db, account.run.name, cause, generation, earliest, until)
        if entry.through <= now + SKEW_S:  # Another clock's says nothing of the present.
            through = min(entry.through, now)
            account.through = through if entry.rewinds else max(account.through, through)
        account.whole = False  # A second process on its folder may have taken it for dead.
        for closed in entry.closed:
            self._close(arrival, closed, min(entry.at or now, now))
        return False

    def _note_reach(self, part: Part, earliest: float, now: float) -> None:
        """0.5.0 counted a running stream's tokens by the rows of its last stage."""
        generation = part.ring.generation
        sql = "SELECT stages FROM usage_rings WHERE generation = ? LIMIT 1"
        for (stages,) in self._db.execute(sql, (generation,)):
            if part.layer == decode_ring(stages).stages[-1].last_layer:
                for request, _, _, began, start, end in np.frombuffer(part.ranges, RANGE).tolist():
                    if start < end:
                        at = max(_possible(began, now), earliest)
                        self._outcomes[request, generation].reached.append((at, end))

    def _within_role(self, arrival: Arrival, entry: Entry) -> Entry:
        """A link's role is proven by its credential. Only a host runs rows."""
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
        if not (closed.length or is_known):
            return  # It never reached a loader.
        account = self._account(arrival, closed.run)
        if closed.run == arrival.report.run:
            account.whole = True
        elif account.position < closed.length:
            self._note_hole(account, at)
            account.position = closed.length
            account.whole = True
        # Safeguard: a log that is shorter than the ledger's copy is not whole
        elif closed.whole and account.position == closed.length:
            account.whole = True
        if account.whole or closed.dead:
            account.run = replace(account.run, ended_at=min(account.run.ended_at, at))

    def _take_delivery(self, delivery: Delivery, dating: _Dating) -> None:
        earliest, now, logged_at, is_prompt, is_copy, outcome = dating
        began = _possible(delivery.began, now)
        at = began if began > earliest else earliest
        tenant, named_at = self._tenants.get(delivery.tenant) or (tenant_id(delivery.tenant), NEVER)
        if at < named_at:
            self._tenants[delivery.tenant] = tenant, at
        news = self._about(key := (delivery.request, delivery.generation), tenant, began, at)
        claim = claim_of(at, delivery)
        if outcome:
            self._outcomes[key].logged.append((at, outcome))
            claim = claim if outcome.final else (at, 0, 0, 0, 0)
        news.claims.append(claim)
        if is_prompt:
            news.prompt_claims.append(claim)
        if delivery.result == "unknown" and logged_at > at + LONG_S:
            news.running_at = max(news.running_at, logged_at)
        if delivery.first_sent:
            news.resends.append((began, at, delivery.first_sent))
            if delivery.by_key:
                news.bound_at = min(news.bound_at, delivery.first_sent)
        elif not is_copy:  # An older head's copy calls nothing a resend.
            news.has_first_sending |= delivery.completion_tokens > 0
            if at < self._forgot_at:
                news.first_sendings += ((began, at),)
        news.completion_id = delivery.completion_id

    def _about(self, key: Key, tenant: int, began: float, at: float) -> _News:
        news = self._news.get(key)
        if news is None:
            news = self._news[key] = _News(tenant, at, at, began)
        elif at != news.first or began != news.began:
            news.first, news.latest = min(news.first, at), max(news.latest, at)
            news.began = min(news.began, began)
        return news

    def _sift(self, ring_id: RingId, parts: list[tuple[Part, float, float]]) -> _Ranges:
        """Most ranges are implied by a later layer's of their date, and are dropped in bulk."""
        parts.sort(key=lambda each: -each[0].layer)
        ranges = np.frombuffer(b"".join(part.ranges for part, _, _ in parts), RANGE)
        sizes = [len(part.ranges) // RANGE.itemsize for part, _, _ in parts]
        facts = [(part.layer, earliest, now) for part, earliest, now in parts]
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
        self._rings.append((generation, find_ring(self._db, ring_id)))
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

    def _write_requests(self) -> None:
        db, keys = self._db, sorted(self._news)
        sql = "SELECT request, generation, details, began, latest FROM usage_requests WHERE request"
        stored = {row[:2]: row for row in db.among(sql, (request for request, _ in keys))}
        filed, grown = [], []
        for key in keys:
            news = self._news.pop(key)
            # Safeguard: a request's details are read back
            row = stored.get(key)
            request = decode_request(row[2]) if row else Request(news.tenant, NEVER, 0)
            # Safeguard: repeats that were set aside are recalled
            if request.has_shed:
                read_repeats(db, key, request, {each[0] for each in news.ranges})
            # Safeguard: a report that is older than its details is not booked
            if news.began <= self._horizon and not self._drop_aged(key, request, news):
                continue
            if self._forgot_at:
                self._doubt_reused_key(key, request, news)
            self._apply(key, request, news)
            if not request.claims and key in self._unwitnessed:
                add_gap(db, "", NO_OUTCOMES, key[1], news.first, news.latest)
            latest = last if (last := request.counts_until) > request.first + LONG_S else None
            if row and row[3] == request.first and row[4] == latest:  # Indexes cost most.
                grown.append((encode(request), *key))
            else:
                filed.append((*key, encode(request), request.first, latest))
        db.execute_many(
            "UPDATE usage_requests SET details = ? WHERE request = ? AND generation = ?", grown
        )
        db.execute_many(
            "INSERT INTO usage_requests (request, generation, details, began, latest) "
            "VALUES (?, ?, ?, ?, ?) ON CONFLICT (request, generation) DO UPDATE SET "
            "began = excluded.began, details = excluded.details, latest = excluded.latest",
            filed,
        )
        if added := sum(row[:2] not in stored for row in filed):
            db.execute("UPDATE usage_ledger SET requests = requests + ?", (added,))

    def _write_totals(self) -> None:
        changes = [
            (*where, *measure, amount)
            for where, totals in self._totals.items()
            for measure, amount in totals.items()
            if amount
        ]
        self._db.execute_many(
            "INSERT INTO usage_totals AS t VALUES (?, ?, ?, ?, ?, ?, ?, ?) "
            "ON CONFLICT (hour, generation, tenant, ring, layer, measure) "
            "DO UPDATE SET amount = t.amount + excluded.amount, "
            f"stamp = COALESCE(t.stamp, {STAMP}) + excluded.amount",
            [(*change, stamp(*change)) for change in changes],
        )
        self._db.execute_many(
            "DELETE FROM usage_totals WHERE hour = ? AND generation = ? AND tenant = ? "
            "AND ring = ? AND layer = ? AND measure = ? AND amount = 0",
            [change[:-1] for change in changes if change[-1] < 0],
        )

    def _drop_aged(self, key: Key, request: Request, news: _News) -> bool:
        """Keep only what can be told from a repeat. Return whether anything is left."""
        before = len(news.ranges) + len(news.claims)
        # Details that have been here since an attempt began have all that was booked of it.
        kept_since = min(self._horizon, request.first - AHEAD_S)
        news.ranges = [r for r in news.ranges if r[3] > kept_since or request.attempt(r[0])]
        if request.first == NEVER:
            news.claims = news.prompt_claims
            if not news.claims:
                self._outcomes.pop(key, None)
        if len(news.ranges) + len(news.claims) < before:
            cause = "a node reported requests after their details had expired"
            add_gap(self._db, "", cause, key[1], news.first, news.latest)
        return bool(news.ranges or news.claims)

    def _doubt_reused_key(self, key: Key, request: Request, news: _News) -> None:
        """A key that is bound anew gives the same id. No log says whether the details were gone."""
        expired_at = min(request.first, news.first) + KEY_LIFETIME_S
        dates = [at for began, at in news.first_sendings if began > expired_at]
        # The later sending's log may have come first.
        if expired_at < request.first < self._forgot_at and request.claims and not request.orphan:
            dates.append(request.first)
        if dates:
            until = max(request.latest, news.latest)
            add_gap(self._db, "", KEY_USED_AGAIN, key[1], min(dates), until)

    def _apply(self, key: Key, request: Request, news: _News) -> None:
        if delays := self._delays.get(key):
            request.delay(delays)
        request.latest = max(request.latest, news.latest, news.running_at)
        is_resent = news.resends or request.orphan
        since = min(request.first, news.first) if is_resent else news.first
        # Safeguard: a request's earlier count is taken back
        self._count(request, key[1], since, -1)
        if news.has_first_sending:
            request.presumed_at = 0
        elif self._horizon < news.began < (request.presumed_at or NEVER) and (
            request.presumed_at or request.orphan or not _has_tokens(request)
        ):
            request.presumed_at = news.began
        if is_resent:
            self._follow_resends(key, request, news)
        if news.first < request.first:
            request.first = news.first
        for each in news.ranges:
            request.learn(*each)
        for claim in news.claims:
            request.claim(claim)
        if outcomes := self._outcomes.pop(key, None):
            request.outcomes = request.outcomes or Outcomes()
            request.outcomes.learn(outcomes)
        request.completion_id = request.completion_id or news.completion_id
        self._count(request, key[1], since, 1)
        if len(request.attempts) > MAX_ATTEMPTS:
            self._db.execute_many(
                "INSERT INTO usage_repeats VALUES (?, ?, ?, ?) ON CONFLICT "
                "(request, generation, session) DO UPDATE SET attempt = excluded.attempt",
                [(*key, each.session.to_bytes(8), encode(each)) for each in request.shed_repeats()],
            )

    def _follow_resends(self, key: Key, request: Request, news: _News) -> None:
        """Call it before the request takes the news."""
        orphan = request.orphan
        expired = self._expired_through + LONG_S
        began = min((arrived for arrived, _, _ in news.resends), default=NEVER)
        if orphan and orphan.arrived == NEVER:  # An earlier release kept that time in `began`.
            orphan.arrived = orphan.began
        arrived = min(began, orphan.arrived if orphan else NEVER)
        if news.bound_at <= expired:
            arrived = min(arrived, news.bound_at + SKEW_S)
        is_presumed = 0 < request.presumed_at < arrived
        has_tokens = not request.presumed_at and _has_tokens(request)
        request.presumed_at *= is_presumed
        # Work that is merely earlier is only presumed to be the first sending's: a word may follow.
        began = min([began, *(first + SKEW_S for _, _, first in news.resends if first <= expired)])
        if orphan is None:
            _, at, first_sent = min(news.resends)
            may_be_gone = first_sent <= max(expired, self._forgot_at)
            known_since = min([request.first, *(each.began for each in request.attempts)])
            # Under a loader with a slower clock, a resend may seem to have come first.
            is_counted = news.has_first_sending or has_tokens or is_presumed
            if not may_be_gone or known_since < began or is_counted:
                return
            orphan = Orphan(began, at, resent_at=at)
        orphan.began, orphan.arrived = min(orphan.began, began), arrived
        was_since = orphan.since
        orphan.since = min(was_since, max(min(request.first, news.first), self._closed))
        if (
            news.began < orphan.began
            or news.has_first_sending
            or self._horizon < news.began < arrived
        ):
            orphan.until = min(orphan.until, news.first)
            if self._closed <= orphan.since and orphan.until <= max(orphan.resent_at, was_since):
                orphan.until = orphan.since
        request.orphan = orphan if orphan.since < orphan.until else None
        # A stretch that ended in a closed period stays as it is, and a later resend begins another.
        own = "WHERE request = ? AND generation = ? AND since >= ?"
        sql = f"SELECT since, until FROM usage_orphans {own}"
        stretches = self._db.execute(sql, (*key, orphan.since))
        since, until = max(stretches, default=(orphan.since, NEVER))
        if until < self._closed:
            since = news.first
        elif since == was_since:
            since = orphan.since
        self._db.execute(f"DELETE FROM usage_orphans {own}", (*key, since))
        if since < orphan.until:
            row = *key, int(since // DAY_S), since, min(orphan.until, request.latest)
            self._db.execute("INSERT INTO usage_orphans VALUES (?, ?, ?, ?, ?, NULL)", row)
        sql = f"UPDATE usage_orphans SET resumed_at = ? {own}"
        self._db.execute(sql, (orphan.until, *key, orphan.since))

    def _count(self, request: Request, generation: int, since: float, sign: int) -> None:
        """Only the hours from the first new date on can change."""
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


def _has_tokens(request: Request) -> bool:
    """Until a token has left, a gateway may have yet to learn that a sending is a resend."""
    return any(claim[-1] for claim in request.claims_by(NEVER))


def _batches(ids: bytes) -> list[npt.NDArray[np.intp]]:
    """Split facts by their requests' ids, in the store's order. A request's facts stay together."""
    halves = np.frombuffer(ids, ">u8")[::2].astype(np.uint64)
    order = np.argsort(halves, kind="stable")
    halves = halves[order]
    return np.split(order, np.unique(halves.searchsorted(halves[FACTS_AT_ONCE::FACTS_AT_ONCE])))
