"""A resend with another body is refused."""

import pytest

from tests.gateway.rig import SERVING, Rig, load

LABEL = pytest.mark.xfail(strict=True, reason="stored keys hold a hash that leaves labels out")


@pytest.mark.parametrize("field", ["cache_salt", "extra_key", pytest.param("user", marks=LABEL)])
def test_a_resend_in_which_a_field_differs_gets_422(field):
    rig = Rig(load(1, a=SERVING))
    first = rig.ask("hello", **{field: "one"})
    rig.give(rig.opens[0], 0)
    key = str(first.heading.id)
    assert rig.ask("hello", key=key, **{field: "one"}).code is None
    assert rig.ask("hello", key=key, **{field: "two"}).code == "idempotency_key_reused"
