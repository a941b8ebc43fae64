"""Behind a shut door, room does not go to whoever asks most often. Time is simulated."""

import pytest

from ringserve.head.demand import Demand
from ringserve.protocol.sessions import Share
from tests.head.playing import flood_beside_forty, read


@pytest.mark.parametrize("later_turn", [False, True])
def test_a_lasting_flood_leaves_many_tenants_their_shares(later_turn):
    flood, many = flood_beside_forty(70, 190, later_turn=later_turn)
    assert read(many) > 0.9 * len(many)
    assert read(flood) < 0.15 * read(many)


def test_a_flood_of_great_weight_keeps_its_share():
    flood, many = flood_beside_forty(70, 190, share=Share(weight=20))
    assert read(flood) > 0.28 * read(flood + many)


@pytest.mark.parametrize(
    ("refused", "read_per_s", "is_greedy"), [(900, 100, True), (0, 100, False), (900, 50, False)]
)
def test_a_tenant_is_greedy_only_while_others_lack_prefill(refused, read_per_s, is_greedy):
    demand = Demand()
    for name, taken, more in ("large", 1000, 5000), ("other", 100, refused):
        demand.add(name, 1, taken + more)
        demand.let_in(name, taken, is_later=False)
    demand.tick(100, read_per_s, 0)
    assert demand.is_greedy("large", 1, is_later=False) == is_greedy
    assert not demand.is_greedy("large", 1, is_later=True)
    assert not demand.is_greedy("other", 1, is_later=False)
