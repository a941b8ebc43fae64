"""How the gateways give a store back the idempotency keys that it has lost. Pure.

A store cannot tell a key that it has lost from a new one, and would bind it to today's generation.
So a gateway logs each `Bound` before the first token leaves, and offers its log on every new link,
newest first. A loader binds no key until the gateways have had their say. It waits for a silent one
only briefly, unless it alone may have what the store has lost. A gateway may share the store's
fate, so the loader also sends each `Bound` to two other gateways. A gateway that
links is sent the keys that it has missed. While there are too few gateways for that, some hosts log
the keys too. They are asked for them only after a known loss, so a host can bind no key otherwise.

A store that went back in time lacks only the newest keys. So an offer ends at a page of which
nothing was ever missing, usually the first. A key that any offer has restored counts as missing.
That page must hold a key that was new when it was logged, since resends log old ones, and must lie
beyond all that an interrupted offer has sent.
"""

import heapq
import math
from collections.abc import Callable, Collection, Iterator
from itertools import islice

from ringserve.protocol.control import SILENT_S, Bound, Restore, Restored

RETENTION_S = 24 * 3600
"""A key is kept for at least this long. After that, it may name a new request."""
PAGE = 500
MIN_HOLD_S = 1.0
"""For a gateway that an old journal does not know to dial."""
MAX_HOLD_S = 5.0
COPIES = 2


def copy_to(gateway: str, linked: Collection[str]) -> list[str]:
    """Who else logs this gateway's keys: the next by name, so that all get as many."""
    others = sorted(set(linked) - {gateway}, key=lambda name: (name < gateway, name))
    # Safeguard: other gateways get a copy of a key
    return others[:COPIES]


def hosts_to_copy_to(gateways: Collection[str], hosts: Collection[str]) -> list[str]:
    """Of those that are linked. Two of them may share the loader's and the gateway's machines."""
    return [] if len(gateways) > COPIES else heapq.nsmallest(COPIES + 1, hosts)


class Offer:
    """A node's end."""

    def __init__(self, newest_first: Callable[[], Iterator[Bound]]) -> None:
        self._newest_first = newest_first
        self._rest: Iterator[Bound] = iter(())
        self._sent = 0
        self._conclusive = False
        self._reach = 0
        """How many of the newest keys unfinished offers have sent."""
        self._doubtful = 0
        self._since = 0
        """Keys logged since this offer began."""

    def logged(self, count: int) -> None:
        self._since += count
        if self._reach:
            self._reach += count

    def linked(self) -> Restore:
        self._rest = self._newest_first()
        self._sent = 0
        self._doubtful = self._reach
        self._since = 0
        return self._page()

    def restored(self, answer: Restored) -> Restore:
        # Safeguard: an offer goes on while keys are missing
        if self._conclusive and not answer.missing:
            self._rest = iter(())
        return self._page()

    def _page(self) -> Restore:
        keys = tuple(islice(self._rest, PAGE))
        # Safeguard: an offer goes past an interrupted one
        # Safeguard: resent keys end no offer
        self._conclusive = self._sent >= self._doubtful and any(key.new for key in keys)
        self._sent += len(keys)
        self._reach = max(self._reach, self._sent + self._since) if keys else 0
        return Restore(keys)


class Hold:
    """The loader's end: says when keys must wait."""

    def __init__(
        self,
        gateways: Callable[[], Collection[str]],
        *,
        lost: bool,
        needed: Callable[[], Collection[str]] = tuple,
    ) -> None:
        """`lost`: the journal was, so `gateways` may lack any. `needed` are always waited for."""
        self._needed = needed
        self._gateways = gateways
        self._least_s = MAX_HOLD_S if lost else MIN_HOLD_S
        self._began_at = math.inf
        """When the first gateway spoke. Until then the others may not have got through either."""
        self._done: set[str] = set()
        self._offering: dict[tuple[str, str], float] = {}

    def heard(self, now: float, gateway: str, page: Restore) -> None:
        self._began_at = min(self._began_at, now)
        if page.keys:
            self._offering["gateway", gateway] = now
        else:
            self._offering.pop(("gateway", gateway), None)
            self._done.add(gateway)

    def heard_host(self, now: float, host: str, *, offering: bool) -> None:
        """A host is waited for only while it is in contact, and until its offer ends."""
        self._offering["host", host] = now if offering else -math.inf

    def holds(self, now: float) -> bool:
        self._began_at = min(self._began_at, now)
        # Safeguard: keys wait for the gateways
        hold_s = self._least_s if self._done.issuperset(self._gateways()) else self._longest_s()
        offering = any(now - at < SILENT_S for at in self._offering.values())
        return now < self._began_at + hold_s or offering

    def _longest_s(self) -> float:
        return MAX_HOLD_S if self._done.issuperset(self._needed()) else math.inf


class SureClock:
    """Says which keys have had their day, although the wall clock may be wrong or be set.

    It follows that clock back at once, but forward only once the step has lasted a whole day.
    """

    def __init__(self, now: float, last_sure: float) -> None:
        """`last_sure` is an earlier `read`. The time since then is taken to be none."""
        self._offset = last_sure - now
        self._day_began_at = now
        self._lowest = math.inf

    def read(self, now: float, unix_time: float) -> float:
        """A Unix time that lets no key seem older than it is."""
        offset = unix_time - now
        self._offset = min(self._offset, offset)
        self._lowest = min(self._lowest, offset)
        if now - self._day_began_at > RETENTION_S:
            self._offset = self._lowest
            self._day_began_at = now
            self._lowest = offset
        # Safeguard: a clock that is set forward expires no key
        return now + self._offset
