"""Notices, from a host's reports, that the host or the ledger has forgotten something. Pure."""

from collections.abc import Collection

from msgspec import Struct

from ringserve.protocol.usage import Report

LOST_RECORDS = "lost power or its disk, or came back with an old copy"
LOST_LEDGER = "had reported rows that the ledger has since lost"
LOST_OUTCOMES = "had reported requests that the ledger has since lost"
"""Of a gateway, which reveals an old ledger even if the hosts are away or have forgotten too."""
NEW_LEDGER = "the ledger was lost, and began again empty"
DROPPED = "had no room to record some sessions"
EXPIRED = "reported sessions after their details had expired"

RETENTION_S = 7 * 86_400
"""How long details are kept. A resend is booked to when its request first began, so a loss may
touch requests that began this long before it."""
INCARNATIONS = 8


class Host(Struct):
    """What the ledger remembers of one host."""

    disk: int | None = None
    number: int = 0
    caught_up_at: float = 0
    incarnations: list[int] = []
    """The latest, newest first."""
    owes_since: float = 0
    """When a ring was known to have served on it, if it had not reported by then."""
    others: dict[int, int] = {}
    """The last number from each other disk that has reported under this name."""
    replaced: list[int] = []
    """The incarnations that another disk has taken over from. They may still run."""
    replaced_at: float = 0

    def hear(
        self, incarnation: int, report: Report, now: float, linked: Collection[int] = ()
    ) -> list[str]:
        """Return the losses that this report reveals. `linked`: all that use the name now."""
        same_disk = report.disk == self.disk
        if same_disk and incarnation in self.incarnations[1:]:
            return []  # A late message from a dead agent says nothing about the disk of today.
        if not (same_disk or report.held) and any(each in linked for each in self.incarnations[:1]):
            self._note(
                report.disk, report.number
            )  # It was started by mistake, and has run nothing.
            return []
        known = self.others.pop(report.disk, None)
        # Safeguard: a ledger that forgot is noticed
        losses = [LOST_LEDGER] if report.confirmed > (known or self.number) else []
        if same_disk and self.incarnations[:1] == [incarnation]:
            self.number = max(self.number, report.number)
        else:
            if self._has_lost(report, now):
                losses.append(LOST_RECORDS)
                self.replaced, self.replaced_at = self.incarnations[:1] + self.replaced, now
            if self.disk is not None and not same_disk:
                self._note(self.disk, self.number)
            self.replaced = _without(incarnation, self.replaced)
            self.incarnations = [incarnation, *_without(incarnation, self.incarnations)]
            self.disk, self.number = report.disk, max(report.number, known or 0)
        if not report.more:
            self.caught_up_at = now
        return losses

    def _has_lost(self, report: Report, now: float) -> bool:
        if self.disk is None:  # A disk that is younger than its ring's service is not the first.
            # Safeguard: a disk that is younger than its ring is noticed
            return 0 < self.owes_since < now - (report.clock - report.born)
        # Safeguard: another disk is noticed
        # Safeguard: an old disk is noticed
        return report.disk != self.disk or report.number <= self.number

    def _note(self, disk: int, number: int) -> None:
        self.others = dict([*self.others.items(), (disk, number)][-INCARNATIONS:])


def _without(incarnation: int, incarnations: list[int]) -> list[int]:
    return [each for each in incarnations if each != incarnation][:INCARNATIONS]
