"""What the live page says is true."""

from tests.known.marks import given, known
from tests.loader.scenes import PAIR, loaded


@known("the page does not wait for the nodes to report, as `status` does")
def test_a_new_loader_s_page_shows_no_outage_of_a_ring_that_has_yet_to_report():
    world = loaded("a", PAIR)
    given(not world.problems())
    world.restart()
    assert "no_ring" not in [problem.kind for problem in world.core.status().problems]
