"""The ledger's stream of the log, in memory."""

from ringserve.log.records import Record
from ringserve.proof.simulator.ledger_store import InMemory
from ringserve.system.sql import Database
from ringserve.usage.history import History


class UsageStream:
    def __init__(self, records: list[Record] | None = None) -> None:
        self.records = list(records or ())

    def read(self, after: int) -> list[Record]:
        return [record for record in self.records if record.index > after][:2]

    def append(self, payload: bytes, release: int = 0) -> Record:
        last = self.records[-1] if self.records else Record()
        self.records = [record for record in self.records if record.index >= release]
        self.records.append(last.followed_by(1, "usage", payload))
        return self.records[-1]

    def save(self, db: Database) -> None:
        history = History(db, self.read)
        if draft := history.draft():
            parts = [self.append(*part) for part in draft.parts()]
            history.confirm(draft, parts[0].index, parts[-1].index, parts[-1].digest)

    def new_leader(self, image: bytes = b"") -> InMemory:
        """Return its cache, which was empty or this image, once that has caught up."""
        db = InMemory(image)
        while History(db, self.read).follow():
            pass
        return db
