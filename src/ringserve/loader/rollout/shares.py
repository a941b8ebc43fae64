"""Who fetches what from whom, and which weights nodes must keep.

- A host needs its stages' layers and those that it stages, and a standby all. A gateway needs none.
- The weights for a rollback are shared out on the hosts that it would use today: see `copies`.
- A queued load is fetched only once it starts. Its hosts get its URL's credentials at once, since a
  loader that restarts has lost them.
- The hosts that need the same pieces form a chain, in which each passes them to the next.
- Hosts that carry no rows come first. So with a standby, a ring's own hosts send no weights.
  A standby that fetches slowly goes last instead: see `fetching.SlowStandbys`.
- A halted loader shares out only the model that `recover --plan` is about to load.
"""

from bisect import bisect_left
from collections.abc import Collection, Iterator

from msgspec import UNSET
from msgspec.structs import replace

from ringserve.backends.inventory import Inventory
from ringserve.loader.fleet import Node
from ringserve.loader.journal.intent import Target
from ringserve.loader.journal.live import LiveLoad, LiveRing
from ringserve.loader.journal.recovery import NOT_HALTED
from ringserve.loader.journal.state import State
from ringserve.loader.review import NAMES_SHOWN, Review, placement_s
from ringserve.loader.rollout import copies, fetching, staging
from ringserve.protocol.control import Load, RingState
from ringserve.protocol.operator import Done, Prefetch, Progress
from ringserve.protocol.plan.schema import Ring
from ringserve.protocol.plan.url import has_credentials
from ringserve.protocol.signing import Signer
from ringserve.protocol.weights import Route, Share, Shares
from ringserve.system.errors import RingserveError

NEIGHBOURS = 3
"""How many hosts of its chain a node knows on each side."""
HOLDERS = 16
"""How many hosts with the model's folder a node is told of, unless those have failed it."""


def _placements(live: LiveLoad) -> Iterator[Ring]:
    for ring in live.within(RingState.WAITING, RingState.DRAINING):
        yield ring.ring
        for other in filter(None, (ring.incoming, ring.outgoing.ring if ring.outgoing else None)):
            yield replace(other, standby=())


def _needs(state: State, backs: dict[int, LiveLoad]) -> dict[int, dict[str, set[int]]]:
    """The layers that each host needs, by generation."""
    needs = {}
    for number, live in (backs | state.live).items():
        is_back = number in backs and not state.is_wanted(live)
        rings = *_placements(live), *(copies.rings_today(state, live) if is_back else ())
        busy = state.hosts_of_others(live.lineage)
        needs[number] = copies.layers_by_host(rings, live.load.pin.layers, busy)
    for host, stagings in staging.by_host(state).items():
        for each in stagings:
            layers = (range(first, last + 1) for first, last in each.slices)
            needs[each.load.generation].setdefault(host, set()).update(*layers)
    return needs


def _hosts_if_queued(state: State, live: LiveLoad) -> set[str]:
    if not state.is_queued(live):
        return set()
    want = state.intent(live).want
    rings = live.target.plan.rings + (want.plan.rings if want and live.target.follows else ())
    return {host for ring in rings for host in ring.hosts + ring.standby}


def _offer(load: Load, signer: Signer) -> Share:
    return Share(load.generation, load.plan.model, load.pin, signers=signer.signers)


def live_offers(state: State, signer: Signer) -> Shares:
    """What a loader that stands by offers, from the folders on its own machine."""
    loads = (live.load for live in state.live.values())
    return Shares(tuple(_offer(load, signer) for load in loads if load.pin.inventory is not UNSET))


class _Chains:
    """One generation's chains. Only connected hosts count, so a lost rack leaves no gap."""

    def __init__(
        self,
        review: Review,
        live: LiveLoad,
        inventory: Inventory,
        needs: dict[str, set[int]],
        signer: Signer,
        slow: Collection[str] = (),
    ) -> None:
        self._signer, self._digest = signer, inventory.digest()
        self._signers = signer.signers
        agents = review.fleet.agents
        self._load = live.load
        self._private_url = review.private_urls.of(live.load)
        self._heirs = _hosts_if_queued(review.state, live)
        self._layers = {host: frozenset(layers) for host, layers in needs.items()}
        # A host with a folder and no stages is there to be the source.
        self._holders = sorted(holders(review, live.generation), key=self._layers.__contains__)
        self._absent = tuple(sorted(review.fleet.silent(review.state.agents))[:NAMES_SHOWN])
        running = {host for ring in live.rings.values() for host in ring.hosts}
        # A host that a ring is moving to comes last, behind the one whose layers it takes.
        standbys = {host for ring in live.rings.values() for host in ring.ring.standby} - running
        standbys.difference_update(slow)
        self._slow_standbys = len(slow)
        self._order = sorted(
            self._layers.keys() & agents.keys(),
            key=lambda host: (host not in standbys, host not in running, host),
        )
        self._ranks = {host: rank for rank, host in enumerate(self._order)}
        kinds = {*self._layers.values(), frozenset[int]()}
        self._audiences = {layers: sorted(inventory.audiences_of(layers)) for layers in kinds}
        chains: list[list[int]] = [[] for _ in inventory.audiences]
        for rank, host in enumerate(self._order):
            for audience in self._audiences[self._layers[host]]:
                chains[audience].append(rank)
        # The layers of one stage have the same chain.
        self._chains, self._first_alike = chains, [chains.index(each) for each in chains]

    def offer(self) -> Share:
        return _offer(self._load, self._signer)

    def share(self, node: Node) -> Share:
        load = self._load
        is_host = node.role == "agent"
        layers = self._layers.get(node.name) if is_host else frozenset[int]()
        if is_host and node.name in self._heirs:
            return replace(self.offer(), private_url=self._private_url)
        if layers is None or self._heirs:
            return self.offer()
        grant = self._signer.grant(node.role, node.name, self._digest, layers)
        if node.has_fetched(load.generation):
            # It needs no routes now, and each host that comes or goes would change them.
            for told in node.shares.shares:
                if (told.generation, told.pin, told.layers) == (load.generation, load.pin, layers):
                    return replace(told, grant=grant, signers=self._signers)
        rank = self._ranks[node.name] if is_host else len(self._order)
        alike = {each: self._first_alike[each] for each in self._audiences[layers]}
        found = {each: self._route(self._chains[each], rank) for each in set(alike.values())}
        routes = {each: found[first] for each, first in alike.items()}
        # Where all have the folder, a list of them all for each would be most of what is sent.
        report = node.fetching.get(load.generation)
        is_failing = report and report.error
        known = self._holders if is_failing else self._holders[:HOLDERS]
        others = tuple(host for host in known if not (is_host and host == node.name))
        return Share(
            load.generation, load.plan.model, load.pin, layers, routes, others,
            self._private_url if is_host else "",
            self._absent if is_failing else None, placement_s(load.plan, load.pin),
            grant=grant, signers=self._signers,
            hosts_only=has_credentials(self._private_url) and not is_host,
            slow_standbys=self._slow_standbys,
        )  # fmt: skip

    def _route(self, chain: list[int], rank: int) -> Route:
        depth = bisect_left(chain, rank)
        ahead = reversed(chain[max(0, depth - NEIGHBOURS) : depth])
        behind = chain[depth + 1 : depth + 1 + NEIGHBOURS]
        name = self._order.__getitem__
        return Route(depth, tuple(map(name, ahead)), tuple(map(name, behind)))


def holders(review: Review, generation: int) -> list[str]:
    reports = ((host, node.fetching.get(generation)) for host, node in review.fleet.agents.items())
    return sorted(host for host, report in reports if report and report.has_folder)


def _unfinished(state: State) -> frozenset[str]:
    """The inventory of each model's newest load, if that has failed."""
    newest = {live.model: live for _, live in sorted((state.recent | state.live).items())}
    inventories = (live.load.pin.inventory for live in newest.values() if live.failed)
    return frozenset(each.digest() for each in inventories if each)


class Sharing:
    """Tells each node of every change to its shares."""

    def __init__(self, signer: Signer) -> None:
        self.signer = signer
        self.own = Shares()
        """What this loader offers, from the folders on its own machine."""
        self._basis: object = None
        self._slow = fetching.SlowStandbys()
        self._addresses: dict[str, str] = {}
        self._prefetcher = 0
        """The link of the newest `Prefetch`."""

    def due(self, review: Review) -> list[tuple[int, object]]:
        state, nodes = review.state, review.fleet.joined()
        heard = [(node.link, node.fetching_news) for node in nodes]
        slow = self._slow.by_generation(review)
        basis = state.sequence, heard, review.private_urls.revision, self.signer, slow
        if basis == self._basis:
            return []
        self._basis = basis
        backs = copies.kept(state)
        kept = [live.load for live in (backs | state.live).values()]
        keep = frozenset(e.pin.inventory.digest() for e in kept if e.pin.inventory is not UNSET)
        before, self._addresses = self._addresses, dict(state.agents)
        has_moved = not before.items() <= self._addresses.items()
        review.private_urls.keep_only(kept)
        needs = _needs(state, backs)
        chains = [
            _Chains(review, live, parts, needs[number], self.signer, slow.get(number, ()))
            for live in (*copies.shareable(review)[0], *state.live.values())
            for number in [live.generation]
            if (parts := live.load.pin.inventory) is not UNSET
        ]
        return self._news(review, chains, keep, has_moved=has_moved)

    def prefetch(self, review: Review, request: Prefetch, link: int) -> Done | Progress:
        plan, pin = request.plan, request.pin
        if not review.state.halted:
            raise RingserveError(NOT_HALTED)
        self._prefetcher = max(self._prefetcher, link)
        if link < self._prefetcher:
            raise RingserveError("nothing was changed, since another `recover` has begun")
        if pin.inventory is UNSET:
            return Done()
        review.private_urls.note(plan.model, request.private_url)
        load = Load(-link, 0, plan, pin)  # No generation has such a number.
        live = LiveLoad(load, Target(load.generation, 0, plan, plan), 0)
        for ring in plan.rings:
            ring_id = load.ring_id(ring.name)
            live.rings[ring.name] = LiveRing(ring_id, ring, ring.hosts, plan.name, 0)
        layers = copies.layers_by_host(plan.rings, pin.layers)
        chains = [_Chains(review, live, pin.inventory, layers, self.signer)]
        review.messages += self._news(review, chains, frozenset([pin.inventory.digest()]))
        nodes = [n for n in review.fleet.joined() if n.role == "gateway" or n.name in layers]
        lag = fetching.lag(load, nodes)
        if not lag.why:
            return Done()
        stalled_s = min(review.request.elapsed_s("fetch"), fetching.stalled_s(review, load, nodes))
        if lag.final or stalled_s >= placement_s(plan, pin):
            raise RingserveError(f"nothing was changed, since the fetch has failed: {lag.why}")
        return Progress(lag.why)

    def _news(
        self, review: Review, chains: list[_Chains], keep: frozenset[str], has_moved: bool = False
    ) -> list[tuple[int, object]]:
        state = review.state
        self.own = Shares(tuple(each.offer() for each in chains))
        messages: list[tuple[int, object]] = []
        unfinished = _unfinished(state)
        for node in review.fleet.joined():
            shares = tuple(each.share(node) for each in chains)
            told = node.shares.shares, node.shares.keep, node.shares.unfinished
            if (shares, keep, unfinished) == told and not has_moved:
                continue
            routes = {route for share in shares for route in share.routes.values()}
            hosts = {host for route in routes for host in route.ahead + route.behind}
            hosts.update(*(share.holders for share in shares))
            hosts = {host for host in hosts if host in state.agents}
            addresses = {host: state.agents[host] for host in sorted(hosts)}
            message = Shares(shares, addresses, keep, bool(state.halted), unfinished)
            if message != node.shares:
                node.shares = message
                messages.append((node.link, message))
        return messages
