"""Which node's copy of a model says whether its manifest is stale."""

from unittest.mock import Mock

import pytest

from ringserve.backends.freshness import Look, view
from ringserve.backends.stand_in import write_model
from ringserve.loader import manifests
from ringserve.protocol.control import Verified
from ringserve.protocol.operator import CheckManifest
from ringserve.protocol.plan.schema import Plan
from tests.weights.couriers import pinned

EITHER = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a newer copy on a host looks like a damaged one"
)


@pytest.mark.parametrize("updated", ["loader", pytest.param("h1", marks=EITHER)])
def test_a_host_s_outdated_copy_does_not_vouch_for_a_stale_manifest(tmp_path, updated):
    def seen_by(node):
        return view(Look(str(tmp_path / node), pin.inventory, {}))

    write_model(tmp_path / "h2", 3, 1)
    write_model(tmp_path / updated, 3, 2)
    pin, review = pinned(tmp_path / "h2"), Mock(waited=lambda *_: 0)
    review.fleet = Mock(agents={"h1": "h1", "h2": "h2"}, silent=lambda _: [])
    review.verify = lambda purpose, host, question: Verified(0, view=seen_by(host))
    look = Look("/m", pin.inventory, {})
    request = CheckManifest(Plan("m", "/m", ()), pin, look, seen_by("loader"))
    assert manifests.check(review, request, 1).view.changed
