from ringserve.backends.interface import Array
from ringserve.rows import Table

def add(
    table: Table,
    left_out: int,
    header: memoryview,
    seats: Array,
    entries: Array,
    spare: list[int],
    serial: int,
    /,
) -> tuple[int, int]:
    """Record the rows that have none of the flags `left_out`, until one finds no `spare` entry.

    Return how many rows were passed, and the newest session's serial number.
    """

def await_copy(header: memoryview, given_up: int, most_s: float, /) -> int:
    """Wait until the copy has all rows, unless it still lacks some that an earlier wait was for.

    Return the next call's `given_up`.
    """

def copy(header: memoryview, entries: Array, copies: Array, file: int, idle_s: float, /) -> bool:
    """Keep `copies` and the file up to date, after each `add` and at least every `idle_s`.

    It ends once the record outgrows an array, after `stop_copying`, or with an `idle_s` of 0
    after one pass. Return whether the file has all of `copies`.
    """

def stop_copying(header: memoryview, /) -> None: ...
