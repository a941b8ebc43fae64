"""A stream suits clients that were written for vLLM's."""

from tests.choices.conftest import tiny  # noqa: F401
from tests.choices.joined import Joined
from tests.known.marks import given, known


@known("each event has an id by default, so that its stream can be resumed")
def test_a_default_stream_suits_a_client_that_takes_every_line_for_data(
    tiny,  # noqa: F811
    tmp_path,
):
    ring = Joined(tiny, tmp_path)
    call = ring.post({"prompt": "Hi", "max_tokens": 2, "seed": 1, "stream": True})
    ring.run_dry()
    given(call.has_ended)
    assert all(line.startswith(b"data: ") for line in call.data.splitlines() if line)
