"""The store of idempotency keys and the gateways' logs of them, in formats 1 and 2.

Those keys have no birth, and the keys of format 1 have no load id. Each reads as 0.
"""

import struct

from ringserve.protocol.control import Bound
from ringserve.system.sql import Database

LOG_ENTRIES = {".v1": struct.Struct("<16s16sQd?"), ".v2": struct.Struct("<16s16sQd?Q")}
"""By the suffix of the file."""


def logged_key(
    request: bytes, input_hash: bytes, generation: int, at: float, _new: bool, load_id: int = 0
) -> Bound:
    return Bound(0, input_hash, generation, request, at, load_id)


def upgrade_store(database: Database, version: int, unix_time: float) -> None:
    """Bring the tables to format 3, inside the caller's transaction. No key is rewritten."""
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
        "DELETE FROM keys_format",
        "INSERT INTO keys_format VALUES (3)",
    ):
        database.execute(statement)
