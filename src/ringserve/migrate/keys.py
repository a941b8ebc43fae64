"""The store of idempotency keys and the gateways' logs of them, in formats 1 to 3.

Those keys have no cached count. Before format 3 they have no birth, and in format 1 no load id.
These two read as 0.
"""

import struct
from collections.abc import Callable

from ringserve.protocol.control import Bound
from ringserve.system.sql import Database


def _logged_key(
    request: bytes, input_hash: bytes, generation: int, at: float, _new: bool, load_id: int = 0
) -> Bound:
    return Bound(0, input_hash, generation, request, at, load_id)


LOG_FORMATS: dict[str, tuple[struct.Struct, Callable[..., Bound]]] = {
    ".v1": (struct.Struct("<16s16sQd?"), _logged_key),
    ".v2": (struct.Struct("<16s16sQd?Q"), _logged_key),
    ".v3": (struct.Struct("<16sQ16sdQQ"), lambda *fields: Bound(0, *fields)),
}
"""By the suffix of the file."""


def upgrade_store(database: Database, version: int, unix_time: float) -> None:
    """Bring the tables to format 4, inside the caller's transaction. No key is rewritten."""
    if version < 3:
        _to_format_3(database, version, unix_time)
    database.execute("ALTER TABLE keys ADD COLUMN cached BIGINT")
    database.execute("ALTER TABLE keys ADD COLUMN askers BYTEA")
    database.execute("DELETE FROM keys_format")
    database.execute("INSERT INTO keys_format VALUES (4)")


def _to_format_3(database: Database, version: int, unix_time: float) -> None:
    if not database.has_table("keys_clock"):
        database.execute("CREATE TABLE keys_clock (sure DOUBLE PRECISION NOT NULL)")
        newest = "SELECT COALESCE(MAX(bound_at), ?) FROM keys"
        database.execute(f"INSERT INTO keys_clock {newest}", (unix_time,))
    if version == 1:
        database.execute("ALTER TABLE keys ADD COLUMN load_id BIGINT NOT NULL DEFAULT 0")
        database.execute("CREATE TABLE keys_format (version BIGINT NOT NULL)")
    for statement in (
        "ALTER TABLE keys ADD COLUMN born BIGINT NOT NULL DEFAULT 0",
        "ALTER TABLE keys_clock ADD COLUMN commits BIGINT NOT NULL DEFAULT 0",
        "ALTER TABLE keys_clock ADD COLUMN recovered_at DOUBLE PRECISION NOT NULL DEFAULT 0",
        "ALTER TABLE keys_clock ADD COLUMN recovered_until DOUBLE PRECISION NOT NULL DEFAULT 0",
        "CREATE TABLE keys_returned (gateway TEXT PRIMARY KEY)",
        "DROP TABLE IF EXISTS keys_owed",
    ):
        database.execute(statement)
