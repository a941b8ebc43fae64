"""Turns the old store of idempotency keys, in formats 1 to 4, into batches of format 1.

Every key gets a whole new day. Keys before format 4 have no cached count, those before format 3 no
birth, and those of format 1 no load id.
"""

from collections.abc import Iterator
from itertools import islice
from typing import Any

import msgspec
from msgspec import Struct

from ringserve.idempotency.rules import RETENTION_S
from ringserve.migrate.history import History
from ringserve.migrate.tables import Tables
from ringserve.system.errors import RingserveError
from ringserve.system.sql import StoreError

BATCH_KEYS = 10_000
COLUMNS = "request", "input_hash", "generation", "bound_at", "load_id", "born", "cached", "askers"
DEFAULTS = {"load_id": (2, "0"), "born": (3, "0"), "cached": (4, "NULL"), "askers": (4, "NULL")}
"""The format that brought each column, and its value before that."""


class Awaited(Struct, frozen=True):
    """The old store may lack keys, so unknown ones are refused for now."""

    for_s: float = 0
    """After this long every key that was lost has expired. 0 if none can have been."""
    returned: frozenset[str] = frozenset()
    """The gateways that have sent their logs of keys since."""


def _version(old: Tables) -> int:
    """0 if there are no keys' tables."""
    if not old.has_table("keys"):
        return 0
    version = 1
    if old.has_table("keys_format"):
        [(version,)] = old.execute("SELECT MAX(version) FROM keys_format")
    if version is None or not (old.path or old.has_table("keys_pkey")):
        raise StoreError("the table `keys` is incomplete; let the restore finish")
    if version > 4:
        raise RingserveError(f"the old keys have format {version}, which no release wrote")
    return version


def doubt_s(old: Tables, history: History) -> float:
    """No mark vouches for a store that is missing, or from before format 3."""
    if _version(old) < 3:
        return RETENTION_S
    sql = "SELECT sure, recovered_at, recovered_until FROM keys_clock"
    sure, recovered_at, until = max(old.execute(sql))
    if history.recoveries and recovered_at != history.recovered_at:
        return RETENTION_S
    return float(min(max(0, until - sure), RETENTION_S))


def payloads(old: Tables, history: History, for_s: float) -> Iterator[bytes]:
    rows: Iterator[tuple[Any, ...]] = iter(())
    if version := _version(old):
        absent = {name: value for name, (since, value) in DEFAULTS.items() if version < since}
        rows = old.rows(f"SELECT {', '.join(absent.get(name, name) for name in COLUMNS)} FROM keys")
    while True:
        some = islice(rows, BATCH_KEYS)
        keys = [(*row, askers and msgspec.msgpack.decode(askers), 0) for *row, askers in some]
        yield msgspec.msgpack.encode((1, 0, history.recovered_at, for_s, keys))
        if len(keys) < BATCH_KEYS:
            return
