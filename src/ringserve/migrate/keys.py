"""Turns the old store of idempotency keys, in formats 1 to 4, into batches of format 1.

Every key gets a whole new day. Keys before format 4 have no cached count, those before format 3 no
birth, and those of format 1 no load id.
"""

import math
from collections.abc import Iterator
from itertools import islice
from typing import Any

import msgspec
from msgspec import Struct

from ringserve.migrate.history import History
from ringserve.migrate.tables import Tables
from ringserve.system.errors import RingserveError
from ringserve.system.sql import StoreError

DAY_S = 24 * 3600
BATCH_KEYS = 10_000
COLUMNS = "request", "input_hash", "generation", "bound_at", "load_id", "born", "cached", "askers"
DEFAULTS = {"load_id": (2, "0"), "born": (3, "0"), "cached": (4, "NULL"), "askers": (4, "NULL")}
"""The format that brought each column, and its value before that."""


class Awaited(Struct, frozen=True):
    """The nodes' key logs that the old store was waiting for. A host is `host NAME`."""

    for_s: float = 0
    """After this long every key that was lost has expired. 0 if no log is wanted."""
    named: frozenset[str] | None = None
    """Those that a recovery had named. None stands for every gateway."""
    returned: frozenset[str] = frozenset()
    begun_before: float = math.inf
    """A log that was begun in this term or later is on a new disk."""

    @property
    def doubt_s(self) -> float:
        return 0 if self.named is not None and self.named <= self.returned else self.for_s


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


def awaited(old: Tables, history: History) -> Awaited:
    """No mark vouches for a store that is missing, or from before format 3."""
    for_s, returned = float(DAY_S), frozenset[str]()
    if _version(old) >= 3:
        sql = "SELECT sure, recovered_at, recovered_until FROM keys_clock"
        sure, recovered_at, until = max(old.execute(sql))
        if not history.recoveries or recovered_at == history.recovered_at:
            for_s = min(max(0, until - sure), DAY_S)
            returned = frozenset(name for (name,) in old.execute("SELECT * FROM keys_returned"))
    recent = [each for each in history.recoveries if each.at > history.recovered_at - DAY_S]
    if not recent:
        return Awaited(for_s, None, returned)
    named = {name for each in recent for name in each.gateways}
    dropped = {name for each in recent for name in each.dropped_gateways}
    hosts = {f"host {name}" for each in recent for name in each.agents}
    is_log_lost = dropped - returned or any(f"forgotten {name}" in returned for name in named)
    if is_log_lost and len(hosts - returned) >= min(2, len(hosts)):  # Two hosts had each key.
        named |= hosts
    return Awaited(for_s, frozenset(named), returned, history.terms[0].term)


def payloads(old: Tables, history: History, doubt_s: float) -> Iterator[bytes]:
    rows: Iterator[tuple[Any, ...]] = iter(())
    if version := _version(old):
        absent = {name: value for name, (since, value) in DEFAULTS.items() if version < since}
        rows = old.rows(f"SELECT {', '.join(absent.get(name, name) for name in COLUMNS)} FROM keys")
    while True:
        some = islice(rows, BATCH_KEYS)
        keys = [(*row, askers and msgspec.msgpack.decode(askers), 0) for *row, askers in some]
        yield msgspec.msgpack.encode((1, 0, history.recovered_at, doubt_s, keys))
        if len(keys) < BATCH_KEYS:
            return
