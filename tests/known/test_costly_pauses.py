"""With no standby, a pause costs only its own length."""

from msgspec.structs import replace

from ringserve.backends.interface import Layout, Sizes
from ringserve.host.agent import instructions as do
from ringserve.protocol.fence import RingId
from ringserve.rows import cache_blocks
from tests.known.marks import known
from tests.safeguards.rig import LIMITS, RING, Follower, assignment


def wait(host, seconds):
    end = host.now + seconds
    while host.now < end:
        host.tick()


@known("a paused stage looks like a hung one")
def test_a_stage_that_is_paused_for_longer_than_hung_s_is_not_restarted():
    host = Follower()
    host.arrive(1)
    wait(host, LIMITS.stall_s)
    assert not host.take(do.KillStage)


@known("a ring that is down gives its room to such a load after 5 s, in case its host is lost")
def test_a_pause_of_8_s_costs_no_cache_while_a_load_leaves_one_of_the_ring_s_hosts_out():
    host = Follower()
    host.stage.memory.ready(Layout((), 4000, 4), lacks=0)
    both = assignment(host.hosts, RING, RingId(8, 1, "east"), sequence=2)
    (new,) = assignment("h1 h2 h7", RingId(8, 1, "east")).loads
    sizes = Sizes(4000 + 4 * cache_blocks(LIMITS.cache_rows), (1000,) * 12, (1,) * 12)
    pin = replace(new.load.pin, digests={"weights": "other"}, sizes=sizes)
    new = replace(new, load=replace(new.load, pin=pin))
    host.call("assign", replace(both, loads=(both.loads[0], new)))
    wait(host, 8)
    assert not host.take(do.ResizeCache)
