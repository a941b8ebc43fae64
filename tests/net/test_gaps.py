"""Which waits of a link's receiver are stalls."""

from itertools import accumulate

import pytest

from ringserve.host.net.gaps import Gaps


@pytest.mark.parametrize(
    ("gaps_s", "steady", "stalled_s"),
    [
        ([0.05] * 20, True, 0),
        ([0.5] * 20, False, 0),
        ([0.05, 0.08] * 20, True, 0),
        ([0.05, 0.21, 0.05], True, 0.21),
        ([30], True, 1),
        ([0.02, 0.08] * 17, True, 0.8),
    ],
    ids=["padded", "idle", "noisy", "lost packet", "pause", "quota"],
)
def test_stalls(gaps_s, steady, stalled_s):
    gaps = Gaps()
    for now in accumulate([100, *gaps_s]):
        gaps.record_came(steady, now)
    assert gaps.stalled_s == pytest.approx(stalled_s)
