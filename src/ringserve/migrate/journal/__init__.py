"""Brings a journal in formats 1 to 5 into today's.

The old entries stay in the table `old_journal`, which nothing reads again.
"""

import msgspec
from xxhash import xxh3_64_digest

from ringserve.loader.checksums import encode_entry
from ringserve.loader.records import Entry
from ringserve.migrate.journal import records, today
from ringserve.migrate.journal.fold import State
from ringserve.system.sql import Database

_ENTRY = msgspec.msgpack.Decoder(records.Entry)


class Import:
    def __init__(self) -> None:
        self.state = State()

    def read(self, data: bytes) -> None:
        """Take the next entry. A damaged one raises what it would in today's journal."""
        entry = _ENTRY.decode(data)
        if entry.checksum and entry.checksum != xxh3_64_digest(data[: -len(entry.checksum)]):
            raise msgspec.DecodeError("its checksum is wrong")
        self.state.apply(entry)

    def entries(self, unix_time: float) -> list[Entry]:
        """They end at the old journal's last number, so that a node which has seen a later one
        shows that the store was put back."""
        news = [*today.imported(self.state, unix_time), *today.halt(self.state, unix_time)]
        first = max(1, self.state.sequence - len(news) + 1)
        return [Entry(number, unix_time, record) for number, record in enumerate(news, first)]

    def replace(self, database: Database, new_table: str, term: int, unix_time: float) -> None:
        """Call it in the transaction that raises the format, once every entry has been read."""
        database.execute("DROP TABLE IF EXISTS old_journal")  # An old dump is imported again.
        database.execute("ALTER TABLE journal RENAME TO old_journal")
        database.execute(new_table)
        database.execute("DELETE FROM snapshots")
        rows = [(entry.sequence, term, encode_entry(entry)) for entry in self.entries(unix_time)]
        database.execute_many("INSERT INTO journal VALUES (?, ?, ?)", rows)
