"""What a head tells gateways of a host that pauses."""

from ringserve.gateway.balance import MISSES
from tests.schedule.model_ring import ModelRing, Shape, offer


def test_a_host_that_keeps_pausing_shows_as_strain_and_one_pause_does_not():
    ring = ModelRing(Shape(check_order=False))
    requests = offer(ring, 12, 45, 400, 100)
    ring.run(20)
    ring.pause("h3", 1)
    ring.run(5)
    assert ring.report(1).strain < MISSES
    for second in range(20):
        ring.after(second, ring.pause, "h3", 0.4)
    ring.run(20)
    assert ring.report(1).strain > MISSES
    assert not [each for each in requests if each.count == 100][-1].good


def test_a_head_reports_how_long_its_heartbeats_have_been_missing():
    ring = ModelRing(Shape())
    ring.ask(100, 500)
    ring.run(2)
    assert not ring.report(1).unanswered_s and ring.report(1).held_rows >= 100
    ring.pause("h3", 1)
    ring.run(0.75)
    assert 0.75 <= ring.report(1).unanswered_s <= 1 and ring.report(1).healthy
    ring.run(0.3)
    assert not ring.report(1).unanswered_s


def test_a_stage_whose_opening_probes_met_stalls_is_cleared_on_an_idle_ring():
    class Stalled(ModelRing):
        stalls_left = 2

        def _work(self, order):
            done, seconds = super()._work(order)
            if order.index == 2 and order.buffers[0].batch.rows > 1 and self.stalls_left:
                self.stalls_left -= 1
                seconds += 0.1
            return done, seconds

    ring, slow = Stalled(Shape()), []
    for _ in range(60):
        ring.run(1)
        slow.append(ring.report(1).slow_stages)
    assert slow[0] == (2,) and not any(slow[10:])
