"""A resumed stream is not refused."""

from tests.choices.conftest import tiny  # noqa: F401
from tests.choices.joined import Joined
from tests.known.marks import given, known


@known("a cut connection looks like a client that has left, whose place must be free at once")
def test_a_cut_stream_is_resumed_though_its_tenant_has_sent_another_request(
    tiny,  # noqa: F811
    tmp_path,
):
    body = {"prompt": "Hi", "max_tokens": 400, "ignore_eos": True, "seed": 1, "stream": True}
    ring = Joined(tiny, tmp_path)
    ring.gateway.heard_horizon(0)
    cut = ring.post(body, sessions=1)
    while len(cut.events) < 3:
        ring.run(0.01)
    given(not cut.has_ended)
    ring.hang_up(cut)
    ring.post(body | {"seed": 2}, sessions=1)
    rest = ring.post(body, cut.events[-1][0], sessions=1)
    ring.run_dry()
    given(rest.has_ended or rest.error.code == "overloaded")
    assert rest.has_ended
