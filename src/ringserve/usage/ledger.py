"""What is done to the ledger in the store. Every method blocks, and is one transaction.

Nothing is cached between transactions, so a commit of unknown outcome, or a loader that was
replaced while it was paused, cannot make a count wrong.
"""

import math
from collections.abc import Collection, Iterable, Sequence

from ringserve.plan.schema import Ring
from ringserve.protocol.control import AssignedLoad, RingState
from ringserve.protocol.usage import Confirmed
from ringserve.sql import Database
from ringserve.usage import gaps, losses, tables
from ringserve.usage.booking import Arrival, Booking
from ringserve.usage.gaps import LARGEST
from ringserve.usage.losses import RETENTION_S
from ringserve.usage.roll import Roll
from ringserve.usage.tables import decode_request, encode, turn

MAX_REQUESTS = 30_000_000
"""Past this many, or the operator's own number, the oldest details go before their time."""
MIN_RETENTION_S = 600
"""No details go sooner. It is well over `booking.MARGIN_S`, so that prompt reports count."""
EXPIRE_AT_ONCE = 2000
FORGOTTEN = losses.LOST_LEDGER, losses.LOST_OUTCOMES, losses.NEW_LEDGER
JournaledLoad = tuple[AssignedLoad, Collection[str]]
"""A load, and the names of its rings that have ever served."""


class Ledger:
    def __init__(self, db: Database) -> None:
        self._db = db

    def expect(self, now: float) -> None:
        """The cluster has a past. So a missing ledger was lost, even if no node can tell."""
        db = self._db
        with db.transaction():
            if not db.has_table("usage_ledger"):
                tables.create(db)
                # Safeguard: a ledger that is missing is noticed
                gaps.add(db, "", losses.NEW_LEDGER, (0, LARGEST), 0, now)

    def learn(self, loads: Iterable[JournaledLoad], now: float) -> None:
        """Copy rings from the journal. The copies outlive it, as totals do."""
        db = self._db
        with turn(db):
            for assigned, served in loads:
                load = assigned.load
                db.execute(  # What was lost before a load was saved cannot be of that load.
                    "UPDATE usage_gaps SET newest = ? "
                    "WHERE newest >= ? AND until < ? AND cause IN (?, ?, ?)",
                    (load.generation - 1, load.generation, load.saved_at, *FORGOTTEN),
                )
                for ring in load.plan.rings:
                    self._learn_ring(assigned, ring, ring.name in served, now)

    def _learn_ring(self, assigned: AssignedLoad, ring: Ring, served: bool, now: float) -> None:
        db, state = self._db, assigned.states[ring.name]
        key, where = (assigned.load.generation, ring.name), "generation = ? AND ring = ?"
        began = served and db.change(
            "INSERT INTO usage_rings VALUES (?, ?, ?, ?, NULL) ON CONFLICT DO NOTHING",
            (*key, assigned.load.load_id, encode(ring)),
        )
        if began or state == RingState.PLACING:
            db.execute_many(
                "INSERT INTO usage_debts VALUES (?, ?, ?) ON CONFLICT DO NOTHING",
                [(host, *key) for host in ring.hosts],
            )
        if began:
            db.execute_many(
                "INSERT INTO usage_hosts VALUES (?, ?) ON CONFLICT DO NOTHING",
                [(host, encode(losses.Host(owes_since=now))) for host in ring.hosts],
            )
        if state == RingState.RETIRED:
            db.execute(
                f"UPDATE usage_rings SET retired_at = ? WHERE {where} AND retired_at IS NULL",
                (now, *key),
            )
            if not db.execute(f"SELECT 1 FROM usage_rings WHERE {where}", key):
                db.execute(f"DELETE FROM usage_debts WHERE {where}", key)

    def book(self, arrivals: Sequence[Arrival]) -> list[Confirmed]:
        with turn(self._db) as horizon:
            booking = Booking(self._db, horizon)
            replies = [booking.take(arrival) for arrival in arrivals]
            booking.write()
        return replies

    def review(self, roll: Roll, now: float) -> None:
        with turn(self._db):
            gaps.review(self._db, roll, now)

    def keep(self, requests: int) -> None:
        db = self._db
        with turn(db):
            db.execute("DELETE FROM usage_limits")
            db.execute("INSERT INTO usage_limits VALUES (?)", (requests,))

    def _excess(self) -> int:
        db = self._db
        ((count,),) = db.execute("SELECT requests FROM usage_ledger")
        own = db.execute("SELECT requests FROM usage_limits")
        return int(count - (own[0][0] if own else MAX_REQUESTS))

    def expire(self, now: float) -> bool:
        """Delete some of the details that are past the retention. Return whether more are."""
        db = self._db
        with turn(db) as horizon:
            before = now - RETENTION_S
            if (excess := self._excess()) > 0:
                for (last,) in db.execute(
                    "SELECT began FROM usage_requests ORDER BY began LIMIT 1 OFFSET ?",
                    (min(excess, EXPIRE_AT_ONCE) - 1,),
                ):
                    before = max(before, min(math.nextafter(last, now), now - MIN_RETENTION_S))
            oldest = db.execute(
                "SELECT request, generation, details FROM usage_requests "
                "WHERE began < ? ORDER BY began LIMIT ?",
                (before, EXPIRE_AT_ONCE),
            )
            old = {(request, gen): decode_request(details) for request, gen, details in oldest}
            # A request that was resent lately stays, or its newest attempt could count twice. It
            # moves up in the index, so that such requests never block the way to the others.
            resent = [(each.latest, *key) for key, each in old.items() if each.latest >= before]
            gone = {key: each for key, each in old.items() if each.latest < before}
            where = "WHERE request = ? AND generation = ?"
            db.execute_many(f"UPDATE usage_requests SET began = ? {where}", resent)
            db.execute_many(f"DELETE FROM usage_requests {where}", gone)
            db.execute_many(
                f"DELETE FROM usage_repeats {where}", [key for key in gone if gone[key].shed]
            )
            if old:
                ends = (each.latest if key in gone else each.first for key, each in old.items())
                db.execute(
                    "UPDATE usage_ledger SET requests = requests - ?, horizon = ?",
                    (len(gone), max(horizon, *ends)),
                )
        return len(old) == EXPIRE_AT_ONCE
