"""Tenants keep their shares and their limits beside floods, reloads and moves."""

import pytest

from ringserve.protocol.sessions import Share
from tests.head.test_sharing import refused, small


@pytest.mark.parametrize(("sessions", "share"), [(5, Share()), (100, Share(sessions=5))])
def test_requests_that_a_gateway_held_keep_to_the_limits_on_sessions(sessions, share):
    ring = small(sessions=sessions)
    held = [ring.ask(10, 5, resumed=True, share=share) for _ in range(20)]
    begun = ring.replay(10, 5, share=share)
    ring.run_dry()
    assert refused(held) == held[5:]
    assert begun.finished
