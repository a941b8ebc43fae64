"""Deletes old details, but none that a resend could still need. Use it inside a `transaction`.

A time passes through three steps before the details of earlier requests go.

1. `horizon`: it is published, and a gateway that has heard it admits no resend born before it.
2. `confirmed`: every gateway has logged that it has no such request under way, and will have none.
3. `cleared`: every run is booked through the time of that, so the hosts' rows are in as well.

A ledger whose disk is full can book no such step, so it waits for room.
"""

from collections.abc import Collection

from ringserve.protocol.usage import NEVER, RESEND_S, SKEW_S
from ringserve.system.sql import Database
from ringserve.usage import gaps, spared
from ringserve.usage.runs import awaited
from ringserve.usage.spared import AWAITED_S
from ringserve.usage.tables import DAY_S, LONG_S, Head, update

RETENTION_S = 7 * DAY_S
MAX_REQUESTS = 30_000_000
"""Past this many, or the operator's own number, the horizon moves up before its time."""
MIN_RETENTION_S = RESEND_S + LONG_S
"""No details go sooner."""
MAX_STEP = 5_000_000
"""The most requests that the horizon passes at once, since the store has to count them."""
AT_ONCE = 2000


def advance(db: Database, head: Head, now: float, running_since: float = NEVER) -> float:
    """Take each step that can be taken, and return the horizon.

    A stream that has been `running_since` must stay open to resuming, whatever the excess.
    """
    was = head
    spared.end_absences(db, head, now, _most_kept(db))
    if head.confirmed_at > now + SKEW_S or head.horizon > max(now, head.expired):
        head = head._replace(horizon=0, confirmed=0, confirmed_at=0, cleared=0)  # A faster clock's.
    # A dead run's whole log is booked: the next run on its disk sends it before it says so.
    accounts = [a for a in awaited(db) if not a.is_dead and a.booked_through > now - AWAITED_S]
    silences = [gap for each in accounts if (gap := each.gap(now))]
    silences += (gap for gap in gaps.open_losses(db) if gap.until > now - AWAITED_S)
    heard = min((gap.since for gap in silences), default=now)
    if heard >= head.confirmed_at:
        confirmed = [each.horizon for each in accounts if each.run.role == "gateway"]
        head = head._replace(
            cleared=max(head.cleared, head.confirmed),
            confirmed=min(head.horizon, now - RESEND_S, *confirmed),
            confirmed_at=now,
        )
    horizon = max(head.horizon, head.expired, now - RETENTION_S)
    if (latest := heard - RESEND_S) > horizon:
        horizon = max(horizon, min(latest, running_since, _past_the_excess(db, head)))
    head = head._replace(horizon=horizon)
    update(db, **{name: new for name, new in head._asdict().items() if new != getattr(was, name)})
    return horizon


def at_start(db: Database, head: Head, now: float) -> float:
    """Keep the stored horizon if possible. The clock may be wrong, and no horizon is withdrawn."""
    return head.horizon if 0 < head.horizon <= now else advance(db, head, now)


def _most_kept(db: Database) -> int:
    return int((db.execute("SELECT requests FROM usage_limits") or [(MAX_REQUESTS,)])[0][0])


def _past_the_excess(db: Database, head: Head) -> float:
    if (excess := head.requests - _most_kept(db)) <= 0:
        return 0
    sql = "SELECT began FROM usage_requests ORDER BY began LIMIT 1 OFFSET ?"
    rows = db.execute(sql, (min(excess, MAX_STEP) - 1,))
    return max((began + LONG_S + 0.001 for (began,) in rows), default=0)


def delete(db: Database, head: Head, most: int) -> bool:
    """Delete some of the details that are cleared. Return whether more are."""
    oldest = db.execute(
        f"SELECT request, generation, COALESCE(latest, began + {LONG_S}) FROM usage_requests "
        "WHERE began < ? AND (latest IS NULL OR latest < ?) ORDER BY began LIMIT ?",
        (head.cleared - LONG_S, head.cleared, most),
    )
    if expiring := {(request, generation): end for request, generation, end in oldest}:
        kept = spared.set_aside(db, expiring)
        _delete(db, "requests", expiring)
        _delete(db, "repeats", expiring.keys() - kept)
        expired = max(head.expired, *expiring.values())
        update(db, requests=head.requests - len(oldest), expired=expired)
    if needless := spared.needless(db, most - len(oldest)):
        _delete(db, "spared", needless)
        _delete(db, "repeats", needless)
    return len(oldest) + len(needless) == most


def _delete(db: Database, table: str, keys: Collection[spared.Key]) -> None:
    for generation in {key[1] for key in keys}:
        sql = f"DELETE FROM usage_{table} WHERE generation = ? AND request"
        db.among(sql, (key[0] for key in keys if key[1] == generation), [generation])
