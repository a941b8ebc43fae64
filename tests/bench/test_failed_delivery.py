"""`bench weights` does not wait for the weights of a load that has failed."""

import json
from unittest.mock import Mock

import pytest

from ringserve.loader.shell import LOAD_ENDED
from ringserve.proof.bench.weights import Delivery
from ringserve.system.errors import RingserveError
from ringserve.weights.courier import FETCHED


def test_the_wait_for_a_share_ends_with_the_loads_own_error(tmp_path):
    (tmp_path / "agent-h1.log").touch()
    (tmp_path / "loader-loader.log").write_text(json.dumps({"message": f"{LOAD_ENDED}: no source"}))
    delivery = Mock(_cluster=Mock(root=tmp_path), _floor_s=lambda: 0)
    with pytest.raises(RingserveError, match="no source"):
        Delivery._await_share(delivery, "h1", 0)


def test_an_earlier_generations_share_is_not_timed(tmp_path):
    lines = ({"time": f"1970-01-01T00:00:0{at}+00:00", "message": FETCHED} for at in (1, 5))
    (tmp_path / "agent-h1.log").write_text("\n".join(map(json.dumps, lines)))
    delivery = Mock(_cluster=Mock(root=tmp_path), _floor_s=lambda: 0)
    assert Delivery._await_share(delivery, "h1", 3) == 5
