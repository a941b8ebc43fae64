"""A standby passes the unloads that it once took beside the log to whichever loader leads."""

import asyncio
import logging
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NoReturn

from msgspec.msgpack import Decoder

from ringserve.loader.journal import stored
from ringserve.protocol.control import SILENT_S
from ringserve.protocol.handshake import Identity, LinkError
from ringserve.protocol.operator import LoaderToOperator, Progress, Unload, Unloaded
from ringserve.protocol.redial import dial_loader
from ringserve.system.worker import Worker

AGAIN_S = 1.0
_REPLY: Decoder[LoaderToOperator] = Decoder(LoaderToOperator)

log = logging.getLogger(__name__)


async def hand_over(identity: Identity, folder: Path, files: Worker) -> NoReturn:
    """Run it only while this loader stands by, since a leader writes the same file."""
    pending = await files.call(partial(stored.read_pending, folder))
    while unloads := [(event, event.generation) for event in pending if event.generation]:
        for event, generation in unloads:
            with suppress(LinkError, OSError):
                if await _confirmed(identity, Unload(generation, by=event.by, reason=event.reason)):
                    log.info("the leader has confirmed an unload", extra={"generation": generation})
                    pending = [each for each in pending if each != event]
                    await files.call(partial(stored.write_pending, folder, pending))
        await asyncio.sleep(AGAIN_S)
    while True:
        await asyncio.Future()


async def _confirmed(identity: Identity, request: Unload) -> bool:
    link = await dial_loader(identity, "operator")
    try:
        link.send(request)
        while isinstance(reply := await link.receive(_REPLY, SILENT_S), Progress):
            pass
    finally:
        link.abort()
    return isinstance(reply, Unloaded) and reply.has_copy
