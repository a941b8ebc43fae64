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
"""An empty table that stands for that file, so that all of a shared store's loaders know."""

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


def is_restored(own: Copy) -> bool:
    with own.transaction():
        return own.database.has_table(RESTORED)


def end_restore(own: Copy) -> None:
    """Once a term has begun, the log has caught up or shows that it could not."""
    with own.transaction(0):
        own.database.execute(f"DROP TABLE IF EXISTS {RESTORED}")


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
            own.database.execute(f"CREATE TABLE IF NOT EXISTS {RESTORED} ()")
    log.warning("the store now has the log of the backup in %s", backup.database.path)


def _page(backup: Copy, after: int, upto: int) -> list[Row]:
    """The store's transaction must not take the backup's damage for its own."""
    try:
        return backup.page(after, upto)
    except (DamagedError, sqlite3.Error, UnicodeDecodeError) as error:
        raise StoreError(f"it is damaged: {error}") from None
