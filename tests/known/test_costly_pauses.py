"""With no standby, a pause costs only its own length."""

from ringserve.host.agent import instructions as do
from tests.known.marks import known
from tests.safeguards.rig import LIMITS, Follower


def wait(host, seconds):
    end = host.now + seconds
    while host.now < end:
        host.tick()


@known("a stage that is paused, but not by a signal, looks like a hung one")
def test_a_stage_that_is_paused_for_longer_than_hung_s_is_not_restarted():
    host = Follower()
    host.arrive(1)
    wait(host, LIMITS.stall_s)
    assert not host.take(do.KillStage)
