"""A world whose nodes fetch weights: real `Stock`s, over disks that are sets of digests."""

from collections import defaultdict

from msgspec.structs import replace

from ringserve.backends.inventory import Inventory, Piece
from ringserve.protocol import operator as op
from ringserve.protocol.weights import Shares
from ringserve.weights.stock import Report, Stock
from tests.loader.world import PIN, World


def pin_of(model):
    pieces = tuple(Piece(0, at, 1, f"{model} {at}", at) for at in range(PIN.layers))
    inventory = Inventory((("f", PIN.layers),), tuple((at,) for at in range(PIN.layers)), pieces)
    return replace(PIN, digests={"weights": model}, inventory=inventory)


class WithDisks(World):
    """A node asks only the peers that it is told of, and prunes all that it need not keep."""

    def __init__(self, *args, **options):
        self.stocks, self.disks = defaultdict(Stock), defaultdict(lambda: defaultdict(set))
        self.deleted = set()
        """The models whose source is gone."""
        self.full, self.stalled = set(), set()
        """Hosts that have no room for a copy, and hosts whose fetches stand still."""
        super().__init__(*args, **options)

    def ship(self, model, stale, **options):
        """As `Control.load(weights)`, which read the plan when it was `stale`."""
        save = op.Save(next(self._numbers), replace(stale, model=model), PIN, follows="plan")
        return self.ask(replace(save, **options))

    def lacking(self, generation):
        """The hosts that cannot read their stages of a live load."""
        hosts = {host for ring in self.core.state.live[generation].planned() for host in ring.hosts}
        return {h for h in hosts if not self.core.fleet.agents[h].has_fetched(generation)}

    def _pinned(self, request):
        has_pin = isinstance(request, op.Save | op.Amend)
        return replace(request, pin=pin_of(request.plan.model)) if has_pin else request

    def _hear(self, node, message):
        if not isinstance(message, Shares):
            return super()._hear(node, message)
        stock, disk = self.stocks[node.name], self.disks[node.name]
        known = {share.generation for share in stock.shares.shares}
        stock.assign(message)
        for digest in disk.keys() - message.keep if message.keep else ():
            del disk[digest]
        for share in message.shares:
            if share.generation not in known and share.inventory.digest() in disk:
                stock.has_folder.add(share.generation)
        return None

    def _speak(self, node):
        stock = self.stocks[node.name]
        for order, number in stock.orders.items() if node.name not in self.stalled else ():
            [share] = (each for each in stock.shares.shares if each.generation == number)
            stock.heard(self._fetch(node.name, share, order))
        if node.fetching != stock.status:
            node.fetching, node.said = stock.status, ()
        super()._speak(node)

    def _fetch(self, name, share, order):
        digest, has_source = share.inventory.digest(), share.model not in self.deleted
        missing = {piece.digest for piece in share.pieces()} - self.disks[name].get(digest, set())
        if missing and name in self.full:
            return Report(order, error="the disk is full", folder=share.model * has_source)
        peers = {host for r in share.routes.values() for host in r.ahead + r.behind}
        peers = [host for host in (*peers, *share.holders) if self[host].up]
        offered = set().union(*(self.disks[host].get(digest, ()) for host in peers))
        if not (has_source or missing <= offered):
            return Report(order, error="nobody has it")
        self.disks[name][digest] |= missing
        return Report(order, folder=digest, fetched=True)
