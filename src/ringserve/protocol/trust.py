"""When an open link must move to new credentials, and when it must be cut."""

import ssl
from dataclasses import dataclass

from ringserve.protocol.cluster import Standing

UNTRUSTED_CHECKS = 5
"""A link is cut when it fails this many checks in a row. Its dialler has had time to renew it."""


@dataclass
class Trust:
    """What one connection was made under."""

    certificate: object
    """The other end's."""
    context: ssl.SSLContext | None = None
    """The dialler's own."""
    failed: int = 0

    def is_lost(self, standing: Standing) -> bool:
        """Count one check."""
        self.failed = 0 if standing.trusts(self.certificate) else self.failed + 1
        return self.failed >= UNTRUSTED_CHECKS

    def is_outdated(self, standing: Standing) -> bool:
        """Whether the dialler should make a new connection."""
        changed = standing.dialling is not self.context or not standing.trusts(self.certificate)
        return changed and standing.dialling is not None
