"""A stream is resumed under a leader whose clock differs from the last one's."""

import pytest

from ringserve.protocol.control import Current
from tests.choices.joined import Joined
from tests.known.marks import given

BODY = {"prompt": "Hi", "max_tokens": 40, "ignore_eos": True, "seed": 1, "stream": True}


@pytest.mark.parametrize("ahead_s", [30, 600])
def test_a_stream_is_resumed_after_a_fast_clock_is_corrected(tiny, tmp_path, ahead_s):
    def cluster_at(unix_time):
        cluster = Joined(tiny, tmp_path)
        cluster.gateway.from_loader(cluster.now, Current(cluster.now, unix_time=unix_time))
        cluster.gateway.heard_horizon(0)
        return cluster

    first = (fast := cluster_at(5000 + ahead_s)).post(BODY)
    fast.run_dry()
    given(len(first.events) > 10)
    rest = (corrected := cluster_at(5000)).post(BODY, first.events[4][0])
    corrected.run_dry()
    assert rest.events == first.events[5:]
