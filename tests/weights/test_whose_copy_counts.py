"""Which node's copy of a model says whether its manifest is stale."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from ringserve.backends.folder import WEIGHTS
from ringserve.backends.freshness import Folder, Look, View, view
from ringserve.backends.stand_in import write_model
from ringserve.loader import manifests
from ringserve.protocol.control import Verified
from ringserve.protocol.operator import CheckManifest, Progress
from ringserve.protocol.plan.schema import Plan, Ring, Stage
from ringserve.system.errors import RingserveError
from tests.known.marks import known
from tests.weights.couriers import pinned
from tests.weights.sources import rot


class Nodes:
    """Each has its copy in a folder of its name. The manifest is that of h2's."""

    def __init__(self, root):
        write_model(root / "h2", 3, 1)
        self.root, self.pin = root, pinned(root / "h2")
        self.hung, self.lost, self.answers, self.firsts = set(), set(), {}, {}

    def seen_by(self, node, look):
        return view(replace(look, model=str(self.root / node)))

    def verify(self, purpose, host, question):
        if host not in {*self.hung, *self.answers}:
            self.answers[host] = Verified(0, view=self.seen_by(host, question().look))
        return self.answers.get(host)

    def check(self, waited_s=0, model="/m"):
        review = Mock(waited=lambda *_: waited_s, first=self.firsts.setdefault, verify=self.verify)
        review.state.agents = {"h1", "h2", "h3"}
        review.fleet.agents = {host: host for host in review.state.agents - self.lost}
        review.fleet.silent = lambda hosts: sorted(self.lost.intersection(hosts))
        look = Look(model, self.pin.inventory, {})
        plan = Plan("m", "/m", (Ring("r", (Stage("h1", 0, 2),), ("h3",)),))
        request = CheckManifest(plan, self.pin, look, self.seen_by("loader", look))
        return manifests.check(review, request, 1)


@pytest.fixture
def nodes(tmp_path):
    return Nodes(tmp_path)


@pytest.mark.parametrize("updated", ["loader", "h1", "h3"])
def test_a_host_s_outdated_copy_does_not_vouch_for_a_stale_manifest(tmp_path, nodes, updated):
    write_model(tmp_path / updated, 3, 2)
    assert nodes.check().view.changed


@known("waiting for every lost host would stop the load that is to go round it")
def test_a_manifest_is_stale_though_the_only_new_copy_is_out_of_contact(tmp_path, nodes):
    write_model(tmp_path / "h3", 3, 2)
    nodes.lost = {"h3"}
    answer = nodes.check()
    assert isinstance(answer, Progress) or answer.view.changed


def test_a_slower_host_is_waited_for_and_a_hung_one_is_named(nodes):
    nodes.hung = {"h3"}
    assert isinstance(nodes.check(100), Progress) and isinstance(nodes.check(200), Progress)
    assert nodes.check(300).view == View(unheard="host h3")


def test_hosts_that_share_a_disk_read_it_once(tmp_path, nodes, monkeypatch):
    for host in "h1", "h3":
        (tmp_path / host).symlink_to("h2")
    reads, chunks = [], Folder.chunks
    monkeypatch.setattr(Folder, "chunks", lambda *what: reads.append(what) or chunks(*what))
    assert nodes.check().view == View()
    assert len(nodes.answers) == 3 and len(reads) == len(nodes.pin.inventory.pieces)
    rot(tmp_path / "h2" / WEIGHTS)
    del nodes.answers["h3"]
    assert nodes.check().view.changed


def test_only_a_plan_s_own_hosts_are_told_its_password_to_compare_a_manifest(nodes):
    with pytest.raises(RingserveError, match="no node can compare"):
        nodes.check(model="https://me:zebra@127.0.0.1/m")
    assert nodes.answers.keys() == {"h1", "h3"}
