"""Hands out the numbers of blocks, or of seats.

Low numbers go first, since stages touch their memory only as far as it is used. Some numbers may
belong to another head for a time (see `handover`), or have no memory (see `quota`).
"""

import numpy as np
import numpy.typing as npt

Numbers = npt.NDArray[np.intp]


class Pool:
    def __init__(self, first: int, end: int) -> None:
        self.size = end - first
        """How many numbers are this head's, free or not."""
        self._first = first
        self._never_used = first
        self._end = end
        self._free: list[int] = []
        self.withheld: set[int] = set()
        """The numbers that a draining placement's head may still use."""
        self.released: Numbers = np.zeros(0, np.intp)
        """Those whose memory has been given up, the lowest first."""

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

    def avoid(self, taken: set[int]) -> None:
        """Leave alone what an older head keeps. It is called once, before any `take`."""
        self.withheld = {number for number in taken if self._first <= number < self._end}
        self.size -= len(self.withheld)
        self._never_used = max(self.withheld, default=self._first - 1) + 1
        self._free = sorted(set(range(self._first, self._never_used)) - taken, reverse=True)

    def inherit(self, numbers: set[int]) -> None:
        """Take what the older head has let go of."""
        released = numbers & self.withheld
        self.withheld -= released
        self._free += sorted(released, reverse=True)
        self.size += len(released)

    def keep_only(self, count: int) -> tuple[Numbers, range]:
        """Give away for good all free numbers but `count`. Return them, and any that it lacked.

        Those that were never used come as a range, since they may be many millions.
        """
        lacked = np.array(list(self.withheld), np.intp), self.released
        self.withheld, self.released = set(), self.released[:0]
        listed, unused = self._remove(max(0, self.free - count))
        return np.concatenate((listed, *lacked)), unused

    def release(self, count: int) -> None:
        """Set aside so many free numbers."""
        listed, unused = self._remove(count)
        numbers = self.released, listed, np.arange(unused.start, unused.stop)
        self.released = np.sort(np.concatenate(numbers), kind="stable")

    def regain(self, count: int) -> None:
        """Make the lowest `count` released numbers free again."""
        self._free[:0] = self.released[:count][::-1].tolist()
        self.released = self.released[count:].copy()
        self.size += count

    def _remove(self, excess: int) -> tuple[Numbers, range]:
        unused = min(excess, self._end - self._never_used)
        listed = self._free[: excess - unused]
        del self._free[: excess - unused]
        self._end -= unused
        self.size -= excess
        return np.array(listed, np.intp), range(self._end, self._end + unused)
