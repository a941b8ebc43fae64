"""A host's fetching. The real `Stock` and `Choices` decide, and whole pieces move between disks.

The model's folder is on the loaders' machines, and on the hosts whose disk `has_folders`.
"""

from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass, field

from ringserve.proof.simulator.site import Site
from ringserve.proof.simulator.world import Process
from ringserve.protocol.weights import Share, Shares
from ringserve.weights.choices import Choices, Miss, Search, Stored, Supplier, in_order, to_prune
from ringserve.weights.stock import Report, Stock

PIECE_S = 0.02
SILENT_S = 1.0

_Answer = Generator[float, None, Miss | None]
"""Yields the times to wait, and returns None if the piece came."""


@dataclass
class Files:
    has_folders: bool = True
    fetched: dict[str, set[str]] = field(default_factory=dict)
    """The digests of the pieces in each inventory's folder."""


class SimCourier:
    def __init__(
        self, site: Site, process: Process, files: Files, changed: Callable[[], None]
    ) -> None:
        self.stock = Stock()
        self._site, self._process, self._files, self._changed = site, process, files, changed
        self._choices: dict[int, Choices] = {}
        self._failed_rounds = 0
        site.couriers[process.machine] = self.supply

    def assign(self, shares: Shares) -> None:
        self.stock.assign(shares)
        fetched = self._files.fetched
        for digest in to_prune([Stored(each, 1, 0) for each in fetched], shares.keep, 0, 0):
            self._site.world.reached["weights pruned"] += 1
            del fetched[digest]
        by_generation = {share.generation: share for share in shares.shares}
        for share in shares.shares:
            self._site.world.require(share.inventory.digest() in shares.keep, "live weights may go")
            if self._files.has_folders:
                self.stock.has_folder.add(share.generation)
        for order, generation in self.stock.orders.items():
            if order not in self._choices:
                self._choices[order] = Choices(by_generation[generation])
                self._drive(order, self._fetch(order, self._choices[order]))
            self._choices[order].share = by_generation[generation]
        self._changed()

    def _drive(self, order: int, steps: Iterator[float]) -> None:
        if order in self.stock.orders and (wait_s := next(steps, None)) is not None:
            self._process.after(wait_s, lambda: self._drive(order, steps))

    def _fetch(self, order: int, choices: Choices) -> Iterator[float]:
        yield PIECE_S
        share = choices.share
        for piece in [] if self._files.has_folders else in_order(share.pieces()):
            search = Search(piece)
            while not self._has(piece.digest):
                began = self._process.clock
                if supplier := choices.next_supplier(search, began):
                    if miss := (yield from self._ask(choices, supplier, search)):
                        choices.missed(search, supplier, miss, "", began, self._process.clock)
                        continue
                    self._site.world.reached[f"piece from a {supplier.kind}"] += 1
                    choices.supplied(supplier)
                    break
                self._site.world.reached["round of fetching failed"] += 1
                self._failed_rounds += 1
                final, pause_s = choices.round_failed(search, began)
                self._tell(Report(order, self._done(share), choices.why(search), final))
                search = Search(piece)
                yield pause_s
            self._files.fetched.setdefault(share.inventory.digest(), set()).add(piece.digest)
            self._tell(Report(order, self._done(share)))
        self._tell(Report(order, folder=share.model))

    def _tell(self, report: Report) -> None:
        self.stock.heard(report)
        self._changed()

    def _done(self, share: Share) -> int:
        return sum(piece.size for piece in share.pieces() if self._has(piece.digest))

    def _has(self, digest: str) -> bool:
        return self._files.has_folders or any(digest in e for e in self._files.fetched.values())

    def _ask(self, choices: Choices, supplier: Supplier, search: Search) -> _Answer:
        site, here = self._site, self._process.machine
        yield PIECE_S
        machines = site.loaders
        if supplier.kind == "host":
            machines = [self.stock.shares.addresses.get(supplier.name, "")]
        for there in machines:
            process, _ = site.network.listeners.get(there, (None, None))
            is_linked = site.network.passes(here, there) and site.network.passes(there, here)
            if process and process.alive and not process.pauses and is_linked:
                if supplier.kind == "loader":
                    return None
                return (yield from site.couriers[there](choices, supplier, search))
        yield SILENT_S
        return Miss.SILENT

    def supply(self, asker: Choices, this: Supplier, search: Search) -> _Answer:
        """A cycle of hosts that wait for each other would never let the run settle."""
        piece, failed_rounds = search.piece, self._failed_rounds
        while not self._has(piece.digest):
            own = (self._choices[order].share for order in self.stock.orders)
            coming = any(
                s.generation == asker.share.generation and piece in s.pieces() for s in own
            )
            if not self._process.alive or self._process.pauses:
                return Miss.SILENT
            if not (coming and asker.may_wait(piece, this)):
                return Miss.LACKS
            if self._failed_rounds != failed_rounds:
                return Miss.TRYING
            yield PIECE_S
        return Miss.WRONG if self._site.world.chance(0.05) else None
