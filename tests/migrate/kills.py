"""Ends a conversion at a chosen point."""

import os
from itertools import count

from ringserve.migrate import tables
from ringserve.system.sql import Database

KILLED = 9


def dies_at_point(number, work):
    """Run `work` in a process that ends at once at that point. Return whether it got there.

    The points are before and after each write to the log, and each commit to the old store.
    """
    if not (pid := os.fork()):
        points = count()

        def fatal(real):
            def execute(self, sql, *args):
                is_write = sql.startswith(("UPDATE", "CREATE TABLE log_rows"))
                self.has_written = getattr(self, "has_written", False) or is_write
                is_point = is_write or (sql == "COMMIT" and self.has_written)
                self.has_written &= sql != "COMMIT"
                if is_point and next(points) == number:
                    os._exit(KILLED)
                rows = real(self, sql, *args)
                return os._exit(KILLED) if is_point and next(points) == number else rows

            return execute

        try:
            Database.execute = fatal(Database.execute)
            work()
            os._exit(0)
        finally:
            os._exit(1)
    status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    assert status in (0, KILLED)
    return status == KILLED


def old_format(location):
    with tables.opened(location) as old:
        return old.journal.execute("SELECT format FROM leader")[0][0]
