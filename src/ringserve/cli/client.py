"""The operator's link to the loader.

Every request is safe to repeat, so a lost link is dialled again and the request resent. A change
that may have reached a loader is always seen through, since its outcome would be unknown otherwise.
"""

import asyncio
import getpass
import os
import secrets
import socket
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from ringserve.cli.terminal import duration, say, size
from ringserve.protocol.cluster import Cluster
from ringserve.protocol.control import SILENT_S
from ringserve.protocol.handshake import Identity, LinkError
from ringserve.protocol.link import REDIAL_S, Link
from ringserve.protocol.operator import (
    Change,
    Failure,
    LoaderToOperator,
    LoadProgress,
    OperatorToLoader,
    Progress,
    Saved,
    Status,
)
from ringserve.protocol.redial import dial_loader
from ringserve.system import clock
from ringserve.system.errors import RingserveError
from ringserve.system.files import write_durably

PATIENCE_S = 6.0
"""How long a command that does not wait gives the loader: enough for a standby to take over."""
QUIET_S = 1.0
"""A shorter wait is not worth a mention."""
PROGRESS_GAP_S = 2.0
REPEAT_S = 8.0
"""A load's figures are told again this much later, even if it waits for the same thing."""
INCURABLE = ("wire version", "another cluster", "credential", "certificate")
"""Words of the handshake's refusals that no amount of waiting will change."""

T = TypeVar("T")
_DECODER = msgspec.msgpack.Decoder(LoaderToOperator)


class RefusedError(RingserveError):
    """The loader has answered with a failure."""

    def __init__(self, failure: Failure) -> None:
        super().__init__(failure.message)
        self.restores = failure.restores


class NoLoaderError(RingserveError):
    """No loader answered in time."""


def whoami() -> str:
    try:
        user = os.environ.get("SUDO_USER") or getpass.getuser()
    except (KeyError, OSError):
        user = f"uid {os.getuid()}"
    return f"{user}@{socket.gethostname()}"


def how_far(progress: LoadProgress) -> str:
    words = [f"{progress.phase} {progress.fraction:.0%}"]
    if progress.total_bytes:
        words.append(f"{size(progress.done_bytes)} of {size(progress.total_bytes)}")
    if progress.left_s is not None:
        words.append(f"about {duration(progress.left_s)} left")
    return f"after {duration(progress.elapsed_s)}: {', '.join(words)}"


def _explained(cause: str) -> str:
    # In TLS 1.3 the dialler finishes first, so all that it sees of a refusal is the link closing.
    if cause.startswith("the link closed"):
        return "the loader hung up on seeing the operator's credential, which may be rotated out"
    return cause


class Client:
    def __init__(self, folder: Path, *, patient: bool = False, quiet_s: float = QUIET_S) -> None:
        """A patient client waits for a loader for as long as it takes, and says so."""
        self.cluster = Cluster(folder)
        self.cluster.tls("operator", server=False)
        self._identity = Identity(self.cluster, "operator", whoami())
        self._patient = patient
        self._told = ""
        self._tell_at = clock.now() + quiet_s
        self._highest = self.cluster.folder / "highest-generation"

    @property
    def highest_generation(self) -> int:
        """The highest that this folder has seen. It outlives a journal that is lost or restored."""
        try:
            return int(self._highest.read_text())
        except (OSError, ValueError):
            return 0

    def call(self, request: OperatorToLoader, answer: type[T]) -> T:
        try:
            return asyncio.run(self.ask(request, answer))
        except asyncio.CancelledError:
            # asyncio forgets a Ctrl-C that comes just as it starts, but still cancels the task.
            raise KeyboardInterrupt from None

    async def ask(self, request: OperatorToLoader, answer: type[T]) -> T:
        give_up_at = clock.now() + PATIENCE_S
        if isinstance(request, Change):
            request = msgspec.structs.replace(request, change_id=1 + secrets.randbelow(2**63 - 1))
        while True:
            link = await self.connect(give_up_at)
            self._patient |= isinstance(request, Change)
            try:
                link.send(request)
                while isinstance(reply := await link.receive(_DECODER, SILENT_S), Progress):
                    self._report(reply.text, reply.load)
                break
            except LinkError as error:
                if not self._patient and clock.now() >= give_up_at:
                    raise NoLoaderError(f"no loader answers: {error}") from error
                self._report(f"waiting for a loader: {error}")
            finally:
                link.abort()
            await asyncio.sleep(REDIAL_S)
            if self._patient:
                give_up_at = clock.now() + PATIENCE_S
        if isinstance(reply, Failure):
            raise RefusedError(reply)
        if isinstance(reply, Saved | Status):
            self._note(reply.generation if isinstance(reply, Saved) else reply.highest_generation)
        if not isinstance(reply, answer):
            raise RingserveError(f"the loader gave an unexpected answer: {type(reply).__name__}")
        return reply

    async def connect(self, give_up_at: float) -> Link:
        causes: set[str] = set()
        dialling = asyncio.create_task(dial_loader(self._identity, "operator", causes.add))
        why = f"no answer from {', '.join(self.cluster.settings.loaders)}"
        try:
            while not (await asyncio.wait([dialling], timeout=QUIET_S))[0]:
                why = "; ".join(sorted(set(map(_explained, causes)))) or why
                incurable = causes and any(word in why.lower() for word in INCURABLE)
                causes.clear()
                if self._patient and not incurable:
                    give_up_at = clock.now() + PATIENCE_S
                    self._report(f"waiting for a loader: {why}")
                elif clock.now() >= give_up_at:
                    raise NoLoaderError(f"no loader answers: {why}")
            return dialling.result()
        finally:
            dialling.cancel()

    def _report(self, text: str, load: LoadProgress | None = None) -> None:
        is_news = text != self._told or (load and clock.now() >= self._tell_at + REPEAT_S)
        if text and is_news and clock.now() >= self._tell_at:
            self._told = text
            self._tell_at = clock.now() + PROGRESS_GAP_S
            say(f"{how_far(load)}; {text}" if load else text)

    def _note(self, generation: int) -> None:
        if generation > self.highest_generation:
            with suppress(OSError):
                write_durably(self._highest, b"%d\n" % generation)
