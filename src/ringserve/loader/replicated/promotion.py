"""When a server may become the primary. Any two servers have every confirmed commit between them.

Patroni compares the replicas before one takes the lock. But an old primary that wakes just then
can still have commits confirmed by the other replica. So Patroni runs this module once it has the
lock, and promotes only when a second server has turned away from all others and is not ahead.
"""

import json
import os
import sys
import threading
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from ringserve.loader.replicated import old_primary, roles
from ringserve.loader.replicated.asking import Asker, NoAnswerError
from ringserve.loader.replicated.folders import PATRONI_PORT

RETRY_S = 0.1
PATIENCE_S = 10.0
"""How long the others get to notice who has the lock."""
WITHOUT_SERVER = ("stopped", "start failed", "creating replica")
SOURCES = (
    "SELECT current_setting('primary_conninfo'),"
    " (SELECT COALESCE(sender_host, '') FROM pg_stat_wal_receiver) WHERE pg_is_in_recovery()"
)


class Replica(NamedTuple):
    place: tuple[int, ...]
    """Its timeline, and the end of its log."""
    sources: frozenset[str]
    """The hosts from which it may get more."""


def look_at(folder: Path, host: str) -> Replica | None:
    """None if that server does not answer, or is a primary."""
    import psycopg

    login = roles.login(host, folder)
    with suppress(psycopg.Error):
        with psycopg.connect(login, autocommit=True) as server:
            row = server.execute(SOURCES).fetchone()
        if row:
            sources = {psycopg.conninfo.conninfo_to_dict(row[0]).get("host"), row[1]} - {None}
            # Second, so that it covers all that came from earlier sources.
            with psycopg.connect(login, autocommit=True, user="replicator", replication=1) as log:
                [(_, timeline, end, _)] = log.execute("IDENTIFY_SYSTEM").fetchall()
            place = int(timeline), *(int(half, 16) for half in end.split("/"))
            return Replica(place, frozenset(map(str, sources)))
    return None


def most_advanced(replicas: Mapping[str, Replica | None]) -> str | None:
    """The one that is sure to have every confirmed commit, if enough of them answer to tell."""
    places = [(replica.place, host) for host, replica in replicas.items() if replica]
    return max(places)[1] if len(places) > 1 else None


def is_seconded(asker: Asker, folder: Path, host: str, others: Sequence[str]) -> bool:
    """Wait for a second server. False if one is ahead, so that Patroni gives the lock up."""
    seconded = threading.Event()
    ahead: dict[str, bool] = {}

    def follow(other: str) -> None:
        while not seconded.wait(RETRY_S):
            if (theirs := look_at(folder, other)) and (own := look_at(folder, host)):
                ahead[other] = theirs.place > own.place
                if theirs.sources <= {host} and not ahead[other]:
                    seconded.set()

    for other in others:  # Each by itself, since one of them is most likely silent.
        threading.Thread(target=follow, args=(other,), daemon=True).start()
    while not seconded.wait(PATIENCE_S):
        if any(ahead.values()):
            return False
        # A member whose server cannot start until there is a primary confirms nothing meanwhile.
        with suppress(NoAnswerError):
            members = asker.ask(host, PATRONI_PORT, "/cluster")["members"]
            states = {member["state"] for member in members if member["name"] != host}
            if not ahead and not states.isdisjoint(WITHOUT_SERVER):
                return True
    return True


def may_promote(folder: Path, host: str, others: Sequence[str]) -> bool:
    asker = Asker(folder)
    with suppress(NoAnswerError):
        sync = old_primary.read_keys(asker, [host, *others]).get("sync")
        if json.loads(sync or "{}").get("leader", host) == host:
            return True  # It was the last primary, so it has none to shut out.
    return is_seconded(asker, folder, host, others)


if __name__ == "__main__":
    # Threads may still be inside libpq, whose libraries must not be shut down under them.
    os._exit(not may_promote(Path(sys.argv[1]), sys.argv[2], sys.argv[3:]))
