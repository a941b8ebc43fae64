"""Each primary makes the roles and the database, if they are missing.

Patroni would make them once, after `initdb`, and never if that first start was interrupted.
"""

import time
from contextlib import suppress
from pathlib import Path

from ringserve.loader.replicated.asking import ANSWER_S, Asker, NoAnswerError
from ringserve.loader.replicated.folders import PATRONI_PORT, PORTS

RETRY_S = 1.0
STATEMENTS = (
    "SET synchronous_commit = local",  # No replica can confirm a commit until its role exists.
    "CREATE ROLE replicator LOGIN REPLICATION",
    "CREATE ROLE ringserve LOGIN IN ROLE pg_read_all_stats",
    "CREATE DATABASE ringserve OWNER ringserve",
)


def login(host: str, folder: Path) -> str:
    """To that host's server, as its superuser."""
    import psycopg

    return psycopg.conninfo.make_conninfo(
        host=host,
        port=PORTS["postgres"],
        user="postgres",
        dbname="postgres",
        sslmode="verify-ca",
        sslrootcert=str(folder / "authority.crt"),
        sslcert=str(folder / "member.crt"),
        sslkey=str(folder / "member.key"),
        client_encoding="utf8",
        connect_timeout=int(ANSWER_S),
        tcp_user_timeout=int(1000 * ANSWER_S),
    )


def make_once_primary(asker: Asker, host: str, folder: Path) -> None:
    import psycopg
    from psycopg.errors import DuplicateDatabase, DuplicateObject

    while True:
        with suppress(NoAnswerError, psycopg.Error):
            asker.ask(host, PATRONI_PORT, "/primary")
            with psycopg.connect(login(host, folder), autocommit=True) as server:
                for statement in STATEMENTS:
                    with suppress(DuplicateObject, DuplicateDatabase):
                        server.execute(statement)
            return
        time.sleep(RETRY_S)
