from ringserve.rows import Rows, Table

def stamp_table(table: Table | memoryview, attachment: bytes, /) -> None:
    """Put the checksum of both into the table."""

def table_is_sound(table: Table | memoryview, attachment: bytes | memoryview, /) -> bool: ...
def of_rows(rows: Rows | memoryview, count: int, /) -> bytes:
    """Each row's checksum, in 4 bytes. Other threads run meanwhile."""

def carried(table: Table | memoryview, /) -> bytes:
    """The rows' checksums that the table holds."""

def carry(table: Table, sums: bytes, /) -> None:
    """Put the rows' checksums into the table."""
