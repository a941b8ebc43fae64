"""Which place is sick, when rows stop on a link and beside it."""

import pytest

from ringserve.loader.failover.sickness import Stalls


@pytest.mark.parametrize(
    ("milder", "sick"),
    [
        ([], ["h2 h3"]),
        (["h3", "h3 h4"], ["h3"]),
        (["h1 h2"], ["h2"]),
        (["h2", "h3"], []),
        (["h3", "h4"], []),
        (["h1 h2", "h3 h4"], []),
    ],
)
def test_a_link_s_stops_are_its_end_s_if_all_other_stops_touch_that_end(milder, sick):
    shares, stalls = {"h2 h3": 0.2} | dict.fromkeys(milder, 0.06), Stalls()
    for now in range(25):
        totals_s = {(frozenset(place.split()), 0): now * shares[place] for place in shares}
        stalls.observe((), totals_s, now)
    found = {" ".join(sorted(place)): share for place, share in stalls.find(now).items()}
    assert found == dict.fromkeys(sick, pytest.approx(0.2, abs=0.02))
