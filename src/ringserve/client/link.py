"""An operator's link to the leading loader, and to its ledger.

Every request is safe to repeat, so a lost link is dialled again and the request resent. A change
that may have reached a loader is always seen through, since its outcome would be unknown otherwise.
"""

import asyncio
import getpass
import os
import secrets
import socket
from contextlib import suppress
from typing import TypeVar

import msgspec

from ringserve.backends.interface import Pin
from ringserve.backends.inventory import Inventory
from ringserve.protocol import usage
from ringserve.protocol.control import SILENT_S
from ringserve.protocol.handshake import Identity, LinkError, Purpose
from ringserve.protocol.link import REDIAL_S, Link
from ringserve.protocol.operator import (
    NO_LOADER,
    Change,
    Failure,
    Fetched,
    GetHistory,
    GetLoad,
    History,
    LoaderToOperator,
    LoadProgress,
    OperatorToLoader,
    Progress,
    Save,
    Saved,
    Status,
)
from ringserve.protocol.plan.schema import Plan
from ringserve.protocol.redial import abandon, dial_loader
from ringserve.system import clock
from ringserve.system.errors import OptionError, RingserveError
from ringserve.system.files import write_durably

PATIENCE_S = 6.0
"""How long a link that is not `patient` waits for a loader. A standby takes over in less."""
QUIET_S = 1.0
"""A wait is reported only once it has lasted this long."""
LEDGER_TRIES = 3
INCURABLE = ("wire version", "another cluster", "credential", "certificate")
"""Words of the handshake's refusals that no amount of waiting will change."""

T = TypeVar("T")
_DECODER = msgspec.msgpack.Decoder(LoaderToOperator)
_FROM_LEDGER = msgspec.msgpack.Decoder(usage.LedgerToOperator)


class RefusedError(RingserveError):
    """The loader has answered with a failure."""

    def __init__(self, message: str, restores: int = 0) -> None:
        super().__init__(message)
        self.restores = restores


class NoLoaderError(RingserveError):
    """No loader answered in time."""


def whoami() -> str:
    try:
        user = os.environ.get("SUDO_USER") or getpass.getuser()
    except (KeyError, OSError):
        user = f"uid {os.getuid()}"
    return f"{user}@{socket.gethostname()}"


def _explained(cause: str) -> str:
    # In TLS 1.3 the dialler finishes first, so all that it sees of a refusal is the link closing.
    if cause.startswith("the link closed"):
        return "the loader hung up on seeing the operator's credential, which may be rotated out"
    return cause


class LoaderLink:
    sees_changes_through = True
    """False if its caller repeats a change under one `change_id`, perhaps at another loader."""
    is_of_one_model = False
    """Its caller may change one model, and so may not have another name take that one's place."""

    def __init__(
        self, identity: Identity, *, patient: bool = False, by: str = "", change_id: int = 0
    ) -> None:
        """A patient link waits for a loader for as long as it takes.

        A `change_id` makes its change a repeat of any other with that id.
        """
        self.identity = identity
        self.cluster = identity.cluster
        self.change_id = change_id
        self.began_at: float | None = None
        """For a link that makes one change: when that was first asked for, by `clock.now`."""
        self._by = by or identity.name
        self._patient = patient
        self._highest = self.cluster.folder / "highest-generation"

    def report(self, text: str, load: LoadProgress | None = None) -> None:
        """Told about once a second what a request waits for. It may raise to stop waiting."""

    def new_id(self) -> int:
        return self.change_id or 1 + secrets.randbelow(2**63 - 1)

    def new_save(self, plan: Plan, pin: Pin) -> Save:
        return Save(self.new_id(), plan, pin, at_least=self.highest_generation + 1)

    def last_pin(self, source: str) -> Pin | None:
        """What the cluster last loaded from this folder or URL."""
        load = self.call(GetLoad("read", source), Fetched).load
        return load.pin if load else None

    def last_read(self, source: str) -> Inventory | None:
        return (pin.inventory or None) if (pin := self.last_pin(source)) else None

    @property
    def highest_generation(self) -> int:
        """The highest generation that this cluster folder has seen. It outlives a lost journal."""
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
        began_at = clock.now() if self.began_at is None else self.began_at
        if isinstance(request, Change):
            request = msgspec.structs.replace(request, by=self._by, change_id=self.new_id())
        while True:
            link = await self.connect(give_up_at)
            self._patient |= isinstance(request, Change) and self.sees_changes_through
            if isinstance(request, Change):
                request = msgspec.structs.replace(request, age_s=clock.now() - began_at)
            try:
                link.send(request)
                while isinstance(reply := await link.receive(_DECODER, SILENT_S), Progress):
                    if reply.text.startswith(NO_LOADER):
                        await asyncio.sleep(QUIET_S)
                        raise LinkError(reply.text.removeprefix(f"{NO_LOADER}: "))
                    self.report(reply.text, reply.load)
                    give_up_at = clock.now() + PATIENCE_S
                break
            except LinkError as error:
                if not self._patient and clock.now() >= give_up_at:
                    raise NoLoaderError(f"no loader answers: {error}") from error
                self.report(f"waiting for a loader: {error}")
            finally:
                link.abort()
            await asyncio.sleep(REDIAL_S)
            if self._patient:
                give_up_at = clock.now() + PATIENCE_S
        if isinstance(reply, Failure):
            raise RefusedError(reply.message, reply.restores)
        if isinstance(reply, Saved | Status):
            self._note(reply.generation if isinstance(reply, Saved) else reply.highest_generation)
        if not isinstance(reply, answer):
            raise RingserveError(f"the loader gave an unexpected answer: {type(reply).__name__}")
        return reply

    async def connect(self, give_up_at: float, purpose: Purpose = "operator") -> Link:
        causes: set[str] = set()
        dialling = asyncio.create_task(dial_loader(self.identity, purpose, causes.add))
        why = f"no answer from {', '.join(self.cluster.settings.loaders)}"
        try:
            while not (await asyncio.wait([dialling], timeout=QUIET_S))[0]:
                why = "; ".join(sorted(set(map(_explained, causes)))) or why
                incurable = causes and any(word in why.lower() for word in INCURABLE)
                causes.clear()
                if self._patient and not incurable:
                    give_up_at = clock.now() + PATIENCE_S
                    self.report(f"waiting for a loader: {why}")
                elif clock.now() >= give_up_at:
                    raise NoLoaderError(f"no loader answers: {why}")
        except BaseException:
            abandon(dialling)
            raise
        return dialling.result()

    def call_ledger(
        self, query: usage.OperatorToLedger, most_lines: float = float("inf")
    ) -> tuple[list[usage.Line], usage.Answer]:
        return asyncio.run(ask_ledger(self.identity, query, most_lines))

    def _note(self, generation: int) -> None:
        if generation > self.highest_generation:
            with suppress(OSError):
                write_durably(self._highest, b"%d\n" % generation)


async def ask_history(link: LoaderLink) -> History:
    pages = [await link.ask(GetHistory(0), History)]
    while pages[-1].has_more:
        pages.append(await link.ask(GetHistory(pages[-1].loads[-1].generation), History))
    return History(tuple(row for page in pages for row in page.loads), pages[-1].events)


async def ask_ledger(
    identity: Identity, query: usage.OperatorToLedger, most_lines: float = float("inf")
) -> tuple[list[usage.Line], usage.Answer]:
    for _ in range(LEDGER_TRIES):
        link = await LoaderLink(identity).connect(clock.now() + PATIENCE_S, "usage")
        lines: list[usage.Line] = []
        try:
            link.send(query)
            while True:
                reply = await link.receive(_FROM_LEDGER, PATIENCE_S)
                if isinstance(reply, usage.Unanswerable):
                    raise RefusedError(reply.reason)
                if isinstance(reply, usage.Answer):
                    return lines, reply
                lines += reply.lines
                if len(lines) > most_lines:
                    raise OptionError(f"the report has over {most_lines:,} lines; ask for less")
        except LinkError as error:
            cause = error
        finally:
            link.abort()
        await asyncio.sleep(REDIAL_S)
    raise NoLoaderError(f"the ledger gave no answer: {cause}")
