"""A node's decisions in a fetch: in which order, from whom, when to give up, and what to prune.

The hosts that need a piece form a *chain*, and each passes the piece on to the next. The *origins*
are the loader, the hosts that have the model's folder, and the URL.

- A node asks the hosts ahead of it in the chain, then those behind, and then the origins. So only
  the chain's first host reaches the origins, which send one copy however long the chain is.
- Standby loaders come last, and only once the leader has said that it lacks the piece.
- A host ahead that holds up its chain is asked after the others ahead: see `paces`.
- While a host ahead is failing too, the node at depth d tries the origins in one round of d + 1.
- A node waits for a host ahead only while that host receives bytes. It waits longer the deeper it
  is, so the first host that can reach an origin feeds the rest.
- A failure is final only once every node that might have the piece has said that it does not.
"""

import math
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from typing import Literal, NamedTuple

from ringserve.backends.inventory import DELTA, Piece
from ringserve.protocol.plan.url import is_url
from ringserve.protocol.weights import Route, Share
from ringserve.weights.paces import Paces

FINAL_S = 3.0
"""A failure that waiting cannot mend is final after this long. Holders are known by then."""
FIRST_PAUSE_S = 0.5
LAST_PAUSE_S = 10.0
SHUN_FACTOR = 10
"""A supplier that gave no answer is passed over for this many times what that cost."""
CAUSES_SHOWN = 3
PATIENCE_S = 3.0
PATIENT_STEPS = 10
"""Each host of a chain waits that much longer than the one ahead, up to so many times."""


class Supplier(NamedTuple):
    kind: Literal["host", "loader", "standby", "url"]
    name: str = ""

    def __str__(self) -> str:
        nodes = {"host": f"host {self.name}", "loader": "the loader", "standby": "a standby loader"}
        return nodes.get(self.kind, self.name)


class Miss(Enum):
    LACKS = auto()
    TRYING = auto()
    WRONG = auto()
    SILENT = auto()
    """The supplier could not be reached, or broke off. A later try may succeed."""


@dataclass
class Search:
    """One round's search for one piece."""

    piece: Piece
    misses: dict[Supplier, tuple[Miss, str]] = field(default_factory=dict)
    deferred: bool = False
    """The origins were left to a host ahead."""

    def met(self, miss: Miss) -> bool:
        return any(found is miss for found, _ in self.misses.values())


class Choices:
    """For one order. A round tries the missing pieces, until one of them cannot be had."""

    def __init__(self, share: Share) -> None:
        self.share = share
        self.paces = Paces()
        self._failed_rounds = 0
        self._failing_since: float | None = None
        self._hopeless_since: float | None = None
        self._shunned: dict[Supplier, tuple[float, str]] = {}
        self._last_origin: Supplier | None = None
        self._fed_at = -math.inf

    def _route(self, piece: Piece) -> Route:
        return self.share.routes.get(piece.audience, Route())

    def may_wait(self, piece: Piece, supplier: Supplier) -> bool:
        return supplier.kind == "host" and supplier.name in self._route(piece).ahead

    def has_changed_places(self, piece: Piece, before: Share) -> bool:
        """Whether a transfer that began under that share must be left, for a slow standby."""
        ahead = before.routes.get(piece.audience, Route()).ahead
        is_news = self.share.slow_standbys > before.slow_standbys
        return is_news and self._route(piece).ahead[:1] != ahead[:1]

    def patience_s(self, piece: Piece) -> float:
        """How long to wait for an idle host ahead. It is at most half of the load's time limit."""
        step_s = min(PATIENCE_S, self.share.limit_s / 2 / PATIENT_STEPS)
        return step_s * min(1 + self._route(piece).depth, PATIENT_STEPS)

    def fed(self, piece: Piece, supplier: Supplier, at: float) -> None:
        """Note that bytes arrived. Bytes from a host behind do not count, or it would wait too."""
        is_behind = supplier.kind == "host" and supplier.name in self._route(piece).behind
        if not is_behind or supplier.name in self.share.holders:
            self._fed_at = max(self._fed_at, at)

    def worked(self, now: float) -> None:
        """Note progress on this node's own disk. It counts only until a round has failed."""
        if not self._failed_rounds:
            self._fed_at = now

    def idle_s(self, now: float) -> float:
        return now - self._fed_at

    def _origins(self) -> list[Supplier]:
        share, inventory = self.share, self.share.inventory
        origins = [Supplier("loader")] if inventory.copy or not is_url(share.model) else []
        origins += (Supplier("host", name) for name in share.holders)
        url = share.model if is_url(share.model) else inventory.hub
        if url and not share.hosts_only:
            origins.append(Supplier("url", url))
        return sorted(origins, key=lambda each: each != self._last_origin)

    def _candidates(self, search: Search) -> Iterator[Supplier]:
        route = self._route(search.piece)
        trying = search.met(Miss.TRYING)
        ahead = (name for name in route.ahead if not trying or self.paces.is_slow(name))
        yield from (Supplier("host", name) for name in self.paces.fastest_first(ahead))
        yield from (Supplier("host", name) for name in route.behind)
        search.deferred = trying and self._failed_rounds % (route.depth + 1) != route.depth
        yield from () if search.deferred else self._origins()
        of_leader, _ = search.misses.get(Supplier("loader"), (None, ""))
        # The first round may come before the holders are known, and a standby may hang.
        if of_leader in (Miss.LACKS, Miss.WRONG) and self._failed_rounds:
            yield Supplier("standby")

    def next_supplier(self, search: Search, now: float) -> Supplier | None:
        for supplier in self._candidates(search):
            until, cause = self._shunned.get(supplier, (now, ""))
            if now < until:
                search.misses.setdefault(supplier, (Miss.SILENT, cause))
            if supplier not in search.misses:
                return supplier
        return None

    def missed(
        self, search: Search, supplier: Supplier, miss: Miss, cause: str, began: float, now: float
    ) -> None:
        search.misses[supplier] = miss, cause
        if self.may_wait(search.piece, supplier):
            self.paces.missed(supplier.name)
        # A delta is only a shortcut, and a source may refuse it and still give the tensor.
        is_optional = supplier.kind == "url" and self.share.inventory.path(search.piece) == DELTA
        if miss is Miss.SILENT and not is_optional:
            self._shunned[supplier] = now + SHUN_FACTOR * (now - began), cause

    def supplied(self, supplier: Supplier) -> None:
        self._failing_since = self._hopeless_since = None
        if supplier.kind in ("loader", "url") or supplier.name in self.share.holders:
            self._last_origin = supplier

    def why(self, search: Search) -> str:
        """Name the piece that nobody gave, and what went wrong with those who might have."""
        causes = list(dict.fromkeys(cause for _, cause in search.misses.values() if cause))
        nowhere = f"neither the leading loader nor a host has it, as pinned, in {self.share.model}"
        if self.share.absent:
            nowhere += f", unless {' or '.join(self.share.absent)} does, which is out of contact"
        what = self.share.inventory.described(search.piece)
        return f"cannot get {what}: {'; '.join(causes[-CAUSES_SHOWN:]) or nowhere}"

    def _may_come(self, search: Search) -> bool:
        is_unasked = self.share.absent != () and not search.met(Miss.WRONG)
        return search.deferred or search.met(Miss.SILENT) or is_unasked or self.share.hosts_only

    def round_failed(self, search: Search | None, now: float) -> tuple[bool, float]:
        """Return whether the failure is final, and the pause before the next round.

        With no search, the fault was this node's own disk.
        """
        self._failed_rounds += 1
        self._shunned.clear()
        if self._failing_since is None:
            self._failing_since = now
        if search and self._may_come(search):
            self._hopeless_since = None
        elif self._hopeless_since is None:
            self._hopeless_since = now
        final = self._hopeless_since is not None and now - self._hopeless_since >= FINAL_S
        # One that defers goes straight back to its place, to be there when the piece comes.
        failing_s = 0 if search and search.deferred else now - self._failing_since
        return final, min(max(FIRST_PAUSE_S, failing_s / 4), LAST_PAUSE_S)

    def concerns_chain(self, search: Search, now: float) -> bool:
        """Whether to tell those behind of a failed round. No bytes can pass that slow news."""
        return search.met(Miss.TRYING) or now - (self._failing_since or 0) >= FINAL_S


def in_order(pieces: Iterable[Piece]) -> list[Piece]:
    """The same order on every node, so that each piece flows down its chain as it arrives.

    Digests shuffle the layers, so a standby feeds all its ring's hosts evenly, and fills no link.
    """
    return sorted(pieces, key=lambda piece: piece.digest)


class Stored(NamedTuple):
    """One model's folder in a node's depot."""

    digest: str
    size: int
    used_at: float


def to_prune(
    stored: Sequence[Stored],
    keep: Collection[str],
    budget: int,
    short: int,
    unfinished: Collection[str] = (),
) -> list[str]:
    """Models that nothing needs go, longest unused first, until the rest of them fit the budget
    and `short` bytes are freed. Unfinished ones are outside the budget, and go last."""
    spare = [each for each in stored if each.digest not in keep]
    spare.sort(key=lambda each: (each.digest in unfinished, each.used_at))
    excess = max(short, sum(each.size for each in spare if each.digest not in unfinished) - budget)
    going = []
    for each in spare:
        if excess > 0:
            going.append(each.digest)
            excess -= each.size
    return going
