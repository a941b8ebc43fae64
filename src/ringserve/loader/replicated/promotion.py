"""When a server may become the primary. Any two servers have every confirmed commit between them.

Patroni compares the replicas before one takes the lock. But an old primary that wakes just then
can still have commits confirmed by the other replica. So Patroni runs this module once it has the
lock, and promotes only when a second server has turned away from all others and is not ahead.

A server may have started on an old disk, and so lack commits that it once confirmed. Its word
counts only if it has since met a primary, and the new one's log reaches as far as that one's did.
Otherwise the store waits for the third member, unless that says that its folder is empty.
"""

import json
import os
import sys
import threading
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from ringserve.loader.replicated import disk, old_primary, roles
from ringserve.loader.replicated.asking import Asker, NoAnswerError
from ringserve.loader.replicated.log import tell

RETRY_S = 0.1
PATIENCE_S = 10.0
"""How long the others get to notice who has the lock."""
COPIED_FROM = "SELECT COALESCE(pg_read_file('backup_label.old', 0, 4096, true), '')"
PID_FILE = "SELECT pg_read_file('postmaster.pid')"
SOURCES = (
    "SELECT current_setting('primary_conninfo'),"
    " (SELECT COALESCE(sender_host, '') FROM pg_stat_wal_receiver) WHERE pg_is_in_recovery()"
    " AND (pg_last_wal_receive_lsn() IS NOT NULL OR EXISTS (SELECT 1 FROM pg_stat_activity"
    " WHERE backend_type = 'startup' AND wait_event = 'RecoveryRetrieveRetryInterval'))"
)
"""No row until it asks or waits for more. Before that it does not know where its own log ends."""


class Replica(NamedTuple):
    place: tuple[int, ...]
    """Its timeline, and the end of its log."""
    sources: frozenset[str]
    """The hosts from which it may get more."""
    is_new: bool = False
    """It copied a server that has not been promoted since, so it knows only what that one does."""
    server: str | None = None
    """See `disk.server_of`."""


def look_at(folder: Path, host: str) -> Replica | None:
    """None if that server does not answer, is a primary, or is still replaying its disk."""
    import psycopg

    login = roles.login(host, folder)
    with suppress(psycopg.Error):
        with psycopg.connect(login, autocommit=True) as server:
            row = server.execute(SOURCES).fetchone()
            [(label,)] = server.execute(COPIED_FROM).fetchall()
            [(pid_file,)] = server.execute(PID_FILE).fetchall()
        if row:
            sources = {psycopg.conninfo.conninfo_to_dict(row[0]).get("host"), row[1]} - {None}
            # Second, so that it covers all that came from earlier sources.
            with psycopg.connect(login, autocommit=True, user="replicator", replication=1) as log:
                [(_, timeline, end, _)] = log.execute("IDENTIFY_SYSTEM").fetchall()
            place = int(timeline), old_primary.position(end)
            is_new = "FROM: standby" in label and f"START TIMELINE: {timeline}\n" in label
            return Replica(place, frozenset(map(str, sources)), is_new, disk.server_of(pid_file))
    return None


def _is_untouched(folder: Path, host: str) -> bool:
    """Its first start was interrupted before any replica could log in."""
    import psycopg

    with suppress(psycopg.Error), psycopg.connect(roles.login(host, folder)) as server:
        return not server.execute("SELECT 1 FROM pg_roles WHERE rolname = 'replicator'").fetchall()
    return False


def most_advanced(replicas: Mapping[str, Replica | None]) -> str | None:
    """The one that is sure to have every confirmed commit, if enough of them answer to tell."""
    places = [(replica.place, host) for host, replica in replicas.items() if replica]
    return max(places)[1] if len(places) > 1 else None


def _last_primary(keys: Mapping[str, str]) -> object:
    return json.loads(keys.get("sync") or "{}").get("leader")


def _owed(report: disk.Report, replica: Replica, noted: tuple[int, int]) -> tuple[int, int] | None:
    """Up to where that server may lack what it has confirmed, if that is known."""
    if report.predates_joins:
        return noted
    return report.joined_at if report.server == replica.server else None


def is_seconded(
    asker: Asker, folder: Path, host: str, others: Sequence[str], keys: Mapping[str, str]
) -> bool:
    """Wait for a second server. False if one is ahead, so that Patroni gives the lock up."""
    seconded = threading.Event()
    ahead: dict[str, bool] = {}
    followers: set[str] = set()

    def makes_up_for_old_disks(own: Replica, other: str, theirs: Replica) -> bool:
        noted = old_primary.noted_place(keys)
        if other == _last_primary(keys) and own.place >= noted:
            return True  # It could itself have led with no second.
        with suppress(NoAnswerError):
            disks = disk.reports(asker, [host, *others])
            owed = _owed(disks[host], own, noted), _owed(disks[other], theirs, noted)
            return all(place and place <= own.place for place in owed)
        return False

    def follow(other: str) -> None:
        while not seconded.wait(RETRY_S):
            if (theirs := look_at(folder, other)) and (own := look_at(folder, host)):
                ahead[other] = theirs.place > own.place
                if theirs.sources <= {host} and not ahead[other]:
                    followers.add(other)
                    is_copy = own.is_new or theirs.is_new
                    if not is_copy and makes_up_for_old_disks(own, other, theirs):
                        seconded.set()

    for other in others:  # Each by itself, since one of them is most likely silent.
        threading.Thread(target=follow, args=(other,), daemon=True).start()
    while not seconded.wait(PATIENCE_S):
        if any(ahead.values()):
            seconded.set()  # Only to end the threads.
            return False
        with suppress(NoAnswerError):
            disks = disk.reports(asker, [host, *others])
            unseen = [each for each in others if each not in followers and not disks[each].is_empty]
            if not unseen:
                return True
            tell(f"waiting for {' or '.join(unseen)}, which may have commits that this one lacks")
    return True


def may_promote(asker: Asker, folder: Path, host: str, others: Sequence[str]) -> bool:
    while not _is_untouched(folder, host):
        with suppress(NoAnswerError):
            keys = old_primary.read_keys(asker, [host, *others])
            if own := look_at(folder, host):
                # The last primary has none to shut out, unless only its name is left of it.
                if own.is_new or host != _last_primary(keys):
                    return is_seconded(asker, folder, host, others, keys)
                # Its files may have gone back, and Patroni has by now noted their place. Waiting
                # to see a replica costs nothing, since no commit returns without one.
                places = [log.place for each in others if (log := look_at(folder, each))]
                disks = disk.reports(asker, [host, *others])
                if places or all(disks[each].is_empty for each in others):
                    return all(place <= own.place for place in places)
        time.sleep(RETRY_S)
    return True


if __name__ == "__main__":
    settings = Path(sys.argv[1])
    # Threads may still be inside libpq, whose libraries must not be shut down under them.
    os._exit(not may_promote(Asker(settings), settings, sys.argv[2], sys.argv[3:]))
