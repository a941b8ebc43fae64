"""Hands out the numbers of blocks, or of seats.

Low numbers go first, since stages touch their memory only as far as it is used. Some numbers may
belong to another head for a time (see `handover`).
"""


class Pool:
    def __init__(self, first: int, end: int) -> None:
        self.size = end - first
        """How many numbers are this head's, free or not."""
        self._first = first
        self._never_used = first
        self._end = end
        self._free: list[int] = []
        self._withheld: set[int] | None = None
        """Those that an older head may still use. None until that is known."""

    @property
    def free(self) -> int:
        return len(self._free) + self._end - self._never_used

    def take(self) -> int:
        if self._free:
            return self._free.pop()
        self._never_used += 1
        return self._never_used - 1

    def give_back(self, numbers: list[int]) -> None:
        self._free += numbers

    def take_these(self, numbers: set[int]) -> None:
        """Take numbers that are all free."""
        end = max(self._never_used, max(numbers, default=0) + 1)
        self._free = sorted({*self._free, *range(self._never_used, end)} - numbers, reverse=True)
        self._never_used = end

    @property
    def withheld(self) -> set[int]:
        return self._withheld or set()

    def avoid(self, taken: set[int]) -> None:
        """Leave alone what an older head keeps. The first call comes before any `take`."""
        if self._withheld is None:
            self._withheld = {number for number in taken if self._first <= number < self._end}
            self.size -= len(self._withheld)
            self._never_used = max(self._withheld, default=self._first - 1) + 1
            # Safeguard: a new head uses nothing that the old one keeps
            self._free = sorted(set(range(self._first, self._never_used)) - taken, reverse=True)
        elif released := self._withheld - taken:
            self._withheld -= released
            self._free += sorted(released, reverse=True)
            self.size += len(released)

    def keep_only(self, count: int) -> list[int]:
        """Give away for good all free numbers but `count`, and return those that stay."""
        others = self.size - self.free
        self._free = [self.take() for _ in range(min(count, self.free))]
        self._never_used = self._end
        self._withheld = set()
        self.size = others + len(self._free)
        return self._free
