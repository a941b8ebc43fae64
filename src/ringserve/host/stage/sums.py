"""A batch's checksum, which covers it from the process that wrote it to the stage that reads it.

So it covers the shared memory of both hosts, and all that lies between. It travels in the unused
bits of the first row's flags.
"""

from xxhash import xxh3_64_intdigest

from ringserve.rows import ENTRY, Rows

assert ENTRY.fields
_FLAGS_AT = ENTRY.fields["flags"][1]
_SUM = slice(_FLAGS_AT + 1, _FLAGS_AT + 4)
_BLANK = bytes(3)


class Summed:
    """A batch's table and attachment as they were when this was made, which takes the sum out."""

    def __init__(self, table: memoryview, attachment: bytes) -> None:
        self._table = table.cast("B")
        self._found = bytes(self._table[_SUM])
        self._table[_SUM] = _BLANK
        self._seed = xxh3_64_intdigest(attachment, xxh3_64_intdigest(self._table))

    def came_with(self, rows: Rows | None) -> bool:
        """A batch has no rows before its first stage."""
        return self._found == self._sum(rows)

    def goes_with(self, rows: Rows | None) -> None:
        self._table[_SUM] = self._sum(rows)

    def _sum(self, rows: Rows | None) -> bytes:
        whole = self._seed if rows is None else xxh3_64_intdigest(rows.data, self._seed)
        return whole.to_bytes(8, "little")[: len(_BLANK)]
