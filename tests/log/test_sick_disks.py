"""The lone store's cores, beside holders whose disks are stalled, slow or full."""

from random import Random

import pytest

from ringserve.log.disk import Ask, Extent, Room, answer
from ringserve.log.holders import LOADER, Holders
from ringserve.log.lead import Lead
from ringserve.log.peers import Peers
from ringserve.log.records import Record, capped
from ringserve.log.seals import Seals
from ringserve.log.start import Start
from tests.log.search import MemoryDisk

STEP_S = 0.05


class Site:
    """One loader and some nodes. A disk's `delay_s` holds up all its answers but those to `Ask`."""

    def __init__(self, *nodes):
        first = Record().followed_by(0, "log", b"")
        self.disks = {name: MemoryDisk() for name in nodes}
        self.disks[LOADER] = MemoryDisk((Extent(1, 1, is_whole=True), {1: first.row()}))
        self.now, self.delay_s, self.wanted = 0.0, {}, []
        self.restart(*nodes)
        self.run(5)

    def restart(self, *nodes):
        self.peers = Peers(Seals([bytes(32)], Random(0).randbytes), "")
        self.start, self.lead, self._sent = Start(self.peers, Random(self.now), 0), None, []
        for name in nodes:
            self.link(name)

    def link(self, name, place=""):
        """Each machine has its own disk. A name's first machine is called by that name."""
        self.peers.link(name, name, self.now, place or name)

    def _take(self, last):
        wanted, self.wanted = self.wanted[:1], self.wanted[1:]
        return [last.followed_by(self.lead.term, *each) for each in wanted]

    def append(self, *records):
        self.wanted += records
        self.run(2)

    def run(self, seconds):
        for _ in range(round(seconds / STEP_S)):
            self.now += STEP_S
            self._step(reviews=True)
            for each in [each for each in self._sent if each[0] <= self.now]:
                self._sent.remove(each)
                _, peer, request = each
                if self.peers.get(peer.name) is peer:
                    said = answer(
                        self.disks.setdefault(peer.place or LOADER, MemoryDisk()), request
                    )
                    self.peers.answered(peer, said, self.now)
                    if self.lead:
                        self.lead.answered(peer, said)
                    self._step()

    def _step(self, *, reviews=False):
        if self.start and (started := self.start.step(self.now)):
            self.start, self.lead = None, Lead(self.peers, started, self.now)
            self.lead.take = self._take
        if self.lead:
            if reviews:
                self.lead.review(self.now)
            self.lead.step(self.now)
        for name, request in self.peers.out:
            delay_s = 0 if isinstance(request, Ask) else self.delay_s.get(name, 0)
            self._sent.append((self.now + delay_s, self.peers[name], request))
        self.peers.out = []

    def payloads(self, stream="journal"):
        assert self.lead, f"the start awaits {self.start.awaited}"
        rows = self.disks[LOADER].page(0, self.lead.confirmed.index, stream)
        return [row.record().payload for row in rows]


def with_a_load(*nodes):
    site = Site(*nodes)
    site.append(("journal", b"load"))
    return site


def test_a_start_on_an_empty_disk_goes_on_without_a_stalled_holder():
    site = with_a_load("a", "b", "c")
    site.disks[LOADER], site.delay_s["a"] = MemoryDisk(), 1e9
    site.restart("a", "b", "c")
    site.run(8)
    assert site.payloads() == [b"load"]


def test_a_start_that_needs_a_stalled_holder_names_it():
    site = with_a_load("a")
    site.delay_s["a"] = 1e9
    site.restart("a")
    site.run(8)
    assert site.start.awaited == ("a",)


@pytest.mark.parametrize("delay_s", [2, 4, 9])
def test_a_start_ends_however_slow_all_holders_are(delay_s):
    site = with_a_load("a", "b", "c")
    site.disks[LOADER], site.delay_s = MemoryDisk(), dict.fromkeys("abc", delay_s)
    site.restart("a", "b", "c")
    site.run(20 * delay_s)
    assert site.payloads() == [b"load"]


def test_full_holders_are_replaced_though_the_loader_s_own_copy_has_no_size():
    """As in PostgreSQL."""
    site = with_a_load("a", "b", "c", "d", "e")
    for name in "abc":
        site.disks[name].room = lambda name=name: Room(40 << 20, (name == "c") << 40)
    site.run(5)
    assert site.lead.holders == Holders((frozenset("cde"),))


def test_a_backup_of_a_history_that_was_given_up_releases_none_of_the_log_s_records():
    site = Site("a", "b", "c")
    site.append(("usage", b"bill"), ("journal", b"load"))
    extent, rows = site.disks[LOADER].state
    later = rows[extent.last].record().followed_by(site.lead.term, "usage", b"lost", 2**60)
    site.restart("a", "b", "c")
    site.run(5)
    rows = {at: row for at, row in rows.items() if row.stream != "usage"}
    floors = capped(later.index, extent.floors, later.floors)
    backup = Extent(later.index, later.index, floors, is_whole=True)
    site.disks[LOADER] = MemoryDisk((backup, rows | {later.index: later.row()}))
    site.restart("a", "b", "c")
    site.run(5)
    assert site.payloads("usage") == [b"bill"]


def with_a_new_machine_as_a(*nodes):
    site = with_a_load(*nodes)
    site.link("a", "new")
    site.append(("journal", b"move"))
    assert not site.peers.admits("a", "a", site.now)
    return site


@pytest.mark.parametrize("restarts", [False, True])
def test_a_name_s_former_machine_confirms_nothing_that_its_present_one_lacks(restarts):
    site = with_a_new_machine_as_a("a")
    site.restart("a") if restarts else site.link("a")
    site.append(("journal", b"only on the former machine"))
    confirmed = site.payloads()
    assert site.lead.away(site.now) == ("a",) and "another machine" in site.peers["a"].failure
    site.disks[LOADER] = MemoryDisk()
    site.restart()
    site.link("a", "new")
    site.run(5)
    assert site.payloads() == confirmed == [b"load", b"move"]


def test_a_former_machine_holds_a_copy_again_once_the_others_have_dropped_its_name():
    site = with_a_new_machine_as_a("a", "b", "c")
    site.link("a")
    site.run(5)
    assert site.lead.holders.named == set("abc") and not site.lead.absent(site.now)
    assert any("a" not in Holders.of(record).named for record in site.lead.outline.own[-4:])


def test_a_disk_that_moves_to_another_machine_and_back_holds_its_copy_throughout():
    site = with_a_load("a")
    site.disks["new"] = site.disks["a"]
    for place in "new", "a":
        site.link("a", place)
        site.run(1)
        site.append(("journal", place.encode()))
    assert site.payloads() == [b"load", b"new", b"a"]


def test_an_extent_is_sealed_as_in_every_release():
    extent, seals = Extent(3, 2, is_whole=True, promised=7), Seals([bytes(32)], bytes)
    assert seals.extent(extent).seal.hex()[-32:] == "7b93dea7dbe851f3c9d16fdb627e6ff5"
