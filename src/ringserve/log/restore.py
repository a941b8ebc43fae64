"""Takes a backup in a loader's state folder into a store that keeps its log elsewhere."""

import logging
import sqlite3
from contextlib import closing
from pathlib import Path

from ringserve.log.copy import Copy
from ringserve.log.errors import DamagedError, StoreError
from ringserve.log.records import Row

BACKUP = "backup.json"
"""A backup has this file. It goes once that copy of the log has caught up, or was halted."""
RESTORED = "log_restored"
"""The table of restored backups' last terms. It tells the loaders that lack that file."""

log = logging.getLogger(__name__)


def take_backup(folder: Path, own: Copy) -> None:
    """Put the backup's log in place of `own`, in one transaction, if it is the later. It blocks.

    `own` is then an old disk like any other, so a start still prefers a holder's later copy.
    """
    if not (folder / BACKUP).exists():
        return
    with closing(Copy(folder, own.cluster_id)) as backup:
        try:
            _take_if_later(backup, own)
        except StoreError as error:
            raise StoreError(
                f"the backup in {folder} cannot be restored ({error}); to go on without it, "
                f"remove {BACKUP}"
            ) from error


def restored_terms(own: Copy) -> set[int]:
    with own.transaction():
        has_any = own.database.has_table(RESTORED)
        rows = own.database.execute(f"SELECT term FROM {RESTORED}") if has_any else []
    return {term for (term,) in rows}


def _take_if_later(backup: Copy, own: Copy) -> None:
    theirs, ours = backup.outline(), own.outline()
    if theirs.rank <= ours.rank:
        return
    with backup.transaction():
        extent = backup.extent()
        with own.transaction(0):
            if own.extent().last != ours.last:
                raise StoreError("another loader has written to the store meanwhile")
            after = 0
            while rows := _page(backup, after, extent.last):
                own.write(extent, after, rows)
                after = rows[-1].index
            own.database.execute(f"CREATE TABLE IF NOT EXISTS {RESTORED} (term BIGINT)")
            own.database.execute(f"INSERT INTO {RESTORED} VALUES (?)", (theirs.own[-1].term,))
    log.warning("the store now has the log of the backup in %s", backup.database.path)


def _page(backup: Copy, after: int, upto: int) -> list[Row]:
    """The store's transaction must not take the backup's damage for its own."""
    try:
        return backup.page(after, upto)
    except (DamagedError, sqlite3.Error, UnicodeDecodeError) as error:
        raise StoreError(f"it is damaged: {error}") from None
