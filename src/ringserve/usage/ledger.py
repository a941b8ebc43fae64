"""What is done to the ledger in the store. Every method blocks, and is one transaction.

Nothing is cached between transactions, so a commit of unknown outcome, or a loader that was
replaced while it was paused, cannot make a count wrong.
"""

import math
from collections.abc import Collection, Iterable, Sequence

from ringserve.protocol.control import AssignedLoad, RingState
from ringserve.protocol.usage import Booked
from ringserve.sql import Database
from ringserve.usage import gaps, tables
from ringserve.usage.accounting import Request
from ringserve.usage.booking import Arrival, Booking
from ringserve.usage.runs import read_runs
from ringserve.usage.tables import HOUR_S, add_gap, decode_request, put_ring, transaction

RETENTION_S = 7 * 24 * HOUR_S
MAX_REQUESTS = 30_000_000
"""Past this many, or the operator's own number, the oldest details go before their time."""
MIN_RETENTION_S = 600
"""No details go sooner. It is well over `booking.MARGIN_S`, so that prompt reports count."""
CATCH_UP_S = 24 * HOUR_S
"""A new or restored ledger lets no details age for this long, so that late hosts' logs count."""
EXPIRE_AT_ONCE = 2000
JournaledLoad = tuple[AssignedLoad, Collection[str]]
"""A load, and the names of its rings that have ever served."""


class Ledger:
    def __init__(self, db: Database) -> None:
        self._db = db

    def open(self, now: float, *, has_a_past: bool) -> None:
        """Notice a ledger that was lost or restored, even if no node is there to show it."""
        db = self._db
        with db.transaction():
            if has_a_past and not db.has_table("usage_ledger"):
                tables.create(db)
                # Safeguard: a ledger that is missing is noticed
                add_gap(db, "", gaps.NEW_LEDGER, None, 0, now)
            if db.path and db.has_table("backup"):
                ((taken_at,),) = db.execute("SELECT MIN(taken_at) FROM backup")
                # Safeguard: a restored ledger is noticed
                add_gap(db, "", gaps.RESTORED, None, taken_at - HOUR_S, now)
                db.execute("DROP TABLE backup")

    def learn(self, loads: Iterable[JournaledLoad], now: float) -> None:
        """Copy the journal's rings, and end the duty of every host that is in no live one."""
        db = self._db
        with transaction(db):
            db.execute("UPDATE usage_duties SET ended = ? WHERE ended IS NULL", (now,))
            for assigned, served in loads:
                load = assigned.load
                for ring in load.plan.rings:
                    if ring.name in served:
                        ended = now if assigned.states[ring.name] == RingState.RETIRED else None
                        put_ring(db, load.ring_id(ring.name), ring, max(load.saved_at, 1), ended)

    def positions(self, runs: Iterable[int]) -> Booked:
        with transaction(self._db):
            known = {run: read_runs(self._db, run).get(run) for run in runs}
        return Booked({number: run.position if run else 0 for number, run in known.items()})

    def book(self, arrivals: Sequence[Arrival]) -> list[Booked]:
        with transaction(self._db) as horizon:
            booking = Booking(self._db, horizon)
            replies = [booking.take(arrival) for arrival in arrivals]
            booking.write()
        return replies

    def expected(self, *, everyone: bool) -> set[tuple[str, str]]:
        """The role and name of each host in a live ring, or else of every known node."""
        with transaction(self._db):
            live = self._db.execute("SELECT host FROM usage_duties WHERE ended IS NULL")
            runs = sorted(read_runs(self._db).values(), key=lambda run: run.since)
        stopped = {(run.role, run.host): run.whole for run in runs}
        nodes = {("agent", host) for (host,) in live} | (set(stopped) if everyone else set())
        return {node for node in nodes if everyone or not stopped.get(node)}

    def accept(self, gap: str, now: float) -> None:
        with transaction(self._db):
            self._db.execute(
                "INSERT INTO usage_accepted VALUES (?, ?) "
                "ON CONFLICT (gap) DO UPDATE SET at = excluded.at",
                (gap, now),
            )

    def keep(self, requests: int) -> None:
        db = self._db
        with transaction(db):
            db.execute("DELETE FROM usage_limits")
            db.execute("INSERT INTO usage_limits VALUES (?)", (requests,))

    def _expires_before(self, now: float) -> float:
        db = self._db
        catching_up = gaps.last_restart(db) > now - CATCH_UP_S
        before = 0 if catching_up else now - RETENTION_S
        ((count,),) = db.execute("SELECT requests FROM usage_ledger")
        own = db.execute("SELECT requests FROM usage_limits")
        if (excess := count - (own[0][0] if own else MAX_REQUESTS)) > 0:
            for (last,) in db.execute(
                "SELECT began FROM usage_requests ORDER BY began LIMIT 1 OFFSET ?",
                (min(excess, EXPIRE_AT_ONCE) - 1,),
            ):
                before = max(before, min(math.nextafter(last, now), now - MIN_RETENTION_S))
        return before

    def expire(self, now: float) -> bool:
        """Delete some of the details that are past the retention. Return whether more are."""
        db = self._db
        with transaction(db) as horizon:
            before = self._expires_before(now)
            oldest = db.execute(
                "SELECT request, generation, details, unsure_at FROM usage_requests "
                "WHERE began < ? ORDER BY began LIMIT ?",
                (before, EXPIRE_AT_ONCE),
            )
            windows = gaps.windows(db) if oldest else []
            stay: list[tuple[float, bytes, int]] = []
            gone: dict[tuple[bytes, int], Request] = {}
            for key, generation, details, unsure_at in oldest:
                request = decode_request(details)
                # Safeguard: a gap's evidence does not expire
                if unsure_at and any(gaps.was_under_way(request, *each) for each in windows):
                    stay.append((now, key, generation))
                elif request.latest >= before:  # Or its newest attempt could count twice.
                    stay.append((request.latest, key, generation))
                else:
                    gone[key, generation] = request
                horizon = max(
                    horizon, request.latest if (key, generation) in gone else request.first
                )
            where = "WHERE request = ? AND generation = ?"
            # Those that stay move up in the index, so that they never block the way to the others.
            db.execute_many(f"UPDATE usage_requests SET began = ? {where}", stay)
            db.execute_many(f"DELETE FROM usage_requests {where}", gone)
            db.execute_many(
                f"DELETE FROM usage_repeats {where}", [key for key in gone if gone[key].shed]
            )
            db.execute(
                "UPDATE usage_ledger SET requests = requests - ?, horizon = ?", (len(gone), horizon)
            )
        return len(oldest) == EXPIRE_AT_ONCE
