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
from ringserve.protocol.operator import Event, LoaderToOperator, Progress, Unload, Unloaded
from ringserve.protocol.redial import dial_loader
from ringserve.system.worker import Worker

AGAIN_S = 1.0
_REPLY: Decoder[LoaderToOperator] = Decoder(LoaderToOperator)

log = logging.getLogger(__name__)


def due(pending: list[Event]) -> dict[Event, Unload]:
    return {e: Unload(n, True, by=e.by, reason=e.reason) for e in pending if (n := e.generation)}


def confirms(reply: LoaderToOperator) -> bool:
    return isinstance(reply, Unloaded) and reply.has_copy


async def hand_over(identity: Identity, folder: Path, files: Worker) -> NoReturn:
    """Run it only while this loader stands by, since a leader writes the same file."""
    pending = await files.call(partial(stored.read_pending, folder))
    while True:
        for event, unload in due(pending).items():
            with suppress(LinkError, OSError):
                if confirms(await _ask(identity, unload)):
                    log.info("the leader has an unload", extra={"generation": event.generation})
                    pending = [each for each in pending if each != event]
                    await files.call(partial(stored.write_pending, folder, pending))
        await asyncio.sleep(AGAIN_S)


async def _ask(identity: Identity, request: Unload) -> LoaderToOperator:
    link = await dial_loader(identity, "operator")
    try:
        link.send(request)
        while isinstance(reply := await link.receive(_REPLY, SILENT_S), Progress):
            pass
    finally:
        link.abort()
    return reply
