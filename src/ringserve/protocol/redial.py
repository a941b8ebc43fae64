"""Finding the leading loader, in a way that thousands of nodes can do at once.

- The pause between tries grows, and is random, so nodes that lost a loader together spread out.
- A node keeps a link that has gone silent while it dials the other loaders. So a loader that was
  only paused, busy or waiting for its store finds all its links as they were. A cluster's only
  address is dialled too, if other loaders may be behind it. A balancer may send that dial to
  the hung loader, so further dials follow while it has no answer.
- A handshake costs each end 3 ms. So a node's other links go where its link for control has gone.
"""

import asyncio
import logging
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import NoReturn

from ringserve.protocol.control import SILENT_S
from ringserve.protocol.handshake import Identity, NameTakenError, Purpose
from ringserve.protocol.link import (
    CHECK_S,
    FIRST_REDIAL_S,
    STALL_POLL_S,
    Link,
    dial,
    keep_dialling,
    stay_linked,
)
from ringserve.system import clock
from ringserve.system.errors import RingserveError

BACKOFF_SHARE = 0.25
MAX_BACKOFF_S = 1.0
"""The pause is at most that share of the time without a loader, and at most this long."""
KEEP_SILENT_S = 10.0
"""After this much more silence, or up to twice that, the link's own address is dialled again too.
It may lead to another loader by now."""
FOLLOW_S = 20.0
"""Another link waits up to thrice this, since a node that is turned away still has its usage."""
NEXT_DIAL_S = 2.0
"""About how long a dial of a shared address has before the next is made beside it."""

_sole: set[str] = set()
"""The addresses whose loader last said that it can have no standby."""
_control_at: dict[Identity, defaultdict[str, asyncio.Event]] = {}
"""For each node: whether its link for control is to this address."""
log = logging.getLogger(__name__)


def _backoff_s(away_s: float) -> float:
    longest_s = min(max(FIRST_REDIAL_S, BACKOFF_SHARE * away_s), MAX_BACKOFF_S)
    return random.uniform(longest_s / 2, longest_s)


def _is_shared(identity: Identity, address: str) -> bool:
    return len(identity.cluster.settings.loaders) == 1 and address not in _sole


def abandon(dialling: asyncio.Future[Link]) -> None:
    """Cancel a dial, or close its link if it is too late for that."""
    if not (dialling.cancel() or dialling.cancelled() or dialling.exception()):
        dialling.result().abort()


async def _dial_shared(identity: Identity, address: str, purpose: Purpose) -> Link:
    """Fail only with the first dial. It is kept, since a loader that is only busy answers it."""
    made: list[Link] = []

    async def attempt() -> None:
        made.append(await dial(identity, address, purpose))
        ended.set()

    ended = asyncio.Event()
    first = asyncio.create_task(attempt())
    first.add_done_callback(lambda _: ended.set())
    dials = [first]
    try:
        while not ended.is_set():
            try:
                async with asyncio.timeout(NEXT_DIAL_S * random.uniform(0.75, 1.25)):
                    await ended.wait()
            except TimeoutError:
                dials.append(asyncio.create_task(attempt()))
        if not made:
            await first
        return made.pop(0)
    finally:
        for each in dials:
            if not each.cancel():
                each.exception()  # Or asyncio would log it.
        for spare in made:
            spare.abort()


async def dial_loader(
    identity: Identity,
    purpose: Purpose,
    waiting: Callable[[str], None] = lambda why: None,
    name_taken: Callable[[], None] = lambda: None,
    but_for: str = "",
    is_needed: Callable[[], bool] = lambda: False,
) -> Link:
    """Try every loader until the leading one answers. `waiting` hears of each failed try.

    A link that a loader needs before it can lead does not follow the one for control.
    """
    began = clock.now()

    def failed(error: RingserveError) -> None:
        waiting(str(error))
        if isinstance(error, NameTakenError):
            name_taken()

    async def keep_trying(address: str) -> Link:
        if address == but_for:
            await asyncio.Future()
        if purpose != "control" and identity in _control_at and not is_needed():
            with suppress(TimeoutError):
                async with asyncio.timeout(FOLLOW_S * random.uniform(1, 3)):
                    await _control_at[identity][address].wait()
        dialling = _dial_shared if _is_shared(identity, address) else dial
        link = await keep_dialling(
            partial(dialling, identity, address, purpose), failed, began, _backoff_s
        )
        (_sole.add if link.peer.is_sole else _sole.discard)(address)
        return link

    while True:
        # All at once, because a paused loader accepts the connection and then says nothing.
        loaders = identity.cluster.settings.loaders
        tries = [asyncio.create_task(keep_trying(at)) for at in loaders]
        try:
            while loaders == identity.cluster.settings.loaders:
                done, _ = await asyncio.wait(tries, timeout=CHECK_S, return_when="FIRST_COMPLETED")
                if done:
                    tries.remove(first := done.pop())
                    return first.result()
        finally:
            for task in tries:
                abandon(task)


async def stay_with_loader(
    identity: Identity,
    purpose: Purpose,
    converse: Callable[[Link], Awaitable[None]],
    name_taken: Callable[[], None] = lambda: None,
    silent_s: float = SILENT_S,
    is_needed: Callable[[], bool] = lambda: False,
) -> NoReturn:
    """Run `converse` on a link to the leading loader, and again whenever that link ends."""
    reasons: set[str] = set()
    found: list[Link] = []
    linked_to = defaultdict[str, asyncio.Event](asyncio.Event)
    if purpose == "control":
        _control_at[identity] = linked_to

    def waiting(why: str) -> None:
        if why not in reasons:
            reasons.add(why)
            log.info("waiting for a loader: %s", why)

    dialling = partial(dial_loader, identity, purpose, waiting, name_taken, is_needed=is_needed)

    async def linking() -> Link:
        reasons.clear()
        return found.pop() if found else await dialling()

    async def watch(link: Link) -> None:
        while not (found or link.has_ended):
            await asyncio.sleep(silent_s - link.silent_s + STALL_POLL_S / 5)
            if link.silent_s >= silent_s:
                is_shared = _is_shared(identity, link.dialled)
                but_for = "" if is_shared and purpose == "control" else link.dialled
                found.extend(await _sit_out(link, silent_s, dialling(but_for)))
        link.abort()

    async def watching(link: Link) -> None:
        watcher = asyncio.create_task(watch(link))
        linked_to[link.dialled].set()
        try:
            await converse(link)
        finally:
            linked_to[link.dialled].clear()
            watcher.cancel()

    await stay_linked(linking, watching)


async def _sit_out(link: Link, silent_s: float, dialling: Awaitable[Link]) -> list[Link]:
    """Return once the link speaks or has been given up, or else with one to another loader."""
    other = asyncio.ensure_future(dialling)
    give_up_s = silent_s + KEEP_SILENT_S * random.uniform(1, 2)
    try:
        while link.silent_s >= silent_s and not other.done():
            if link.is_stalled() or link.silent_s >= give_up_s:
                log.info("giving up the link to loader %s, which went silent", link.peer.name)
                link.abort()
                break
            await asyncio.wait([other], timeout=STALL_POLL_S)
    except BaseException:
        abandon(other)
        raise
    return [] if other.cancel() else [other.result()]
