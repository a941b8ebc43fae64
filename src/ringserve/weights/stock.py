"""What a node knows of its shares: which are on its disk, and in which folder.

Nothing is remembered across a restart. The files are hashed again, so no record can be wrong.
"""

from collections.abc import Collection

from msgspec import Struct
from msgspec.structs import replace

from ringserve.backends.interface import Pin
from ringserve.protocol.control import Fetching
from ringserve.protocol.weights import Share, Shares


class Report(Struct, frozen=True, tag=True):
    """How far the helper is with one order."""

    order: int
    done_bytes: int = 0
    error: str = ""
    final: bool = False
    folder: str = ""
    """Where the share is, once it is whole."""
    fetched: bool = False
    """That folder is the node's own copy, and not the operator's."""


class Stock:
    def __init__(self) -> None:
        self.shares = Shares()
        self.has_folder: set[int] = set()
        """The generations for which this node has a folder to offer."""
        self._shares: dict[int, Share] = {}
        self._reports: dict[int, Report] = {}
        self._totals: dict[int, int] = {}
        self._whole: dict[int, tuple[frozenset[int], Report]] = {}
        """The layers last found whole. Their stages do not wait for those that are added later."""
        self._orders = 0
        self._standing = Shares()
        """The last that did not come `besides` others."""

    def assign(self, shares: Shares) -> None:
        if shares.besides:
            own = self._standing
            keep = own.keep and own.keep | shares.keep  # With none named, all are kept.
            addresses = own.addresses | shares.addresses
            shares = replace(own, shares=own.shares + shares.shares, addresses=addresses, keep=keep)
        else:
            self._standing = shares
        before, self._shares = self._shares, {}
        for share in shares.shares:
            number = share.generation
            old = before.pop(number, None)
            is_same = old and (old.model, old.pin) == (share.model, share.pin)
            if old and is_same and not share.private_url:  # A loader that restarts forgets it.
                share = replace(share, private_url=old.private_url)
            self._shares[number] = share
            if is_same and self._gives_up_layers(share):
                self.has_folder.add(number)
            if not is_same or share.layers is None:
                self._whole.pop(number, None)
            if not (old and is_same and old.layers == share.layers):
                self._totals[number] = sum(piece.size for piece in share.pieces())
                self._order(number)
        for number in before:
            del self._reports[number], self._totals[number]
            self._whole.pop(number, None)
        self.shares = replace(shares, shares=tuple(self._shares.values()))

    def _gives_up_layers(self, share: Share) -> bool:
        """Whether its copy has layers that have passed to other hosts, which will ask for them."""
        layers, report = self._whole.get(share.generation, (frozenset(), Report(0)))
        return report.fetched and not layers.issubset(share.layers or ())

    def _order(self, generation: int) -> None:
        self._orders += 1
        self._reports[generation] = Report(self._orders)

    def _has(self, share: Share, layers: Collection[int] | None) -> bool:
        whole = self._whole.get(share.generation)
        return not self._totals[share.generation] or bool(whole and whole[0] >= set(layers or ()))

    @property
    def orders(self) -> dict[int, int]:
        """The generation of each open order. One stays open until the node has its own copy."""
        lacking = [n for n, share in self._shares.items() if not self._has(share, share.layers)]
        lacking += (number for number, (_, report) in self._whole.items() if not report.fetched)
        return {self._reports[number].order: number for number in lacking}

    def heard(self, report: Report) -> None:
        if number := self.orders.get(report.order):
            self._reports[number] = report
            if report.folder:
                self._whole[number] = self._shares[number].layers or frozenset(), report

    def doubt(self, pin: Pin) -> None:
        """A reader has refused these files, so they are checked again, and mended."""
        for number, share in self._shares.items():
            if share.pin == pin and number in self._whole:
                del self._whole[number]
                self._order(number)

    def _covering(self, pin: Pin, layers: Collection[int]) -> list[Share]:
        shares = (each for each in self._shares.values() if each.pin.bare == pin.bare)
        return [each for each in shares if each.layers is not None and each.layers >= set(layers)]

    def folder(self, model: str, pin: Pin, layers: Collection[int]) -> str | None:
        """Where to read these layers: None while they are on their way, and empty text for the
        plan's own folder. After a fetch has failed for good, a reader names what that one lacks."""
        shares = self._covering(pin, layers)
        for share in reversed(shares):
            if self._has(share, layers):
                _, report = self._whole.get(share.generation, (None, Report(0)))
                if report.fetched or share.model == model:
                    return report.folder
            elif share.model == model and not self._reports[share.generation].final:
                return None
        return ""

    def failure(self, model: str, pin: Pin, layers: Collection[int]) -> str:
        """Why these layers cannot be fetched, if that is final."""
        shares = (each for each in self._covering(pin, layers) if each.model == model)
        reports = (self._reports[share.generation] for share in shares)
        return next((f"cannot fetch the model: {each.error}" for each in reports if each.final), "")

    @property
    def status(self) -> tuple[Fetching, ...]:
        found = []
        for number, share in self._shares.items():
            total, report = self._totals[number], self._reports[number]
            done = total if self._has(share, share.layers) else min(report.done_bytes, total - 1)
            holds = number in self.has_folder
            if holds or share.layers is not None:
                found.append(Fetching(number, done, total, report.error, report.final, holds))
        return tuple(found)
