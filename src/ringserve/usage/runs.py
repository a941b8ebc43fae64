"""What the ledger knows of each run: from its own log, and from those who had links to it."""

import math

import msgspec

from ringserve.sql import Database


class Run(msgspec.Struct, array_like=True):
    role: str
    host: str
    since: float
    seen: float
    """The first and the last time that it is known to have lived, on the loader's clock."""
    through: float = 0
    """All that it did before this time is booked."""
    position: int = 0
    """How much of its log is booked."""
    has_stages: bool = True
    had_stages_at: float = math.inf
    """When it first had any."""
    closed_at: float = math.inf
    whole: bool = False
    """It has ended, and all that it did is booked."""
    witnessed: bool = True
    """The nodes that gave it work kept logs too."""
    linked_at: float = 0
    """When a peer last had a link to it at a checkpoint."""
    log_is_booked: bool = False
    """A later run found its log undamaged, and all of that is booked."""


_decode = msgspec.msgpack.Decoder(Run).decode


def read_runs(db: Database, only: int | None = None) -> dict[int, Run]:
    sql = "SELECT run, state FROM usage_runs"
    rows = db.execute(sql) if only is None else db.execute(f"{sql} WHERE run = ?", (only,))
    return {number: _decode(state) for number, state in rows}


def write_runs(db: Database, runs: dict[int, Run]) -> None:
    db.execute_many(
        "INSERT INTO usage_runs VALUES (?, ?) "
        "ON CONFLICT (run) DO UPDATE SET state = excluded.state",
        [(number, msgspec.msgpack.encode(run)) for number, run in runs.items()],
    )
