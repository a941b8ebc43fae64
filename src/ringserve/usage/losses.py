"""Notices, from a host's reports, that the host or the ledger has forgotten something. Pure."""

from msgspec import Struct

from ringserve.protocol.usage import Report

LOST_RECORDS = "lost power or its disk, or came back with an old copy"
LOST_LEDGER = "had reported rows that the ledger has since lost"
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

    def hear(self, incarnation: int, report: Report, now: float) -> list[str]:
        """Return the losses that this report reveals."""
        if incarnation in self.incarnations[1:]:
            return []  # A late message from a dead agent says nothing about the disk of today.
        losses = [LOST_LEDGER] if report.confirmed > self.number else []
        if self.incarnations[:1] == [incarnation]:
            self.number = max(self.number, report.number)
        else:
            if self.disk is not None and (report.disk != self.disk or report.number <= self.number):
                losses.append(LOST_RECORDS)
            self.incarnations = [incarnation, *self.incarnations][:INCARNATIONS]
            self.disk, self.number = report.disk, report.number
        if not report.more:
            self.caught_up_at = now
        return losses
