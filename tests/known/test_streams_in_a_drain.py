"""A drain waits for a cut stream for as long as its ring keeps its place."""

from ringserve.protocol.sessions import HOLD_S, Cancel
from tests.head.ring import RING, Pipeline
from tests.known.marks import given, known


@known("most clients that ask for no copy never resume, and each would hold up a load")
def test_a_drain_waits_30_s_for_a_client_that_asked_for_no_copy():
    ring = Pipeline()
    request = ring.ask(40, 500, transcript=b"")
    ring.head.closing.assigned(5, leaving=True, lingers=True)
    ring.run(3)
    given(request.tokens)
    ring.head.cancel(Cancel(RING, request.session))
    ring.run(HOLD_S - 1)
    assert not ring.head.closing.closed
