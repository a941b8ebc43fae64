"""Remembers the resends that closed periods left out, so that a rebuilt ledger does the same.

A resend counts for nothing if its first sending has expired. That is in no log, and a ledger that
reads them all again would count it, in a period that was exported without it. So the journal keeps
a note of each, as a made-up run. A later ledger drops nothing for a note: it counts those facts
from when the earlier one began to, or else from when it found the note.
Use it inside a `transaction`.
"""

import hashlib
from collections import defaultdict
from collections.abc import Mapping

from msgspec.structs import replace

from ringserve.protocol.usage import Run
from ringserve.sql import Database
from ringserve.usage import gaps
from ringserve.usage.tables import DAY_S, last_restart

MAX_NOTES = 1000
"""Past this the oldest go, and a rebuilt ledger refuses their periods as changed."""


def is_note(mark: Run) -> bool:
    return ":" in mark.name


def _note(
    number: int, request: bytes, generation: int, since: float, until: float, resumed_at: float
) -> Run:
    return Run(number, "mark", f"{request.hex()}:{generation}", since, until, ended_at=resumed_at)


def _row(note: Run) -> tuple[int, bytes, int, float, float, float, int]:
    request, generation = note.name.split(":")
    times = note.since, note.idle_since, note.ended_at
    return note.number, bytes.fromhex(request), int(generation), *times, int(note.since // DAY_S)


def _own(db: Database) -> dict[int, Run]:
    """No period that has a resend's times is complete until their gap is accepted."""
    accepted = dict(db.execute("SELECT gap, at FROM usage_accepted"))
    forgot_at = last_restart(db)
    notes = {}
    for day, request, generation, since, *later in db.execute(
        "SELECT day, request, generation, since, until, resumed_at FROM usage_orphans "
        "WHERE since < (SELECT closed FROM usage_ledger) AND resumed_at IS NOT NULL "
        f"ORDER BY since DESC LIMIT {MAX_NOTES}"
    ):
        if accepted.get(gaps.of_orphans(day, generation, 0, 0).id, 0) >= since:
            name = repr((request, generation, since, forgot_at)).encode()
            number = int.from_bytes(hashlib.blake2b(name, digest_size=7).digest()) + 1
            notes[number] = _note(number, request, generation, since, *later)
    return notes


def share(
    db: Database, journaled: Mapping[int, Run], now: float, closed: float
) -> tuple[list[Run], list[int]]:
    """Merge the journal's notes. Return those that it should note, and those it may drop.

    `closed` is how far any ledger has closed periods.
    """
    sql = "SELECT number, request, generation, since, until, resumed_at FROM usage_left_out"
    held = {row[0]: _note(*row) for row in db.execute(sql)}
    last = {(n.name, n.since): n for n in sorted(journaled.values(), key=lambda n: n.ended_at)}
    own = {}
    for note in _own(db).values():
        # A backup leaves out a resend that a later ledger has billed. That date stands.
        earlier = last.get((note.name, note.since), note)
        is_billed = earlier.ended_at < min(closed, note.ended_at) and earlier.number not in held
        kept = earlier if is_billed else note
        own[kept.number] = kept
    found = {}
    for number in journaled.keys() - own.keys():
        note = journaled[number]
        note = note.merge(held.get(number) or replace(note, ended_at=now))
        if note != held.get(number):
            found[number] = note
    db.execute_many(
        "INSERT INTO usage_left_out VALUES (?, ?, ?, ?, ?, ?, ?) ON CONFLICT (number) "
        "DO UPDATE SET until = excluded.until, resumed_at = excluded.resumed_at",
        [_row(note) for note in found.values()],
    )
    notes = sorted((held | found | own).values(), key=lambda note: (note.since, note.number))
    dropped = [note.number for note in notes[:-MAX_NOTES]]
    db.execute_many("DELETE FROM usage_left_out WHERE number = ?", [(each,) for each in dropped])
    return [note for note in notes[-MAX_NOTES:] if note != journaled.get(note.number)], dropped


def delays(db: Database) -> dict[tuple[bytes, int], list[tuple[float, float]]]:
    """For `Request.delays`, by request and generation."""
    found = defaultdict(list)
    for request, generation, since, resumed_at in db.execute(
        "SELECT request, generation, since, resumed_at FROM usage_left_out"
    ):
        found[request, generation].append((since, resumed_at))
    return dict(found)
