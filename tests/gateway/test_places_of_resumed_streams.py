"""A gateway refuses no resumed stream for load, and tells a head of one that has lost its ring."""

from functools import partial

from ringserve.gateway.grants import Grant
from ringserve.gateway.requests import Arrival
from ringserve.protocol.sessions import Ended, Share
from tests.gateway import test_resuming
from tests.gateway.rig import SERVING, load
from tests.gateway.test_resuming import Gateway, resumed_after_a_loss


def test_a_limited_tenant_s_stream_that_lost_its_ring_with_its_gateway_waits_for_a_place(
    monkeypatch,
):
    limited = partial(Arrival, credential=lambda: Grant(share=Share(sessions=1)))
    monkeypatch.setattr(test_resuming, "Arrival", limited)
    other = resumed_after_a_loss(Gateway(seed=0).send().run([b" a", b" b"], end=False))
    other.wait(0.75)
    for _ in range(8):
        opened = other.opens[-1]
        assert opened.lost_ring and opened.share.sessions == 1
        other.hear(Ended(opened.ring, opened.session, "overloaded", 1, keeps_place=True))
        other.wait(1.5)
    assert other.run([b" a", b" b", b" c"]).client.text == " c"


def test_a_full_backlog_does_not_refuse_a_resumed_stream():
    ring = load(1, a=SERVING)
    cut, other = Gateway(ring, seed=0).send().run([b" a", b" b"], end=False), Gateway(ring)
    other.core.heard_horizon(0)
    other.silence(1, "a")
    other.wait(4)
    other.ask("x"), other.call("hung_up", 1)  # The stream has that client's number.
    assert any(other.ask("x" * 9000).error for _ in range(500))
    assert not other.send(cut.events[1][0]).client.error
