"""A loader that does not lead keeps the nodes that dial it on the line.

Nodes dial a standby because the leader has gone. So their handshakes are done while it waits for
the lead, and each node makes one, however long that takes.
"""

import asyncio

from ringserve.protocol.handshake import HANDSHAKE_S, Hello
from ringserve.system.waits import wait_at_most

WAIT_S = HANDSHAKE_S / 3
"""After each such wait the node is told why, so that it does not give up."""


class WaitingRoom:
    def __init__(self) -> None:
        self._leads = asyncio.Event()

    def follow(self, *, leads: bool) -> None:
        self._leads.set() if leads else self._leads.clear()

    async def hold(self, peer: Hello) -> bool:
        """Return whether to go on holding. An operator is told at once why nobody leads."""
        if peer.role == "operator":
            return False
        await wait_at_most(WAIT_S, self._leads)
        return not self._leads.is_set()
