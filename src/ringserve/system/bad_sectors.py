"""A failed read may pass, as when a disk's cable or controller is reset. A bad sector does not."""

from ringserve.system import clock

RUN_GAP_S = 120.0
"""Failures that are further apart are not of one run."""


class FailedReads:
    def __init__(self, for_s: float) -> None:
        self._for_s = for_s
        self._run: tuple[float, float] | None = None
        """When the present run of failures began, and its last one."""

    def have_lasted(self) -> bool:
        """Call it for each failure."""
        now = clock.now()
        began, last = self._run or (now, now)
        self._run = began if now - last <= RUN_GAP_S else now, now
        return now - self._run[0] >= self._for_s

    def passed(self) -> None:
        self._run = None
