"""Which waits of a link's receiver are stalls."""

from itertools import accumulate, pairwise

import pytest

from ringserve.host.net.gaps import SHORT_S, Gaps


@pytest.mark.parametrize(
    ("gaps_s", "stalled_s"),
    [
        ([0.05] * 20, 0),
        ([0.05, 0.08] * 20, 0),
        ([0.05, 0.21, 0.05], 0.21),
        ([30], 1),
        ([0.02, 0.08] * 17, 0.8),
    ],
    ids=["padded", "noisy", "lost packet", "pause", "quota"],
)
def test_stalls(gaps_s, stalled_s):
    gaps = Gaps()
    for since, until in pairwise(accumulate([100, *gaps_s])):
        if until - since > SHORT_S:
            gaps.waited(since, until)
    assert gaps.stalled_s == pytest.approx(stalled_s)
