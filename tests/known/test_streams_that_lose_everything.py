"""A resumed stream is not silent for as long as it had already run."""

from tests.choices.conftest import tiny  # noqa: F401
from tests.choices.joined import Joined
from tests.known.marks import given, known


@known("no node has its tokens, and an event's id does not hold them")
def test_a_stream_that_lost_its_ring_with_its_gateway_is_not_decoded_from_its_start(
    tiny,  # noqa: F811
    tmp_path,
):
    body = {"prompt": "Hi", "max_tokens": 40, "ignore_eos": True, "seed": 1, "stream": True}
    lost, other = Joined(tiny, tmp_path), Joined(tiny, tmp_path)
    first = lost.post(body)
    lost.run_dry()
    other.gateway.heard_horizon(0)
    rest = other.post(body, first.events[-4][0])
    other.run_dry()
    given(rest.events == first.events[-3:])
    assert other.opens[0].generated
