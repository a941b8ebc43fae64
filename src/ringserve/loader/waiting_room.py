"""A loader that does not lead keeps the nodes that dial it waiting, before it turns them away.

Nodes dial a standby because the leader has gone. So their handshakes are done while it waits for
the lead, and each node makes one, however quickly it would dial again.
"""

import asyncio
from contextlib import suppress

from ringserve.protocol.handshake import HANDSHAKE_S, Hello

WAIT_S = HANDSHAKE_S / 2


class WaitingRoom:
    def __init__(self) -> None:
        self._leads = asyncio.Event()

    def follow(self, *, leads: bool) -> None:
        self._leads.set() if leads else self._leads.clear()

    async def hold(self, peer: Hello) -> None:
        """An operator is told at once why there is no leader."""
        if peer.role != "operator" and not self._leads.is_set():
            with suppress(TimeoutError):
                async with asyncio.timeout(WAIT_S):
                    await self._leads.wait()
