"""Nothing that clients or operators do makes a sound head stand still."""

from ringserve.protocol.plan.schema import Limits
from tests.head.effort import lines_run
from tests.head.ring import Pipeline


def test_a_draining_head_does_not_walk_a_shared_prefix_or_its_spare_blocks_at_each_heartbeat():
    old = Pipeline(4)
    old.ask(list(range(8000)), 1)
    old.run_dry()
    for number in range(100):
        old.ask([*range(8000), number], 20_000, natural_length=100)
    old.run(1)
    old.head.hand_over()
    new = Pipeline(4, taken=lambda: old.head.keeps()[1])
    assert lines_run(lambda: new.head.work.handover.avoid(old.head.keeps()[1])) < 100 * 50


def test_a_request_that_was_repeated_often_is_evicted_as_quickly_as_any():
    ring = Pipeline(1, cache_rows=16_000)
    for _ in range(10):
        for _ in range(100):
            ring.ask(list(range(16)), 1)
        ring.run_dry()
    assert lines_run(lambda: ring.ask(15_000, 1)) < 50 * 1000
    assert ring.head.work.cache.held > 900
    ring.run_dry()
    again = ring.ask([*range(16), 0], 1)
    ring.run_dry()
    assert again.cached == 16


def test_a_hung_s_below_the_time_of_a_trip_stops_no_sound_ring():
    ring = Pipeline(8, step_s=0.1)
    stream = ring.ask(10, 20)
    ring.run(2)
    ring.head.limits = Limits(hung_s=0.001)
    ring.run_dry(30)
    assert stream.finished and stream.longest_gap < 2
