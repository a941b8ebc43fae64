import random

import numpy as np
import pytest

from ringserve.usage import booking


@pytest.mark.parametrize("facts", [0, 1, 7, 8, 300])
def test_a_requests_facts_are_booked_together_and_in_the_order_they_came(monkeypatch, facts):
    monkeypatch.setattr(booking, "FACTS_AT_ONCE", 7)
    chance = random.Random(facts)
    ids = chance.choices([chance.randbytes(16) for _ in range(40)], k=facts)
    batches = booking._batches(b"".join(ids))
    assert np.concatenate(batches).tolist() == sorted(range(facts), key=ids.__getitem__)
    assert sum(len({ids[index] for index in batch}) for batch in batches) == len(set(ids))
    assert max(map(len, batches)) <= 7 + max(map(ids.count, ids), default=0)
