"""A seeded random history of the lone store's real cores, on disks in memory.

`python -m tests.log.search FIRST COUNT` runs more seeds. Loaders crash at any step, also during a
start. Links break, and what was sent on them may arrive at any later time. Disks refuse writes, or
take one and report a failure. Each seed also has one kind of `FAULTS`.
"""

import sys
from contextlib import nullcontext
from random import Random
from unittest.mock import patch

from ringserve.log import disk as disks
from ringserve.log import lead as leads
from ringserve.log.disk import Extent, Failed, Room
from ringserve.log.errors import StoreError
from ringserve.log.holders import LOADER, Holders
from ringserve.log.lead import Lead
from ringserve.log.peers import Peers
from ringserve.log.records import STREAMS, Record
from ringserve.log.seals import Seals
from ringserve.log.start import Start

FAULTS = {
    "loader": "the loader's disk is emptied, or goes to any state that it ever had",
    "split": "the same, and the earlier loader runs on with the disk as it was",
    "both": "the loader's disk fails as above, and one node's is emptied or destroyed",
    "nodes": "any nodes' disks are emptied, go back, or are destroyed and forgotten",
}
STEPS = 1200


class BrokenError(Exception):
    pass


class MemoryDisk:
    def __init__(self, state=None):
        self.state = state or (Extent(), {})
        self.history = [self.state]

    def transaction(self, writing_bytes=None):
        return nullcontext()

    def extent(self):
        return self.state[0]

    def room(self):
        return Room()

    def page(self, after, upto, stream=None):
        rows = [row for index, row in self.state[1].items() if after < index <= upto]
        return [row for row in rows if row.stream == stream] if stream else rows[:3]

    def write(self, extent, after, rows):
        kept = {index: row for index, row in self.state[1].items() if index <= after}
        self.state = extent, kept | {row.index: row for row in rows}
        self.history.append(self.state)

    def trim(self, floors, more):
        extent, rows = self.state
        kept = {i: row for i, row in rows.items() if i >= floors[STREAMS.index(row.stream)]}
        self.state = extent, kept


def holders_in(state):
    own = [row for row in state[1].values() if row.stream == "log"]
    return Holders.of(own[-1].record()).named if own else frozenset()


class Loader:
    """What `LoneStore` does, with lists for links."""

    def __init__(self, world, disk):
        self.world, self.disk = world, disk
        self.peers = Peers(world.seals, "0")
        self.begin()

    def begin(self):
        self.start, self.lead = Start(self.peers, self.world.chance, 0), None
        self.wanted, self.proofs = [], []

    def take(self, last):
        records = []
        for stream, release in self.wanted:
            payload = self.world.chance.randbytes(4)
            records.append(last := last.followed_by(self.lead.term, stream, payload, release))
        self.wanted = []
        self.world.written.update((record.digest, record) for record in records)
        return records

    def advance(self, peer=None, said=None, *, reviews=False):
        world, now = self.world, self.world.now
        if peer:
            self.peers.answered(peer, said, now)
        try:
            if peer and self.lead:
                self.lead.answered(peer, said)
            if self.start and (started := self.start.step(now)):
                world.check_start(self, started)
                self.start, self.lead = None, Lead(self.peers, started, now)
                self.lead.take = self.take
            if lead := self.lead:
                if reviews:
                    lead.review(now)
                lead.step(now)
                world.check_lead(self)
        except StoreError:
            self.begin()
        for name, request in self.peers.out:
            world.requests.append((self, self.peers[name], request))
        self.peers.out = []


class World:
    def __init__(self, seed):
        self.chance = chance = Random(seed)
        self.faults = chance.choice(list(FAULTS))
        count = chance.choice([1, 2, 3, 3, 4, 4, 5, 5] if self.faults != "both" else [4, 5])
        self.nodes = {f"agent {n}": MemoryDisk() for n in range(1, count + 1)}
        self.seals = Seals([bytes(32)], chance.randbytes)
        self.now = 0.0
        origin = Record().followed_by(0, "log", b"")
        self.disk = MemoryDisk((Extent(1, 1, is_whole=True), {1: origin.row()}))
        self.disk_history = self.disk.history
        self.written = {origin.digest: origin}
        self.confirmed = {1: origin}
        self.newest_term = 0
        """Of a confirmed record."""
        self.requests, self.answers = [], []
        self.down, self.destroyed = set(), set()
        self.hurt = None
        self.by_holders, self.sorted_states = {}, 0
        self.loaders = [Loader(self, self.disk)]
        self.weights = {
            self.deliver: 60,
            self.reply: 60,
            self.tick: 14,
            self.append: chance.choice([2, 8]),
            self.prove: 1,
            self.link: chance.choice([3, 14]),
            self.cut: chance.choice([0.3, 1]),
            self.toggle: chance.choice([0.5, 2, 4]),
            self.leave: chance.choice([0, 3]),
            self.stall: chance.choice([0, 2, 5]),
            self.crash: chance.choice([0, 0.3, 1, 3]),
            self.rival: chance.choice([0, 0, 0.5]),
            self.hurt_node: 0.7 if self.faults == "nodes" else 3,
            self.probe: 2,
        }
        self.stalled = []

    @property
    def holders(self):
        """Those of the last confirmed record."""
        last = self.confirmed[len(self.confirmed)]
        return Holders.of(self.confirmed[last.next_lasts[0]]).named

    def run(self):
        actions, weights = list(self.weights), list(self.weights.values())
        for action in self.chance.choices(
            actions, weights, k=self.chance.randrange(STEPS // 4, STEPS)
        ):
            action()
        self.must_go_on()

    # What may happen.

    def _pick(self, queue):
        ready = [at for at, (_, peer, _) in enumerate(queue) if peer.name not in self.stalled]
        return queue.pop(self.chance.choice(ready)) if ready else (None, None, None)

    def deliver(self, fails=0.01):
        loader, peer, request = self._pick(self.requests)
        if not peer or peer.name in self.destroyed:
            return
        disk = loader.disk if peer.name == LOADER else self.nodes[peer.name]
        luck, was_whole = self.chance.random(), disk.extent().is_whole
        said = disks.answer(disk, request) if luck >= fails / 2 else None
        self.answers.append((loader, peer, said if luck >= fails else Failed("it is full")))
        if peer.name == LOADER:
            self.check_readers(disk)
        elif was_whole != disk.extent().is_whole:
            for _ in range(8):
                self.probe()

    def reply(self):
        loader, peer, said = self._pick(self.answers)
        if loader in self.loaders and loader.peers.get(peer.name) is peer:
            loader.advance(peer, said)

    def tick(self):
        self.now += self.chance.choice([0.02, 0.1, 0.6])
        self.chance.choice(self.loaders).advance(reviews=True)

    def append(self):
        loader = self.chance.choice(self.loaders)
        stream = self.chance.choice(["journal", "keys", "keys"])
        release = len(self.confirmed) - self.chance.randrange(5) if stream == "keys" else 0
        if loader.lead and loader.lead.confirmed.term == loader.lead.term:
            loader.wanted.append((stream, release))
            loader.advance()

    def prove(self):
        if (loader := self.chance.choice(self.loaders)).lead:
            loader.proofs.append((loader.lead.begin_proof(), self.newest_term))
            loader.advance()

    def link(self):
        loader, name = self.chance.choice(self.loaders), self.chance.choice(list(self.nodes))
        if name not in loader.peers and name not in self.down | self.destroyed:
            loader.peers.link(name, name, self.now)
            loader.advance()

    def cut(self, name=None):
        name = name or self.chance.choice(list(self.nodes))
        for loader in self.loaders:
            loader.peers.pop(name, None)

    def toggle(self):
        if self.down and self.chance.random() < 0.35 * len(self.down):
            self.down.remove(self.chance.choice(sorted(self.down)))
        else:
            self.down.add(name := self.chance.choice(list(self.nodes)))
            self.cut(name)

    def leave(self):
        """A node says that it is stopping, so the loader replaces one that still answers."""
        for peer in self.loaders[-1].peers.values():
            peer.is_leaving = peer.name != LOADER and self.chance.random() < 0.3

    def stall(self):
        count = self.chance.randrange(min(len(self.nodes), 3))
        self.stalled = self.chance.sample(list(self.nodes), count)

    def rival(self):
        """A second loader takes its turn on the same database, and the first does not notice."""
        self.loaders = [self.loaders[-1], Loader(self, self.disk)]

    def crash(self):
        may_split = self.faults == "split" and self.holders != {LOADER}
        stays = self.loaders[-1:] if may_split and self.chance.random() < 0.5 else []
        if (state := self.disk_after_a_fault()) is not self.disk.state or stays:
            self.disk = MemoryDisk(state)
            self.disk.history = self.disk_history
        self.loaders = [*stays, Loader(self, self.disk)]

    def disk_after_a_fault(self):
        """Until a node holds the log, the loader's disk is the only copy. In a small cluster it is
        one of two, so it must not fail together with a node's."""
        alone = {LOADER} if self.faults == "both" else set()
        if self.faults == "nodes" or self.holders == {LOADER} or alone & self.holders:
            return self.disk.state
        for state in self.disk_history[self.sorted_states :]:
            self.by_holders.setdefault(holders_in(state), []).append(state)
        self.sorted_states = len(self.disk_history)
        pasts = [
            states
            for named, states in self.by_holders.items()
            if named != {LOADER} and not alone & named
        ]
        old = self.chance.choice(self.chance.choice(pasts)) if pasts else None
        return self.chance.choice([self.disk.state, None, old, old])

    def starts(self, state, heard):
        """Try a start on copies of the disks, with these nodes in reach. It changes nothing."""
        loader = Loader(self, MemoryDisk(state))
        copies = {name: MemoryDisk(self.nodes[name].state) for name in heard}
        copies[LOADER] = loader.disk
        for name in heard:
            loader.peers.link(name, name, self.now)
        while not (started := loader.start.step(self.now)):
            if not loader.peers.out:
                return False
            name, request = loader.peers.out.pop(0)
            loader.peers.answered(loader.peers[name], disks.answer(copies[name], request), self.now)
        self.check_start(loader, started)
        return True

    def probe(self):
        """A start with few nodes may wait but loses nothing, and one with all but one must not."""
        chance, state = self.chance, self.disk_after_a_fault()
        likely = sorted(holders_in(state) - {LOADER}) if state and chance.random() < 0.7 else []
        nodes = likely or list(self.nodes)
        self.starts(state, chance.sample(nodes, min(len(nodes), chance.choice([1, 2, 2, 3]))))
        if self.faults != "nodes" and LOADER not in self.holders and chance.random() < 0.3:
            dead = self.hurt or chance.choice(list(self.nodes))
            if not self.starts(state, [name for name in self.nodes if name != dead]):
                raise BrokenError(f"no loader starts without {dead}")

    def hurt_node(self):
        name = self.chance.choice(list(self.nodes))
        if self.faults == "both":
            if LOADER in self.holders:
                return
            longest = max(self.nodes, key=lambda name: self.nodes[name].extent().last)
            name = self.hurt = self.hurt or longest
        elif self.faults != "nodes":
            return
        self.cut(name)
        history = self.nodes[name].history
        is_old = self.faults == "nodes" and self.chance.random() < 0.5
        self.nodes[name] = MemoryDisk(self.chance.choice(history) if is_old else None)
        self.nodes[name].history = history
        if self.chance.random() < 0.2:
            self.destroyed.add(name)
        if self.faults == "nodes":
            self.loaders[-1].peers.forgotten |= self.destroyed

    # What must hold.

    def check_start(self, loader, started):
        if started.new_era and self.faults != "nodes":
            raise BrokenError("a start gave up copies unasked")
        extent, rows = loader.disk.state
        if extent == loader.peers[LOADER].said:
            floors = self.confirmed[len(self.confirmed)].floors
            for record in self.confirmed.values():
                is_kept = record.index >= floors[STREAMS.index(record.stream)]
                is_due = record.term < started.term and self.newest_term < started.term
                if is_kept and is_due and rows.get(record.index) != record.row():
                    raise BrokenError(f"record {record.index} is lost")

    def check_lead(self, loader):
        lead = loader.lead
        self.written.update((record.digest, record) for record in lead.outline.own)
        record = self.written[lead.confirmed.digest] if lead.confirmed.digest else None
        news = []
        while record and self.confirmed.get(record.index) != record:
            if record.index in self.confirmed:
                raise BrokenError(f"two records are confirmed as number {record.index}")
            news.append(record)
            record = self.written[record.previous]
        for record in reversed(news):
            self.confirmed[record.index] = record
            self.newest_term = max(self.newest_term, record.term)
        for _ in range(4 * any(record.stream == "log" for record in news)):
            self.probe()
        while loader.proofs and loader.proofs[0][0] <= lead.proved:
            if loader.proofs.pop(0)[1] > lead.term:
                raise BrokenError("a deposed loader has proved its lead")

    def check_readers(self, disk):
        extent, rows = disk.state
        row = rows.get(extent.confirmed)
        if row and row.record() != self.confirmed.get(row.index):
            raise BrokenError(f"readers see record {row.index}, which is not confirmed")

    def must_go_on(self):
        """After a last crash, a loader commits beside any one dead node, with no operator."""
        self.crash()
        loader = self.loaders[-1]
        self.loaders, self.down, self.stalled = [loader], set(), []
        if self.faults == "nodes":
            empty = {name for name, disk in self.nodes.items() if not disk.extent().is_whole}
            loader.peers.forgotten |= empty | self.destroyed
        elif self.hurt:
            self.down.add(self.hurt)
        elif LOADER not in self.holders:
            self.down.add(self.chance.choice(list(self.nodes)))
        for _ in range(400):
            self.link()
            self.tick()
            for _ in range(20):
                if self.requests:
                    self.deliver(fails=0)
                self.reply()
            if loader.lead and loader.lead.confirmed.term == loader.lead.term:
                return
        awaited = loader.start.awaited if loader.start else loader.lead.away(self.now)
        raise BrokenError(f"no loader starts without {self.down}; it waits for {awaited}")


def first_break(seeds):
    """The first seed that breaks a rule, and how."""
    with patch.multiple(leads, KEPT_ROWS=2, PAGE_BYTES=200, SHUNNED_S=1.0):
        for seed in seeds:
            world = World(seed)
            try:
                world.run()
            except BrokenError as error:
                return f"seed {seed}, {world.faults}, {len(world.nodes)} nodes: {error}"
    return None


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    sys.exit(first_break(range(first, first + count)))
