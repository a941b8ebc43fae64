"""What a crowd costs clients. Time is simulated."""

from ringserve.gateway.answers import ANNOUNCE_S
from tests.head.closed_loops import loop, slow_ring
from tests.head.ring import Pipeline
from tests.known.marks import given, known


@known("a prompt is judged again at 36 s, and the ring may then stay stopped")
def test_a_ring_that_stops_refuses_no_stream_after_its_gateway_has_sent_a_200():
    ring = slow_ring()
    ring.after(38, setattr, ring, "stopped", True)
    loop(ring, [(120, 70)])
    refused = [each for each in ring.requests.values() if each.ended]
    assert max((each.ended_at - each.arrived for each in refused), default=0) < ANNOUNCE_S


def share_late_after_two_minutes(losses):
    """A ring near its capacity is down for 10 s at each loss, and then replays every answer."""
    ring, held = Pipeline(2, step_s=0.01, row_s=0.0004), []

    def ask():
        if ring.stopped:
            held.append(ring.now)
        else:
            ring.ask(150, 100)

    def come_back():
        ring.stopped = False
        for each in ring.running:
            each.prompt[0] = ring.random.getrandbits(32)  # So that none of it is cached.
        ring.break_gateway_link()
        while held:
            ring.ask(150, 100, resumed=True, waited_s=ring.now - held.pop(0))

    for _ in range(8 * 300):
        ring.after(ring.random.uniform(0, 300), ask)
    since = ring.now + 100 + 120
    for calm_s in losses:
        ring.run(calm_s)
        ring.stopped = True
        ring.run(10)
        come_back()
    ring.run(since + 35 - ring.now)
    asked = [each for each in ring.requests.values() if 0 < each.arrived - since < 30]
    return sum(not each.times or each.times[0] > each.arrived + 2.1 for each in asked) / len(asked)


@known("a loss leaves a queue, which only spare capacity shortens")
def test_first_tokens_are_on_time_two_minutes_after_losses_near_capacity():
    given(share_late_after_two_minutes(losses=[]) < 0.05)
    assert share_late_after_two_minutes(losses=[60, 20]) < 0.05
