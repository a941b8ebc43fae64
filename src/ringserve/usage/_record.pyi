from ringserve.backends.interface import Array
from ringserve.rows import Table

def add(
    table: Table,
    left_out: int,
    seats: Array,
    entries: Array,
    spare: list[int],
    serial: int,
    /,
) -> tuple[int, int]:
    """Record the rows that have none of the flags `left_out`, until one finds no `spare` entry.

    Return how many rows were passed, and the newest session's serial number.
    """
