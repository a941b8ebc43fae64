"""Hosts remember what their stages and links cost, through reloads and loaders' restarts."""

import pytest
from msgspec.structs import replace

from ringserve.host.health.watch import Watch
from ringserve.loader.failover.sickness import Sample, Slowness
from ringserve.protocol.fence import RingId
from tests.health.scenes import FAULTS, HOSTS, RING
from tests.loader.scenes import in_force
from tests.loader.world import World, plan
from tests.safeguards import rig

NEWER = RingId(8, 99, "east")


@pytest.mark.parametrize(("hosts", "kept_s"), [("h1 h2 h3", 0.005), ("h1 h2", 0)])
def test_a_stage_s_past_outlasts_a_reload_unless_its_work_changes(hosts, kept_s):
    agent = rig.Follower()
    agent.stage.cost.row_s = 0
    agent.stage.recall_cost(0.005, 1e-9, 0)
    for _ in range(30):
        agent.renew()
        agent.tick()
    agent.call("assign", rig.assignment(hosts, NEWER, sequence=2, tombstones=rig.RETIRED))
    status = agent.core.rings[NEWER].stages[1].status(0, leased=True)
    assert status.usual_s == pytest.approx(kept_s, rel=0.01)


def test_a_host_reports_what_a_link_cost_before_it_slowed():
    watch = Watch(0.25)
    watch.expect({"h2"}, ())
    for byte_s in [1e-9] * 30 + [5e-9] * 100:
        watch.measured(0.25, {"h2": byte_s})
    assert watch.report({})[0].usual_byte_s == pytest.approx(1e-9)


class Remembering(World):
    """Its hosts report the costs that they had at first."""

    def _stages_and_reports(self, node):
        stages, reports = super()._stages_and_reports(node)
        return tuple(replace(each, usual_s=0.01) for each in stages), reports

    def _neighbours(self, node):
        return (replace(each, usual_byte_s=1e-9) for each in super()._neighbours(node))


@pytest.mark.parametrize("fault", ["slow stage", "slow to send"])
def test_a_new_loader_leaves_a_host_that_slowed_before_it_started(fault):
    world = Remembering(f"{HOSTS} h7")
    world.load(plan("a", RING, "h7"))
    FAULTS[fault](world)
    world.restart()
    world.run(10)
    assert in_force(world) == (1, "h1 h2 h7 h4")


@pytest.mark.parametrize(
    ("other", "slow"),
    [
        (Sample("h1", 0.03, 1, 0.03, 6), set()),
        (Sample("h1", 0.03, 1, 0.01, 900), set()),
        (Sample("h1", 0.03, 1, 0.03, 59), {2}),
    ],
    ids=["began after both slowed", "slowed too", "never slowed"],
)
def test_a_past_counts_only_beside_one_that_is_as_old(other, slow):
    slowness = Slowness(2, 0.008, of_links=False)
    samples = {1: other, 2: Sample("h2", 0.03, 1, 0.01, 60)}
    found = [slowness.find(samples, now) for now in range(20)]
    assert set().union(*found) == slow


def test_a_host_that_slowed_is_found_beside_a_sound_one_that_has_restarted_since():
    slowness = Slowness(2, 0.008, of_links=False)
    samples = {1: Sample("h1", 0.01, 1, 0.01, 6), 2: Sample("h2", 0.03, 1, 0.01, 60)}
    assert set().union(*(slowness.find(samples, now) for now in range(20))) == {2}


def test_a_smaller_stage_that_began_after_all_had_slowed_says_nothing_against_a_larger():
    slowness = Slowness(2, 0.008, of_links=False)
    samples = {1: Sample("h1", 0.01, 1, 0.01, 6, 1), 2: Sample("h2", 0.03, 1, 0.01, 60, 3)}
    assert not any(slowness.find(samples, now) for now in range(20))
