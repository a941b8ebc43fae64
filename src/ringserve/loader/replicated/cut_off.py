"""A primary that etcd still hears hands over if its replicas, or the loaders, cannot reach it."""

import time
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from ringserve.loader.replicated import patroni, roles
from ringserve.loader.replicated.asking import ANSWER_S, Asker, NoAnswerError
from ringserve.loader.replicated.folders import PATRONI_PORT
from ringserve.loader.replicated.log import tell

VISITS = "SELECT xact_commit + xact_rollback FROM pg_stat_database WHERE datname = 'ringserve'"
"""Even a connection counts, and a loader that has no primary keeps dialling every server."""


def hand_over_if_unreachable(asker: Asker, folder: Path, host: str) -> NoReturn:
    import psycopg

    visits: dict[str, int] = {}

    def is_visited(server: str) -> bool:
        with psycopg.connect(roles.login(server, folder), autocommit=True) as connection:
            [(count,)] = connection.execute(VISITS).fetchall()
        before, visits[server] = visits.get(server, count), count
        return bool(count > before)

    looks, were_in_step = 0, False
    while True:
        time.sleep(ANSWER_S)
        so_far, looks = looks, 0
        with suppress(NoAnswerError, psycopg.Error):
            cluster = asker.ask(host, PATRONI_PORT, "/cluster")
            others = [member for member in cluster["members"] if member["name"] != host]
            streaming = [member for member in others if member["state"] == "streaming"]
            # A replica that has not streamed since its start may have an old disk.
            were_in_step |= len(streaming) == len(others)
            were_in_step &= patroni.can_hand_over(cluster, host)
            if not were_in_step:
                continue
            # These places may be out of date, but `promotion` lets no server lead that is behind.
            heir = max(streaming or others, key=_end_of_log)["name"]
            if not streaming or (not is_visited(host) and is_visited(heir)):
                looks = so_far + 1
            if looks == patroni.SILENT_LOOKS:
                looks = 0
                tell(f"this server cannot be reached, so it hands over to {heir}")
                asker.ask(host, PATRONI_PORT, "/failover", {"candidate": heir})


def _end_of_log(member: dict[str, object]) -> int:
    end = member.get("lsn")
    return end if isinstance(end, int) else 0  # Patroni may say "unknown".
