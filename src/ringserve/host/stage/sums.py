"""A batch's checksums, which cover it from the process that wrote it to the stage that reads it.

So they cover the shared memory of both hosts, and all that lies between. They travel in the table.
The head's agent sums the table and the attachment once, and each stage sums the rows it writes.
"""

from ringserve.host.stage._sums import carried, carry, of_rows, stamp_table, table_is_sound
from ringserve.rows import Rows, Table

__all__ = [
    "carried",
    "carry",
    "is_sound",
    "of_rows",
    "rows_are_sound",
    "stamp_table",
    "table_is_sound",
]


def rows_are_sound(table: Table, rows: Rows) -> bool:
    return of_rows(rows, len(table)) == carried(table)


def is_sound(table: Table, attachment: bytes, rows: Rows) -> bool:
    """Whether a batch is as the last stage to run it left it."""
    return table_is_sound(table, attachment) and rows_are_sound(table, rows)
