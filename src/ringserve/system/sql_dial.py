"""Finds the PostgreSQL server that takes writes, among those of a URL.

libpq tries them in turn, so each silent one would cost every connection its whole timeout. Here all
are dialled at once, and one that refuses is asked again for as long as another is silent.
"""

import queue
import threading
from collections.abc import Mapping
from typing import Any

import psycopg
from psycopg.conninfo import make_conninfo

from ringserve.system.errors import RingserveError

AGAIN_S = 0.25

Server = dict[str, str]
"""The settings that name one server."""


def servers_of(settings: Mapping[str, str]) -> list[Server]:
    named = (key for key in ("host", "hostaddr", "port") if key in settings)
    lists = {key: settings[key].split(",") for key in named}
    count = max(map(len, lists.values()), default=1)
    if len(lists.get("port", ())) == 1:
        lists["port"] *= count
    if any(len(values) != count for values in lists.values()):
        raise RingserveError("the store's URL must have one port, or one for each host")
    return [{key: values[at] for key, values in lists.items()} for at in range(count)]


def connect(
    settings: Mapping[str, str], shunned: Server | None = None
) -> tuple[psycopg.Connection[Any], Server]:
    """Raise once every server has failed. A `shunned` one is dialled only if it is the only one."""
    servers = servers_of(settings)
    servers = [server for server in servers if server != shunned] or servers
    results: queue.SimpleQueue[tuple[int, psycopg.Connection[Any] | Exception]]
    results = queue.SimpleQueue()
    won = threading.Lock()
    over = threading.Event()

    def keep_dialling(number: int) -> None:
        while not over.is_set():
            try:
                conninfo = make_conninfo("", **{**settings, **servers[number]})
                connection = psycopg.connect(conninfo, autocommit=True)
            except Exception as error:
                results.put((number, error))
                over.wait(AGAIN_S)
                continue
            if won.acquire(blocking=False):
                results.put((number, connection))
            else:
                connection.close()
            return

    for number in range(len(servers)):
        threading.Thread(target=keep_dialling, args=(number,), name="dial", daemon=True).start()
    failures: dict[int, str] = {}
    try:
        # Taking `won` here leaves no connection open that nobody will collect.
        while len(failures) < len(servers) or not won.acquire(blocking=False):
            number, result = results.get()
            if not isinstance(result, Exception):
                return result, servers[number]
            failures[number] = f"{':'.join(servers[number].values())}: {result}"
    finally:
        over.set()
    raise psycopg.OperationalError("; ".join(why for _, why in sorted(failures.items())))
